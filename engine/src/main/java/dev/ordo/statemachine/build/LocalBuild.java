package dev.ordo.statemachine.build;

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
     * @param error why the build has failed, or what the rows violate at present, or null
     */
    public record Status(BuildPhase phase, @Nullable SqlException error, boolean hasFailed, long keyCount) {}

    public final long id;
    public final int originSiteId;
    public final BuildHeader header;
    final WrittenKeys writtenKeys;

    // Written by the apply thread.
    volatile BuildPhase phase = BuildPhase.UPLOADING;
    volatile int chunkCount;
    long expiryMillis;

    private final Store store;
    private final SqlEngine sqlEngine;
    private final BuildWorkers workers;
    private volatile Status status = new Status(BuildPhase.UPLOADING, null, false, 0);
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
            Supplier<BuildPacer> pacer) {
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
                && (status.phase != phase || !writtenKeys.isEmpty());
    }

    /** Brings the output up to the latest snapshot, on a background thread. The first call takes a pass over the table. */
    public synchronized void runStep() {
        BuildPhase targetPhase = phase;
        if (isCommitting || isCanceled) {
            return;
        }
        try {
            Materialization current = catchUp();
            if (status.phase != targetPhase) {
                current.sealOutput();
                catchUp();
            }
            status = new Status(targetPhase, current.findViolation(), false, current.getKeyCount());
        } catch (SnapshotExpiredException | CancellationException _) {
            discardMaterialization();
        } catch (RuntimeException e) {
            if (!(e instanceof SqlException)) {
                LOGGER.error("the build of {} on {} has failed", header.description(), header.tableName(), e);
            }

            status = new Status(
                    targetPhase,
                    e instanceof SqlException error
                            ? error
                            : new SqlException(SqlState.IO_ERROR, String.valueOf(e.getMessage()), e),
                    true,
                    0);
            discardMaterialization();
        }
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
        try (Snapshot snapshot = store.acquireSnapshot()) {
            ByteWriter definition = new ByteWriter();
            for (int index = 1; index < chunkCount; index++) {
                definition.writeBytes(BuildTable.readChunk(snapshot, id, index));
            }
            List<BuildStage> stages = new ArrayList<>();
            for (ByteReader in = new ByteReader(definition.array(), 0, definition.size()); in.hasRemaining(); ) {
                stages.add(BuildStage.decode(in));
            }
            return new TableBuilder(store, sqlEngine, stages, snapshot, writtenKeys, workers);
        }
    }

    /** Returns the output for the state of writer, all of whose earlier entries are published. Throws the error of a violation. */
    Materialization complete(StoreWriter writer) {
        isCommitting = true;
        synchronized (this) {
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
