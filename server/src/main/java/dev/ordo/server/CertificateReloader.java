package dev.ordo.server;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.ordo.server.config.ConfigurationException;
import dev.ordo.server.config.SecurityFiles;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.transport.PeerSecurity;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Detects changed certificates and keys, and loads them if they are valid. See journal/decisions/certificate-reload.md. */
final class CertificateReloader {
    private static final Logger LOGGER = LoggerFactory.getLogger(CertificateReloader.class);

    record Certificates(PeerSecurity peerSecurity, SslContext serverContext, Instant expiry) {}

    private final SiteConfiguration configuration;
    private final SecurityFiles files;
    private HashCode loadedHash;
    private @Nullable String lastFailure;

    /** Must precede the site's first use of the files, so that no change is missed. */
    CertificateReloader(SiteConfiguration configuration) throws IOException {
        this.configuration = configuration;
        files = configuration.getSecurityFiles();
        loadedHash = hashFiles();
    }

    /** Returns null if the files are unchanged or invalid, as they are between the copies of a certificate and its key. */
    @Nullable
    Certificates loadChangedCertificates() {
        try {
            HashCode hash = hashFiles();
            if (hash.equals(loadedHash)) {
                return null;
            }
            files.checkPermissions();
            PeerSecurity peerSecurity = configuration.loadPeerSecurity();
            peerSecurity.checkOwnIdentity(configuration.getSiteId());
            Certificates certificates = new Certificates(peerSecurity, files.createServerContext(), files.readExpiry());
            if (!hash.equals(hashFiles())) {
                return null;
            }
            loadedHash = hash;
            lastFailure = null;
            return certificates;
        } catch (IOException | IllegalArgumentException | ConfigurationException exception) {
            if (!exception.toString().equals(lastFailure)) {
                lastFailure = exception.toString();
                LOGGER.warn(
                        "The files in directory={} have changed, but are not used: {}", files.directory(), lastFailure);
            }
            return null;
        }
    }

    private HashCode hashFiles() throws IOException {
        Hasher hasher = Hashing.sha256().newHasher();
        for (Path file : List.of(files.getAuthorityCertificate(), files.getSiteCertificate(), files.getSiteKey())) {
            hasher.putBytes(Files.readAllBytes(file));
        }
        return hasher.hash();
    }
}
