package dev.ordo.statemachine;

import com.google.common.primitives.Longs;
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
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.StoreWriter;
import java.util.ArrayList;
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
                        "transaction aborted: its site was out of contact after it had called setval and nextval")
                .withHint(
                        "The sequence now continues after the drawn values, so do not set it back below later draws when you retry.");
    }

    /** listener gets each skip that takes effect, on the apply thread. Thread-safe. */
    public void setSkipListener(Consumer<Message.SkipSequenceValues> listener) {
        skipListener = listener;
    }

    /** Returns false if the earlier skips of the same ticket have taken effect. */
    boolean deferSkip(int siteId, Message.DeferSequenceSkip deferred) {
        if (!deferred.isFirst() && !hasTicket(writer, deferred.ticket())) {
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
        listRows(writer, beginKey(ticket), Integer.MAX_VALUE).forEach(row -> writer.delete(row.key()));
    }

    /** Applies the skips of the sites that isLostSite accepts. */
    void applySkips(IntPredicate isLostSite) {
        for (Row row : listRows(writer, SystemKeys.begin(SystemKeys.DEFERRED_SKIP), Integer.MAX_VALUE)) {
            if (isLostSite.test(row.siteId())) {
                writer.delete(row.key());
                applySkip(row.skip());
            }
        }
    }

    /** Applies the skip of a transaction that has ended without its commit. */
    void applySkip(Message.SkipSequenceValues skip) {
        Message.SkipSequenceValues current = counters.updateGeneration(skip);
        counters.skipValues(current);
        skipListener.accept(current);
    }

    /** Returns the error for a commit whose skips have taken effect, or null. */
    @Nullable
    SqlException findRefusal(Message.Commit commit) {
        byte[] ticket = commit.sections().findSection(SECTION_TAG);
        return ticket == null || hasTicket(writer, Longs.fromByteArray(ticket)) ? null : createSkippedError();
    }

    /** Returns whether state has deferred skips with ticket. It may read the disk. */
    public static boolean hasTicket(StoreReader state, long ticket) {
        return !listRows(state, beginKey(ticket), 1).isEmpty();
    }

    private static List<Row> listRows(StoreReader state, ByteWriter prefix, int maxRowCount) {
        byte[] start = prefix.toByteArray();
        List<Row> rows = new ArrayList<>();
        try (Cursor cursor = state.scan(start, KeyCodec.getPrefixEnd(start), false, BlockingMode.BLOCKING)) {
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
