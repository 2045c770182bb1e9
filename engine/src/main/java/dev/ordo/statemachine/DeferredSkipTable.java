package dev.ordo.statemachine;

import com.google.common.primitives.Longs;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.MessageCodec;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.StoreWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The sequence values that open transactions have drawn after their own setval. A lost site cannot skip them at the rollback, so its loss
 * does. Such a transaction must not commit afterwards, because it would set the counter back below the values that others have drawn since.
 */
public final class DeferredSkipTable {
    /** The section of a commit that holds the ticket of its deferred skips. */
    public static final int SECTION_TAG = 14;

    private record Row(byte[] key, int siteId, Message.SkipSequenceValues skip) {}

    private final StoreWriter writer;
    private final SequenceCounters counters;
    private volatile Consumer<Message.SkipSequenceValues> skipListener = _ -> {};

    DeferredSkipTable(StoreWriter writer, SequenceCounters counters) {
        this.writer = writer;
        this.counters = counters;
    }

    public static SqlException createSkippedError() {
        return new SqlException(
                        SqlState.SERIALIZATION_FAILURE,
                        "transaction aborted: after its calls of setval and nextval, its site was out of contact or the sequence was changed")
                .withHint("Retry the transaction.");
    }

    /** listener gets each skip that takes effect, on the apply thread. Thread-safe. */
    public void setSkipListener(Consumer<Message.SkipSequenceValues> listener) {
        skipListener = listener;
    }

    /** Returns false if the earlier skips of the same ticket have taken effect. */
    boolean deferSkip(int siteId, Message.DeferSequenceSkip deferred) {
        if (!deferred.isFirst() && !hasTicket(deferred.ticket())) {
            return false;
        }
        writer.put(
                beginKey(deferred.ticket())
                        .writeInt(deferred.skip().sequenceOid())
                        .toByteArray(),
                MessageCodec.encodeSkip(deferred.skip(), new ByteWriter().writeVarInt(siteId))
                        .toByteArray());
        return true;
    }

    void cancelSkips(long ticket) {
        listRows(beginKey(ticket), Integer.MAX_VALUE).forEach(row -> writer.delete(row.key()));
    }

    /** Applies the skips of the sites that isLostSite accepts. */
    void applySkips(IntPredicate isLostSite) {
        for (Row row : listRows(SystemKeys.begin(SystemKeys.DEFERRED_SKIP), Integer.MAX_VALUE)) {
            if (isLostSite.test(row.siteId())) {
                writer.delete(row.key());
                applySkip(row.skip());
            }
        }
    }

    private void applySkip(Message.SkipSequenceValues skip) {
        counters.skipValues(skip);
        skipListener.accept(skip);
    }

    /** Ends the skips of the sequences that commit has changed, since their transactions cannot commit. They take effect unless it has set the counter. */
    void handleSchemaChange(Message.Commit commit) {
        for (Row row : listRows(SystemKeys.begin(SystemKeys.DEFERRED_SKIP), Integer.MAX_VALUE)) {
            int oid = row.skip().sequenceOid();
            Integer generation =
                    mayWriteKey(commit, CatalogKeys.encodeObjectKey(oid)) ? counters.findGeneration(oid) : null;
            if (generation != null && generation != row.skip().generation()) {
                writer.delete(row.key());
                if (!mayWriteKey(commit, CatalogKeys.encodeCounterKey(oid))) {
                    applySkip(new Message.SkipSequenceValues(
                            oid, generation, row.skip().lastValue()));
                }
            }
        }
    }

    private static boolean mayWriteKey(Message.Commit commit, byte[] key) {
        return commit.chunkCount() > 0
                || commit.steps().stream()
                        .flatMap(step -> step.writes().stream())
                        .anyMatch(write -> Arrays.equals(write.key(), key));
    }

    /** Returns the error for a commit whose skips have taken effect, or null. */
    @Nullable
    SqlException findRefusal(Message.Commit commit) {
        byte[] ticket = commit.sections().findSection(SECTION_TAG);
        return ticket == null || hasTicket(Longs.fromByteArray(ticket)) ? null : createSkippedError();
    }

    private boolean hasTicket(long ticket) {
        return !listRows(beginKey(ticket), 1).isEmpty();
    }

    private List<Row> listRows(ByteWriter prefix, int maxRowCount) {
        byte[] start = prefix.toByteArray();
        List<Row> rows = new ArrayList<>();
        try (Cursor cursor = writer.scan(start, KeyCodec.getPrefixEnd(start), false, BlockingMode.BLOCKING)) {
            while (rows.size() < maxRowCount && cursor.next()) {
                ByteReader in = new ByteReader(cursor.getValue());
                rows.add(new Row(cursor.getKey(), in.readVarInt(), MessageCodec.decodeSkip(in)));
            }
        }
        return rows;
    }

    private static ByteWriter beginKey(long ticket) {
        return SystemKeys.begin(SystemKeys.DEFERRED_SKIP).writeLong(ticket);
    }
}
