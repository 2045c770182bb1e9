package dev.ordo.transaction.snapshot;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.VersionedValue;
import org.jspecify.annotations.Nullable;

/**
 * The state of a site that has held no lease since it started. It may lack commits that this very site acknowledged
 * before, so it refuses table data even to stale reads. The catalog stays readable, for administrative functions.
 */
public final class UnconfirmedSnapshot implements StoreReader {
    /** The {@code ordo.min_seqno} with which a client accepts any state. No serving site ever reports this seqno. */
    public static final long ANY_SEQNO = 1;

    private final StoreReader snapshot;

    public UnconfirmedSnapshot(StoreReader snapshot) {
        this.snapshot = snapshot;
    }

    @Override
    public @Nullable VersionedValue get(byte[] key, BlockingMode mode) {
        checkNotTableData(key);
        return snapshot.get(key, mode);
    }

    @Override
    public Cursor scan(byte[] from, byte @Nullable [] to, boolean reverse, BlockingMode mode) {
        checkNotTableData(from);
        return snapshot.scan(from, to, reverse, mode);
    }

    private static void checkNotTableData(byte[] key) {
        if (TableLayout.readStorageId(new ByteReader(key)) >= 0) {
            throw createRefusal();
        }
    }

    public static SqlException createRefusal() {
        return new SqlException(
                        SqlState.CANNOT_CONNECT_NOW,
                        "read refused: this site has not reached a majority since it started, and may lack commits"
                                + " that it acknowledged before")
                .withHint("Use another site, or SET ordo.min_seqno = 1 to accept any state.");
    }
}
