package dev.ordo.sql.executor.table;

import com.google.common.hash.Hashing;
import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogVersion;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.TableIndex;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Cursor;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongBiFunction;
import java.util.stream.Stream;

/**
 * Finds out whether an index that {@link Index#mayBeOutdated may be outdated} agrees with its table. From cluster version 3 on, no
 * write ends that agreement. The results are local to the site, so no replay may depend on them. Thread-safe.
 */
public final class IndexVerifier {
    private static final int ZONE_HISTORY_VERSION = 3;

    private record Key(int indexOid, int storageId) {
        Key(Index index) {
            this(index.oid(), index.storageId());
        }
    }

    /** The lowest seqno at which each index is known to be correct. */
    private final Map<Key, Long> verifiedSeqnos = new ConcurrentHashMap<>();

    /** A verification that has failed or was canceled is not repeated under the same catalog. */
    private final Map<Key, CatalogVersion> failedVersions = new ConcurrentHashMap<>();

    public boolean isVerified(Index index) {
        return verifiedSeqnos.containsKey(new Key(index));
    }

    /** Returns the verified indexes that catalog still takes for possibly outdated. */
    public List<TableIndex> listVerifiedIndexes(Catalog catalog) {
        return verifiedSeqnos.keySet().stream()
                .flatMap(key -> Stream.ofNullable(catalog.findIndex(key.indexOid)))
                .filter(found -> isVerified(found.index()) && found.index().mayBeOutdated(catalog))
                .toList();
    }

    /** Returns whether index, one of those of writer, is correct. It may read the whole table. */
    public boolean tryVerify(TableWriter writer, Index index, Execution execution) {
        CatalogVersion version = execution.getCatalog().getVersion();
        if (execution.getClusterVersion() < ZONE_HISTORY_VERSION
                || version.equals(failedVersions.get(new Key(index)))) {
            return false;
        }
        try {
            if (verifyAtSnapshot(writer, index, execution)) {
                return true;
            }
        } catch (SqlException e) {
            if (e.isTransient()) {
                failedVersions.put(new Key(index), version);
                throw e;
            }
        }
        failedVersions.put(new Key(index), version);
        return false;
    }

    private boolean verifyAtSnapshot(TableWriter writer, Index index, Execution execution) {
        ExecutionContext.CommittedState state = execution.openCommittedState();
        if (state == null) {
            return false;
        }
        if (state.seqno() >= verifiedSeqnos.getOrDefault(new Key(index), Long.MAX_VALUE)) {
            return true;
        }
        TableLayout table = writer.getLayout();
        IndexLayout layout = writer.getIndexes().get(table.getTable().indexes().indexOf(index));
        long expected = execution.runAsTableOwner(
                table.getTable(),
                () -> sumHashes(state.keyspace(), table.getPrefix(), execution, (key, value) -> {
                    IndexLayout.Entry entry =
                            layout.createEntry(Frame.forRow(execution, table.decodeRow(key, value, execution)), key);
                    return entry == null ? 0 : hashEntry(entry.key(), entry.value());
                }));
        if (sumHashes(
                        state.keyspace(),
                        TableLayout.encodePrefix(index.storageId()),
                        execution,
                        IndexVerifier::hashEntry)
                != expected) {
            return false;
        }
        verifiedSeqnos.merge(new Key(index), state.seqno(), Math::min);
        return true;
    }

    private static long sumHashes(
            KeyValueTransaction keyspace, byte[] prefix, Execution execution, ToLongBiFunction<byte[], byte[]> hasher) {
        long sum = 0;
        try (KeyValueCursor cursor = keyspace.scanUnrecorded(prefix, KeyCodec.getPrefixEnd(prefix), false)) {
            while (cursor.next()) {
                execution.chargeRows(1);
                sum += hasher.applyAsLong(cursor.getKey(), cursor.getValue());
            }
        }
        return sum;
    }

    private static long hashEntry(byte[] key, byte[] value) {
        return Hashing.murmur3_128()
                .newHasher()
                .putInt(key.length)
                .putBytes(key)
                .putBytes(value)
                .hash()
                .asLong();
    }

    /** Raises 40001 if input would read index in an older snapshot, in which it was not yet correct. */
    public record SnapshotCheck(Operator input, IndexVerifier verifier, TableWriter writer, Index index)
            implements Operator.Unary {
        @Override
        public Cursor open(Frame frame) {
            if (!verifier.verifyAtSnapshot(writer, index, frame.execution)) {
                throw new SqlException(
                        SqlState.SERIALIZATION_FAILURE,
                        "could not serialize access: index \"%s\" was corrected after the snapshot"
                                .formatted(index.name()));
            }
            return input.open(frame);
        }

        @Override
        public String describe() {
            return "";
        }
    }
}
