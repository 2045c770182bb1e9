package dev.ordo.sql.engine;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.ordo.sql.TableSizes;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.planner.optimizer.TableStatistics;
import java.time.Duration;

/** The statistics of the tables that this site's long queries have read. Thread-safe. */
final class StatisticsCache {
    /** The statistics of a column take up to 6 KB. */
    private static final int MAX_COLUMN_COUNT = 2000;

    private static final Duration MAX_AGE = Duration.ofMinutes(10);
    private static final double MAX_SIZE_RATIO = 1.5;

    private record Entry(Table table, long storedBytes, TableStatistics statistics) {}

    private final Cache<Integer, Entry> entriesByStorageId = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterWrite(MAX_AGE)
            .maximumWeight(MAX_COLUMN_COUNT)
            .<Integer, Entry>weigher(
                    (_, entry) -> 1 + entry.statistics.columnsById().size())
            .build();

    /** Samples table through execution, unless it has statistics for about its present size. */
    TableStatistics getStatistics(Table table, Execution execution) {
        TableSizes sizes = execution.getTableSizes();
        long storedBytes = sizes.estimateStoredBytes(table.storageId());
        Entry entry = entriesByStorageId.getIfPresent(table.storageId());
        if (entry == null
                || !entry.table.columns().equals(table.columns())
                || Math.max(storedBytes, entry.storedBytes)
                        >= MAX_SIZE_RATIO * Math.min(storedBytes, entry.storedBytes)) {
            entry = new Entry(table, storedBytes, new TableSample(table, sizes, execution).computeStatistics());
            entriesByStorageId.put(table.storageId(), entry);
        }
        return entry.statistics;
    }
}
