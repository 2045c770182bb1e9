package dev.ordo.statemachine.build;

import com.google.common.primitives.Ints;
import dev.ordo.bulk.BuildPacer;
import dev.ordo.bulk.BuildWorkers;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.message.BuildPhase;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.SnapshotExpiredException;
import dev.ordo.storage.Store;
import dev.ordo.storage.StoreWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A build at one site: its replicated fields, and the site's own {@link Materialization}, which only saves time at the commit. Thread-safe. */
public final class LocalBuild {
    private static final Logger LOGGER = LoggerFactory.getLogger(LocalBuild.class);

    /**
     * How far the background work has come.
     *
     * @param phase the last phase that is complete
     * @param round that of the last {@link BuildSeal} up to which it has computed all rows, or 0
     * @param error why the build has failed, or what the rows violate at present, or null
     */
    public record Status(
            BuildPhase phase, int round, @Nullable SqlException error, boolean hasFailed, long keyCount) {
        /** Returns whether error is only that of a row beyond the allowance of the seal, which the next seal covers. */
        public boolean needsNewSeal() {
            return !hasFailed && error != null && error.getCause() instanceof RowMeter.AllowanceException;
        }
    }

    public final long id;
    public final int originSiteId;
    public final BuildHeader header;
    final WrittenKeys writtenKeys;

    // Written by the apply thread.
    volatile BuildPhase phase = BuildPhase.UPLOADING;
    volatile int chunkCount;
    long expiryMillis;
    final RowPipeline.Bounds bounds = new RowPipeline.Bounds();

    /** The charges for the writes since the seal, up to just above {@link BuildSeal#MAX_COMMIT_WORK}. */
    volatile long chargedWork;

    private final Store store;
    private final SqlEngine sqlEngine;
    private final BuildWorkers workers;
    private final AtomicLong freePipelineBytes;
    private volatile Status status = new Status(BuildPhase.UPLOADING, 0, null, false, 0);
    private volatile boolean isCommitting;
    private volatile boolean isCanceled;

    // Guarded by this.
    private @Nullable Materialization materialization;

    LocalBuild(
            long id,
            int originSiteId,
            BuildHeader header,
            long seqno,
            Store store,
            SqlEngine sqlEngine,
            AtomicLong freePipelineBytes,
            Supplier<BuildPacer> pacer) {
        this.freePipelineBytes = freePipelineBytes;
        this.id = id;
        this.originSiteId = originSiteId;
        this.header = header;
        this.writtenKeys = new WrittenKeys(seqno);
        this.store = store;
        this.sqlEngine = sqlEngine;
        this.workers = new BuildWorkers(
                () -> passCheckpoint(pacer.get()), task -> pacer.get().threads().newThread(task));
    }

    private void passCheckpoint(BuildPacer pacer) {
        if (isCanceled) {
            throw new CancellationException("the build with id=%d has ended".formatted(id));
        }
        if (!isCommitting) {
            pacer.pause().run();
        }
    }

    public BuildPhase getPhase() {
        return phase;
    }

    public long getChargedWork() {
        return chargedWork;
    }

    /** Returns the smallest {@link BuildSeal#workPerByte} that covers the rows that this site has computed. */
    public int getPeakWorkPerByte() {
        return Ints.saturatedCast(bounds.peakWorkPerByte.get());
    }

    public boolean hasChangedInput() {
        return writtenKeys.hasHadKey;
    }

    public Status getStatus() {
        return status;
    }

    public BuildWorkers getWorkers() {
        return workers;
    }

    /** Returns whether {@link #runStep} has work to do. */
    public boolean needsStep() {
        return phase != BuildPhase.UPLOADING
                && !status.hasFailed
                && !isCommitting
                && (status.phase != phase || status.round != bounds.seal.round() || !writtenKeys.isEmpty());
    }

    /** Brings the output up to the latest snapshot, on a background thread. The first call takes a pass over the table. */
    public synchronized void runStep() {
        BuildPhase targetPhase = phase;
        BuildSeal seal = bounds.seal;
        if (isCommitting || isCanceled || (seal.round() > 0 && store.getPublishedSeqno() < seal.seqno())) {
            return;
        }
        try {
            Materialization current = catchUp();
            if (status.phase != targetPhase || status.round != seal.round()) {
                current.sealOutput();
                catchUp();
            }
            status = new Status(targetPhase, seal.round(), current.findViolation(), false, current.getKeyCount());
        } catch (SnapshotExpiredException | CancellationException _) {
            discardMaterialization();
        } catch (RuntimeException e) {
            if (!(e instanceof SqlException)) {
                LOGGER.error("the build of {} on {} has failed", header.description(), header.tableName(), e);
            }

            status = new Status(targetPhase, seal.round(), convertFailure(e), true, 0);
            discardMaterialization();
        }
    }

    private static SqlException convertFailure(RuntimeException failure) {
        return switch (failure) {
            case SqlException error -> error;
            case BuildMemoryException shortage -> shortage.toSqlException();
            default -> new SqlException(SqlState.IO_ERROR, String.valueOf(failure.getMessage()), failure);
        };
    }

    /** Takes rounds until one is no shorter than its predecessor, and so only covers the changes during itself. */
    private Materialization catchUp() {
        for (long previousLength = Long.MAX_VALUE; ; ) {
            long startSeqno = store.getPublishedSeqno();
            Materialization current = advanceToLatest();
            long length = store.getPublishedSeqno() - startSeqno;
            if (length == 0 || length >= previousLength || isCommitting) {
                return current;
            }
            previousLength = length;
        }
    }

    private Materialization advanceToLatest() {
        Materialization current = materialization != null ? materialization : createMaterialization();
        materialization = current;
        current.advanceTo(store.acquireSnapshot());
        return current;
    }

    private Materialization createMaterialization() {
        if (header.isUpload()) {
            return new UploadedWrites(store, this);
        }
        return new TableBuilder(
                store, new PipelineCache(this::loadDefinition, freePipelineBytes), writtenKeys, workers);
    }

    private RowPipeline.Definition loadDefinition() {
        try (Snapshot snapshot = store.acquireSnapshot()) {
            ByteWriter definition = new ByteWriter();
            for (int index = 1; index < chunkCount; index++) {
                definition.writeBytes(BuildTable.readChunk(snapshot, id, index));
            }
            List<BuildStage> stages = new ArrayList<>();
            for (ByteReader in = new ByteReader(definition.array(), 0, definition.size()); in.hasRemaining(); ) {
                stages.add(BuildStage.decode(in));
            }
            return new RowPipeline.Definition(sqlEngine, stages, snapshot, bounds);
        }
    }

    /** Returns the output for the state of writer, all of whose earlier entries are published. Throws the error of a violation. */
    Materialization complete(StoreWriter writer, RowLimits limits) {
        isCommitting = true;
        synchronized (this) {
            bounds.limits = limits;
            Materialization current;
            try {
                current = materialization != null ? materialization : advanceToLatest();
                current.advanceTo(writer);
            } catch (SnapshotExpiredException | SqlException _) {
                // The current entry may have removed a violation, so only a pass over its own state decides.
                discardMaterialization();
                current = createMaterialization();
                materialization = current;
                current.advanceTo(writer);
            }
            SqlException violation = current.findViolation();
            if (violation != null) {
                throw violation;
            }
            return current;
        }
    }

    /** Makes a running step end soon. */
    void cancel() {
        isCanceled = true;
    }

    /** Waits for a running step. */
    synchronized void discardMaterialization() {
        try (Materialization _ = materialization) {
            materialization = null;
        }
    }
}
