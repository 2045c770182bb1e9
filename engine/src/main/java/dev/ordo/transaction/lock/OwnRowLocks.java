package dev.ordo.transaction.lock;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.executor.table.IndexLayout;
import dev.ordo.sql.executor.table.RowChanges;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.sql.lock.RowLockMode;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.lock.LockKeys;
import dev.ordo.transaction.participant.TransactionParticipant;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.record.StatementAttempt;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the locks that protect a row which the transaction has itself written or built. Other transactions know that row by its previous key, by
 * the table that its own replaces, or by a unique or exclusion key that they insert too.
 */
final class OwnRowLocks implements TransactionParticipant {
    private final RecordingTransaction transaction;

    /** The number of writes that the next fields cover. */
    private int indexedWriteCount;

    /** By the oid of a partition tree's root: the deleted keys, any of which may be the previous key of a row. */
    private final ListMultimap<Integer, byte[]> deletedKeysByRootOid = ArrayListMultimap.create();

    private final ListMultimap<ByteBuffer, byte[]> uniqueKeysByRowKey = ArrayListMultimap.create();

    /** The tables and indexes with too many such keys, which are locked as a whole. */
    private final Set<Integer> escalatedStorageIds = new HashSet<>();

    /** By root oid: how many deleted keys {@link #lastAttempt} has got. */
    private final Map<Integer, Integer> listedCountsByRootOid = new HashMap<>();

    private @Nullable StatementAttempt lastAttempt;

    private OwnRowLocks(RecordingTransaction transaction) {
        this.transaction = transaction;
    }

    static OwnRowLocks of(RecordingTransaction transaction) {
        OwnRowLocks known = transaction.participants.find(OwnRowLocks.class);
        return known != null ? known : transaction.participants.add(new OwnRowLocks(transaction));
    }

    /** Returns whether transaction has written the row at rowKey, or has created its table. */
    static boolean isOwnRow(RecordingTransaction transaction, byte[] rowKey) {
        return transaction.isWritten(rowKey)
                || (transaction.hasStructuralWrites()
                        && !RowChanges.of(transaction.loadCommittedCatalog()).isRowKey(rowKey));
    }

    /** Returns the locks that attempt needs for the own row at rowKey, besides that of a committed row there. It may omit those of earlier calls. */
    List<RowLock> listLocks(byte[] rowKey, StatementAttempt attempt) {
        Catalog committed = transaction.loadCommittedCatalog();
        if (indexedWriteCount < transaction.getWriteCount()) {
            transaction.visitWrites(indexedWriteCount, write -> indexWrite(write, committed));
            indexedWriteCount = transaction.getWriteCount();
        }
        if (!attempt.equals(lastAttempt)) {
            lastAttempt = attempt;
            listedCountsByRootOid.clear();
        }

        Table committedTable = RowChanges.of(committed).findOwner(rowKey);
        Catalog catalog = committedTable != null ? committed : transaction.loadCurrentCatalog();
        Table table = RowChanges.of(catalog).findOwner(rowKey);
        List<byte[]> keys = new ArrayList<>();
        if (table == null) {
            return List.of();
        }

        int rootOid = getRootOid(catalog, table);
        List<byte[]> deletedKeys = deletedKeysByRootOid.get(rootOid);
        deletedKeys.subList(listedCountsByRootOid.getOrDefault(rootOid, 0), deletedKeys.size()).stream()
                .filter(key -> LockKeys.isTableKey(key) || isStored(key))
                .forEach(keys::add);

        if (committedTable != null) {
            addNewKeys(table, rowKey, keys);
        } else if (committed.findObject(table.oid()) instanceof Table replaced) {
            keys.add(TableLayout.encodePrefix(replaced.storageId()));
        }
        listedCountsByRootOid.put(rootOid, deletedKeys.size());
        return keys.stream().map(key -> new RowLock(key, RowLockMode.UPDATE)).toList();
    }

    /** Makes the next {@link #listLocks} omit nothing. */
    void forgetListedLocks() {
        listedCountsByRootOid.clear();
    }

    private void addNewKeys(Table table, byte[] rowKey, List<byte[]> keys) {
        // No other transaction can draw the same hidden row id.
        if (table.findClusteredIndex() != null && !isStored(rowKey)) {
            keys.add(rowKey);
        }
        uniqueKeysByRowKey.get(ByteBuffer.wrap(rowKey)).stream()
                .filter(key -> !isStored(key))
                .forEach(keys::add);
        table.indexes().stream()
                .filter(index -> !table.isClustered(index) && escalatedStorageIds.contains(index.storageId()))
                .forEach(index -> keys.add(TableLayout.encodePrefix(index.storageId())));
    }

    private void indexWrite(Write write, Catalog committed) {
        Table table = write.end() == null ? RowChanges.of(committed).findOwner(write.key()) : null;
        if (table == null) {
            return;
        }
        byte[] value = write.value();
        int storageId = write.getStorageId();
        if (storageId == table.storageId() && value == null) {
            List<byte[]> deletedKeys = deletedKeysByRootOid.get(getRootOid(committed, table));
            if (deletedKeys.size() < RowLockSet.MAX_ROW_COUNT) {
                deletedKeys.add(write.key());
            } else if (escalatedStorageIds.add(storageId)) {
                deletedKeys.add(LockKeys.getTableKey(write.key()));
            }
        } else if (storageId != table.storageId() && value != null) {
            byte[] uniqueKey = IndexLayout.isUniqueEntry(value)
                            || RowChanges.of(committed).findExclusionSearch(write.key()) != null
                    ? write.key()
                    : RowChanges.of(committed).findDeferrableKey(write.key(), value);
            if (uniqueKey == null) {
                return;
            }
            if (uniqueKeysByRowKey.size() < RowLockSet.MAX_ROW_COUNT) {
                byte[] rowKey =
                        IndexLayout.decodeRowKey(TableLayout.encodePrefix(table.storageId()), write.key(), value);
                uniqueKeysByRowKey.put(ByteBuffer.wrap(rowKey), uniqueKey);
            } else {
                escalatedStorageIds.add(storageId);
            }
        }
    }

    private static int getRootOid(Catalog catalog, Table table) {
        return Partitions.listPathToRoot(catalog, table).getLast().oid();
    }

    private boolean isStored(byte[] key) {
        return transaction.getSnapshot().get(key, transaction.getReadMode()) != null;
    }

    @Override
    public void rollbackWrites(int writeCount) {
        if (writeCount < indexedWriteCount) {
            indexedWriteCount = 0;
            deletedKeysByRootOid.clear();
            uniqueKeysByRowKey.clear();
            escalatedStorageIds.clear();
            listedCountsByRootOid.clear();
        }
    }
}
