package dev.ordo.adapter;

import dev.ordo.release.api.HostState;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.ReadMode;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.WouldBlockException;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets release 0.3.0 read a state of the host.
 *
 * <p>That release takes any exception but those of its own store for a bug of its executor, and aborts the transaction. So
 * an exception of the host travels through it as a {@link WouldBlockException}, and {@link #runEvaluation} restores it.
 */
public final class ImportedState implements StoreReader {
    private final HostState state;
    private @Nullable RuntimeException hostFailure;

    public ImportedState(HostState state) {
        this.state = state;
    }

    public <T extends @Nullable Object> T runEvaluation(Supplier<T> evaluation) {
        try {
            return evaluation.get();
        } catch (WouldBlockException e) {
            throw Objects.requireNonNullElse(hostFailure, e);
        }
    }

    public <T extends @Nullable Object> T callHost(Supplier<T> call) {
        try {
            return call.get();
        } catch (RuntimeException e) {
            hostFailure = e;
            throw WouldBlockException.INSTANCE;
        }
    }

    @Override
    public @Nullable VersionedValue get(byte[] key, ReadMode mode) {
        HostState.Row row = callHost(() -> state.findRow(key));
        return row == null ? null : new VersionedValue(row.value(), row.seqno());
    }

    @Override
    public Cursor scan(byte[] from, byte @Nullable [] to, boolean reverse, ReadMode mode) {
        return new ImportedCursor(callHost(() -> state.scanRows(from, to, reverse)));
    }

    private final class ImportedCursor implements Cursor {
        private final HostState.RowCursor rows;
        private HostState.@Nullable Row row;

        ImportedCursor(HostState.RowCursor rows) {
            this.rows = rows;
        }

        @Override
        public boolean next() {
            row = callHost(rows::nextRow);
            return row != null;
        }

        @Override
        public byte[] getKey() {
            return Objects.requireNonNull(row).key();
        }

        @Override
        public byte[] getValue() {
            return Objects.requireNonNull(row).value();
        }

        @Override
        public long getSeqno() {
            return Objects.requireNonNull(row).seqno();
        }

        @Override
        public void close() {
            rows.close();
        }
    }
}
