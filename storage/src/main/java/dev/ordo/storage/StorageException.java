package dev.ordo.storage;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Predicate;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** A local failure of the store, such as an I/O error or a checksum mismatch. It is never a transaction's result. */
public final class StorageException extends RuntimeException {
    public StorageException(String message) {
        super(message);
    }

    public StorageException(String message, Throwable cause) {
        super(message + ": " + cause.getMessage(), cause);
    }

    public static StorageException createCorruption(Path file, String problem) {
        return new StorageException("file=%s is damaged".formatted(file), createCorruptionCause(problem));
    }

    public static StorageException createCorruption(String problem) {
        return new StorageException("the store is damaged", createCorruptionCause(problem));
    }

    private static RocksDBException createCorruptionCause(String problem) {
        return new RocksDBException(problem, new Status(Status.Code.Corruption, Status.SubCode.None, null));
    }

    /** Returns whether the stored data is damaged, so that opening the same files again cannot help. */
    public boolean isCorruption() {
        return hasCause(status -> status.getCode() == Status.Code.Corruption);
    }

    public static StorageException createReadError(Path file, long offset, String problem) {
        return new StorageException(
                "cannot read file=%s at offset=%d".formatted(file, offset),
                new RocksDBException(problem, new Status(Status.Code.IOError, Status.SubCode.None, "While pread")));
    }

    /** Returns whether the disk failed to read a file. RocksDB names the operation only in the text of its status. */
    public boolean isReadError() {
        return hasCause(status -> status.getCode() == Status.Code.IOError
                && status.getState() != null
                && (status.getState().contains("While pread")
                        || status.getState().contains("While reading")));
    }

    public boolean isDiskFull() {
        return hasCause(status -> status.getSubCode() == Status.SubCode.NoSpace)
                || (getCause() instanceof IOException failure
                        && String.valueOf(failure.getMessage()).endsWith("No space left on device"));
    }

    private boolean hasCause(Predicate<Status> condition) {
        return Throwables.getCausalChain(this).stream()
                .anyMatch(cause -> cause instanceof RocksDBException failure
                        && failure.getStatus() != null
                        && condition.test(failure.getStatus()));
    }
}
