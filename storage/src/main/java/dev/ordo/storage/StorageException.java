package dev.ordo.storage;

/** A local failure of the store, such as an I/O error or a checksum mismatch. It is never a transaction's result. */
public final class StorageException extends RuntimeException {
    public StorageException(String message) {
        super(message);
    }

    public StorageException(String message, Throwable cause) {
        super(message + ": " + cause.getMessage(), cause);
    }
}
