package dev.ordo.storage;

/** A read used a snapshot that the store gave up to bound its memory. The reader's transaction must abort and retry. */
public final class SnapshotExpiredException extends RuntimeException {
    public SnapshotExpiredException(long seqno) {
        super("snapshot too old: the snapshot at seqno=%d was released to bound memory; retry the transaction"
                .formatted(seqno));
    }
}
