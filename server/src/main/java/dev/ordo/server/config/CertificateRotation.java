package dev.ordo.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/** Prepares the move of a running cluster to a new authority. Sites that are at most one step apart trust each other. */
public final class CertificateRotation {
    private CertificateRotation() {}

    /**
     * Writes {@code authority} and {@code step-K/site-N} into the new {@code outputDirectory}. Step 1 trusts both
     * authorities, step 2 has the new keys, and step 3 trusts only the new authority.
     */
    public static void writeSteps(
            UUID clusterId, List<SiteAddress> addresses, Path oldAuthorityDirectory, Path outputDirectory)
            throws IOException {
        String oldAuthority = Files.readString(new SecurityFiles(oldAuthorityDirectory).getAuthorityCertificate());
        if (Files.exists(outputDirectory)) {
            throw new ConfigurationException("%s already exists: choose a new directory".formatted(outputDirectory));
        }
        SecurityFiles authorityFiles = createDirectory(outputDirectory.resolve("authority"));
        CertificateAuthority authority = CertificateAuthority.generate(clusterId);
        authority.save(authorityFiles.directory());
        String newAuthority = Files.readString(authorityFiles.getAuthorityCertificate());
        for (SiteAddress site : addresses) {
            String name = "site-" + site.id();
            PrivateFiles.createFile(
                    createDirectory(outputDirectory.resolve("step-1", name)).getAuthorityCertificate(),
                    newAuthority + oldAuthority);
            SecurityFiles newKeys = createDirectory(outputDirectory.resolve("step-2", name));
            authority.issueCertificate(clusterId, site, newKeys);
            Files.move(
                    newKeys.getAuthorityCertificate(),
                    createDirectory(outputDirectory.resolve("step-3", name)).getAuthorityCertificate());
        }
    }

    private static SecurityFiles createDirectory(Path directory) throws IOException {
        PrivateFiles.createDirectories(directory);
        return new SecurityFiles(directory);
    }
}
