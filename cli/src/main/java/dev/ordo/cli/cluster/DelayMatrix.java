package dev.ordo.cli.cluster;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Site names, and the one-way delays between the sites in milliseconds.
 *
 * @param delayMillis by source, then by destination
 */
public record DelayMatrix(List<String> names, List<List<Double>> delayMillis) {
    /** The delay between two sites that share a row of the built-in matrix, in a cluster of more than 9. */
    private static final double SHARED_ROW_DELAY_MILLIS = 20;

    private static final double REGION_DELAY_MILLIS = 0.25;

    private static final CharMatcher SEPARATORS = CharMatcher.anyOf(",;\t");
    private static final CharMatcher PADDING = CharMatcher.anyOf(" \"\uFEFF");

    public static DelayMatrix createWithoutDelay(int siteCount) {
        List<Integer> indexes = IntStream.range(0, siteCount).boxed().toList();
        return new DelayMatrix(
                indexes.stream().map(index -> "site-" + (index + 1)).toList(),
                indexes.stream()
                        .map(_ -> indexes.stream().map(_ -> 0.0).toList())
                        .toList());
    }

    /** Returns the rail workload's matrix. Sites past the ninth reuse its rows. */
    public static DelayMatrix createDefault(int siteCount) throws IOException {
        String text = Resources.toString(
                Resources.getResource(DelayMatrix.class, "wan-one-way-ms.csv"), StandardCharsets.UTF_8);
        return parse(text).resize(siteCount);
    }

    /** Reads the first {@code siteCount} sites of a CSV file: a header of names, then a name and delays on each row. */
    public static DelayMatrix read(Path file, int siteCount) throws IOException {
        DelayMatrix matrix = parse(Files.readString(file));
        if (matrix.names.size() < siteCount) {
            throw new IllegalArgumentException(
                    "%s has %d sites, but the cluster has %d".formatted(file, matrix.names.size(), siteCount));
        }
        return matrix.resize(siteCount);
    }

    /** Returns this matrix with a further site beside each of its first standbyCount sites. */
    DelayMatrix addStandbys(int standbyCount) {
        return resize(names.size() + standbyCount, REGION_DELAY_MILLIS, _ -> "standby");
    }

    double getDelayMillis(int source, int destination) {
        return delayMillis.get(source - 1).get(destination - 1);
    }

    private static DelayMatrix parse(String text) {
        List<List<String>> rows = text.lines()
                .map(DelayMatrix::splitCells)
                .filter(cells -> cells.stream().filter(cell -> !cell.isEmpty()).count() > 1)
                .toList();
        if (rows.isEmpty()) {
            throw new IllegalArgumentException("the delay matrix has no header row such as 'site,north,south'");
        }
        List<String> names = rows.getFirst().stream()
                .skip(1)
                .map(name -> name.toLowerCase(Locale.ROOT))
                .toList();
        var delays = new ArrayList<List<Double>>();
        for (String name : names) {
            List<List<String>> matches = rows.stream()
                    .skip(1)
                    .filter(row -> row.getFirst().equalsIgnoreCase(name))
                    .toList();
            if (matches.size() != 1 || matches.getFirst().size() != names.size() + 1) {
                throw new IllegalArgumentException(
                        "the delay matrix needs exactly one row for site '%s', with %d delays"
                                .formatted(name, names.size()));
            }
            delays.add(matches.getFirst().stream()
                    .skip(1)
                    .map(cell -> parseDelay(name, cell))
                    .toList());
        }
        return new DelayMatrix(names, delays);
    }

    /** A comma separates cells only on a line without a semicolon or a tab; otherwise it is a decimal comma. */
    private static List<String> splitCells(String line) {
        String normalized = CharMatcher.anyOf(";\t").matchesAnyOf(line) ? line.replace(',', '.') : line;
        return Splitter.on(SEPARATORS).trimResults(PADDING).splitToList(SEPARATORS.trimTrailingFrom(normalized));
    }

    private static double parseDelay(String name, String cell) {
        if (!cell.matches("\\d+(\\.\\d+)?")) {
            throw new IllegalArgumentException(
                    "the delay matrix has '%s' in the row of site '%s'; expected milliseconds".formatted(cell, name));
        }
        return Double.parseDouble(cell);
    }

    private DelayMatrix resize(int siteCount) {
        return resize(siteCount, SHARED_ROW_DELAY_MILLIS, String::valueOf);
    }

    private DelayMatrix resize(int siteCount, double sharedRowDelayMillis, IntFunction<String> copySuffix) {
        int size = names.size();
        List<Integer> indexes = IntStream.range(0, siteCount).boxed().toList();
        return new DelayMatrix(
                indexes.stream()
                        .map(index -> names.get(index % size)
                                + (index < size ? "" : "-" + copySuffix.apply(index / size + 1)))
                        .toList(),
                indexes.stream()
                        .map(source -> indexes.stream()
                                .map(destination -> getRepeatedDelayMillis(source, destination, sharedRowDelayMillis))
                                .toList())
                        .toList());
    }

    private double getRepeatedDelayMillis(int sourceIndex, int destinationIndex, double sharedRowDelayMillis) {
        int size = names.size();
        boolean isSharedRow = sourceIndex != destinationIndex && sourceIndex % size == destinationIndex % size;
        return isSharedRow
                ? sharedRowDelayMillis
                : delayMillis.get(sourceIndex % size).get(destinationIndex % size);
    }
}
