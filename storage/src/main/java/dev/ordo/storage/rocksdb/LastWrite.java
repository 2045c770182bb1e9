package dev.ordo.storage.rocksdb;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;

/**
 * The metadata record with RocksDB's sequence number of the store's own last write. Rows with a higher one were written by
 * another program, and have valid block checksums although no entry created them.
 */
final class LastWrite {
    static final byte[] KEY = "last_write".getBytes(StandardCharsets.US_ASCII);

    private LastWrite() {}

    /** Ends {@code batch} with the record. No other thread may write rows before the batch is written. */
    static void addToBatch(RocksDB db, ColumnFamilyHandle metadata, WriteBatch batch, long seqno)
            throws RocksDBException {
        long sequenceNumber = db.getLatestSequenceNumber() + batch.count();
        batch.put(
                metadata,
                KEY,
                ByteBuffer.allocate(2 * Long.BYTES)
                        .putLong(seqno)
                        .putLong(sequenceNumber)
                        .array());
    }

    /** Reports a corruption if a table file has later rows. A record of a seqno other than {@code flushedSeqno} proves nothing. */
    static void checkTableFiles(RocksDB db, ColumnFamilyHandle metadata, long flushedSeqno) throws RocksDBException {
        byte[] record = db.get(metadata, KEY);
        if (record == null || ByteBuffer.wrap(record).getLong() != flushedSeqno) {
            return;
        }
        long sequenceNumber = ByteBuffer.wrap(record).getLong(Long.BYTES);
        for (LiveFileMetaData file : db.getLiveFilesMetaData()) {
            if (Arrays.equals(file.columnFamilyName(), RocksDB.DEFAULT_COLUMN_FAMILY)
                    && file.largestSeqno() > sequenceNumber) {
                throw new RocksDBException(
                        "another program has written the rows in file=" + file.fileName(),
                        new Status(Status.Code.Corruption, Status.SubCode.None, null));
            }
        }
    }

    /** Returns whether the record exists, and was written before sequenceNumber. */
    static boolean precedes(RocksDB db, ColumnFamilyHandle metadata, long sequenceNumber) throws RocksDBException {
        byte[] record = db.get(metadata, KEY);
        return record != null && ByteBuffer.wrap(record).getLong(Long.BYTES) + 1 < sequenceNumber;
    }

    /** Returns whether nothing was written or ingested after the record. */
    static boolean isLatest(RocksDB db, ColumnFamilyHandle metadata, ReadOptions options) throws RocksDBException {
        byte[] record = db.get(metadata, options, KEY);
        return record != null && ByteBuffer.wrap(record).getLong(Long.BYTES) + 1 == db.getLatestSequenceNumber();
    }
}
