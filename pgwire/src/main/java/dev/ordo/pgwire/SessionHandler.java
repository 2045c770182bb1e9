package dev.ordo.pgwire;

import dev.ordo.changestream.pgoutput.ChangeSender;
import dev.ordo.session.ClientSession;
import dev.ordo.session.CommitPipeline;
import dev.ordo.session.output.Suspension;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.transaction.activity.SessionActivity;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Drives the session of an authenticated connection. Messages are handled on the event loop, one at a time. While an
 * operation is suspended, later messages stay in the input buffer, and a full input buffer stops the reading.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The callbacks only schedule tasks on the event loop.
final class SessionHandler extends ConnectionHandler implements SessionActivity.Control {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final int MAX_WAITING_INPUT_BYTES = 256 << 10;

    /** The messages that one connection may handle before the others on its event loop get a turn. */
    private static final int MAX_CONSECUTIVE_MESSAGES = 512;

    /** More messages than one statement of a transaction has, with BEGIN and a savepoint. */
    private static final int MIN_BATCH_MESSAGES = 16;

    private static final long BUDGET_POLL_MILLIS = 10;

    /** The holders of the budget may wait for this session's locks. */
    private static final long MAX_BUDGET_WAIT_NANOS = TimeUnit.SECONDS.toNanos(60);

    private enum State {
        /** Handling messages, or waiting for one. */
        READY,
        /** The event loop will call {@link #continueSession}. */
        AWAITING_CALLBACK,
        /** A worker thread owns the session and the writer. */
        ON_WORKER,
        /** The client has not read enough of the output. */
        AWAITING_WRITABILITY,
        /** The session has released its resources. */
        CLOSED
    }

    private final ClientSession session;
    private final int processId;
    private final int secretKey = RANDOM.nextInt();

    /** The loop that owns this handler. Only that loop replaces it. */
    private volatile ClientEventLoop eventLoop = (ClientEventLoop) channel.eventLoop();

    private final UploadTimeout uploadTimeout =
            new UploadTimeout(reader, server.config.uploadTimeout(), this::submitTask, this::terminate);
    private final UploadTimeout contendedUploadTimeout = UploadTimeout.createForContention(
            reader, () -> server.budgetWaiterCount.get() > 0, this::submitTask, this::terminate);
    private final @Nullable Eviction evictionAtLogin = server.eviction;

    private final FairQueue.Task continuation = new FairQueue.Task(this::continueSession);

    private State state = State.READY;
    private volatile boolean isDraining;
    private boolean isReadingPaused;
    private boolean isInputEnded;

    /** Whether the session waits among the event loop's deferred tasks. */
    private boolean isDeferred;

    /** Null unless the next message has its turn in the event loop's backlog. */
    private UpdateBacklog.@Nullable Turn backlogTurn;

    /** Null unless the next message waits for the budget of large messages. */
    private @Nullable Long budgetWaitStartNanos;

    private long idleDeadlineNanos;
    private long idleTimerDeadlineNanos;
    private @Nullable Future<?> idleTimer;
    private @Nullable SqlException terminationError;

    SessionHandler(ConnectionHandler startup, Map<String, String> parameters) {
        super(startup.server, startup.channel, startup.reader, startup.writer);
        this.processId = server.registerSession(this);
        try {
            this.session = server.sessionFactory.openSession(
                    parameters, (InetSocketAddress) channel.remoteAddress(), processId, writer, this);
        } catch (RuntimeException e) {
            server.unregisterSession(processId);
            throw e;
        }
    }

    /** Completes the start-up phase. */
    void start() {
        writer.writeBackendKeyData(processId, secretKey);
        session.sync();
        processInput();
    }

    /** Runs {@code task} later, on the event loop that owns the session then. Thread-safe. */
    void submitTask(Runnable task) {
        eventLoop.execute(() -> {
            if (eventLoop.inEventLoop()) {
                task.run();
            } else {
                submitTask(task);
            }
        });
    }

    /** Cancels the running statement if {@code clientSecretKey} is right. Thread-safe. */
    void cancel(int clientSecretKey) {
        if (clientSecretKey == secretKey) {
            session.cancel();
        }
    }

    @Override
    public void cancelStatement() {
        submitTask(() -> session.cancel());
    }

    @Override
    public void terminate(SqlException error) {
        submitTask(() -> {
            terminationError = error;
            session.cancel(error);
            if (state == State.AWAITING_WRITABILITY) {
                close();
            } else {
                processInput();
            }
        });
    }

    @Override
    public void setKeepalive(long idleSeconds, long intervalSeconds, long probeCount) {
        submitTask(() -> {
            if (channel.isOpen()) {
                TcpKeepalive.configureProbes(channel, idleSeconds, intervalSeconds, probeCount);
            }
        });
    }

    /** Ends the session as soon as it is idle. Thread-safe. */
    void notifyDrain() {
        isDraining = true;
        submitTask(this::processInput);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (state == State.AWAITING_WRITABILITY && channel.isWritable()) {
            scheduleContinuation();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        isClosing = true;
        cancelIdleTimer();
        if (state == State.ON_WORKER || state == State.AWAITING_CALLBACK) {
            session.cancel(); // A wait for a lock would otherwise keep the session's other locks.
        } else if (state != State.CLOSED) {
            closeSession();
        }
    }

    /** The messages that have arrived are still answered, unless the client has gone. */
    @Override
    void handleEndOfInput() {
        if (!isInputEnded && !isClosing) {
            isInputEnded = true;
            processInput();
            DisconnectProbe.startProbing(channel);
        }
    }

    @Override
    void processInput() {
        if (state != State.ON_WORKER && !isClosing && session.getChangeSender() != null) {
            handleStreamInput(session.getChangeSender());
        }
        if (state == State.READY && !isClosing) {
            try {
                handleMessages();
            } catch (SqlException e) {
                endSession(e);
            }
        }
        if (session.findPipeline() != null) {
            submitPipelinedRequests();
        }
        boolean shouldPauseReading = state != State.READY && reader.getBufferedLength() > MAX_WAITING_INPUT_BYTES;
        if (shouldPauseReading != isReadingPaused) {
            isReadingPaused = shouldPauseReading;
            channel.config().setAutoRead(!shouldPauseReading);
        }
    }

    /** Runs the requests that wait behind a commit, for one time slice. */
    private void submitPipelinedRequests() {
        CommitPipeline pipeline = session.findPipeline();
        if (pipeline == null
                || state != State.AWAITING_CALLBACK
                || isClosing
                || isDraining
                || terminationError != null) {
            return;
        }
        eventLoop.startSlice();
        try {
            while (pipeline.acceptsRequest() && PipelineLookahead.offerNextRequest(reader, pipeline)) {
                if (eventLoop.isSliceOver()) {
                    eventLoop.deferTask(new FairQueue.Task(() -> submitTask(this::submitPipelinedRequests)));
                    break;
                }
            }
        } catch (RuntimeException | Error e) {
            closeAfterFailure(e);
        }
        reportMemory();
    }

    /** A consumer confirms positions while it is sent changes, and also while it does not read them. */
    private void handleStreamInput(ChangeSender sender) {
        try {
            while (!sender.isEndRequested() && reader.nextMessage(MAX_WAITING_INPUT_BYTES)) {
                MessageDispatcher.dispatchDuringStream(reader, sender);
                startIdleTimeout();
            }
            if (isInputEnded) {
                close();
            } else if (isDraining) {
                throw createShutdownError();
            }
        } catch (SqlException e) {
            endSession(e);
        }
    }

    private void prioritizeDuringStartup() {
        if (server.sessionFactory.awaitsFirstCatchUp(Map.of())) {
            eventLoop.prioritizePoll();
        }
    }

    private void handleMessages() {
        prioritizeDuringStartup();
        eventLoop.startSlice();
        boolean wasDeferred = isDeferred;
        isDeferred = false;
        for (int messageCount = 0; messageCount < MAX_CONSECUTIVE_MESSAGES; messageCount++) {
            Suspension suspension = session.getSuspension();
            if (terminationError != null && !defersTermination(suspension)) {
                throw terminationError;
            }
            if (suspension != null && !session.isCopyingIn()) {
                suspend(suspension);
                return;
            }
            CommitPipeline pipeline = session.findPipeline();
            if (pipeline != null) {
                reader.skipToOffset(pipeline.getAnsweredOffset());
                if (session.hasSubmittedRequest()) {
                    session.answerSubmittedRequest();
                    continue;
                }
            }
            if (isDraining && session.isIdle()) {
                throw createShutdownError(); // A pipelining client always has another request in the buffer.
            }
            boolean hasMessage = reader.nextMessage(server.config.maxMessageBytes());
            if (reader.getRefusedLength() > 0) {
                awaitBudget();
                return;
            }
            endBudgetWait();
            if (!hasMessage) {
                awaitInput();
                return;
            }
            if (reader.getMessageType() == 'X') {
                closeAfterOutput();
                return;
            }
            if (MessageDispatcher.startsStatement(reader) && shouldDeferStatement(wasDeferred, messageCount)) {
                reader.unreadMessage();
                suspend(Suspension.OUTPUT);
                return;
            }
            if (MessageDispatcher.startsStatement(reader)
                    && (backlogTurn != null || eventLoop.isBacklogged())
                    && MessageDispatcher.startsUpdate(reader, session)) {
                if (backlogTurn == null) {
                    reader.unreadMessage();
                    enterBacklog();
                    return;
                }
                dispatchInTurn(backlogTurn);
                continue;
            }
            if (MessageDispatcher.needsNextMessage(reader, session)) {
                reader.unreadMessage();
                awaitInput();
                return;
            }
            MessageDispatcher.dispatch(reader, session);
        }
        suspend(Objects.requireNonNullElse(session.getSuspension(), Suspension.OUTPUT));
    }

    /** A commit's response is completed first, unless that depends on the client. */
    private boolean defersTermination(@Nullable Suspension suspension) {
        return suspension instanceof Suspension.Completion
                || ((suspension == null || suspension instanceof Suspension.Worker) && session.hasSubmittedRequest())
                || (session.isReportingCommit()
                        && (suspension == null
                                ? reader.isFollowedBy('S') && reader.getBufferedLength() > Integer.BYTES
                                : suspension instanceof Suspension.Worker));
    }

    /** A query yields to all waiting work, and an update only as part of a batch. */
    private boolean shouldDeferStatement(boolean wasDeferred, int handledMessageCount) {
        boolean isTurnOver = wasDeferred
                ? handledMessageCount > 0 && eventLoop.isSliceOver()
                : eventLoop.hasDeferredTasks() || eventLoop.isSliceOver();
        return isTurnOver
                && (handledMessageCount >= MIN_BATCH_MESSAGES || MessageDispatcher.startsQuery(reader, session));
    }

    private void enterBacklog() {
        sendOutput();
        reportMemory();
        state = State.AWAITING_CALLBACK;
        eventLoop.deferUpdate(turn -> {
            backlogTurn = turn;
            continueSession();
            backlogTurn = null;
        });
    }

    private void dispatchInTurn(UpdateBacklog.Turn turn) {
        backlogTurn = null;
        if (turn.isExpired()) {
            session.refuseMessage(
                    () -> MessageDispatcher.dispatch(reader, session), createOverloadError("its event loop is busy"));
        } else {
            session.countQueueWait(turn.waitNanos());
            MessageDispatcher.dispatch(reader, session);
        }
    }

    private static SqlException createOverloadError(String reason) {
        return new SqlException(
                        SqlState.INSUFFICIENT_RESOURCES, "statement not executed: this site is overloaded; " + reason)
                .withHint("Retry after a pause.");
    }

    private static SqlException createShutdownError() {
        return new SqlException(SqlState.ADMIN_SHUTDOWN, "terminating connection because the site is shutting down");
    }

    /** Meanwhile, the full input buffer stops the reading, and the uploads that hold the budget must make progress. */
    private void awaitBudget() {
        long nowNanos = System.nanoTime();
        if (budgetWaitStartNanos == null) {
            budgetWaitStartNanos = nowNanos;
            server.budgetWaiterCount.incrementAndGet();
        } else if (nowNanos - budgetWaitStartNanos > MAX_BUDGET_WAIT_NANOS) {
            throw new SqlException(
                    SqlState.OUT_OF_MEMORY,
                    "the site has no memory for messageBytes=%d while it handles other large messages; retry later"
                            .formatted(reader.getRefusedLength()));
        }
        sendOutput();
        reportMemory();
        state = State.AWAITING_CALLBACK;
        eventLoop.schedule(this::continueSession, BUDGET_POLL_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void endBudgetWait() {
        if (budgetWaitStartNanos != null) {
            budgetWaitStartNanos = null;
            server.budgetWaiterCount.decrementAndGet();
        }
    }

    private void awaitInput() {
        session.recordEndOfInput();
        uploadTimeout.startIfUploading();
        contendedUploadTimeout.startIfUploading();
        sendOutput();
        if (isInputEnded) {
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
            startIdleTimeout();
            return;
        }
        Eviction eviction = server.eviction;
        if (eviction != null && session.isEvictable(!eviction.equals(evictionAtLogin))) {
            throw eviction.createError();
        }
        if (!channel.isWritable()) {
            state = State.AWAITING_WRITABILITY;
        }
        if (!session.isCopyingIn()) {
            reader.trim();
            writer.trim();
        }
        reportMemory();
        ClientLoopGroup loops = session.runsMostlyUpdates() ? server.updateLoops : server.queryLoops;
        ClientEventLoop targetLoop = loops.selectLoop(processId);
        if (!targetLoop.equals(eventLoop) && state == State.READY && !isClosing) {
            moveToLoop(targetLoop);
        } else {
            startIdleTimeout();
        }
    }

    /** Input that arrives during the move is only buffered. */
    private void moveToLoop(ClientEventLoop targetLoop) {
        state = State.AWAITING_CALLBACK;
        cancelIdleTimer();
        channel.deregister().addListener(_ -> {
            if (channel.isOpen()) {
                targetLoop.register(channel);
                eventLoop = targetLoop;
            }
            submitTask(this::completeMove);
        });
    }

    private void completeMove() {
        // Without a registration, the channel reports neither that it has closed nor that it can write again.
        isClosing |= !channel.isOpen();
        if (!isClosing) {
            channel.flush();
        }
        continueSession();
    }

    private void reportMemory() {
        if (!isClosing && channel.isActive()) {
            session.reportMemory(channel.bytesBeforeWritable() + reader.getCapacity() + writer.getCapacity());
        }
    }

    private void suspend(Suspension suspension) {
        sendOutput();
        reportMemory();
        switch (suspension) {
            case Suspension.Completion(var future) -> {
                state = State.AWAITING_CALLBACK;
                future.whenComplete((_, _) -> submitTask(this::continueSession));
            }
            case Suspension.Worker _ -> {
                state = State.ON_WORKER;
                server.workerTaskCount.increment();
                if (session.isRefusable()) {
                    long queuedNanos = System.nanoTime();
                    server.workers.execute(
                            () -> {
                                session.countQueueWait(System.nanoTime() - queuedNanos);
                                resumeOnWorker();
                            },
                            () -> submitTask(this::refuseStatement));
                } else {
                    server.workers.execute(this::resumeOnWorker);
                }
            }
            case Suspension.Output _, Suspension.Input _ -> {
                if (channel.isWritable()) {
                    scheduleContinuation();
                } else {
                    state = State.AWAITING_WRITABILITY;
                    startIdleTimeout();
                }
            }
        }
    }

    private void scheduleContinuation() {
        state = State.AWAITING_CALLBACK;
        isDeferred = true;
        eventLoop.deferTask(continuation);
    }

    private void resumeOnWorker() {
        try {
            session.resume(true);
        } catch (RuntimeException | Error e) {
            submitTask(() -> closeAfterFailure(e));
        }
        submitTask(this::continueSession);
    }

    private void refuseStatement() {
        session.refuseOperation(createOverloadError("all of its workers are busy"));
        continueSession();
    }

    private void continueSession() {
        boolean hasResumedOnWorker = state == State.ON_WORKER;
        state = State.READY;
        if (isClosing) {
            closeSession();
            return;
        }
        try {
            prioritizeDuringStartup();
            if (!hasResumedOnWorker && !session.isCopyingIn()) {
                session.resume(false);
            }
            processInput();
        } catch (RuntimeException | Error e) {
            closeAfterFailure(e);
        }
    }

    /** The timer is rescheduled only if it would fire too late, so that a busy session rarely touches it. */
    private void startIdleTimeout() {
        long timeoutNanos = session.getIdleTimeoutNanos();
        if (timeoutNanos > 0) {
            idleDeadlineNanos = System.nanoTime() + timeoutNanos;
            if (idleTimer == null || idleDeadlineNanos - idleTimerDeadlineNanos < 0) {
                scheduleIdleTimer();
            }
        }
    }

    private void cancelIdleTimer() {
        if (idleTimer != null) {
            idleTimer.cancel(false);
            idleTimer = null;
        }
    }

    private void scheduleIdleTimer() {
        cancelIdleTimer();
        idleTimerDeadlineNanos = idleDeadlineNanos;
        idleTimer =
                eventLoop.schedule(this::checkIdleTimeout, idleDeadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }

    private void checkIdleTimeout() {
        idleTimer = null;
        boolean isWaitingForClient = state == State.READY || state == State.AWAITING_WRITABILITY;
        if (isClosing || !isWaitingForClient || session.getIdleTimeoutNanos() == 0) {
            return;
        }
        if (System.nanoTime() - idleDeadlineNanos < 0) {
            scheduleIdleTimer();
        } else if (OutputProgress.tryWritePendingOutput(channel)) {
            startIdleTimeout();
        } else {
            endSession(session.createIdleTimeoutError());
        }
    }

    private void endSession(SqlException cause) {
        closeWithError(session.convertFatalError(cause));
    }

    private void closeSession() {
        state = State.CLOSED;
        uploadTimeout.cancel();
        contendedUploadTimeout.cancel();
        endBudgetWait();
        reader.releaseBudget();
        session.close();
        server.unregisterSession(processId);
    }
}
