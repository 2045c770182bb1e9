package dev.ordo.session.client;

import static java.util.Objects.requireNonNull;

import dev.ordo.session.Transaction;
import dev.ordo.session.client.copy.CopyOptions;
import dev.ordo.session.client.copy.CopyRowDecoder;
import dev.ordo.session.client.settings.Setting;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.RowInserter;
import dev.ordo.sql.ast.SessionStatement.Copy;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.storage.ReadMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One COPY FROM STDIN. The event loop collects its data, and a worker inserts it a batch at a time. A load that is a
 * transaction of its own, and outgrows {@link #MAX_ATOMIC_BYTES} or {@link #MAX_ATOMIC_KEY_COUNT}, commits in parts.
 */
final class CopyLoad {
    /** The data that is collected for one hand-off to a worker. */
    private static final int BATCH_BYTES = 256 << 10;

    private static final long MAX_ATOMIC_BYTES = 32 << 20;
    private static final int MAX_ATOMIC_KEY_COUNT = 500_000;

    /** Later parts are smaller, because every site applies a part at once while other commits wait. */
    private static final long PART_BYTES = 8 << 20;

    private static final int PART_KEY_COUNT = 50_000;
    private static final int INTERRUPT_CHECK_INTERVAL_ROWS = 256;

    private final Copy copy;
    private final SessionContext context;
    private final TransactionBlock block;
    private final List<ResultColumn> columns;
    private final CopyRowDecoder decoder;
    private final boolean canCommitInParts;

    /** Null between two parts. */
    private @Nullable RowInserter inserter;

    private long pendingBytes;
    private boolean isInputComplete;
    private boolean hasInsertedAllRows;
    private boolean isCommittingPart;
    private long rowCount;
    private long lastLineNumber;
    private long committedRowCount;
    private long committedLineNumber;

    CopyLoad(Copy copy, SessionContext context, TransactionBlock block, ReadMode mode) {
        this.copy = copy;
        this.context = context;
        this.block = block;
        Transaction transaction = block.beginStatement();
        this.canCommitInParts =
                block.canCommitInParts() && !context.settings.getValues().isOn(Setting.ATOMIC_COPY);
        this.inserter = openInserter(transaction, mode);
        this.columns = inserter.getColumns();
        CopyOptions options = CopyOptions.parse(
                copy.options(), columns.stream().map(ResultColumn::name).toList(), true);
        this.decoder = new CopyRowDecoder(requireNonNull(copy.table()).name(), columns, options);
        context.writer.writeCopyInResponse(options.isBinary(), columns.size());
        block.releaseOutput();
    }

    long getRowCount() {
        return rowCount;
    }

    /** Collects data. Returns whether there is enough for {@link #run}. */
    boolean append(byte[] data, int offset, int length) {
        decoder.append(data, offset, length);
        pendingBytes += length;
        return pendingBytes >= BATCH_BYTES;
    }

    void completeInput() {
        isInputComplete = true;
        decoder.completeInput();
    }

    /** Inserts the collected rows. Returns null once all of the input is inserted. */
    @Nullable
    Suspension run(ReadMode mode) {
        if (isCommittingPart) {
            Suspension suspension = block.commitPart(mode);
            if (suspension != null) {
                return suspension;
            }
            completePart();
            if (hasInsertedAllRows) {
                return null;
            }
        }
        if (pendingBytes < BATCH_BYTES && !isInputComplete) {
            return Suspension.INPUT;
        }
        Suspension suspension = block.awaitSite();
        if (suspension != null || mode == ReadMode.NON_BLOCKING) {
            return suspension != null ? suspension : Suspension.WORKER;
        }
        Transaction transaction = block.beginStatement();
        RowInserter partInserter = inserter != null ? inserter : openNextPart(transaction);
        isCommittingPart = transaction.runOperation((_, _) -> insertRows(partInserter, transaction), true, mode);
        block.endStatement();
        if (isCommittingPart) {
            return run(mode);
        }
        pendingBytes = 0;
        return isInputComplete ? null : Suspension.INPUT;
    }

    private RowInserter openInserter(Transaction transaction, ReadMode mode) {
        return transaction.runOperation(
                (keyspace, sqlContext) -> context.engine
                        .getSqlEngine()
                        .openInserter(requireNonNull(copy.table()), copy.columns(), keyspace, sqlContext),
                true,
                mode);
    }

    private RowInserter openNextPart(Transaction transaction) {
        inserter = openInserter(transaction, ReadMode.BLOCKING);
        if (!inserter.getColumns().equals(columns)) {
            throw new SqlException(SqlState.OBJECT_IN_USE, "the table's columns changed during COPY");
        }
        return inserter;
    }

    /** Returns whether a part is ready to commit. */
    private boolean insertRows(RowInserter partInserter, Transaction transaction) {
        long maxPartBytes = committedRowCount == 0 ? MAX_ATOMIC_BYTES : PART_BYTES;
        int maxPartKeyCount = committedRowCount == 0 ? MAX_ATOMIC_KEY_COUNT : PART_KEY_COUNT;
        while (!canCommitInParts
                || (transaction.getWriteBytes() < maxPartBytes && transaction.getWriteCount() < maxPartKeyCount)) {
            @Nullable Object[] row = decoder.nextRow(block.valueContext);
            if (row == null) {
                if (isInputComplete) {
                    partInserter.finish();
                    hasInsertedAllRows = true;
                }
                return hasInsertedAllRows && committedRowCount > 0;
            }
            try {
                partInserter.insertRow(row);
            } catch (SqlException e) {
                throw decoder.addLineContext(e);
            }
            lastLineNumber = decoder.getLineNumber();
            if (++rowCount % INTERRUPT_CHECK_INTERVAL_ROWS == 0) {
                context.checkInterrupted();
            }
        }
        partInserter.finish();
        return true;
    }

    private void completePart() {
        if (committedRowCount == 0) {
            context.sendNotice(
                    "WARNING",
                    new SqlException(
                                    SqlState.WARNING,
                                    "COPY exceeds maxAtomicBytes=%d or maxAtomicKeyCount=%d and commits in parts"
                                            .formatted(MAX_ATOMIC_BYTES, MAX_ATOMIC_KEY_COUNT))
                            .withHint("After an error, the committed parts remain. SET ordo.atomic_copy = on"
                                    + " prevents parts."));
            block.releaseOutput();
        }
        committedRowCount = rowCount;
        committedLineNumber = lastLineNumber;
        isCommittingPart = false;
        inserter = null;
    }

    void describeCommittedRows(SqlException error) {
        if (committedRowCount > 0) {
            error.withDetail((error.detail() == null ? "" : error.detail() + "\n")
                    + "The first %d rows, through the row at line %d, are committed."
                            .formatted(committedRowCount, committedLineNumber));
        } else if (error.state() == SqlState.PROGRAM_LIMIT_EXCEEDED && !canCommitInParts && error.hint() == null) {
            error.withHint("Outside a transaction block, with no ordo.request_id and with ordo.atomic_copy off, COPY"
                    + " loads any size in parts.");
        }
    }
}
