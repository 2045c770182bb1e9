package dev.ordo.statemachine.certification;

import dev.ordo.sql.keyspace.KeyValueCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The matches of an unrecorded, ascending scan of stored rows. As a cursor, it returns them again and records the range as a second
 * scan would, without reading it.
 */
final class ScanMatches implements KeyValueCursor {
    private static final int MAX_BYTE_COUNT = 256 << 10;

    /** An estimate of the heap that a match takes besides its key and value. */
    private static final int MATCH_OVERHEAD_BYTES = 64;

    /** rowIndex counts all stored rows of the range. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Match(byte[] key, byte[] value, long rowIndex) {}

    private final BufferedTransaction transaction;
    private final List<Match> matches = new ArrayList<>();
    private final byte[] end;
    private int byteCount;
    private long rowCount;
    private int matchIndex = -1;

    /** The start of the range that remains to be recorded, and the index of its first row. */
    private byte[] start;

    private long startRowIndex;

    ScanMatches(BufferedTransaction transaction, byte[] start, byte[] end) {
        this.transaction = transaction;
        this.start = start;
        this.end = end;
    }

    /** Returns false if the matches exceed {@link #MAX_BYTE_COUNT}. */
    boolean tryAddMatch(byte[] key, byte[] value, long rowIndex) {
        matches.add(new Match(key, value, rowIndex));
        byteCount += key.length + value.length + MATCH_OVERHEAD_BYTES;
        return byteCount <= MAX_BYTE_COUNT;
    }

    void setRowCount(long rowCount) {
        this.rowCount = rowCount;
    }

    @Override
    public boolean next() {
        return ++matchIndex < matches.size();
    }

    @Override
    public byte[] getKey() {
        return matches.get(matchIndex).key;
    }

    @Override
    public byte[] getValue() {
        return matches.get(matchIndex).value;
    }

    @Override
    public void excludeEntry(byte[] key) {
        Match match = matches.get(matchIndex);
        if (Arrays.equals(key, match.key) && !transaction.isWritten(key)) {
            transaction.recordRange(start, key, match.rowIndex - startRowIndex);
            start = Arrays.copyOf(key, key.length + 1);
            startRowIndex = match.rowIndex + 1;
        }
    }

    @Override
    public void close() {
        if (startRowIndex >= 0) {
            transaction.recordRange(start, end, rowCount - startRowIndex);
            startRowIndex = -1;
        }
    }
}
