package dev.ordo.storage.rocksdb;

import static dev.ordo.storage.rocksdb.StoreMetadata.DIRECT_FLUSH_FORMAT_VERSION;
import static dev.ordo.storage.rocksdb.StoreMetadata.PLAIN_FORMAT_VERSION;
import static dev.ordo.storage.rocksdb.StoreMetadata.SEQNO_ROW_KEY;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.ordo.storage.Keys;
import dev.ordo.storage.RangeDeletion;
import dev.ordo.storage.RowWrite;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.table.RowFormat;
import dev.ordo.storage.table.RowFragments;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Makes all writes to a {@link RocksDatabase}. Each one takes the rows from the state at one seqno to that at a later one,
 * atomically. Thread-safe; the synchronized methods may wait for the disk.
 */
public final class RowWriter {
    /** The {@code files} of a bulk load, of which later ones override earlier ones, and the deletions that precede it. */
    public record Load(List<RangeDeletion> earlierDeletions, List<Path> files) {}

    static final String TEMPORARY_PREFIX = "temporary-";

    private final RocksDatabase database;
    private final StoreMetadata metadata;
    private final WriteOptions writeOptions;
    private final EnvOptions fileEnvironment;
    private final Options fileOptions;
    private final AtomicLong temporaryFileCount = new AtomicLong();

    /** Null while values are not compressed. */
    private final AtomicReference<@Nullable ValueSampler> sampler = new AtomicReference<>();

    private volatile boolean isDirectFlushEnabled;

    /** Whether RocksDB's write buffer may have models or a format version that an ingested file needs on disk. */
    private boolean hasUnflushedFormat;

    RowWriter(
            RocksDatabase database,
            StoreMetadata metadata,
            WriteOptions writeOptions,
            EnvOptions fileEnvironment,
            Options fileOptions) {
        this.database = database;
        this.metadata = metadata;
        this.writeOptions = writeOptions;
        this.fileEnvironment = fileEnvironment;
        this.fileOptions = fileOptions;
    }

    public void enableValueCompression(Executor trainingExecutor) {
        if (sampler.get() == null) {
            sampler.compareAndSet(null, new ValueSampler(database.models, trainingExecutor));
        }
    }

    /** Permits {@link #writeFile} and {@link RowFragments}. */
    public void enableDirectFlush() {
        if (!isDirectFlushEnabled) {
            isDirectFlushEnabled = true;
        }
    }

    public boolean isDirectFlushEnabled() {
        return isDirectFlushEnabled;
    }

    /** Applies {@code deletions} and then {@code writes} in RocksDB's write buffer, which makes the state that at {@code seqno}. */
    public synchronized void writeBatch(List<RangeDeletion> deletions, Iterable<RowWrite> writes, long seqno) {
        try (WriteBatch batch = new WriteBatch()) {
            for (RangeDeletion deletion : deletions) {
                batch.deleteRange(deletion.from(), deletion.to());
            }
            for (RowWrite write : writes) {
                byte[] value = encodeValue(write);
                if (value == null) {
                    batch.delete(write.key());
                } else if (RowFragments.isPatch(value, 0)) {
                    batch.merge(write.key(), value);
                } else {
                    batch.put(write.key(), value);
                }
            }
            Runnable completion = metadata.addFormat(
                    batch, isDirectFlushEnabled ? DIRECT_FLUSH_FORMAT_VERSION : PLAIN_FORMAT_VERSION);
            metadata.addSeqno(batch, seqno);
            database.db.write(writeOptions, batch);
            completion.run();
        } catch (RocksDBException e) {
            throw database.createFailure("write to", e);
        }
    }

    /** As {@link #writeBatch}, but as table files, and after {@code loads}. The writes are in key order, and all earlier batches are flushed. */
    public synchronized void writeFile(
            List<Load> loads, List<RangeDeletion> deletions, Iterable<RowWrite> writes, long seqno) {
        List<Path> files = new ArrayList<>();
        try {
            if (!metadata.hasLastWrite()) {
                flush(database.readFlushedSeqno()); // FailedIngestion needs that record.
            }
            for (Load load : loads) {
                writeDeletionsFile(load.earlierDeletions(), files);
                for (Path file : load.files()) {
                    // The load keeps its own link for its readers, which also keeps RocksDB from truncating the file.
                    files.add(Files.createLink(createTemporaryPath(), file));
                }
            }
            writeDeletionsFile(deletions, files);
            files.add(createTemporaryPath());
            writeRowsFile(files.getLast(), writes, seqno);
            flushFormat(DIRECT_FLUSH_FORMAT_VERSION);
            moveFiles(files, true);
        } catch (RocksDBException | IOException e) {
            throw database.createFailure("write to", e);
        } finally {
            files.stream().map(Path::toFile).forEach(File::delete);
        }
    }

    /** A file of their own gives the deletions a lower sequence number than the rows after them. */
    private void writeDeletionsFile(List<RangeDeletion> deletions, List<Path> files) {
        if (!deletions.isEmpty()) {
            files.add(createTemporaryPath());
            try (RowFile file = createFile(files.getLast(), TableFileWriter.HIGH_IO_PRIORITY)) {
                deletions.forEach(file::deleteRange);
                // RocksDB compacts a file with only one deletion at once, which rewrites all of level 0 and the next
                // level.
                file.deleteRange(deletions.getFirst());
                file.finish();
            }
        }
    }

    private void writeRowsFile(Path path, Iterable<RowWrite> writes, long seqno) {
        try (RowFile file = createFile(path, TableFileWriter.HIGH_IO_PRIORITY)) {
            boolean hasSeqnoRow = false;
            for (RowWrite write : writes) {
                if (!hasSeqnoRow && Keys.isBelow(SEQNO_ROW_KEY, write.key())) {
                    file.appendEncoded(SEQNO_ROW_KEY, RowFormat.encodeHidden(seqno));
                    hasSeqnoRow = true;
                }
                file.append(write);
            }
            if (!hasSeqnoRow) {
                file.appendEncoded(SEQNO_ROW_KEY, RowFormat.encodeHidden(seqno));
            }
            file.finish();
        }
    }

    /** Creates a file for a {@link Load}. */
    public RowFile createLoadFile(Path path) {
        return createFile(path, TableFileWriter.LOW_IO_PRIORITY);
    }

    private RowFile createFile(Path path, int ioPriority) {
        return new RowFile(path, new TableFileWriter(fileEnvironment, fileOptions, ioPriority), this);
    }

    /** Creates a directory that the next start deletes. */
    public Path createTemporaryDirectory() {
        try {
            return Files.createDirectory(createTemporaryPath());
        } catch (IOException e) {
            throw database.createFailure("write to", e);
        }
    }

    private Path createTemporaryPath() {
        return database.directory.resolve(TEMPORARY_PREFIX + temporaryFileCount.incrementAndGet());
    }

    void deleteTemporaryFiles() throws IOException {
        try (var paths = Files.newDirectoryStream(
                database.directory, path -> path.getFileName().toString().startsWith(TEMPORARY_PREFIX))) {
            for (Path path : paths) {
                MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        }
    }

    byte @Nullable [] encodeValue(RowWrite write) {
        byte[] value = write.value();
        ValueSampler current = sampler.get();
        return value == null || write.isFragment()
                ? value
                : RowFormat.encode(
                        value, write.seqno(), current == null ? null : current.recordRow(write.key(), value));
    }

    /** Makes the state survive a crash. It is that at {@code seqno}. */
    public synchronized void flush(long seqno) {
        writeBatch(List.of(), List.of(), seqno);
        database.flushWriteBuffer();
    }

    /** Puts the models, and a format version of at least {@code minVersion}, on the disk. */
    synchronized void flushFormat(int minVersion) throws RocksDBException {
        if (!metadata.isSaved(minVersion)) {
            writeFormat(minVersion);
        }
        if (hasUnflushedFormat) {
            database.flushWriteBuffer();
            hasUnflushedFormat = false;
        }
    }

    private void writeFormat(int minVersion) throws RocksDBException {
        try (WriteBatch batch = new WriteBatch()) {
            Runnable completion = metadata.addFormat(batch, minVersion);
            hasUnflushedFormat = true;
            database.db.write(writeOptions, batch);
            completion.run();
        }
    }

    /** Throws the error that stopped the flushes or compactions, unless it has cleared. Only a write reports it. */
    public synchronized void checkBackgroundError() {
        try {
            if (database.readProperty("rocksdb.background-errors") > 0) {
                writeFormat(PLAIN_FORMAT_VERSION);
            }
        } catch (RocksDBException e) {
            throw database.createFailure("flush or compact", e);
        }
    }

    /** Throws a failure that is no {@link StorageException#isDiskFull} if RocksDB has stopped, and will not resume by itself. */
    public synchronized void checkResumable() {
        try {
            if (!database.recoveryFilter.isRecovering()) {
                writeFormat(PLAIN_FORMAT_VERSION);
            }
        } catch (RocksDBException e) {
            throw new StorageException("the store must be opened again: " + e.getMessage());
        }
    }

    /** Lets {@link RocksDatabase#checkNoForeignWrites} pass. */
    public synchronized void acceptForeignWrites() {
        try {
            database.db.delete(metadata.family, writeOptions, LastWrite.KEY);
        } catch (RocksDBException e) {
            throw database.createFailure("write to", e);
        }
        database.flushWriteBuffer();
    }

    /** Moves the table {@code files}, whose key ranges are disjoint, into the database, after the new models. The seqno stays. */
    public synchronized void ingest(List<Path> files) {
        try {
            flushFormat(PLAIN_FORMAT_VERSION);
            acceptForeignWrites();
            moveFiles(files, false);
        } catch (RocksDBException e) {
            throw database.createFailure("add table files to", e);
        }
    }

    private void moveFiles(List<Path> files, boolean needsSequenceNumber) throws RocksDBException {
        // Without a snapshot, a file that overlaps no other gets no sequence number, which LastWrite needs to notice
        // it.
        Snapshot snapshot = needsSequenceNumber ? database.db.getSnapshot() : null;
        try (IngestExternalFileOptions options = new IngestExternalFileOptions().setMoveFiles(true)) {
            database.db.ingestExternalFile(files.stream().map(Path::toString).toList(), options);
        } finally {
            database.db.releaseSnapshot(snapshot);
        }
    }
}
