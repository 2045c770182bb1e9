package dev.ordo.sql.executor;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.sql.TestDatabase;
import dev.ordo.sql.executor.operator.HashLookup;
import dev.ordo.sql.type.Types;
import java.util.List;
import org.junit.jupiter.api.Test;

class HashLookupTest {
    /** Returns one row of a megabyte, and is then abandoned as by an adaptive operator. */
    private record AbandonedInput(String value) implements Operator {
        @Override
        public Cursor open(Frame frame) {
            frame.slots[0] = null;
            return new Cursor() {
                @Override
                public boolean next() {
                    if (frame.slots[0] != null) {
                        throw new RowMonitor.AbandonedException(_ -> {});
                    }
                    frame.slots[0] = value;
                    return true;
                }
            };
        }

        @Override
        public String describe() {
            return "";
        }

        @Override
        public List<Operator> getInputs() {
            return List.of();
        }
    }

    @Test
    @SuppressWarnings("NullAway") // The operator runs no statement.
    void abandonedBuildReleasesItsMemory() {
        TestDatabase database = new TestDatabase();
        Execution execution =
                new Execution(null, database.getEngine().getCatalogStore(), database.getTransaction(), database);
        Frame frame = new Frame(execution, database.getTransaction(), new Object[0], new Object[2]);
        Scalar[] keys = {new Scalar.Slot(Types.TEXT, 0, "key")};
        HashLookup lookup =
                new HashLookup(new AbandonedInput("x".repeat(1 << 20)), null, keys, keys, new int[] {0}, new int[0], 1);

        for (int attemptIndex = 0; attemptIndex < 300; attemptIndex++) {
            assertThatThrownBy(() -> lookup.open(frame)).isInstanceOf(RowMonitor.AbandonedException.class);
        }
    }
}
