package dev.ordo.changestream.log;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.VersionedValue;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Appends transactions to the {@link StreamLog}, and advances the end position of its {@link SlotTable}. */
public final class StreamAppender {
    private final StoreWriter writer;
    private final SlotTable slots;

    // The state of the current transaction.
    private ByteWriter records = new ByteWriter();
    private long transactionStart;
    private long timestamp;

    public StreamAppender(StoreWriter writer, SlotTable slots) {
        this.writer = writer;
        this.slots = slots;
    }

    public void beginTransaction(long commitTimestamp) {
        transactionStart = slots.endPosition;
        timestamp = commitTimestamp;
    }

    public void appendRecord(StreamRecord streamRecord) {
        if (StreamLog.isPartFull(records)) {
            storePart(false);
        }
        streamRecord.encode(records);
    }

    /** Takes over partRecords, which are whole encoded records. */
    public void appendPart(ByteWriter partRecords) {
        if (records.size() > 0) {
            storePart(false);
        }
        records = partRecords;
    }

    /** Appends one of the {@link RecordFragments}. */
    public void appendFragment(byte[] fragment) {
        RecordFragments.Start start = RecordFragments.readStart(fragment);
        if (start == RecordFragments.Start.TRANSACTION && endTransaction()) {
            beginTransaction(timestamp);
        } else if (start == RecordFragments.Start.PART && StreamLog.isPartFull(records)) {
            storePart(false);
        }
        RecordFragments.copyRecords(fragment, records);
    }

    /** Returns whether the transaction has a record. */
    public boolean endTransaction() {
        boolean hasRecords = records.size() > 0;
        if (hasRecords) {
            storePart(true);
        }
        return hasRecords;
    }

    /**
     * Makes definition the current one of the table.
     *
     * @param definition null if the table is no longer published
     * @param isOldOneStillUsed whether the old definition also applies to the current transaction
     * @param marker a record that follows the {@link StreamRecord.Redefinition}, if there is one
     */
    public void replaceDefinition(
            int tableOid, byte @Nullable [] definition, boolean isOldOneStillUsed, @Nullable StreamRecord marker) {
        byte[] key = StreamLog.createTableKey(tableOid, StreamLog.CURRENT);
        VersionedValue old = writer.get(key, BlockingMode.BLOCKING);
        if (old != null) {
            if (Arrays.equals(old.value(), definition)) {
                return;
            }
            writer.put(
                    StreamLog.createTableKey(tableOid, isOldOneStillUsed ? transactionStart + 1 : transactionStart),
                    old.value());
            appendRecord(new StreamRecord.Redefinition(tableOid));
            if (marker != null) {
                appendRecord(marker);
            }
            slots.endPosition += old.value().length; // It counts toward the retention.
        }
        if (definition == null) {
            writer.delete(key);
        } else {
            writer.put(key, definition);
        }
    }

    /** Records the names of publications that the current transaction changes. */
    public void recordPublicationNames(Catalog oldCatalog, Catalog newCatalog) {
        PublicationHistory.recordChanges(writer, oldCatalog, newCatalog, transactionStart);
    }

    private void storePart(boolean isLast) {
        slots.endPosition += records.size() + (long) StreamLog.PART_OVERHEAD;
        StreamLog.putPart(writer, transactionStart, slots.endPosition, isLast, timestamp, records);
        if (records.size() > 2 * StreamLog.PART_BYTES) {
            records = new ByteWriter();
        }
        records.truncate(0);
    }
}
