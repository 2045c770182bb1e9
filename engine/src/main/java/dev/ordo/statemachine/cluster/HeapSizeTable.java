package dev.ordo.statemachine.cluster;

import com.google.common.base.CaseFormat;
import com.google.common.primitives.Longs;
import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.VersionedValue;
import java.util.Comparator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The heap size that each site has last declared. */
public final class HeapSizeTable {
    /** The heap that applying a write takes besides its key and value. */
    public static final long KEY_OVERHEAD_BYTES = 100;

    /** What a key takes besides that while it is in both the overlay and a memtable. */
    public static final long PEAK_KEY_OVERHEAD_BYTES = 200;

    private HeapSizeTable() {}

    /** The heap of one site. */
    public record Heap(int siteId, long byteCount) {
        /** Returns 54000 if actualBytes, the size called name, exceeds 1/divisor of this heap. Otherwise null. */
        public @Nullable SqlException findRefusal(String name, long actualBytes, int divisor, String remedy) {
            if (actualBytes <= byteCount / divisor) {
                return null;
            }
            return new SqlException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "transaction aborted: %s=%d exceeds max%s=%d, 1/%d of the heap of site %d"
                                    .formatted(
                                            name,
                                            actualBytes,
                                            CaseFormat.LOWER_CAMEL.to(CaseFormat.UPPER_CAMEL, name),
                                            byteCount / divisor,
                                            divisor,
                                            siteId))
                    .withHint(remedy + ", or raise memory.budget at that site.");
        }
    }

    /** The writer's access to the table. It caches the smallest size, which each request for row locks needs. */
    public static final class SmallestHeap {
        private final StoreWriter writer;
        private @Nullable Configuration cachedConfiguration;
        private long cachedByteCount;

        public SmallestHeap(StoreWriter writer) {
            this.writer = writer;
        }

        public void putHeapBytes(int siteId, long heapBytes) {
            writer.put(getKey(siteId), Longs.toByteArray(heapBytes));
            cachedConfiguration = null;
        }

        public long getByteCount(Configuration configuration) {
            if (!configuration.equals(cachedConfiguration)) {
                cachedByteCount = findSmallestHeap(writer, configuration).byteCount();
                cachedConfiguration = configuration;
            }
            return cachedByteCount;
        }
    }

    /** Returns the smallest heap of the sites of state. */
    public static Heap findSmallestHeap(StoreReader state) {
        return findSmallestHeap(
                state,
                Objects.requireNonNull(ClusterRecord.readOrderState(state)).getConfiguration());
    }

    public static Heap findSmallestHeap(StoreReader state, Configuration configuration) {
        return configuration.sites().stream()
                .map(site -> new Heap(site.id(), getHeapBytes(state, site.id())))
                .min(Comparator.comparingLong(Heap::byteCount))
                .orElseThrow();
    }

    /** Returns the largest heap that a site of state has declared, or {@link Long#MAX_VALUE} if none has. */
    public static long getLargestHeapBytes(StoreReader state) {
        return Objects.requireNonNull(ClusterRecord.readOrderState(state)).getConfiguration().sites().stream()
                .mapToLong(site -> getHeapBytes(state, site.id()))
                .filter(byteCount -> byteCount != Long.MAX_VALUE)
                .max()
                .orElse(Long.MAX_VALUE);
    }

    /** Returns the heap that at least one voter of any quorum of configuration has declared. */
    public static long getQuorumHeapBytes(StoreReader state, Configuration configuration) {
        long[] byteCounts = configuration.sites().stream()
                .filter(Configuration.Site::isVoter)
                .mapToLong(site -> getHeapBytes(state, site.id()))
                .map(byteCount -> byteCount == Long.MAX_VALUE ? 0 : byteCount)
                .sorted()
                .toArray();
        return byteCounts[(byteCounts.length - 1) / 2];
    }

    /** Returns {@link Long#MAX_VALUE} if the site has declared none. */
    public static long getHeapBytes(StoreReader state, int siteId) {
        VersionedValue row = state.get(getKey(siteId), BlockingMode.BLOCKING);
        return row == null ? Long.MAX_VALUE : Longs.fromByteArray(row.value());
    }

    private static byte[] getKey(int siteId) {
        return SystemKeys.begin(SystemKeys.HEAP_SIZE).writeByte(siteId).toByteArray();
    }
}
