package dev.ordo.statemachine.build;

import com.google.common.collect.Comparators;
import dev.ordo.bulk.BuildPacer;
import dev.ordo.bulk.KeyRange;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.cluster.ClusterRecord;
import dev.ordo.statemachine.cluster.HeapSizeTable;
import dev.ordo.statemachine.keyspace.Hashes;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.statemachine.lock.RowLockCertifier;
import dev.ordo.statemachine.message.BuildPhase;
import dev.ordo.statemachine.message.BuildSection;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.statemachine.version.FormatVersions;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.BulkLoad;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Store;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.VersionedValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The builds of the open transactions. Their definitions are stored, so that a site that has restarted or joined has them too. */
public final class BuildTable {
    /** A build ends unless its origin renews it within this much ordered time. */
    public static final long TIMEOUT_MILLIS = TimeUnit.SECONDS.toMillis(30);

    private static final int FORMAT_VERSION = 1;
    private static final int STATE_ROW = 0;
    private static final int CHUNK_ROW = 1;
    private static final int MAX_SINGLY_DELETED_COUNT = 1000;

    private final Store store;
    private final StoreWriter writer;
    private final SqlEngine sqlEngine;
    private final ClusterRecord record;
    private final NavigableMap<Long, LocalBuild> buildsById = new ConcurrentSkipListMap<>();
    private final AtomicLong freePipelineBytes =
            new AtomicLong(Runtime.getRuntime().maxMemory() / 16);
    private volatile BuildPacer pacer = BuildPacer.NONE;
    private boolean hasBuilds;
    private long entrySeqno;

    /** The outputs that the current transaction ingests if it commits. */
    private final List<BulkLoad> completedOutputs = new ArrayList<>();

    private final List<KeyRange> replacedRanges = new ArrayList<>();

    public BuildTable(Store store, SqlEngine sqlEngine, ClusterRecord record) {
        this.record = record;
        this.store = store;
        this.writer = store.getWriter();
        this.sqlEngine = sqlEngine;
        this.entrySeqno = store.getPublishedSeqno();
        try (Cursor rows = KeyRange.ofPrefix(
                        SystemKeys.begin(SystemKeys.BUILD).writeByte(STATE_ROW).toByteArray())
                .scan(writer)) {
            while (rows.next()) {
                ByteReader in = new ByteReader(rows.getValue());
                FormatVersions.checkVersion("build", in.readByte(), FORMAT_VERSION);
                long id = in.readLong();
                LocalBuild build = addBuild(id, in.readVarInt(), readChunk(writer, id, 0));
                build.chunkCount = in.readVarInt();
                build.expiryMillis = in.readVarLong();
                build.phase = BuildPhase.valueOf(in.readString());
                if (in.hasRemaining()) {
                    build.bounds.seal = new BuildSeal(in.readVarInt(), in.readVarLong(), in.readVarInt());
                    build.chargedWork = in.readVarLong();
                }
            }
        }
    }

    public void setPacer(BuildPacer newPacer) {
        pacer = newPacer;
    }

    /** Returns a view that may include unpublished changes. Thread-safe. */
    public Map<Long, LocalBuild> getBuildsById() {
        return buildsById;
    }

    /** Returns whether all earlier entries must be published before entry is applied. */
    public boolean needsPublication(DecodedEntry entry) {
        return hasBuilds
                && entry.getMessages().stream()
                        .anyMatch(message -> message instanceof Message.Commit commit
                                && commit.sections().findSection(BuildSection.TAG) != null);
    }

    public void beginEntry(long seqno) {
        if (hasBuilds) {
            buildsById.values().forEach(build -> build.writtenKeys.limitSize(entrySeqno));
        }
        entrySeqno = seqno;
    }

    /** Returns the answer to update. */
    public boolean updateBuild(int originSiteId, Message.UpdateBuild update, long nowMillis) {
        LocalBuild build = buildsById.get(update.buildId());
        boolean hasChunk = update.chunk().length > 0;
        if (build == null && hasChunk && update.chunkIndex() == 0) {
            build = addBuild(update.buildId(), originSiteId, update.chunk());
        }
        if (build == null
                || update.phase() == BuildPhase.DISCARDED
                || ((hasChunk || update.chunkIndex() > 0) && update.chunkIndex() != build.chunkCount)) {
            removeBuilds(other -> other.id == update.buildId());
            return false;
        }
        if (hasChunk) {
            writer.put(createChunkKey(build.id, update.chunkIndex()), update.chunk());
            build.chunkCount = update.chunkIndex() + 1;
        }
        if (update.round() > build.bounds.seal.round()) {
            build.chargedWork = 0;
            build.bounds.seal = new BuildSeal(update.round(), entrySeqno, update.workPerByte());
        }
        build.phase = Comparators.max(build.phase, update.phase());
        build.expiryMillis = nowMillis + TIMEOUT_MILLIS;
        storeState(build);
        return true;
    }

    private void storeState(LocalBuild build) {
        ByteWriter out =
                new ByteWriter().writeByte(FORMAT_VERSION).writeLong(build.id).writeVarInt(build.originSiteId);
        out.writeVarInt(build.chunkCount).writeVarLong(build.expiryMillis).writeString(build.phase.name());
        BuildSeal seal = build.bounds.seal;
        if (seal.round() > 0) {
            out.writeVarInt(seal.round()).writeVarLong(seal.seqno()).writeVarInt(seal.workPerByte());
            out.writeVarLong(build.chargedWork);
        }
        writer.put(createStateKey(build.id), out.toByteArray());
    }

    private LocalBuild addBuild(long id, int originSiteId, byte[] header) {
        LocalBuild build = new LocalBuild(
                id,
                originSiteId,
                BuildHeader.decode(header),
                entrySeqno,
                store,
                sqlEngine,
                freePipelineBytes,
                () -> pacer);
        buildsById.put(id, build);
        hasBuilds = true;
        return build;
    }

    /** Must see every write to a table or index, before it is applied. */
    public void recordWrites(List<Write> writes) {
        if (!hasBuilds) {
            return;
        }
        for (LocalBuild build : buildsById.values()) {
            long previousWork = build.chargedWork;
            for (Write write : writes) {
                if (write.end() == null && isInAny(write.key(), build.header.inputRanges())) {
                    build.writtenKeys.addKey(write.key(), entrySeqno);
                    chargeWrite(build, write);
                }
            }
            if (build.chargedWork != previousWork) {
                storeState(build);
            }
        }
    }

    private void chargeWrite(LocalBuild build, Write write) {
        BuildSeal seal = build.bounds.seal;
        if (seal.round() == 0 || build.chargedWork > BuildSeal.MAX_COMMIT_WORK) {
            return;
        }
        long work = BuildSeal.PARENT_KEY_WORK;
        if (build.header.inputRanges().getFirst().hasKey(write.key())) {
            VersionedValue oldRow = writer.get(write.key(), BlockingMode.BLOCKING);
            work = seal.getAllowance(write.key(), oldRow == null ? new byte[0] : oldRow.value())
                    + (write.value() == null ? 0 : seal.getAllowance(write.key(), write.value()));
        }
        build.chargedWork = Math.min(build.chargedWork + work, BuildSeal.MAX_COMMIT_WORK + 1);
    }

    /** Computes the outputs of the builds in section for the current state. Returns null, or why commit fails. failureHandler gets a bug's exception. */
    public @Nullable Outcome completeBuilds(
            BuildSection section,
            Message.Commit commit,
            RowLockCertifier rowLocks,
            Function<RuntimeException, Outcome> failureHandler) {
        boolean isBounded = record.getClusterVersion() >= ClusterVersion.SECOND_CORRECTIONS;
        long donorHeapBytes = HeapSizeTable.getQuorumHeapBytes(
                writer,
                Objects.requireNonNull(ClusterRecord.readOrderState(writer)).getConfiguration());
        RowLimits limits = isBounded
                ? RowLimits.ofVersion6(donorHeapBytes)
                : RowLimits.ofVersion5(
                        HeapSizeTable.getLargestHeapBytes(writer),
                        Runtime.getRuntime().maxMemory(),
                        donorHeapBytes);
        long chargedWork = 0;
        for (BuildSection.Build expected : section.builds()) {
            LocalBuild build = buildsById.get(expected.id());
            if (build == null
                    || build.phase == BuildPhase.UPLOADING
                    || (isBounded && !build.header.isUpload() && build.bounds.seal.round() == 0)) {
                return new Outcome.Failed(createEndedError());
            }
            chargedWork += build.chargedWork;
            if (chargedWork > BuildSeal.MAX_COMMIT_WORK) {
                return new Outcome.Failed(createBacklogError());
            }
            Materialization materialization;
            try {
                materialization = build.complete(writer, limits);
            } catch (SqlException e) {
                // The cause of an internal error may be local, in which case the other sites commit.
                return new Outcome.Failed(
                        e.state() == SqlState.INTERNAL_ERROR
                                ? new SqlException(
                                        SqlState.STATEMENT_COMPLETION_UNKNOWN,
                                        "the outcome of the transaction is unknown: " + e.getMessage(),
                                        e)
                                : e);
            } catch (RowLimits.HeapShortageException | BuildMemoryException | CancellationException e) {
                throw e;
            } catch (RuntimeException e) {
                return failureHandler.apply(e);
            }
            if (isBounded) {
                record.digest = Hashes.chain(record.digest, materialization.getOutputHash());
            }
            if (expected.keyCount() >= 0 && expected.keyCount() != materialization.getKeyCount()) {
                return new Outcome.Conflict(
                        build.header.inputRanges().getFirst().start(), "the number of copied rows has changed");
            }
            for (KeyRange range : build.header.replacedRanges()) {
                Outcome conflict = rowLocks.findForbiddenWrite(
                        commit,
                        range.start(),
                        range.end(),
                        build.header.insertedStorageIds().contains(TableWatches.getStorageId(range.start())),
                        materialization::findWrite);
                if (conflict != null) {
                    return conflict;
                }
                replacedRanges.add(range);
            }
            completedOutputs.add(materialization.sealOutput());
            for (KeyRange range : isBounded ? build.header.replacedRanges() : List.<KeyRange>of()) {
                Outcome conflict = rowLocks.findForbiddenEntry(commit, range.start(), completedOutputs.getLast());
                if (conflict != null) {
                    return conflict;
                }
            }
            for (Read read : expected.reads()) {
                if (!read.isUnchanged(completedOutputs.getLast(), commit.snapshotSeqno(), BlockingMode.BLOCKING)) {
                    return new Outcome.Conflict(
                            build.header.inputRanges().getFirst().start(), Outcome.Conflict.NOT_REPLAYABLE);
                }
            }
        }
        return null;
    }

    public static SqlException createEndedError() {
        return new SqlException(SqlState.SERIALIZATION_FAILURE, "transaction aborted: its build has ended")
                .withDetail(
                        "A very large transaction has changed the same table, or this site has lost contact with the others.")
                .withHint("Retry the transaction.");
    }

    public static SqlException createBacklogError() {
        return new SqlException(
                        SqlState.SERIALIZATION_FAILURE,
                        "could not serialize access: the rows that were written during COMMIT exceed maxCommitWorkUnits="
                                + BuildSeal.MAX_COMMIT_WORK)
                .withHint("Retry the transaction while its tables get fewer writes.");
    }

    private static boolean isInAny(byte[] key, List<KeyRange> ranges) {
        for (KeyRange range : ranges) {
            if (range.hasKey(key)) {
                return true;
            }
        }
        return false;
    }

    /** Call it when the current transaction is certain to commit, before its first write. The replaced keys enter no log. */
    public void ingestOutputs(TableWatches watches) {
        if (completedOutputs.isEmpty()) {
            return;
        }
        completedOutputs.forEach(writer::ingest);
        completedOutputs.clear();
        for (KeyRange range : replacedRanges) {
            watches.recordWrites(List.of(new Write(range.start(), null, range.end())));
            removeBuilds(build -> build.header.inputRanges().stream().anyMatch(range::overlaps));
        }
    }

    /** Ends the builds of a transaction, whatever its outcome. */
    public void endBuilds(BuildSection section) {
        replacedRanges.clear();
        completedOutputs.clear();
        removeBuilds(build -> section.builds().stream().anyMatch(ended -> ended.id() == build.id));
    }

    public void discardSite(int siteId) {
        removeBuilds(build -> build.originSiteId == siteId);
    }

    public void expireBuilds(long nowMillis) {
        removeBuilds(build -> build.expiryMillis <= nowMillis);
    }

    private void removeBuilds(Predicate<LocalBuild> condition) {
        for (LocalBuild build : buildsById.values().stream().filter(condition).toList()) {
            buildsById.remove(build.id);
            writer.delete(createStateKey(build.id));
            if (build.chunkCount > MAX_SINGLY_DELETED_COUNT) {
                writer.deleteRange(createChunkKey(build.id, 0), createChunkKey(build.id, build.chunkCount));
            } else {
                IntStream.range(0, build.chunkCount).forEach(index -> writer.delete(createChunkKey(build.id, index)));
            }
            build.cancel();
            pacer.cleaner().execute(build::discardMaterialization);
        }
        hasBuilds = !buildsById.isEmpty();
    }

    /** Frees the snapshots and files of all builds, for a shutdown. Their commits can no longer be applied. Thread-safe. */
    public void close() {
        for (LocalBuild build : buildsById.values()) {
            build.cancel();
            pacer.cleaner().execute(build::discardMaterialization);
        }
    }

    /** Throws {@link CancellationException} if state does not have the chunk yet, or no longer. */
    static byte[] readChunk(StoreReader state, long buildId, int chunkIndex) {
        VersionedValue row = state.get(createChunkKey(buildId, chunkIndex), BlockingMode.BLOCKING);
        if (row == null) {
            throw new CancellationException("buildId=%d has no chunkIndex=%d".formatted(buildId, chunkIndex));
        }
        return row.value();
    }

    private static byte[] createStateKey(long buildId) {
        return SystemKeys.begin(SystemKeys.BUILD)
                .writeByte(STATE_ROW)
                .writeLong(buildId)
                .toByteArray();
    }

    private static byte[] createChunkKey(long buildId, int chunkIndex) {
        return SystemKeys.begin(SystemKeys.BUILD)
                .writeByte(CHUNK_ROW)
                .writeLong(buildId)
                .writeInt(chunkIndex)
                .toByteArray();
    }
}
