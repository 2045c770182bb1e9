package dev.ordo.bench;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * What one generator process saw in one run. It is stored as gzipped JSON, and merges with other processes' results.
 *
 * @param statisticsBySite the measured period only
 * @param updatesBySecond by second of arrival; the warm-up's seconds are negative
 * @param readsBySecond likewise
 * @param usageByFirstSite the load on the generator process itself
 * @param longestStallMillisBySite the longest time between two commits in the measured period
 * @param acknowledged the effects of acknowledged updates, the warm-up's included
 * @param unknown the effects that updates with an unknown outcome may have had
 * @param errorCounts errors other than serialization failures, by message
 * @param anomalyCounts answers that no correct database gives, by description
 */
public record RunResult(
        int formatVersion,
        Workload workload,
        int durationSeconds,
        SortedMap<Integer, Map<RequestType, Statistics>> statisticsBySite,
        SortedMap<Integer, Statistics> updatesBySecond,
        @JsonSetter(nulls = Nulls.AS_EMPTY) SortedMap<Integer, Statistics> readsBySecond,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Map<Integer, GeneratorUsage> usageByFirstSite,
        SortedMap<Integer, Long> longestStallMillisBySite,
        Ledger acknowledged,
        Ledger unknown,
        Map<String, Long> errorCounts,
        Map<String, Long> anomalyCounts) {
    static final int FORMAT_VERSION = 1;
    public static final String FILE_SUFFIX = ".json.gz";

    private static final ObjectMapper JSON = new ObjectMapper();

    public RunResult {
        if (formatVersion != FORMAT_VERSION) {
            throw new IllegalArgumentException(
                    "result has formatVersion=%d, expected %d".formatted(formatVersion, FORMAT_VERSION));
        }
    }

    public void write(Path file) throws IOException {
        try (var output = new GZIPOutputStream(Files.newOutputStream(file))) {
            JSON.writeValue(output, this);
        }
    }

    /** Reads each of {@code paths}: a result file, or a directory that is searched for them. */
    public static List<RunResult> readAll(List<Path> paths) throws IOException {
        var results = new ArrayList<RunResult>();
        for (Path path : paths) {
            for (Path file : findFiles(path)) {
                try (var input = new GZIPInputStream(Files.newInputStream(file))) {
                    results.add(JSON.readValue(input, RunResult.class));
                }
            }
        }
        if (results.isEmpty()) {
            throw new IOException("no *%s result files in %s".formatted(FILE_SUFFIX, paths));
        }
        return results;
    }

    /** Returns the result files at or below {@code path}. */
    public static List<Path> findFiles(Path path) throws IOException {
        try (var files = Files.find(
                path, 2, (file, _) -> file.getFileName().toString().matches(".*-site-\\d+-\\d+\\.json\\.gz"))) {
            return files.toList();
        }
    }
}
