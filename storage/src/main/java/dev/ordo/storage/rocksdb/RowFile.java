package dev.ordo.storage.rocksdb;

import dev.ordo.storage.RangeDeletion;
import dev.ordo.storage.RowWrite;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.table.RowFragments;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** A new table file, to which one thread writes rows in the store's format. It is deleted unless it is finished. */
public final class RowFile implements AutoCloseable {
    private interface Operation {
        void run() throws RocksDBException;
    }

    private final Path path;
    private final TableFileWriter writer;
    private final RowWriter encoder;
    private boolean isFinished;

    RowFile(Path path, TableFileWriter writer, RowWriter encoder) {
        this.path = path;
        this.writer = writer;
        this.encoder = encoder;
        try {
            perform(() -> writer.open(path));
        } catch (StorageException e) {
            close();
            throw e;
        }
    }

    /** Keys are appended in ascending order. */
    public void append(RowWrite write) {
        appendEncoded(write.key(), encoder.encodeValue(write));
    }

    void appendEncoded(byte[] key, byte @Nullable [] value) {
        try {
            if (value == null) {
                writer.delete(key);
            } else if (RowFragments.isPatch(value, 0)) {
                writer.merge(key, value);
            } else {
                writer.put(key, value);
            }
        } catch (RocksDBException e) {
            throw createFailure(e);
        }
    }

    void deleteRange(RangeDeletion deletion) {
        perform(() -> writer.deleteRange(deletion.from(), deletion.to()));
    }

    /** Completes and syncs the file, which must not be empty. */
    public void finish() {
        perform(writer::finish);
        isFinished = true;
    }

    private void perform(Operation operation) {
        try {
            operation.run();
        } catch (RocksDBException e) {
            throw createFailure(e);
        }
    }

    private StorageException createFailure(RocksDBException cause) {
        return new StorageException("cannot write file=" + path, cause);
    }

    @Override
    public void close() {
        writer.close();
        if (!isFinished) {
            var _ = path.toFile().delete();
        }
    }
}
