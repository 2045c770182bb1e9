package dev.ordo.statemachine.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.MemoryStore;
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
