package dev.ordo.transaction.snapshot;

import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.VersionedValue;
import dev.ordo.transaction.retry.StatementRestart;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads a snapshot. A scan throws {@link StatementRestart} at the first row in which a later state differs. */
public record ComparingReader(StoreReader snapshot, StoreReader laterState) implements StoreReader {
    @Override
    public @Nullable VersionedValue get(byte[] key, BlockingMode mode) {
        return snapshot.get(key, mode);
    }

    @Override
    public Cursor scan(byte[] from, byte @Nullable [] to, boolean reverse, BlockingMode mode) {
        Cursor rows = snapshot.scan(from, to, reverse, mode);
        try {
            return new ComparingCursor(rows, laterState.scan(from, to, reverse, mode));
        } catch (RuntimeException e) {
            rows.close();
            throw e;
        }
    }

    private record ComparingCursor(Cursor rows, Cursor laterRows) implements Cursor {
        @Override
        public boolean next() {
            boolean hasRow = rows.next();
            if (hasRow != laterRows.next()
                    || (hasRow
                            && (rows.getSeqno() != laterRows.getSeqno()
                                    || !Arrays.equals(rows.getKey(), laterRows.getKey())))) {
                throw StatementRestart.forOutdatedSnapshot();
            }
            return hasRow;
        }

        @Override
        public byte[] getKey() {
            return rows.getKey();
        }

        @Override
        public byte[] getValue() {
            return rows.getValue();
        }

        @Override
        public long getSeqno() {
            return rows.getSeqno();
        }

        @Override
        public void close() {
            rows.close();
            laterRows.close();
        }
    }
}
