package dev.ordo.statemachine.build;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import dev.ordo.bulk.BuildWorkers;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.message.RowChecksum;
import dev.ordo.statemachine.message.Step;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.BulkLoad;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.Store;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.VersionedValue;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The spilled part of a transaction. Each chunk is a {@link Step}: first those with its point reads, then those with its writes, both
 * in key order. The site writes the files and certifies the reads in the background, and then follows the keys that change.
 */
final class UploadedWrites implements Materialization {
    private static final int CHUNKS_PER_PART = 1024;

    private final long buildId;
    private final long snapshotSeqno;
    private final BuildWorkers workers;
    private final BulkLoad output;

    /** By key, the name of the kind of its read. */
    private final BulkLoad reads;

    private final KeyBacklog backlog;
    private final List<Integer> chunkIndexes;
    private final Set<byte[]> changedKeys = new TreeSet<>(Arrays::compareUnsigned);

    /** The seqno of the last state, or 0. */
    private long baseSeqno;

    UploadedWrites(Store store, LocalBuild build) {
        this.buildId = build.id;
        this.snapshotSeqno = build.header.uploadSnapshotSeqno();
        this.workers = build.getWorkers();
        this.output = store.createBulkLoad();
        this.reads = store.createBulkLoad();
        this.backlog = new KeyBacklog(build.writtenKeys, store, workers, reads);
        this.chunkIndexes = ContiguousSet.closedOpen(1, build.chunkCount).asList();
    }

    @Override
    public void advanceTo(StoreReader state) {
        long seqno = KeyBacklog.getSeqno(state);
        try (Snapshot snapshot = state instanceof Snapshot given ? given : null) {
            List<List<Integer>> parts = Lists.partition(chunkIndexes, CHUNKS_PER_PART);
            if (baseSeqno != 0) {
                backlog.drainKeys(baseSeqno, seqno, key -> certifyKey(key, state));
            } else if (snapshot != null) {
                workers.<List<Integer>>processParts(
                        "certifying",
                        parts,
                        () -> part -> processChunks(part, snapshot),
                        () -> backlog.collectKeys(seqno));
            } else {
                workers.beginActivity("certifying", 1);
                parts.forEach(part -> processChunks(part, state));
            }
        }
        baseSeqno = seqno;
    }

    private void processChunks(List<Integer> indexes, StoreReader state) {
        try (RunSequence writeRuns = new RunSequence(output, 0);
                RunSequence readRuns = new RunSequence(reads, 1)) {
            for (int index : indexes) {
                workers.passCheckpoint();
                Step step = readStep(index, state);
                for (Read read : step.reads()) {
                    if (!read.isUnchanged(state, snapshotSeqno, BlockingMode.BLOCKING)) {
                        throw createConflictError();
                    }
                    readRuns.append(read.key(), read.kind().name().getBytes(StandardCharsets.US_ASCII), 1);
                }
                // The outcome of the commit itself must be the same at a site with a corrupt row.
                if (state instanceof Snapshot
                        && step.checksum() != null
                        && step.checksum().compareRows(step, List.of(), state, snapshotSeqno, BlockingMode.BLOCKING)
                                == RowChecksum.Verdict.DIFFERENT) {
                    throw new SqlException(
                            SqlState.INTERNAL_ERROR,
                            "the transaction has read rows that differ between its origin and this site");
                }
                step.writes().forEach(write -> writeRuns.append(write.key(), write.value(), BulkLoad.ENTRY_SEQNO));
            }
            writeRuns.finish();
            readRuns.finish();
        }
    }

    private Step readStep(int chunkIndex, StoreReader state) {
        return Step.decode(new ByteReader(BuildTable.readChunk(state, buildId, chunkIndex)));
    }

    private void certifyKey(byte[] key, StoreReader state) {
        VersionedValue kind = reads.get(key, BlockingMode.BLOCKING);
        if (kind == null
                || Read.ofKey(Read.Kind.valueOf(new String(kind.value(), StandardCharsets.US_ASCII)), key)
                        .isUnchanged(state, snapshotSeqno, BlockingMode.BLOCKING)) {
            changedKeys.remove(key);
        } else {
            changedKeys.add(key);
        }
    }

    private static SqlException createConflictError() {
        return new SqlException(SqlState.SERIALIZATION_FAILURE, "could not serialize access due to concurrent update")
                .withDetail("The transaction is too large to be replayed.")
                .withHint("Retry the transaction, or split it.");
    }

    @Override
    public @Nullable SqlException findViolation() {
        return changedKeys.isEmpty() ? null : createConflictError();
    }

    @Override
    public BulkLoad sealOutput() {
        return output;
    }

    @Override
    public long getKeyCount() {
        return 0;
    }

    @Override
    public long getOutputHash() {
        return 0; // The digest covers the chunks.
    }

    @Override
    public @Nullable Write findWrite(byte[] key) {
        if (!output.containsKey(key)) {
            return null;
        }
        VersionedValue row = output.get(key, BlockingMode.BLOCKING);
        return new Write(key, row == null ? null : row.value(), null);
    }

    @Override
    public void close() {
        backlog.close();
        output.close();
        reads.close();
    }
}
