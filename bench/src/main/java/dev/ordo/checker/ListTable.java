package dev.ordo.checker;

import com.google.common.base.Splitter;
import dev.ordo.bench.Endpoint;
import dev.ordo.bench.Parallel;
import dev.ordo.checker.HistoryDirectory.SiteLists;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;

/** The table {@code history_lists}: a row for each list, with its elements as text. */
public final class ListTable {
    /** The number of consecutive keys that a predicate read covers. */
    static final int BUCKET_SIZE = 4;

    static final String APPLICATION_NAME = "history-table";
    static final String STRICT_MODE_SQL = "SET ordo.read_mode = 'strict'";
    private static final int PAGE_ROW_COUNT = 2000;
    private static final Splitter ELEMENT_SPLITTER = Splitter.on(' ').omitEmptyStrings();

    private ListTable() {}

    /** Starts a new history: replaces both tables with empty ones, and deletes the files of the last history. */
    public static void create(Endpoint endpoint, HistoryDirectory directory) throws SQLException, IOException {
        try (var connection = endpoint.connect(APPLICATION_NAME);
                var statement = connection.createStatement()) {
            statement.execute("DROP TABLE IF EXISTS history_lists");
            statement.execute(
                    "CREATE TABLE history_lists (id bigint PRIMARY KEY, bucket bigint NOT NULL, elements text NOT NULL)");
            statement.execute("CREATE INDEX history_lists_bucket ON history_lists (bucket)");
            CounterTable.create(statement);
        }
        directory.deleteFiles();
    }

    /** Saves each site's lists and counters in {@code directory}. No recorder may be active. */
    public static void saveFinalLists(List<Endpoint> endpoints, List<Integer> siteIds, HistoryDirectory directory)
            throws SQLException, IOException, InterruptedException {
        var tasks = new ArrayList<Callable<SiteLists>>();
        for (Endpoint endpoint : endpoints) {
            int site = siteIds.get(tasks.size());
            tasks.add(() ->
                    new SiteLists(site, readLists(endpoint, STRICT_MODE_SQL), CounterTable.readFinalValues(endpoint)));
        }
        directory.writeFinalLists(Parallel.callAll(tasks.size(), tasks));
    }

    static String formatElement(long element) {
        return " " + Long.toString(element, Character.MAX_RADIX);
    }

    static long[] parseElements(String text) throws SQLException {
        try {
            return splitElements(text);
        } catch (NumberFormatException exception) {
            throw new SQLException("a row holds text that no client wrote: " + text, exception);
        }
    }

    static long[] splitElements(String text) {
        return ELEMENT_SPLITTER
                .splitToStream(text)
                .mapToLong(word -> Long.parseLong(word, Character.MAX_RADIX))
                .toArray();
    }

    /** Reads all lists in a session that has run {@code snapshotSql}. */
    static Map<Long, long[]> readLists(Endpoint endpoint, String snapshotSql) throws SQLException {
        var lists = new TreeMap<Long, long[]>();
        try (var connection = endpoint.connect(APPLICATION_NAME);
                var statement = connection.createStatement();
                var query = connection.prepareStatement(
                        "SELECT id, elements FROM history_lists WHERE id > ? ORDER BY id LIMIT " + PAGE_ROW_COUNT)) {
            statement.execute(snapshotSql);
            int previousCount;
            do {
                previousCount = lists.size();
                query.setLong(1, lists.isEmpty() ? Long.MIN_VALUE : lists.lastKey());
                try (var rows = query.executeQuery()) {
                    while (rows.next()) {
                        lists.put(rows.getLong(1), parseElements(rows.getString(2)));
                    }
                }
            } while (lists.size() > previousCount);
        }
        return lists;
    }
}
