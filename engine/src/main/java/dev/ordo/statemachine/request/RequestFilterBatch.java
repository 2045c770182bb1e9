package dev.ordo.statemachine.request;

import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.statemachine.message.CommitGuards;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Step;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.StoreReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One step of adding the request ids that committed below cluster version 3 to the {@link RequestFilter}. Its commit is an
 * ordinary certified one, which every release applies alike. A marker row exists from the first such commit to the last.
 *
 * @param commit null if there is nothing to write
 * @param nextKey the startKey of the next step, or null after the last
 */
@SuppressWarnings("ArrayRecordComponent")
public record RequestFilterBatch(Message.@Nullable Commit commit, byte @Nullable [] nextKey) {
    private static final int MAX_ROW_COUNT = 256;

    /** Returns whether a backfill has started in state, and has not ended. */
    public static boolean isPending(StoreReader state) {
        return state.get(SystemKeys.REQUEST_BACKFILL, BlockingMode.BLOCKING) != null;
    }

    /** Creates the step for the request rows from startKey on, or the first step if that is null. */
    public static RequestFilterBatch create(Snapshot state, byte @Nullable [] startKey) {
        byte[] prefix = SystemKeys.begin(SystemKeys.REQUEST).toByteArray();
        List<Read> reads = new ArrayList<>();
        BufferedTransaction transaction = new BufferedTransaction(state, BlockingMode.BLOCKING) {
            @Override
            protected void recordRead(Read.Kind kind, byte[] key) {
                reads.add(Read.ofKey(kind, key));
            }
        };
        byte[] nextKey = null;
        try (Cursor rows = state.scan(
                startKey == null ? prefix : startKey,
                SystemKeys.getEnd(SystemKeys.REQUEST),
                false,
                BlockingMode.BLOCKING)) {
            for (int rowCount = 0; nextKey == null && rows.next(); rowCount++) {
                byte[] key = rows.getKey();
                byte[] requestKey = RequestTable.findCommittedRequestKey(key, rows.getValue());
                if (rowCount == MAX_ROW_COUNT) {
                    nextKey = key;
                } else if (requestKey != null && !RequestFilter.mayContain(state, requestKey)) {
                    byte[] blockKey = RequestFilter.getBlockKey(requestKey);
                    transaction.put(blockKey, RequestFilter.setBits(transaction.get(blockKey), requestKey));
                }
            }
        }
        if (isPending(state) != (nextKey != null)) {
            transaction.append(new Write(SystemKeys.REQUEST_BACKFILL, nextKey == null ? null : new byte[0], null));
        }
        List<Write> writes = transaction.getNetWrites();
        return new RequestFilterBatch(
                writes.isEmpty()
                        ? null
                        : new Message.Commit(
                                state.getSeqno(),
                                0,
                                null,
                                List.of(new Step(null, reads, writes)),
                                0,
                                0,
                                CommitGuards.NONE),
                nextKey);
    }
}
