package dev.ordo.server.config;

import com.google.common.collect.Comparators;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Set;

/** The certificates (PEM) and secrets of one site, in {@code directory}. */
public record SecurityFiles(Path directory) {
    public Path getAuthorityCertificate() {
        return directory.resolve("ca.crt");
    }

    /** The certificate that the site shows to other sites and to clients. */
    public Path getSiteCertificate() {
        return directory.resolve("site.crt");
    }

    /** The unencrypted PKCS #8 key of the site's certificate. */
    public Path getSiteKey() {
        return directory.resolve("site.key");
    }

    /** The password of the admin port when it listens beyond loopback. */
    public Path getMonitorPassword() {
        return directory.resolve("monitor.password");
    }

    /** Returns the TLS context with which the site proves its identity to clients. */
    public SslContext createServerContext() throws IOException {
        return SslContextBuilder.forServer(
                        getSiteCertificate().toFile(), getSiteKey().toFile())
                .build();
    }

    /** Returns when the site's certificate expires, or the last trusted authority's if that is earlier. */
    public Instant readExpiry() throws IOException {
        return Comparators.min(readLatestExpiry(getSiteCertificate()), readLatestExpiry(getAuthorityCertificate()));
    }

    private static Instant readLatestExpiry(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            return CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
                    .map(certificate ->
                            ((X509Certificate) certificate).getNotAfter().toInstant())
                    .max(Instant::compareTo)
                    .orElseThrow(() -> new CertificateException("it is empty"));
        } catch (CertificateException exception) {
            throw new IOException(
                    "%s holds no valid certificate: %s".formatted(file, exception.getMessage()), exception);
        }
    }

    public String readMonitorPassword() throws IOException {
        String password = Files.readString(getMonitorPassword()).strip();
        if (password.isEmpty()) {
            throw new ConfigurationException(getMonitorPassword() + " is empty");
        }
        return password;
    }

    /** Throws {@link ConfigurationException} if a secret is accessible to anyone but its owner. */
    public void checkPermissions() throws IOException {
        for (Path secret : List.of(getSiteKey(), getMonitorPassword())) {
            Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(secret);
            if (!PosixFilePermissions.fromString("rwx------").containsAll(permissions)) {
                throw new ConfigurationException("%s has the permissions %s: run 'chmod 600' on it"
                        .formatted(secret, PosixFilePermissions.toString(permissions)));
            }
        }
    }
}
