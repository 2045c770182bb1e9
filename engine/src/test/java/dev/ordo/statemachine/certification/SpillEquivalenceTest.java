package dev.ordo.statemachine.certification;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.MemoryStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SpillEquivalenceTest {
    private final Random random = new Random(1);
    private final MemoryStore store = new MemoryStore();

    @Test
    void spillsChangeNoRead() {
        store.getWriter().beginEntry(1);
        IntStream.range(0, 30).forEach(_ -> store.getWriter().put(drawKey(), new byte[] {0}));
        store.getWriter().publish();
        BufferedTransaction expected = new BufferedTransaction(store.acquireSnapshot(), BlockingMode.BLOCKING);
        BufferedTransaction actual = new BufferedTransaction(store.acquireSnapshot(), BlockingMode.BLOCKING);
        for (int step = 0; step < 5000; step++) {
            byte[] key = drawKey();
            byte[] value = Ints.toByteArray(step);
            int writeCount = Math.max(0, expected.getWriteCount() - random.nextInt(20));
            Consumer<BufferedTransaction> action = switch (random.nextInt(25)) {
                case 0 -> transaction -> transaction.rollbackToSavepoint(writeCount);
                case 1 -> transaction -> transaction.setVisibleWriteCount(writeCount);
                case 2, 3 -> transaction -> transaction.setVisibleWriteCount(Integer.MAX_VALUE);
                case 4, 5, 6, 7, 8 -> transaction -> transaction.delete(key);
                default -> transaction -> transaction.put(key, value);
            };
            List.of(expected, actual).forEach(action);
            if (random.nextInt(30) == 0) {
                actual.spillWrites(store, storageId -> storageId != 3);
            }
            byte[] start = drawKey();
            byte[] end = {2, start[1], (byte) (start[2] + random.nextInt(20))};
            boolean reverse = random.nextBoolean();
            assertThat(listRows(actual.scan(start, end, reverse)))
                    .isEqualTo(listRows(expected.scan(start, end, reverse)));
            assertThat(actual.get(end)).isEqualTo(expected.get(end));
        }
    }

    private byte[] drawKey() {
        return new byte[] {2, (byte) random.nextInt(1, 4), (byte) random.nextInt(60)};
    }

    private static List<String> listRows(KeyValueCursor cursor) {
        List<String> rows = new ArrayList<>();
        try (cursor) {
            while (cursor.next()) {
                rows.add(Arrays.toString(cursor.getKey()) + Arrays.toString(cursor.getValue()));
            }
        }
        return rows;
    }
}
