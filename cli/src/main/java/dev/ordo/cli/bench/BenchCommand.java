package dev.ordo.cli.bench;

import dev.ordo.bench.DataSet;
import dev.ordo.bench.Loader;
import dev.ordo.bench.Report;
import dev.ordo.bench.ResultChecker;
import dev.ordo.bench.RunResult;
import dev.ordo.bench.ShopDataSet;
import dev.ordo.bench.TableRows;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ordo bench}. */
@Command(
        name = "bench",
        description = "The rail workload over JDBC, against Ordo or a peer.",
        subcommands = RunCommand.class)
public final class BenchCommand {
    private static final int ROWS_PER_CHUNK = 5000;
    private static final int PARALLEL_CHUNK_COUNT = 32;
    private static final int SHOP_CONNECTION_COUNT = 16;

    static final class SizeOptions {
        @Option(
                names = "--scale",
                paramLabel = "X|full",
                description = "1 is 5 million seats and 1 million bookings; full is 40 GB (default: 1).")
        String scale = "1";

        @Option(
                names = "--trains",
                paramLabel = "N",
                description = "Trains of 100,000 seats for first-free, with its partial index (default: 0).")
        int trainCount;

        DataSet toDataSet() {
            if (scale.equalsIgnoreCase("full")) {
                return new DataSet(DataSet.FULL.tripCount(), DataSet.FULL.bookingCount(), trainCount);
            }
            if (!scale.matches("\\d*\\.?\\d+")) {
                throw new IllegalArgumentException(
                        "--scale is '%s'; expected a number such as 0.5, or full".formatted(scale));
            }
            return DataSet.ofScale(Double.parseDouble(scale), trainCount);
        }
    }

    @Command(
            description =
                    "Drops and reloads the rail tables through the first site, and deletes the results of earlier runs.")
    void load(
            @Mixin TargetOptions target,
            @Mixin SizeOptions size,
            @Option(
                            names = "--connections",
                            paramLabel = "N",
                            defaultValue = "16",
                            description = "Parallel connections (default: 16).")
                    int connectionCount)
            throws IOException, SQLException, InterruptedException {
        new Loader(target.getEndpoints(false).getFirst(), connectionCount, System.out).load(size.toDataSet());
        if (Files.isDirectory(target.getResultDirectory())) {
            for (Path file : RunResult.findFiles(target.getResultDirectory())) {
                Files.delete(file);
            }
        }
    }

    @Command(
            name = "load-shop",
            description = "Adds the tables of the checkout and opening workloads to the rail tables.")
    void loadShop(
            @Mixin TargetOptions target,
            @Option(
                            names = "--customers",
                            paramLabel = "N",
                            defaultValue = "200000",
                            description = "Customers, and legs for checkout (default: ${DEFAULT-VALUE}).")
                    int customerCount,
            @Option(
                            names = "--trains",
                            paramLabel = "N",
                            defaultValue = "4000",
                            description = "Trains of 650 seats for opening (default: ${DEFAULT-VALUE}).")
                    int trainCount)
            throws IOException, SQLException, InterruptedException {
        new Loader(target.getEndpoints(false).getFirst(), SHOP_CONNECTION_COUNT, System.out)
                .loadShop(new ShopDataSet(customerCount, trainCount));
    }

    @Command(description = "Makes seat_inventory.sold an escrow column, for client-rmw. Only Ordo has them.")
    void escrow(
            @Mixin TargetOptions target,
            @Option(names = "--off", description = "Makes it an ordinary column again.") boolean isOff)
            throws IOException, SQLException {
        new Loader(target.getEndpoints(false).getFirst(), 1, System.out).setEscrow(!isOff);
    }

    @Command(description = "Checks every site's rows against the results of all runs since the load.")
    int check(
            @Mixin TargetOptions target,
            @Option(names = "--skip-preloaded", description = "Does not read the preloaded bookings.")
                    boolean skipsPreloadedBookings)
            throws IOException, SQLException, InterruptedException {
        List<RunResult> results = RunResult.readAll(List.of(target.getResultDirectory()));
        return ResultChecker.check(target.getEndpoints(false), results, skipsPreloadedBookings, System.out)
                        .isEmpty()
                ? 0
                : 1;
    }

    @Command(description = "Prints the digest of each site's rows, to compare with that of a checked site.")
    void digest(
            @Mixin TargetOptions target,
            @Option(names = "--skip-preloaded", description = "Does not read the preloaded bookings.")
                    boolean skipsPreloadedBookings)
            throws IOException, SQLException, InterruptedException {
        ResultChecker.printDigests(target.getEndpoints(false), skipsPreloadedBookings, System.out);
    }

    @Command(description = "Merges the result files of one run's processes, and prints the figures.")
    void report(
            @Option(names = "--timeline", description = "Also prints each second.") boolean printsTimeline,
            @Parameters(paramLabel = "FILE", arity = "1..*") List<Path> files)
            throws IOException {
        var report = new Report(RunResult.readAll(files));
        if (printsTimeline) {
            report.printTimeline(System.out);
        }
        report.print(System.out);
    }

    @Command(description = "Prints the schema, or a table's rows as COPY text in primary key order.")
    int generate(
            @Mixin SizeOptions size,
            @Parameters(
                            paramLabel = "schema|TABLE",
                            description = "Tables: seat_inventory, seats, bookings, vehicles, bench_data_set.")
                    String name)
            throws IOException {
        if (name.equals("schema")) {
            System.out.writeBytes(TableRows.getSchema(size.toDataSet()).getBytes(StandardCharsets.UTF_8));
        } else {
            printRows(TableRows.listTables(size.toDataSet()).stream()
                    .filter(table -> table.table().equals(name))
                    .findAny()
                    .orElseThrow(
                            () -> new IllegalArgumentException("the rail schema has no table '%s'".formatted(name))));
        }
        return System.out.checkError() ? 1 : 0;
    }

    private static void printRows(TableRows table) {
        long chunkCount = Math.ceilDiv(table.rowCount(), ROWS_PER_CHUNK);
        for (long firstChunk = 0;
                firstChunk < chunkCount && !System.out.checkError();
                firstChunk += PARALLEL_CHUNK_COUNT) {
            LongStream.range(firstChunk, Math.min(chunkCount, firstChunk + PARALLEL_CHUNK_COUNT))
                    .parallel()
                    .mapToObj(chunk -> table.encodeCopyText(
                            chunk * ROWS_PER_CHUNK, Math.min(table.rowCount(), (chunk + 1) * ROWS_PER_CHUNK)))
                    .forEachOrdered(System.out::writeBytes);
        }
    }
}
