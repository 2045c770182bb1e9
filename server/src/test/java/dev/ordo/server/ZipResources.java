package dev.ordo.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** Extracts the frozen files of earlier releases. */
public final class ZipResources {
    private ZipResources() {}

    /** Extracts {@code resourceName}, in the package of {@code testClass}, into {@code outputDirectory}. */
    public static void extractResource(Class<?> testClass, String resourceName, Path outputDirectory)
            throws IOException {
        try (ZipInputStream archive = new ZipInputStream(testClass.getResourceAsStream(resourceName))) {
            for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
                Path file = outputDirectory.resolve(entry.getName());
                Files.createDirectories(file.getParent());
                Files.copy(archive, file);
            }
        }
    }
}
