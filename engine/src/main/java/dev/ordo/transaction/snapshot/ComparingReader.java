package dev.ordo.transaction.snapshot;

import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.VersionedValue;
import dev.ordo.transaction.retry.StatementRestart;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads a snapshot. A scan throws {@link StatementRestart} at the first row in which a later state differs. */
public record ComparingReader(StoreReader snapshot, StoreReader laterState, Comparison comparison)
        implements StoreReader {
    public enum Comparison {
        SEQNOS,
        SEQNOS_OUTSIDE_CATALOG,
        /** For the outputs of builds, which have no seqnos. It covers point reads too. */
        VALUES
    }

    @Override
    public @Nullable VersionedValue get(byte[] key, BlockingMode mode) {
        VersionedValue row = snapshot.get(key, mode);
        if (comparison == Comparison.VALUES) {
            VersionedValue laterRow = laterState.get(key, mode);
            if (!Arrays.equals(row == null ? null : row.value(), laterRow == null ? null : laterRow.value())) {
                throw StatementRestart.forOutdatedSnapshot();
            }
        }
        return row;
    }

    @Override
    public Cursor scan(byte[] from, byte @Nullable [] to, boolean reverse, BlockingMode mode) {
        Cursor rows = snapshot.scan(from, to, reverse, mode);
        if (comparison == Comparison.SEQNOS_OUTSIDE_CATALOG && isDefinitionKey(from)) {
            return rows;
        }
        try {
            return new ComparingCursor(rows, laterState.scan(from, to, reverse, mode), comparison == Comparison.VALUES);
        } catch (RuntimeException e) {
            rows.close();
            throw e;
        }
    }

    /** Returns whether key belongs to the catalog. */
    public static boolean isDefinitionKey(byte[] key) {
        return key.length > 0 && key[0] == CatalogKeys.getVersionKey()[0];
    }

    private record ComparingCursor(Cursor rows, Cursor laterRows, boolean comparesValues) implements Cursor {
        @Override
        public boolean next() {
            boolean hasRow = rows.next();
            if (hasRow != laterRows.next()
                    || (hasRow
                            && ((comparesValues
                                            ? !Arrays.equals(rows.getValue(), laterRows.getValue())
                                            : rows.getSeqno() != laterRows.getSeqno())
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
