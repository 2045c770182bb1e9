package dev.ordo.session;

import static java.util.Objects.requireNonNull;

import dev.ordo.coordinator.commit.RequestReceipt;
import dev.ordo.session.block.TransactionBlock;
import dev.ordo.session.command.ScriptStatement;
import dev.ordo.session.command.StatementPreparer;
import dev.ordo.session.context.SessionContext;
import dev.ordo.session.output.Suspension;
import dev.ordo.session.portal.PreparedStatement;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.codec.WireFormat;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.ValueContext;
import dev.ordo.statemachine.request.ChainLink;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.transaction.ChainedCommit;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.participant.CommitResult;
import dev.ordo.transaction.record.QueryResult;
import dev.ordo.transaction.retry.TransactionRequired;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Overlaps the commits of the autocommit updates that a client has sent without waiting for answers. A request that runs ahead stays in
 * the input buffer until it is answered. If it does not commit, neither do its successors, and they are all handled again in order. See
 * journal/decisions/pipelined-commits.md.
 */
public final class CommitPipeline {
    private static final int INITIAL_WINDOW_SIZE = 64;
    private static final int MAX_WINDOW_SIZE = 512;
    private static final int MAX_BYTES = 1 << 20;

    private record Entry(
            PipelinedRequest request,
            PreparedStatement statement,
            ChainedCommit commit,
            long startNanos,
            long submissionNanos) {}

    private final SessionContext context;
    private final TransactionBlock block;
    private final LongAdder statementCount;
    private final Deque<Entry> entries = new ArrayDeque<>();

    /** That of the last submitted commit, or null if no further one may follow it. */
    private @Nullable ChainLink lastLink;

    /** The last of entries that replaces or removes the unnamed statement, or null. */
    private @Nullable Entry lastParsedEntry;

    /** The limit on entries. It bounds the work that each abort wastes. */
    private int windowSize = INITIAL_WINDOW_SIZE;

    private long byteCount;
    private long answeredOffset;

    CommitPipeline(SessionContext context, TransactionBlock block, LongAdder statementCount) {
        this.context = context;
        this.block = block;
        this.statementCount = statementCount;
    }

    void beginChain(ChainLink firstLink) {
        lastLink = firstLink;
    }

    /** Call it at each ReadyForQuery. */
    void endRequest() {
        if (entries.isEmpty()) {
            discardRequests();
        }
    }

    boolean hasSubmittedRequest() {
        return !entries.isEmpty();
    }

    long getByteCount() {
        return byteCount;
    }

    /** Returns the offset in the input up to which requests have been answered without their messages. */
    public long getAnsweredOffset() {
        return answeredOffset;
    }

    /** The same for the requests that have been submitted. */
    public long getSubmittedOffset() {
        return entries.isEmpty() ? answeredOffset : entries.getLast().request.endOffset();
    }

    public boolean acceptsRequest() {
        return lastLink != null && entries.size() < windowSize && byteCount < MAX_BYTES;
    }

    /** Submits request, which follows {@link #getSubmittedOffset}, if it can. If not, or if it is null, the chain ends. */
    public void offerRequest(@Nullable PipelinedRequest request) {
        ChainLink predecessor = requireNonNull(lastLink);
        lastLink = null;
        boolean hadSentTransactionEnd = context.hasSentTransactionEnd;
        context.hasSentTransactionEnd = true;
        context.beginStatement();
        try {
            Entry entry = request == null ? null : trySubmit(request, predecessor);
            if (entry != null) {
                entries.add(entry);
                byteCount += entry.commit.byteCount;
                lastParsedEntry = entry.request.text() != null ? entry : lastParsedEntry;
                lastLink = hasFailed(entry) ? null : entry.commit.link;
            }
        } catch (SqlException | WouldBlockException | TransactionRequired | StackOverflowError _) {
            // The request is handled in its turn, which reports an error that recurs.
        } finally {
            context.endStatement();
            context.hasSentTransactionEnd = hadSentTransactionEnd;
        }
    }

    private static boolean hasFailed(Entry entry) {
        return entry.commit.outcome.isDone() && entry.commit.outcome.resultNow() instanceof CommitResult.Failure;
    }

    private @Nullable Entry trySubmit(PipelinedRequest request, ChainLink predecessor) {
        context.checkInterrupted();
        long startNanos = System.nanoTime();
        Transaction transaction = block.beginSeparateTransaction();
        PreparedStatement statement = request.text() == null
                ? getStatement(request.bind().statementName())
                : prepareStatement(request, transaction);
        PreparedSql sql = statement.sql();
        if (sql == null || sql.isReadOnly() || statement.command() != null || statement.hasCatalogParameters()) {
            return null;
        }
        request.bind().checkResultFormats(sql.returnsRows() ? sql.getColumns() : null);
        ValueContext settings = new SettingsValueContext(context.settings.getValues());
        @Nullable
        Object[] parameters = request.bind()
                .decodeParameters(
                        statement.parameterTypes(),
                        (type, isBinary, bytes, offset, length) ->
                                WireFormat.decode(type, isBinary, bytes, offset, length, settings));
        ChainedCommit commit = ChainedCommit.trySubmit(transaction, sql, parameters, predecessor);
        return commit == null ? null : new Entry(request, statement, commit, startNanos, System.nanoTime());
    }

    private PreparedStatement getStatement(String name) {
        if (!name.isEmpty() || lastParsedEntry == null) {
            return context.objects.getStatement(name);
        }
        return lastParsedEntry.request.isSimpleQuery() ? PreparedStatement.EMPTY : lastParsedEntry.statement;
    }

    /** Returns the empty statement unless the text of request is one statement for the engine, with built-in parameter types. */
    private PreparedStatement prepareStatement(PipelinedRequest request, Transaction transaction) {
        List<ScriptStatement> script = ScriptStatement.split(requireNonNull(request.text()));
        if (script.size() != 1 || script.getFirst().command() != null) {
            return PreparedStatement.EMPTY;
        }
        PreparedSql sql = transaction.prepare(
                script.getFirst().text(),
                StatementPreparer.resolveTypes(request.parameterOids(), _ -> null),
                BlockingMode.NON_BLOCKING);
        return new PreparedStatement(
                sql,
                null,
                sql.getParameterTypes(),
                script.getFirst().offset(),
                sql.getText(),
                context.tracker.getEntry(sql));
    }

    /** Answers the first submitted request and runs requestEnd, unless that request has aborted. Call it again after each suspension. */
    @Nullable
    Suspension answerRequest(Runnable requestEnd) {
        Entry entry = entries.getFirst();
        if (!entry.commit.outcome.isDone()) {
            return new Suspension.Completion(entry.commit.outcome);
        }
        CommitResult outcome = entry.commit.outcome.resultNow();
        if (outcome instanceof CommitResult.Aborted) {
            windowSize = Math.max(1, entries.size() / 2);
            discardRequests();
            return null;
        }
        reportSubmission();
        entries.removeFirst();
        byteCount -= entry.commit.byteCount;
        windowSize = Math.min(windowSize + 1, MAX_WINDOW_SIZE);
        answeredOffset = entry.request.endOffset();
        entry.commit.endTransaction();

        QueryResult result = entry.commit.getResult();
        statementCount.increment();
        context.tracker.recordSubmittedUpdate(
                entry.statement, result.getRowCount(), entry.startNanos, entry.submissionNanos);
        context.tracker.endCommit(outcome instanceof CommitResult.Success, outcome instanceof CommitResult.Replayed);
        context.tracker.endTransaction(true);
        answerPreparation(entry, result);
        if (outcome instanceof CommitResult.Unknown unknown) {
            throw unknown.error();
        }
        block.heldResults.writeResult(
                result, entry.request.bind().resultFormats(), entry.request.maxRowCount(), block.valueContext, context);
        requestEnd.run();
        return null;
    }

    /** Answers the messages that precede Execute. */
    private void answerPreparation(Entry entry, QueryResult result) {
        PipelinedRequest request = entry.request;
        if (request.isSimpleQuery()) {
            context.objects.removeStatement("");
        } else {
            if (request.text() != null) {
                context.objects.addStatement("", entry.statement);
                context.writer.writeParseComplete();
            }
            context.writer.writeBindComplete();
        }
        if (request.isDescribed() && result.getStatement().returnsRows()) {
            context.writer.writeRowDescription(
                    result.getColumns(), request.bind().resultFormats());
        } else if (request.isDescribed() && !request.isSimpleQuery()) {
            context.writer.writeNoData();
        }
    }

    /** Makes an error say that the first submitted request, if there is one, may have committed. */
    void reportSubmission() {
        RequestReceipt receipt =
                entries.isEmpty() ? null : entries.getFirst().commit.findReceipt();
        if (receipt != null) {
            block.commitReport.recordSubmission(receipt);
        }
    }

    void discardRequests() {
        entries.forEach(entry -> entry.commit.endTransaction());
        entries.clear();
        byteCount = 0;
        lastLink = null;
        lastParsedEntry = null;
    }
}
