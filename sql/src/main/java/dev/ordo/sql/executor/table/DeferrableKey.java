package dev.ordo.sql.executor.table;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import java.util.Arrays;

/**
 * Enforces one deferrable PRIMARY KEY or UNIQUE constraint. Its index is stored like a non-unique one, so the entries of
 * equal values share a prefix.
 *
 * <p>A writer reads that prefix up to its first entry. This range is all that certification needs: a committed state has
 * one entry at most, so a concurrent transaction can add one only to an empty range, or by removing the one that was
 * read. Later checks of the prefix therefore stay out of the read set. See journal/decisions/deferrable-keys.md.
 */
public final class DeferrableKey extends EntryConstraint {

    private final TableLayout tableLayout;
    private final IndexLayout layout;

    DeferrableKey(TableLayout tableLayout, IndexLayout layout) {
        this.tableLayout = tableLayout;
        this.layout = layout;
    }

    static byte[] getValuePrefix(byte[] entryKey, byte[] entryValue) {
        return Arrays.copyOf(entryKey, entryKey.length - new ByteReader(entryValue).readVarInt());
    }

    /** Returns whether the first stored entry with the values of entry is that of another row. */
    static boolean hasDuplicate(IndexLayout.Entry entry, Execution execution) {
        byte[] prefix = getValuePrefix(entry.key(), entry.value());
        try (KeyValueCursor entries = execution.getTransaction().scan(prefix, KeyCodec.getPrefixEnd(prefix), false)) {
            return entries.next() && !Arrays.equals(entries.getKey(), entry.key());
        }
    }

    void queueCheck(IndexLayout.Entry entry, Execution execution) {
        queuePrefixCheck(getValuePrefix(entry.key(), entry.value()), execution);
    }

    @Override
    public Index getIndex() {
        return layout.getIndex();
    }

    /** Raises 23505 if several rows have the values of the entry, which need not be stored any more. */
    @Override
    public void checkEntry(byte[] entryKey, byte[] entryValue, Execution execution) {
        checkPrefix(getValuePrefix(entryKey, entryValue), execution);
    }

    /** Raises 23505 if several rows have the values that prefix encodes, and none of those is null. */
    @Override
    public void checkPrefix(byte[] prefix, Execution execution) {
        execution.chargeRows(1);
        KeyValueTransaction transaction = execution.getTransaction();
        byte[] end = KeyCodec.getPrefixEnd(prefix);
        // Replay has no read set, and charges only for recorded reads.
        try (KeyValueCursor entries = execution.isReplay()
                ? transaction.scan(prefix, end, false)
                : transaction.scanUnrecorded(prefix, end, false)) {
            boolean hasFirst = entries.next();
            if (hasFirst && entries.next()) {
                checkDuplicate(entries, execution);
            }
        }
    }

    /** Raises 23505 if any two rows have the same values. */
    @Override
    public void checkAllEntries(Execution execution) {
        byte[] start = TableLayout.encodePrefix(getIndex().storageId());
        byte[] previousPrefix = {};
        try (KeyValueCursor entries = execution.getTransaction().scan(start, KeyCodec.getPrefixEnd(start), false)) {
            while (entries.next()) {
                byte[] prefix = getValuePrefix(entries.getKey(), entries.getValue());
                if (Arrays.equals(prefix, previousPrefix)) {
                    checkDuplicate(entries, execution);
                }
                previousPrefix = prefix;
            }
        }
    }

    /** Raises 23505 unless the current entry, which has the values of another, has a null. */
    private void checkDuplicate(KeyValueCursor entry, Execution execution) {
        byte[] rowKey = IndexLayout.decodeRowKey(tableLayout.getPrefix(), entry.getKey(), entry.getValue());
        Frame row = Frame.forRow(
                execution,
                tableLayout.decodeRow(
                        rowKey, requireNonNull(execution.getTransaction().get(rowKey)), execution));
        if (layout.findUniqueKey(row) != null) {
            throw layout.createDuplicateError(row);
        }
    }
}
