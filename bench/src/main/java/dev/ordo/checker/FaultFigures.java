package dev.ordo.checker;

import java.io.PrintStream;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/** What the connected sites' clients saw from the start of each fault to the start of the next. */
final class FaultFigures {
    private static final String ROW_FORMAT = "%-13s %-38s %9s %9s %9s %9s %9s %12s%n";

    private static final class Row {
        final String name;
        long commitCount;
        long overloadCount;
        long errorCount;
        long stallMicros;
        long waitMicros;
        long recoveryMicros;

        Row(String name) {
            this.name = name;
        }
    }

    private final TreeMap<Long, Row> rowsByStartMicros = new TreeMap<>();

    /** Consecutive windows of one name share a row. */
    FaultFigures(List<FaultWindow> faults) {
        rowsByStartMicros.put(Long.MIN_VALUE, new Row("no fault"));
        faults.stream()
                .sorted(Comparator.comparingLong(FaultWindow::startMicros))
                .forEach(fault -> {
                    if (!getRow(fault.startMicros()).name.equals(fault.name())) {
                        rowsByStartMicros.put(fault.startMicros(), new Row(fault.name()));
                    }
                });
    }

    void recordAttempt(Attempt attempt) {
        Row row = getRow(attempt.endMicros);
        row.commitCount += attempt.isAcknowledgedUpdate() ? 1 : 0;
        row.overloadCount += SqlStates.OVERLOAD.equals(attempt.sqlState) ? 1 : 0;
        row.errorCount += SqlStates.isNormal(attempt) ? 0 : 1;
        row.waitMicros = Math.max(row.waitMicros, attempt.longestWaitMicros);
    }

    void recordStall(long timeMicros, long durationMicros) {
        Row row = getRow(timeMicros);
        row.stallMicros = Math.max(row.stallMicros, durationMicros);
    }

    void recordRecovery(long timeMicros, long durationMicros) {
        Row row = getRow(timeMicros);
        row.recoveryMicros = Math.max(row.recoveryMicros, durationMicros);
    }

    void print(PrintStream output) {
        output.printf(
                ROW_FORMAT,
                "start (UTC)",
                "fault",
                "commits",
                "overload",
                "errors",
                "stall ms",
                "answer ms",
                "recovery ms");
        rowsByStartMicros.forEach((startMicros, row) -> output.printf(
                ROW_FORMAT,
                startMicros == Long.MIN_VALUE ? "" : HistoryClock.format(startMicros),
                row.name,
                row.commitCount,
                row.overloadCount,
                row.errorCount,
                row.stallMicros / 1000,
                row.waitMicros / 1000,
                row.recoveryMicros / 1000));
        output.printf(
                "at connected sites: longest stall %,d ms, longest answer %,d ms%n",
                rowsByStartMicros.values().stream()
                                .mapToLong(row -> row.stallMicros)
                                .max()
                                .orElseThrow()
                        / 1000,
                rowsByStartMicros.values().stream()
                                .mapToLong(row -> row.waitMicros)
                                .max()
                                .orElseThrow()
                        / 1000);
    }

    private Row getRow(long timeMicros) {
        return Objects.requireNonNull(rowsByStartMicros.floorEntry(timeMicros)).getValue();
    }
}
