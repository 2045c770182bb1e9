package dev.ordo.statemachine.lock;

import com.google.common.reflect.Reflection;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.sql.lock.RowLockMode;
import dev.ordo.statemachine.keyspace.Hashes;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.RowLockRequest;
import dev.ordo.storage.MemoryStore;
import dev.ordo.storage.StoreWriter;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Prints the apply thread's CPU time for the row locks of one transaction, beside 40,000 other holders. It leaves out the store's put and delete. */
final class LockTableBenchmark {
    private static final int HOLDER_COUNT = 40_000;
    private static final int ROWS_PER_REQUEST = 3;
    private static final int REQUESTS_PER_ENTRY = 20;
    private static final int REQUESTS_PER_ROUND = 200_000;

    @Test
    void measureAcquisitionAndRelease() {
        StoreWriter store = new MemoryStore().getWriter();
        StoreWriter writer = Reflection.newProxy(
                StoreWriter.class,
                (_, method, arguments) ->
                        method.getReturnType() == void.class ? null : method.invoke(store, arguments));
        LockTable table = new LockTable(writer, () -> 1L << 30, () -> 0, Map::of, null, () -> _ -> null);
        long ticket = 0;
        for (int round = 0; round < 5; round++) {
            long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            for (int index = 0; index < REQUESTS_PER_ROUND; index++, ticket++) {
                long seqno = ticket / REQUESTS_PER_ENTRY + 1;

                RowLockRequest request = new RowLockRequest(0, createLocks(ticket), new BitSet(), List.of());
                table.acquireRows(
                        seqno,
                        1,
                        new Message.AcquireRowLocks(Hashes.mix(ticket), ticket + 1, List.of(), request),
                        _ -> false);
                table.release(seqno, List.of(Hashes.mix(ticket - HOLDER_COUNT)));
            }
            System.out.printf(
                    "nanosPerTransaction=%d rowLockBytes=%d%n",
                    (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / REQUESTS_PER_ROUND,
                    table.getRowLockBytes());
        }
    }

    private static List<RowLock> createLocks(long ticket) {
        List<RowLock> locks = new ArrayList<>();
        for (int index = 0; index < ROWS_PER_REQUEST; index++) {
            ByteWriter key = new ByteWriter(16).writeBytes(TableLayout.encodePrefix(1));
            locks.add(new RowLock(
                    key.writeInt((int) (ticket / 200))
                            .writeInt((int) (ticket % 200) * ROWS_PER_REQUEST + index)
                            .toByteArray(),
                    RowLockMode.UPDATE));
        }
        return locks;
    }
}
