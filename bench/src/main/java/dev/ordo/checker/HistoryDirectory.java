package dev.ordo.checker;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The files of one history, in JSON lines. Copying the files of several recorders into one directory merges them. */
public final class HistoryDirectory {
    private static final String ATTEMPTS_PREFIX = "attempts-v1-";
    private static final String SUFFIX = ".jsonl.gz";
    private static final String FINAL_LISTS_FILE = "final-lists-v1" + SUFFIX;
    private static final String FAULTS_FILE = "faults-v1.jsonl";
    private static final ObjectMapper JSON = new ObjectMapper();

    /** The final lists and counters of one site. */
    record SiteLists(
            int site,
            Map<Long, long[]> lists,
            @JsonSetter(nulls = Nulls.AS_EMPTY) Map<Long, Long> counters) {}

    /** A recorder's file. Thread-safe. */
    static final class AttemptWriter implements Closeable {
        private final OutputStream output;

        private AttemptWriter(Path file) throws IOException {
            output = createCompressedFile(file);
        }

        synchronized void write(Attempt attempt) {
            try {
                writeLine(output, attempt);
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }

        @Override
        public synchronized void close() throws IOException {
            output.close();
        }
    }

    private final Path directory;

    public HistoryDirectory(Path directory) throws IOException {
        this.directory = Files.createDirectories(directory);
    }

    public Path getPath() {
        return directory;
    }

    public synchronized void appendFault(FaultWindow window) throws IOException {
        try (var output = Files.newOutputStream(
                directory.resolve(FAULTS_FILE), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            writeLine(output, window);
        }
    }

    /** Deletes the history's files, and no others. */
    void deleteFiles() throws IOException {
        for (Path file : findAttemptFiles()) {
            Files.delete(file);
        }
        Files.deleteIfExists(directory.resolve(FINAL_LISTS_FILE));
        Files.deleteIfExists(directory.resolve(FAULTS_FILE));
    }

    AttemptWriter createWriter(long recorderId) throws IOException {
        return new AttemptWriter(directory.resolve(ATTEMPTS_PREFIX + recorderId + SUFFIX));
    }

    void writeFinalLists(List<SiteLists> sites) throws IOException {
        try (var output = createCompressedFile(directory.resolve(FINAL_LISTS_FILE))) {
            for (SiteLists site : sites) {
                writeLine(output, site);
            }
        }
    }

    List<Attempt> readAttempts() throws IOException {
        var attempts = new ArrayList<Attempt>();
        for (Path file : findAttemptFiles()) {
            attempts.addAll(readLines(file, Attempt.class));
        }
        if (attempts.isEmpty()) {
            throw new IOException("%s holds no %s*%s file with attempts".formatted(directory, ATTEMPTS_PREFIX, SUFFIX));
        }
        return attempts;
    }

    List<FaultWindow> readFaults() throws IOException {
        Path file = directory.resolve(FAULTS_FILE);
        return Files.exists(file) ? readLines(file, FaultWindow.class) : List.of();
    }

    List<SiteLists> readFinalLists() throws IOException {
        return readLines(directory.resolve(FINAL_LISTS_FILE), SiteLists.class);
    }

    private List<Path> findAttemptFiles() throws IOException {
        var files = new ArrayList<Path>();
        try (var stream = Files.newDirectoryStream(directory, ATTEMPTS_PREFIX + "*" + SUFFIX)) {
            stream.forEach(files::add);
        }
        return files;
    }

    private static OutputStream createCompressedFile(Path file) throws IOException {
        return new BufferedOutputStream(new GZIPOutputStream(Files.newOutputStream(file)));
    }

    private static void writeLine(OutputStream output, Object value) throws IOException {
        output.write(JSON.writeValueAsBytes(value));
        output.write('\n');
    }

    private static <T> List<T> readLines(Path file, Class<T> type) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            return JSON.readerFor(type)
                    .<T>readValues(file.toString().endsWith(SUFFIX) ? new GZIPInputStream(input) : input)
                    .readAll();
        } catch (IOException exception) {
            throw new IOException("%s is missing, incomplete or damaged: %s".formatted(file, exception), exception);
        }
    }
}
