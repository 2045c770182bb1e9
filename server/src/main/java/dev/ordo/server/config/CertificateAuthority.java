package dev.ordo.server.config;

import com.google.common.net.InetAddresses;
import dev.ordo.transport.PeerSecurity;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.UUID;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's own certificate authority. A site's certificate has the subject {@code O=clusterId, CN=site-N}. */
final class CertificateAuthority {
    private static final Duration VALIDITY = Duration.ofDays(20 * 365);
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final String CERTIFICATE_FILE = "ca.crt";
    private static final String KEY_FILE = "ca.key";

    private final X509CertificateHolder certificate;
    private final PrivateKey key;

    private CertificateAuthority(X509CertificateHolder certificate, PrivateKey key) {
        this.certificate = certificate;
        this.key = key;
    }

    static CertificateAuthority generate(UUID clusterId) throws IOException {
        KeyPair keys = generateKeyPair();
        X500Name name = new X500Name("O=%s, CN=Ordo cluster authority".formatted(clusterId));
        X509v3CertificateBuilder builder = createBuilder(name, name, keys)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign))
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        createExtensionFactory().createSubjectKeyIdentifier(keys.getPublic()));
        return new CertificateAuthority(signCertificate(builder, keys.getPrivate()), keys.getPrivate());
    }

    static CertificateAuthority load(Path directory) throws IOException {
        return new CertificateAuthority(
                readPem(directory.resolve(CERTIFICATE_FILE), X509CertificateHolder.class),
                new JcaPEMKeyConverter().getPrivateKey(readPem(directory.resolve(KEY_FILE), PrivateKeyInfo.class)));
    }

    void save(Path directory) throws IOException {
        PrivateFiles.createFile(directory.resolve(CERTIFICATE_FILE), formatPem(certificate));
        PrivateFiles.createFile(directory.resolve(KEY_FILE), formatPem(new JcaPKCS8Generator(key, null)));
    }

    /** Writes a new key and certificate for {@code site}, and this authority's certificate, to {@code files}. */
    void issueCertificate(UUID clusterId, SiteAddress site, SecurityFiles files) throws IOException {
        KeyPair keys = generateKeyPair();
        X500Name subject = X500Name.getInstance(
                PeerSecurity.createSubject(clusterId, site.id()).getEncoded());
        int hostType = InetAddresses.isInetAddress(site.host()) ? GeneralName.iPAddress : GeneralName.dNSName;
        X509v3CertificateBuilder builder = createBuilder(certificate.getSubject(), subject, keys)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(new KeyPurposeId[] {
                    KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                }))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        createExtensionFactory().createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()))
                .addExtension(
                        Extension.subjectAlternativeName,
                        false,
                        new GeneralNames(new GeneralName(hostType, site.host())));
        PrivateFiles.createFile(files.getAuthorityCertificate(), formatPem(certificate));
        PrivateFiles.createFile(files.getSiteCertificate(), formatPem(signCertificate(builder, key)));
        PrivateFiles.createFile(files.getSiteKey(), formatPem(new JcaPKCS8Generator(keys.getPrivate(), null)));
    }

    private static X509v3CertificateBuilder createBuilder(X500Name issuer, X500Name subject, KeyPair keys) {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                issuer,
                new BigInteger(127, RANDOM),
                Date.from(now.minus(PeerSecurity.CLOCK_TOLERANCE)),
                Date.from(now.plus(VALIDITY)),
                subject,
                keys.getPublic());
    }

    private static X509CertificateHolder signCertificate(X509v3CertificateBuilder builder, PrivateKey key) {
        try {
            return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
        } catch (OperatorCreationException exception) {
            throw new IllegalStateException("the JDK cannot sign with ECDSA", exception);
        }
    }

    private static JcaX509ExtensionUtils createExtensionFactory() {
        try {
            return new JcaX509ExtensionUtils();
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("the JDK cannot compute key identifiers", exception);
        }
    }

    private static KeyPair generateKeyPair() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
            return generator.generateKeyPair();
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("the JDK cannot generate P-256 keys", exception);
        }
    }

    private static String formatPem(Object object) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(object);
        }
        return text.toString();
    }

    private static <T> T readPem(Path file, Class<T> type) throws IOException {
        try (Reader reader = Files.newBufferedReader(file);
                PEMParser parser = new PEMParser(reader)) {
            Object object = parser.readObject();
            if (!type.isInstance(object)) {
                throw new IOException("%s is not the PEM file that 'ordo init' wrote".formatted(file));
            }
            return type.cast(object);
        }
    }
}
