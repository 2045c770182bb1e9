package dev.ordo.storage.table;

/**
 * Which entries a snapshot sees. Entries are ordered by their sequence numbers. Those in table files have RocksDB's. Those
 * in memtables have greater ones, which follow from their seqnos.
 *
 * @param seqno the snapshot's seqno, which limits the entries in memtables
 * @param maxFileSequenceNumber the limit for table files, inclusive
 */
public record Visibility(long seqno, long maxFileSequenceNumber) {
    private static final long FIRST_MEMTABLE_SEQUENCE_NUMBER = 1L << 62;

    /** Returns the visibility of a snapshot that is not older than any flushed entry. */
    public static Visibility createAboveFiles(long seqno) {
        return new Visibility(seqno, FIRST_MEMTABLE_SEQUENCE_NUMBER - 1);
    }

    /** Returns the sequence number of a memtable's entry at {@code seqno}. */
    public static long toSequenceNumber(long seqno) {
        return FIRST_MEMTABLE_SEQUENCE_NUMBER + seqno;
    }

    public boolean includes(long sequenceNumber) {
        return sequenceNumber <= maxFileSequenceNumber
                || (sequenceNumber >= FIRST_MEMTABLE_SEQUENCE_NUMBER && sequenceNumber <= toSequenceNumber(seqno));
    }
}
