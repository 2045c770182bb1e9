package dev.ordo.cli.cluster;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Reads and atomically replaces the files that a local cluster's processes share. */
final class JsonFiles {
    static final ObjectMapper JSON = new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    private JsonFiles() {}

    static <T> T read(Path file, Class<T> type) throws IOException {
        return JSON.readValue(file.toFile(), type);
    }

    static void write(Path file, Object value) throws IOException {
        Path temporaryFile = Files.createTempFile(file.getParent(), null, null);
        JSON.writeValue(temporaryFile.toFile(), value);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
