package dev.ordo.release.api;

import org.jspecify.annotations.Nullable;

/** One state of this release's store. */
public interface HostState {
    /** seqno is that of the entry that last wrote the row. */
    record Row(byte[] key, byte[] value, long seqno) {}

    interface RowCursor {
        @Nullable
        Row nextRow();

        void close();
    }

    @Nullable
    Row findRow(byte[] key);

    RowCursor scanRows(byte[] start, byte @Nullable [] end, boolean reverse);
}
