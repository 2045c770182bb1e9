package dev.ordo.session.command;

import static java.util.Objects.requireNonNull;

import dev.ordo.coordinator.commit.RequestReceipt;
import dev.ordo.session.block.RepeatableOperation;
import dev.ordo.session.block.SessionValueContext;
import dev.ordo.session.block.TransactionBlock;
import dev.ordo.session.context.SessionContext;
import dev.ordo.session.copy.CopyOptions;
import dev.ordo.session.copy.CopyRowDecoder;
import dev.ordo.session.copy.DumpEvidence;
import dev.ordo.session.output.Suspension;
import dev.ordo.session.portal.Portal;
import dev.ordo.session.settings.Setting;
import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.RowInserter;
import dev.ordo.sql.ast.SessionStatement.Copy;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.codec.ValueCodec;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.lock.RowLockParticipant;
import dev.ordo.transaction.retry.RetryPolicy;
import dev.ordo.transaction.statement.ContinuedStatement;
import dev.ordo.transaction.statement.ReleaseRouting;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One COPY FROM STDIN. The event loop collects its data, and a worker inserts it a batch at a time. A load that is a
 * transaction of its own, and outgrows {@link #MAX_FIRST_PART_BYTES} or {@link #MAX_FIRST_PART_KEY_COUNT}, is split into
 * parts if it can stay atomic as one of the {@link dev.ordo.sql.ddl.StagedLoads}, or if the session waives atomicity.
 *
 * <p>So is a load that follows BEGIN and the TRUNCATE of its empty table, as in a parallel restore. The block's COMMIT
 * makes its rows visible. Its first part is repeated without rows, so that it is short enough to commit beside the other jobs' DDL.
 * An implicit transaction of the extended protocol is treated as such a block.
 */
public final class CopyLoad {
    /** The data that is collected for one hand-off to a worker. */
    private static final int BATCH_BYTES = 256 << 10;

    private static final long MAX_FIRST_PART_BYTES = 32 << 20;
    private static final int MAX_FIRST_PART_KEY_COUNT = 500_000;

    /** Later parts are smaller, because every site applies a part at once while other commits wait. */
    private static final long PART_BYTES = 8 << 20;

    private static final long MIN_PART_BYTES = 512 << 10;
    private static final int PART_KEY_COUNT = 50_000;

    private static final int INTERRUPT_CHECK_INTERVAL_ROWS = 256;

    private enum Strategy {
        SINGLE_TRANSACTION,
        STAGED_PARTS,
        VISIBLE_PARTS
    }

    private final Copy copy;
    private final SessionContext context;
    private final TransactionBlock block;
    private final List<ResultColumn> columns;
    private final CopyRowDecoder decoder;
    private final SessionValueContext valueContext;
    private final ContinuedStatement statement = new ContinuedStatement();

    /** The rows of the current part in the encoding of {@link ValueCodec}, to repeat it after a conflict. */
    private ByteWriter partRows = new ByteWriter();

    private final boolean isInBlock;
    private final boolean followsTruncation;
    private long blockTimestamp;

    /** The rows that a load in a block had inserted into a first part that did not commit. */
    private ByteReader deferredRows = new ByteReader(new byte[0]);

    private boolean hasCommittedPart;
    private Strategy strategy;

    /** Null between two parts. */
    private @Nullable RowInserter inserter;

    private int stagedLoadOid;
    private int partAttemptCount;
    private int partLockConflictCount;
    private int partRefusalCount;
    private long pendingBytes;
    private boolean isInputComplete;
    private boolean hasInsertedAllRows;
    private boolean isCommittingPart;
    private long rowCount;
    private long lastLineNumber;
    private long committedRowCount;
    private long committedLineNumber;

    /** The rows that triggers have skipped, in the committed parts and in the current one. */
    private long skippedRowCount;

    private long committedSkippedRowCount;

    CopyLoad(Copy copy, SessionContext context, TransactionBlock block, Portal portal, BlockingMode mode) {
        this.copy = copy;
        this.context = context;
        this.block = block;
        this.valueContext = block.valueContext.createFileContext();
        boolean isAtomic = context.settings.getValues().isOn(Setting.ATOMIC_COPY);
        // After Execute, only the end of the data shows whether other statements follow. A Sync before it is ignored.
        boolean isExtended = context.objects.containsPortal(portal);
        boolean mayBeAlone = portal.isAloneInTransaction || (isExtended && block.canCommitInParts());
        this.followsTruncation = block.canStageLoadInBlock(requireNonNull(copy.table()));
        this.isInBlock = followsTruncation || (mayBeAlone && isExtended && isAtomic);
        this.inserter = openInserter(block.beginStatement(), mode);
        this.columns = inserter.getColumns();
        if (isInBlock) {
            this.strategy = Strategy.STAGED_PARTS;
        } else if (!mayBeAlone) {
            this.strategy = Strategy.SINGLE_TRANSACTION;
        } else if (!isAtomic) {
            this.strategy = Strategy.VISIBLE_PARTS;
        } else {
            this.strategy = Strategy.STAGED_PARTS;
        }
        CopyOptions options = CopyOptions.parse(copy.options(), ResultColumn.listNames(columns), true);
        this.decoder = new CopyRowDecoder(
                requireNonNull(copy.table()).name(),
                columns,
                options,
                DumpEvidence.classifyCopy(copy, context.getSearchPath()));
        context.writer.writeCopyInResponse(options.isBinary(), columns.size());
        block.output.releaseOutput();
    }

    long getBufferBytes() {
        return decoder.getBufferBytes()
                + partRows.array().length
                + deferredRows.remaining()
                + (inserter == null ? 0 : inserter.getHeldBytes());
    }

    boolean isCommittingPart() {
        return isCommittingPart;
    }

    long getRowCount() {
        return rowCount - skippedRowCount;
    }

    /** Collects data. Returns whether there is enough for {@link #run}. */
    public boolean append(byte[] data, int offset, int length) {
        decoder.append(data, offset, length);
        pendingBytes += length;
        return pendingBytes >= BATCH_BYTES;
    }

    public void completeInput() {
        isInputComplete = true;
        decoder.completeInput();
    }

    /** Inserts the collected rows. Returns null once all of the input is inserted. */
    @Nullable
    Suspension run(BlockingMode mode) {
        if (isCommittingPart) {
            Suspension suspension = commitPart(mode);
            if (suspension != null || (hasInsertedAllRows && !isInBlock)) {
                return suspension;
            }
        }
        if (pendingBytes < BATCH_BYTES && !isInputComplete) {
            return Suspension.INPUT;
        }
        Suspension suspension = block.waits.awaitSite();
        if (suspension != null || mode == BlockingMode.NON_BLOCKING) {
            return suspension != null ? suspension : Suspension.WORKER;
        }
        if (hasInsertedAllRows) {
            block.runRepeatableOperation(new RepeatableOperation(createFinishOperation(), blockTimestamp));
            return null;
        }
        Transaction transaction = block.beginStatement();
        RowInserter partInserter = inserter != null ? inserter : openNextPart(transaction);
        isCommittingPart = transaction.continueOperation(
                statement, (keyspace, sqlContext) -> insertRows(partInserter, transaction, keyspace, sqlContext));
        block.endStatement();
        if (isCommittingPart) {

            return run(mode);
        }
        pendingBytes = 0;
        return isInputComplete ? null : Suspension.INPUT;
    }

    /** Lets COMMIT repeat a complete load that was too small for staging. Another job's trigger or publication conflicts with it. */
    void offerRepetition() {
        RowInserter first = inserter;
        if (!followsTruncation
                || hasCommittedPart
                || strategy != Strategy.STAGED_PARTS
                || first == null
                || !first.canBeStaged()) {
            return;
        }
        Table table = block.getCatalog().getTable(first.getTableOid());
        RepeatableOperation operation = new RepeatableOperation(
                (keyspace, sqlContext) -> repeatLoad(table, keyspace, sqlContext),
                block.getTransaction().getTimestamp());
        block.setRepeatableWork(operation, getBufferBytes());
        inserter = null;
    }

    private boolean repeatLoad(Table table, KeyValueTransaction keyspace, ExecutionContext sqlContext) {
        SqlEngine sqlEngine = context.engine.getSqlEngine();
        if (!table.equals(sqlEngine.getCatalogStore().load(keyspace).findObject(table.oid()))
                || hasRows(table, keyspace)) {
            throw createChangedTableError();
        }
        RowInserter repeated = ReleaseRouting.openInserter(
                sqlEngine, requireNonNull(copy.table()), copy.columns(), keyspace, sqlContext);
        if (repeated.getTableOid() != table.oid()
                || !repeated.canBeStaged()
                || !repeated.getColumns().equals(columns)) {
            throw createChangedTableError();
        }
        ByteReader in = new ByteReader(partRows.array());
        for (long index = 0; index < rowCount; index++) {
            repeated.insertRow(decodeRow(in));
        }
        repeated.finish();
        return true;
    }

    /** A restore creates its publications beside its loads. Any other load must survive the creation of a slot. */
    private static boolean mayHaveSlot(boolean isRestore, ExecutionContext sqlContext) {
        return !isRestore || sqlContext.mayHaveReplicationSlot();
    }

    private static boolean hasRows(Table table, KeyValueTransaction keyspace) {
        byte[] prefix = TableLayout.encodePrefix(table.storageId());
        try (KeyValueCursor rows = keyspace.scan(prefix, KeyCodec.getPrefixEnd(prefix), false)) {
            return rows.next();
        }
    }

    private static SqlException createChangedTableError() {
        return new SqlException(
                SqlState.SERIALIZATION_FAILURE, "could not serialize access: the table was changed after TRUNCATE");
    }

    private void deferInsertedRows() {

        deferredRows = new ByteReader(partRows.toByteArray());
        partRows = new ByteWriter();
        rowCount = 0;
    }

    /** The result does not retain the load's buffers. */
    private Transaction.Operation<Boolean> createFinishOperation() {
        SqlEngine sqlEngine = context.engine.getSqlEngine();
        int loadOid = stagedLoadOid;
        boolean isRestore = followsTruncation;
        return (keyspace, sqlContext) -> {
            sqlEngine.getStagedLoads(keyspace, sqlContext).finish(loadOid, () -> mayHaveSlot(isRestore, sqlContext));
            return true;
        };
    }

    private @Nullable Object[] decodeRow(ByteReader in) {
        @Nullable Object[] row = new Object[columns.size()];
        Arrays.setAll(row, column -> ValueCodec.decode(in, columns.get(column).type()));
        return row;
    }

    private RowInserter openInserter(Transaction transaction, BlockingMode mode) {
        SqlEngine sqlEngine = context.engine.getSqlEngine();
        return transaction.runOperation(
                (keyspace, sqlContext) -> strategy == Strategy.STAGED_PARTS && hasCommittedPart
                        ? sqlEngine.openStagedInserter(stagedLoadOid, copy.columns(), keyspace, sqlContext)
                        : ReleaseRouting.openInserter(
                                sqlEngine, requireNonNull(copy.table()), copy.columns(), keyspace, sqlContext),
                true,
                mode);
    }

    /** Opens a part, with the rows of its previous attempt if there was one. */
    private RowInserter openNextPart(Transaction transaction) {
        RowInserter opened = openInserter(transaction, BlockingMode.BLOCKING);
        if (!ResultColumn.haveSameDescription(opened.getColumns(), columns)
                || !listColumnIds(opened.getColumns()).equals(listColumnIds(columns))) {
            throw new SqlException(SqlState.OBJECT_IN_USE, "the table's columns changed during COPY");
        }
        inserter = opened;
        skippedRowCount = committedSkippedRowCount;
        return transaction.continueOperation(statement, (_, _) -> {
            ByteReader in = new ByteReader(partRows.toByteArray());
            for (long index = committedRowCount; index < rowCount; index++) {
                skippedRowCount += opened.insertRow(decodeRow(in)) ? 0 : 1;
            }
            return opened;
        });
    }

    private static List<List<Integer>> listColumnIds(List<ResultColumn> columns) {
        return columns.stream()
                .map(column -> List.of(column.tableOid(), column.columnId()))
                .toList();
    }

    /** Returns whether a part is ready to commit. */
    private boolean insertRows(
            RowInserter partInserter,
            Transaction transaction,
            KeyValueTransaction keyspace,
            ExecutionContext sqlContext) {
        while (true) {
            if (isPartFull(transaction)) {
                if (strategy == Strategy.VISIBLE_PARTS
                        || hasCommittedPart
                        || tryBeginStaging(partInserter, keyspace, sqlContext)) {
                    partInserter.finish();
                    return true;
                }
                if (deferredRows.hasRemaining()) {
                    throw createChangedTableError();
                }
                strategy = Strategy.SINGLE_TRANSACTION;
                partRows = new ByteWriter();
            }
            @Nullable
            Object[] row = deferredRows.hasRemaining() ? decodeRow(deferredRows) : decoder.nextRow(valueContext);
            if (row == null) {
                break;
            }
            insertRow(partInserter, row);
        }
        if (!isInputComplete) {
            return false;
        }
        partInserter.finish();
        hasInsertedAllRows = true;
        if (strategy == Strategy.STAGED_PARTS && hasCommittedPart && !isInBlock) {
            createFinishOperation().run(keyspace, sqlContext);
        }
        return hasCommittedPart;
    }

    private boolean isPartFull(Transaction transaction) {
        boolean isFirst = !hasCommittedPart;
        if (isFirst && deferredRows.hasRemaining()) {
            return true;
        }
        // Parallel loads share the site's memory. Staging excludes other writers, which only TRUNCATE does anyway.
        boolean mayEndEarly = !isFirst || (followsTruncation && strategy == Strategy.STAGED_PARTS);
        if (mayEndEarly && transaction.getWriteBytes() >= MIN_PART_BYTES && context.engine.isMemoryScarce()) {
            return true;
        }
        return strategy != Strategy.SINGLE_TRANSACTION
                && (Math.max(transaction.getWriteBytes(), partRows.size())
                                >= (isFirst ? MAX_FIRST_PART_BYTES : PART_BYTES)
                        || transaction.getWriteCount() >= (isFirst ? MAX_FIRST_PART_KEY_COUNT : PART_KEY_COUNT));
    }

    private boolean tryBeginStaging(
            RowInserter partInserter, KeyValueTransaction keyspace, ExecutionContext sqlContext) {
        if (!partInserter.canBeStaged()) {
            return false;
        }
        if (isInBlock
                && block.getCatalog().getTable(partInserter.getTableOid()).indexes().stream()
                        .anyMatch(sqlContext.getDeferredConstraints()::isDeferred)) {
            return false; // Each part would check the key, whose duplicates the block may still remove.
        }
        blockTimestamp = sqlContext.getTransactionTimestamp();
        stagedLoadOid = context.engine
                .getSqlEngine()
                .getStagedLoads(keyspace, sqlContext)
                .tryBegin(
                        partInserter.getTableOid(),
                        Math.toIntExact(rowCount),
                        () -> mayHaveSlot(followsTruncation, sqlContext));
        return stagedLoadOid != 0;
    }

    private void insertRow(RowInserter partInserter, @Nullable Object[] row) {
        try {
            skippedRowCount += partInserter.insertRow(row) ? 0 : 1;
        } catch (SqlException e) {
            throw decoder.addLineContext(e);
        }
        for (int column = 0; strategy != Strategy.SINGLE_TRANSACTION && column < row.length; column++) {
            ValueCodec.encode(partRows, columns.get(column).type(), row[column]);
        }
        lastLineNumber = decoder.getLineNumber();
        if (++rowCount % INTERRUPT_CHECK_INTERVAL_ROWS == 0) {
            context.checkInterrupted();
        }
    }

    /** Returns null once the part has committed, or has conflicted and is to be repeated. After a refusal, it returns a delay. */
    private @Nullable Suspension commitPart(BlockingMode mode) {
        Suspension delay = null;
        try {
            Suspension suspension = block.commitPart(isInBlock, mode);
            if (suspension != null) {
                return suspension;
            }
            completePart();
        } catch (SqlException e) {
            if (canAwaitAdmission(e)) {
                delay = Suspension.createOverloadDelay();
            } else if (!allowsRetry(e)) {
                boolean showsRows = strategy == Strategy.VISIBLE_PARTS || (hasInsertedAllRows && !isInBlock);
                throw showsRows ? e : RequestReceipt.markStatementAborted(e);
            }
            hasInsertedAllRows = false;
            if (isInBlock && !hasCommittedPart && rowCount > 0) {
                deferInsertedRows();
            }
        }
        isCommittingPart = false;
        inserter = null;
        return delay;
    }

    /** Counts the attempt that has failed with error. A lock outlasts the attempts, so it allows only those of a statement. */
    private boolean allowsRetry(SqlException error) {
        return error.state() == SqlState.SERIALIZATION_FAILURE
                && (isInBlock ? RetryPolicy.COPY_IN_BLOCK : RetryPolicy.COPY_PART).allowsRetry(++partAttemptCount)
                && (!isInBlock
                        || !RowLockParticipant.isLockConflict(error)
                        || RetryPolicy.AUTOCOMMIT_STATEMENT.allowsRetry(++partLockConflictCount));
    }

    /** The load's own earlier parts may have caused the overload, so a later part waits for it to end. */
    private boolean canAwaitAdmission(SqlException error) {
        return (error.state() == SqlState.INSUFFICIENT_RESOURCES || error.state() == SqlState.OUT_OF_MEMORY)
                && (hasCommittedPart || isInBlock)
                && RetryPolicy.REFUSED_COPY_PART.allowsRetry(++partRefusalCount);
    }

    private void completePart() {
        if (strategy == Strategy.VISIBLE_PARTS && committedRowCount == 0) {
            context.sendNotice(
                    "WARNING",
                    new SqlException(
                                    SqlState.WARNING,
                                    "COPY exceeds maxAtomicBytes=%d or maxAtomicKeyCount=%d and commits in parts"
                                            .formatted(MAX_FIRST_PART_BYTES, MAX_FIRST_PART_KEY_COUNT))
                            .withHint("After an error, the committed parts remain, because ordo.atomic_copy is off."));
            block.output.releaseOutput();
        }
        hasCommittedPart = true;
        committedRowCount = rowCount;
        committedSkippedRowCount = skippedRowCount;
        committedLineNumber = lastLineNumber;
        partAttemptCount = 0;
        partLockConflictCount = 0;
        partRefusalCount = 0;
        partRows = new ByteWriter();
    }

    /** Adds to error what a failed load has left, or how to load more. */
    void describeFailure(SqlException error) {
        if (strategy == Strategy.VISIBLE_PARTS && committedRowCount > 0) {
            error.withDetail((error.detail() == null ? "" : error.detail() + "\n")
                    + "The first %d rows, through the row at line %d, are committed."
                            .formatted(committedRowCount, committedLineNumber));
        } else if (strategy == Strategy.SINGLE_TRANSACTION
                && error.state() == SqlState.PROGRAM_LIMIT_EXCEEDED
                && error.hint() == null) {
            error.withHint(
                    "As a transaction of its own, COPY loads any size into an empty table without foreign keys, triggers or publications. After"
                            + " SET ordo.atomic_copy = off, it loads any size into any table, in parts that remain after an error.");
        }
    }
}
