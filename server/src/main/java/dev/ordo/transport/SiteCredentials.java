package dev.ordo.transport;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;

/** A site's key and certificate chain. Netty's own PEM reader would load Bouncy Castle, which delays a start by 0.8 s. */
public record SiteCredentials(PrivateKey key, List<X509Certificate> chain) {
    /** Reads the PEM files. */
    public static SiteCredentials read(Path certificateFile, Path keyFile) throws IOException {
        List<X509Certificate> chain = readCertificates(certificateFile);
        try {
            byte[] encodedKey =
                    Base64.getMimeDecoder().decode(Files.readString(keyFile).replaceAll("-----.*-----", ""));
            KeyFactory keyFactory =
                    KeyFactory.getInstance(chain.getFirst().getPublicKey().getAlgorithm());
            return new SiteCredentials(keyFactory.generatePrivate(new PKCS8EncodedKeySpec(encodedKey)), chain);
        } catch (GeneralSecurityException | IllegalArgumentException exception) {
            throw new IOException(
                    keyFile + " is not an unencrypted PKCS #8 key; convert it with `openssl pkey`", exception);
        }
    }

    /** Reads a PEM file of at least one certificate. */
    public static List<X509Certificate> readCertificates(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            List<X509Certificate> certificates =
                    CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
                            .map(X509Certificate.class::cast)
                            .toList();
            if (certificates.isEmpty()) {
                throw new IOException(file + " is empty");
            }
            return certificates;
        } catch (CertificateException exception) {
            throw new IOException(
                    "%s holds no valid certificate: %s".formatted(file, exception.getMessage()), exception);
        }
    }
}
