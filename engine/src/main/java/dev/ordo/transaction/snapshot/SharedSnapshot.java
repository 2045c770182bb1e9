package dev.ordo.transaction.snapshot;

import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.VersionedValue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A snapshot with several holders, each of which closes it. */
public final class SharedSnapshot implements Snapshot {
    private final Snapshot snapshot;
    private final AtomicInteger holderCount = new AtomicInteger(1);

    public SharedSnapshot(Snapshot snapshot) {
        this.snapshot = snapshot;
    }

    /** Adds a holder. Another one must not have closed it yet. */
    public SharedSnapshot addHolder() {
        holderCount.incrementAndGet();
        return this;
    }

    @Override
    public long getSeqno() {
        return snapshot.getSeqno();
    }

    @Override
    public @Nullable VersionedValue get(byte[] key, BlockingMode mode) {
        return snapshot.get(key, mode);
    }

    @Override
    public Cursor scan(byte[] from, byte @Nullable [] to, boolean reverse, BlockingMode mode) {
        return snapshot.scan(from, to, reverse, mode);
    }

    @Override
    public void close() {
        if (holderCount.decrementAndGet() == 0) {
            snapshot.close();
        }
    }
}
