package dev.ordo.sql.executor;

import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** An open {@link Operator}. */
@FunctionalInterface
public interface Cursor extends AutoCloseable {
    /** The cursor without rows. */
    Cursor EMPTY = () -> false;

    /** Sets the operator's slots to its next row. It is not called again once it has returned false. */
    boolean next();

    @Override
    default void close() {}

    /** Returns a cursor over the one row that the slots already hold. */
    static Cursor ofCurrentRow() {
        return new Cursor() {
            private boolean isConsumed;

            @Override
            public boolean next() {
                boolean hasRow = !isConsumed;
                isConsumed = true;
                return hasRow;
            }
        };
    }

    /** A cursor that transforms the rows of another one, and closes it. */
    abstract class Forwarding implements Cursor {
        public final Cursor source;

        public Forwarding(Cursor source) {
            this.source = source;
        }

        @Override
        public void close() {
            source.close();
        }
    }

    /** A forwarding cursor that holds rows or keys, whose memory it releases on close. */
    abstract class Buffering extends Forwarding {
        private final MemoryAccount bufferMemory;

        public Buffering(Cursor source, MemoryAccount bufferMemory) {
            super(source);
            this.bufferMemory = bufferMemory;
        }

        @Override
        public void close() {
            super.close();
            bufferMemory.release();
        }
    }

    /** A cursor over saved rows. */
    final class Saved implements Cursor {
        private final Frame frame;
        private final int[] slots;
        private final Iterator<@Nullable Object[]> rows;
        private final @Nullable MemoryAccount memory;

        /** @param memory released on close */
        public Saved(Frame frame, int[] slots, Iterable<@Nullable Object[]> rows, @Nullable MemoryAccount memory) {
            this.frame = frame;
            this.slots = slots;
            this.rows = rows.iterator();
            this.memory = memory;
        }

        @Override
        public boolean next() {
            if (!rows.hasNext()) {
                return false;
            }
            frame.execution.chargeRows(1);
            frame.restoreSlots(slots, rows.next());
            return true;
        }

        @Override
        public void close() {
            if (memory != null) {
                memory.release();
            }
        }
    }
}
