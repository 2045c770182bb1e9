package dev.ordo.statemachine.evaluation;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogCodec;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.engine.NewMembers;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.sql.error.ReplayDeniedException;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.ChangedKeys;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.message.IndexBuild;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.message.ReplayAbortException;
import dev.ordo.statemachine.message.StatementDefinition;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.VersionedValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the rows that have changed since a transaction's snapshot against its new constraints, and replaces their entries
 * in its new indexes.
 */
public final class IndexCatchUp implements SqlEvaluator.IndexCompletion {
    /** The limit on the index entries that one transaction computes on the apply thread. A row counts at least once. */
    public static final int MAX_ENTRY_COUNT = 10_000;

    private static final String LIMIT_REASON =
            "the concurrent changes of a table that it alters exceed maxEntryCount=" + MAX_ENTRY_COUNT + " or 4 MiB";

    private static final int MAX_BYTE_COUNT = 4 << 20;

    /** The parent row of a foreign key may be on the disk. */
    private static final long PARENT_READ_COST = 20_000;

    private record ChangedRows(NewMembers members, Set<byte[]> keys) {}

    private final SqlEngine sqlEngine;
    private final StoreReader state;
    private final ReplayContext context;
    private final BufferedTransaction currentEntries;
    private final Map<Integer, ChangedRows> changedRowsByStorageId = new HashMap<>();
    private final Set<ByteBuffer> deletedRowKeys = new HashSet<>();
    private boolean hasUniqueEntries;
    private long entryCount;
    private long byteCount;
    private @Nullable Outcome failure;

    private IndexCatchUp(SqlEngine sqlEngine, StoreReader state, ReplayContext context) {
        this.sqlEngine = sqlEngine;
        this.state = state;
        this.context = context;
        Set<ByteBuffer> parentKeys = new HashSet<>();
        this.currentEntries = new BufferedTransaction(state, BlockingMode.BLOCKING) {
            @Override
            protected void recordRead(Read.Kind kind, byte[] key) {
                if (kind == Read.Kind.PRESENT && parentKeys.add(ByteBuffer.wrap(key))) {
                    context.chargeCost(PARENT_READ_COST);
                }
            }
        };
    }

    static IndexCatchUp completeIndexes(
            SqlEngine sqlEngine,
            StoreReader state,
            ReplayContext context,
            Message.Commit commit,
            Stream<Write> sentWrites) {
        IndexCatchUp catchUp = new IndexCatchUp(sqlEngine, state, context);
        catchUp.failure = catchUp.computeEntries(commit, sentWrites);
        return catchUp;
    }

    @Override
    public @Nullable Outcome findFailure() {
        return failure;
    }

    /** Computes the entries. Returns null, or the outcome of commit if that is impossible or a constraint is violated. */
    private @Nullable Outcome computeEntries(Message.Commit commit, Stream<Write> sentWrites) {
        byte[] conflictKey = CatalogKeys.getVersionKey();
        Catalog catalog = sqlEngine.getCatalogStore().load(currentEntries);
        ChangedKeys log = new ChangedKeys(state, BlockingMode.BLOCKING);
        try {
            for (IndexBuild build : commit.indexBuilds()) {
                Table table = (Table) CatalogCodec.decode(build.table(), catalog);
                conflictKey = TableLayout.encodePrefix(table.storageId());
                Set<byte[]> loggedKeys = log.findKeys(Read.ofStorage(table.storageId()), build.validatedSeqno());
                if (loggedKeys == null) {
                    throw new ReplayAbortException(LIMIT_REASON);
                }
                Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
                keys.addAll(loggedKeys);
                keys.addAll(build.changedKeys());
                addRows(new ChangedRows(bindMembers(sqlEngine, catalog, table, currentEntries, context), keys));
            }
            if (hasUniqueEntries || !deletedRowKeys.isEmpty()) {
                sentWrites.forEach(write -> {
                    checkNotDeleted(write);
                    checkUnique(write);
                });
            }
            return null;
        } catch (ReplayAbortException | ReplayDeniedException e) {
            return new Outcome.Conflict(conflictKey, String.valueOf(e.getMessage()));
        } catch (SqlException e) {
            return new Outcome.Failed(e);
        } catch (RuntimeException e) {
            return Replayer.handleExecutorFailure(e);
        }
    }

    /** Plans the checks and the index entries of table as its owner in catalog, which is that of transaction. */
    static NewMembers bindMembers(
            SqlEngine sqlEngine, Catalog catalog, Table table, BufferedTransaction transaction, ReplayContext context) {
        String ownerName = catalog.getRole(
                        catalog.getTable(table.oid()).header().ownerOid())
                .name();
        context.beginStatement(StatementDefinition.Fields.ofRole(ownerName), new long[0]);
        return new NewMembers(sqlEngine, table, transaction, context);
    }

    private void addRows(ChangedRows changed) {
        List<Index> indexes = changed.members().getIndexes();
        for (Index index : indexes) {
            changedRowsByStorageId.put(index.storageId(), changed);
            hasUniqueEntries |= index.isUnique() && !changed.keys().isEmpty();
        }
        entryCount += (long) changed.keys().size() * Math.max(1, indexes.size());
        for (byte[] key : changed.keys()) {
            VersionedValue row = state.get(key, BlockingMode.BLOCKING);
            byteCount += row == null ? 0 : row.value().length;
            if (entryCount > MAX_ENTRY_COUNT || byteCount + currentEntries.getWriteByteCount() > MAX_BYTE_COUNT) {
                throw new ReplayAbortException(LIMIT_REASON);
            }
            if (row != null) {
                changed.members().addRow(key, row.value());
            } else {
                deletedRowKeys.add(ByteBuffer.wrap(key));
            }
        }
    }

    /** An insert passes certification if its key was inserted and deleted meanwhile, but its entries count as outdated. */
    private void checkNotDeleted(Write sent) {
        if (deletedRowKeys.contains(ByteBuffer.wrap(sent.key()))) {
            throw new ReplayAbortException("another transaction has deleted a row that it writes");
        }
    }

    /** Throws 23505 if sent is the entry of an unchanged row, and a changed row has an entry with the same key. */
    private void checkUnique(Write sent) {
        if (sent.value() != null && currentEntries.isWritten(sent.key()) && !isOutdated(sent)) {
            NewMembers members = Objects.requireNonNull(
                            changedRowsByStorageId.get(TableWatches.getStorageId(sent.key())))
                    .members();
            byte[] rowKey = members.decodeRowKey(sent.key(), Objects.requireNonNull(currentEntries.get(sent.key())));
            currentEntries.append(sent);
            members.addRow(rowKey, Objects.requireNonNull(currentEntries.get(rowKey)));
        }
    }

    @Override
    public boolean isOutdated(Write write) {
        ChangedRows changed = changedRowsByStorageId.get(TableWatches.getStorageId(write.key()));
        return changed != null
                && write.value() != null
                && changed.keys().contains(changed.members().decodeRowKey(write.key(), write.value()));
    }

    @Override
    public List<Write> getCurrentEntries() {
        return currentEntries.getWrites(0, currentEntries.getWriteCount());
    }
}
