package dev.ordo.storage.lsm;

import dev.ordo.storage.StoreOptions;
import dev.ordo.storage.cache.RowCache;
import dev.ordo.storage.overlay.Generation;
import dev.ordo.storage.overlay.RecentWrites;
import dev.ordo.storage.rocksdb.RocksDatabase;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.ObjLongConsumer;

/** An {@link LsmTree} without caches, which the test's thread writes and flushes. */
public final class TestTree implements AutoCloseable {
    public final RocksDatabase database;
    final LsmTree tree;
    private final BaseSnapshot.Context context;
    private long seqno;

    public TestTree(Path directory, long writeBufferBytes, boolean flushesDirectly) {
        var options = new StoreOptions(0, 0, 0, 0, writeBufferBytes, 1 << 30, Duration.ZERO, Duration.ZERO);
        database = new RocksDatabase(directory, options, RocksDatabase.Access.READ_WRITE);
        if (flushesDirectly) {
            database.rowWriter.enableDirectFlush();
        }
        tree = new LsmTree(database, 0);
        context = new BaseSnapshot.Context(database, tree, new RowCache(0, new RecentWrites(1, 0)));
        seqno = tree.flusher.getFlushedSeqno();
    }

    /** Adds a generation of one entry, to which {@code writer} writes at the seqno that it gets. */
    public void writeEntry(ObjLongConsumer<Generation> writer) {
        Generation generation = new Generation(seqno++, 0, Runnable::run);
        writer.accept(generation, seqno);
        generation.seal(seqno);
        if (!tree.hasRoomFor(generation)) {
            flush();
        }
        tree.write(generation, _ -> {});
        tree.maintain();
    }

    public void flush() {
        tree.sealMemtable();
        tree.flusher.flush(seqno);
        tree.maintain();
    }

    BaseSnapshot takeSnapshot() {
        return new BaseSnapshot(context, seqno);
    }

    @Override
    public void close() {
        tree.close();
        database.close();
    }
}
