package dev.ordo.cli.faults;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** Changes the schema while sites fail. */
final class SchemaFaults {
    private SchemaFaults() {}

    static void killDuringSchemaChange(FaultInjector faults) throws IOException, InterruptedException, SQLException {
        Set<Integer> sites = faults.chooseMinorityWithSequencer();
        int origin = List.copyOf(sites).get(faults.random.nextInt(sites.size()));
        String prefix = "extra_%d_".formatted(faults.random.nextInt(Integer.MAX_VALUE));
        var changes = new FutureTask<>(() -> addColumnsUntilFailure(faults, origin, prefix));
        Thread.ofPlatform().daemon().start(changes);
        Thread.sleep(faults.chooseDuration(2500, 4000));
        if (changes.isDone()) {
            getResult(changes);
            throw new IOException("the schema changes at site %d ended before the fault".formatted(origin));
        }
        faults.kill(sites);
        int acknowledgedCount = getResult(changes);
        faults.log("%d schema changes were acknowledged".formatted(acknowledgedCount));
        if (acknowledgedCount == 0) {
            throw new IOException("no schema change committed under load");
        }
        Thread.sleep(Duration.ofSeconds(2));
        faults.repair();
        for (int site : faults.getAllSites()) {
            for (int index = 0; index < acknowledgedCount; index++) {
                executeSql(faults, site, "SELECT %s%d FROM history_lists LIMIT 1".formatted(prefix, index));
            }
        }
    }

    /** One site cannot store a schema change. The change must succeed, and hold at that site once it has space. */
    static void changeSchemaWithFullDisk(FaultInjector faults) throws IOException, InterruptedException, SQLException {
        int failedSite = DiskFaults.fillDiskUntilReported(faults);
        int origin = faults.chooseSite(Set.of(failedSite));
        String column = "code_" + faults.random.nextInt(Integer.MAX_VALUE);
        try {
            executeSql(faults, origin, "ALTER TABLE filler ADD COLUMN %s int".formatted(column));
            executeSql(faults, origin, "UPDATE filler SET %s = id WHERE id < 2".formatted(column));
            executeSql(faults, origin, "CREATE UNIQUE INDEX ON filler (%s)".formatted(column));
        } finally {
            new SiteDisk(faults.cluster, failedSite).freeSpace();
        }
        faults.repair();
        try {
            executeSql(faults, failedSite, "UPDATE filler SET %s = 0 WHERE id = 1".formatted(column));
            faults.reportFailure("site %d accepted a duplicate of the unique column %s".formatted(failedSite, column));
        } catch (SQLException exception) {
            if (!"23505".equals(exception.getSQLState())) {
                throw exception;
            }
        }
    }

    /** Returns the number of acknowledged changes. Each adds a column, and builds an index that replaces the last one. */
    private static int addColumnsUntilFailure(FaultInjector faults, int site, String prefix)
            throws IOException, SQLException {
        int count = 0;
        try (var connection = faults.cluster.getEndpoint(List.of(site)).connect("schema-change");
                var statement = connection.createStatement()) {
            while (true) {
                try {
                    statement.execute("ALTER TABLE history_lists ADD COLUMN %s%d int".formatted(prefix, count));
                    count++;
                    statement.execute("DROP INDEX IF EXISTS history_lists_extra");
                    statement.execute("CREATE INDEX history_lists_extra ON history_lists (bucket, id)");
                } catch (SQLException exception) {
                    String sqlState = String.valueOf(exception.getSQLState());
                    if (sqlState.startsWith("08")) {
                        return count;
                    } else if (!sqlState.equals("40001") && !sqlState.equals("53000")) {
                        throw exception;
                    }
                    faults.log("a schema change failed: " + exception.getMessage());
                }
            }
        }
    }

    private static int getResult(FutureTask<Integer> changes) throws IOException, InterruptedException {
        try {
            return changes.get();
        } catch (ExecutionException exception) {
            throw new IOException("a schema change failed: " + exception.getCause(), exception);
        }
    }

    private static void executeSql(FaultInjector faults, int site, String sql) throws IOException, SQLException {
        try (var connection = faults.cluster.getEndpoint(List.of(site)).connect("schema-check");
                var statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }
}
