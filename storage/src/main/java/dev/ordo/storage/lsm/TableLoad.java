package dev.ordo.storage.lsm;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.BulkLoad;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.RowWrite;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.cache.EmptyRanges;
import dev.ordo.storage.overlay.Generation;
import dev.ordo.storage.rocksdb.RowFile;
import dev.ordo.storage.table.RangeTombstones;
import dev.ordo.storage.table.TableFile;
import dev.ordo.storage.table.Visibility;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A bulk load as table files. Once it is ingested, readers use these files, first as a part of a generation and then of a
 * memtable, whose flush links them into RocksDB.
 */
public final class TableLoad implements BulkLoad, VersionSource {
    private static final Logger LOG = LoggerFactory.getLogger(TableLoad.class);
    private static final RangeTombstones NO_TOMBSTONES = new RangeTombstones(List.of());

    /** The entries of the files have no sequence numbers yet. */
    static final Visibility ALL_ENTRIES = Visibility.createAboveFiles(0);

    private final BaseSnapshot.Context context;
    private final Path directory;
    private final AtomicInteger runCount = new AtomicInteger();
    private final NavigableMap<Integer, List<TableFile>> filesByLayer = new TreeMap<>();
    private volatile TreeVersion version = new TreeVersion(List.of(), NO_TOMBSTONES);
    private final long seqnoPlaceholder;
    private volatile boolean hasPlaceholders;
    private volatile boolean isIngested;

    public TableLoad(BaseSnapshot.Context context) {
        this.context = context;
        this.seqnoPlaceholder = context.database().loadSeqnos.createPlaceholder();
        this.directory = context.database().rowWriter.createTemporaryDirectory();
        context.tree().openLoads.add(this);
    }

    public static TableLoad from(Generation.Ingestion ingestion) {
        return (TableLoad) ingestion.load();
    }

    @Override
    public RunWriter openRun(int layer) {
        return new FileRunWriter(layer, directory.resolve("run-" + runCount.incrementAndGet() + ".table"));
    }

    private synchronized void addFile(int layer, TableFile file) {
        List<TableFile> files = filesByLayer.computeIfAbsent(layer, _ -> new ArrayList<>());
        if (files.stream().anyMatch(file::overlaps)) {
            file.close();
            throw new AssertionError("the runs of layer=%d overlap".formatted(layer));
        }
        files.add(file);
        files.sort(TableFile.KEY_ORDER);
        version = new TreeVersion(
                filesByLayer.descendingMap().values().stream()
                        .<SortedRun>map(run -> new TableRun(run, context.database(), false))
                        .toList(),
                NO_TOMBSTONES);
    }

    /** Returns one run for each layer, the highest first. */
    List<SortedRun> getRuns() {
        return List.of(version.runs);
    }

    /** Returns the files by layer, the lowest first, and then in key order. */
    public synchronized List<TableFile> listFiles() {
        return filesByLayer.values().stream().flatMap(List::stream).toList();
    }

    @Override
    public boolean containsKey(byte[] key) {
        return version.findEntry(SortedRun.Lookup.create(key, ALL_ENTRIES, BlockingMode.BLOCKING)) != null;
    }

    @Override
    public @Nullable VersionedValue get(byte[] key, BlockingMode mode) {
        return version.get(SortedRun.Lookup.create(key, ALL_ENTRIES, mode));
    }

    @Override
    public Cursor scan(byte[] from, byte @Nullable [] to, boolean reverse, BlockingMode mode) {
        var scan = new TreeCursor.Scan(from, to, reverse, mode, to != null);
        return new TreeCursor(context, this, new TreeSnapshot(0), List.of(), scan, new EmptyRanges());
    }

    @Override
    public TreeVersion acquireVersion() {
        TreeVersion current = version;
        current.addReader();
        return current;
    }

    @Override
    public void prepareRetry(TreeVersion failedVersion, StorageException failure, BlockingMode mode) {
        throw failure;
    }

    @Override
    public Path getWorkDirectory() {
        return directory;
    }

    /** Hands the load over to the tree, which deletes it once no reader needs it. */
    public void markIngested(long seqno) {
        if (hasPlaceholders) {
            context.database().loadSeqnos.assignSeqno(seqnoPlaceholder, seqno);
        }
        isIngested = true;
    }

    boolean isIngested() {
        return isIngested;
    }

    @Override
    public void close() {
        if (!isIngested) {
            deleteFiles();
        }
    }

    /** No reader may use the load any longer. */
    synchronized void deleteFiles() {
        if (!context.tree().openLoads.remove(this)) {
            return;
        }
        listFiles().forEach(TableFile::close);
        try {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException e) {
            LOG.warn("directory={} stays until the next start: {}", directory, e.toString());
        }
    }

    private final class FileRunWriter implements RunWriter {
        private final int layer;
        private final Path path;
        private @Nullable RowFile file;
        private byte[] firstKey = {};
        private byte[] lastKey = {};

        FileRunWriter(int layer, Path path) {
            this.layer = layer;
            this.path = path;
        }

        @Override
        public void append(byte[] key, byte @Nullable [] value, long seqno) {
            if (file == null) {
                file = context.database().rowWriter.createLoadFile(path);
                firstKey = key.clone();
            }
            if (seqno == ENTRY_SEQNO && !hasPlaceholders) {
                hasPlaceholders = true;
            }
            file.append(new RowWrite(key, seqno == ENTRY_SEQNO ? seqnoPlaceholder : seqno, value));
            lastKey = key;
        }

        @Override
        public void finish() {
            if (file == null) {
                return;
            }
            file.finish();
            TableFile table =
                    new TableFile(path, path.toFile().length(), firstKey, lastKey.clone(), 0, 0, context.tree().cache);
            addFile(layer, table);
            // The lowest layer has most keys, as the tree's last level does.
            if (layer > 0) {
                table.loadFilter();
            }
        }

        @Override
        public void close() {
            if (file != null) {
                file.close();
                file = null;
            }
        }
    }
}
