package dev.ordo.statemachine.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.reflect.Reflection;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.BulkLoad;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.MemoryStore;
import dev.ordo.storage.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The views of a transaction's writes, some of which are spilled. Each write is identified by the length of its value. */
class SpilledWritesTest {
    private static final int SPILLED_ID = 7;
    private static final int RESIDENT_ID = 8;

    private final MemoryStore store = new MemoryStore();
    private final BufferedTransaction transaction = new BufferedTransaction(store.getWriter(), BlockingMode.BLOCKING);

    @BeforeEach
    void spillWrites() {
        putRow(SPILLED_ID, 10);
        putRow(RESIDENT_ID, 11);
        putRow(SPILLED_ID, 50_000);
        putRow(SPILLED_ID, 99);
        transaction.spillWrites(store, storageId -> storageId == SPILLED_ID);
        transaction.rollbackToSavepoint(3);
        putRow(SPILLED_ID, 13);
    }

    @Test
    void listsRefuseToOmitSpilledWrites() {
        assertThatIllegalStateException().isThrownBy(() -> transaction.getWrites(2, 4));
        assertThatIllegalStateException().isThrownBy(transaction::getNetWrites);
        assertThat(transaction.getWrites(3, 4)).hasSize(1);
    }

    @Test
    void visitorGetsSpilledAndResidentWrites() {
        assertThat(listValueLengths(0)).containsExactly(10, 50_000, 11, 13);
        assertThat(listValueLengths(2)).containsExactly(50_000, 13);
        assertThat(listValueLengths(3)).containsExactly(13);
    }

    @Test
    void residentWritesKeepTheirIndexesAndPredecessors() {
        List<Integer> writeIndexes = new ArrayList<>();
        transaction.visitResidentWrites((_, writeIndex) -> writeIndexes.add(writeIndex));

        assertThat(writeIndexes).containsExactly(1, 3);
        assertThat(transaction.findPreviousWrite(1)).isNull();
        assertThat(transaction.findPreviousWrite(3).value()).hasSize(50_000);
    }

    @Test
    void scanReadsOneLargeValueAtATime() {
        int fileCount = 10;
        int valueLength = 100_000;
        List<Cursor> cursors = new ArrayList<>();
        Store observedStore = Reflection.newProxy(Store.class, (_, _, _) -> {
            BulkLoad load = store.createBulkLoad();
            return Reflection.newProxy(BulkLoad.class, (_, method, arguments) -> {
                Object result = method.invoke(load, arguments);
                if (result instanceof Cursor cursor) {
                    cursors.add(cursor);
                }
                return result;
            });
        });
        BufferedTransaction wide = new BufferedTransaction(store.getWriter(), BlockingMode.BLOCKING);
        Read table = Read.ofStorage(SPILLED_ID);
        for (int fileIndex = 0; fileIndex < fileCount; fileIndex++) {
            for (int rowId : List.of(fileIndex, fileCount + fileIndex)) {
                wide.put(Bytes.concat(table.key(), Ints.toByteArray(rowId)), new byte[valueLength]);
            }
            wide.spillWrites(observedStore, _ -> true);
        }

        try (KeyValueCursor rows = wide.scan(table.key(), table.end(), false)) {
            for (int rowId = 0; rowId <= fileCount; rowId++) {
                assertThat(rows.next()).isTrue();
                assertThat(rows.getValue()).hasSize(valueLength);
            }
            assertThat(cursors).hasSize(fileCount);
            assertThat(cursors.stream()
                            .mapToInt(cursor -> cursor.getValue().length)
                            .sum())
                    .isLessThan(valueLength);
        }
    }

    private void putRow(int storageId, int valueLength) {
        byte[] prefix = Read.ofStorage(storageId).key();
        transaction.put(Arrays.copyOf(prefix, prefix.length + 1), new byte[valueLength]);
    }

    private List<Integer> listValueLengths(int fromIndex) {
        List<Integer> lengths = new ArrayList<>();
        transaction.visitWrites(fromIndex, write -> lengths.add(write.value().length));
        return lengths;
    }
}
