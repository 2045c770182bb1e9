package dev.ordo.statemachine.message;

import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.keyspace.Hashes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry of the order with its messages and, once it is applied, their outcomes. */
public final class DecodedEntry {
    private static final MessageCodec.Batch NO_BATCH = new MessageCodec.Batch(0, List.of());

    private final Entry entry;
    private final MessageCodec.Batch batch;
    private final int originSiteId;
    private final @Nullable ReplicaHeader replicaHeader;
    private final long payloadHash;
    private final Outcome[] outcomes;
    private final List<Message.Commit> exposingCommits = new ArrayList<>();
    private long stateDigest;
    private boolean isIgnored;
    private boolean hasRowMismatch;

    /** How many messages have had their rows compared ahead. The decoding thread hands this over to one that prefetches. */
    public int verifiedMessageCount;

    /** Decodes entry. This needs no state, so it runs off the apply thread. */
    public DecodedEntry(Entry entry) {
        this.entry = entry;
        if (entry.body() instanceof Payload payload) {
            byte[] data = payload.data();
            replicaHeader = ReplicaHeader.findIn(data);
            batch = MessageCodec.decodeBatch(
                    replicaHeader == null ? data : Arrays.copyOfRange(data, ReplicaHeader.BYTES, data.length));
            originSiteId = payload.originSiteId();
            payloadHash = Hashes.hashBytes(payload.data());
        } else {
            batch = NO_BATCH;
            replicaHeader = null;
            originSiteId = 0;
            payloadHash = 0;
        }
        outcomes = new Outcome[batch.messages().size()];
        for (Message message : batch.messages()) {
            if (message instanceof Message.Commit commit
                    && !commit.guards().rowLocks().holdsLocks()
                    && hasExposedOrClaimedRows(commit)) {
                exposingCommits.add(commit);
            }
        }
    }

    /** Returns the size of entry with its messages uncompressed, without decoding them. */
    public static int estimateUncompressedBytes(Entry entry) {
        if (!(entry.body() instanceof Payload payload)) {
            return entry.estimateBytes();
        }
        try {
            int offset = ReplicaHeader.findIn(payload.data()) == null ? 0 : ReplicaHeader.BYTES;
            return Math.max(entry.estimateBytes(), MessageCodec.readUncompressedBytes(payload.data(), offset));
        } catch (RuntimeException _) {
            return entry.estimateBytes(); // Its decoding reports the malformed payload.
        }
    }

    private static boolean hasExposedOrClaimedRows(Message.Commit commit) {
        for (Step step : commit.steps()) {
            Invocation invocation = step.invocation();
            if (invocation != null && invocation.hasExposedRows()) {
                return true;
            }
            for (Read read : step.reads()) {
                if (read.kind() == Read.Kind.CLAIM) {
                    return true;
                }
            }
        }
        return false;
    }

    public Entry getEntry() {
        return entry;
    }

    public long getSeqno() {
        return entry.seqno();
    }

    /** Returns the site that submitted the entry, or 0 for an entry of the broadcast itself. */
    public int getOriginSiteId() {
        return originSiteId;
    }

    /** Returns the site or replica whose engine created the messages, or 0 for an entry of the broadcast itself. */
    public int getOriginId() {
        return replicaHeader == null ? originSiteId : replicaHeader.replicaId();
    }

    /** Returns whether the {@link dev.ordo.statemachine.cluster.ReplicaTable} rejected the applied entry, so that its messages have no outcomes. */
    public boolean isIgnored() {
        return isIgnored;
    }

    /** Returns whether this site holds other rows than a {@link RowChecksum} of the applied entry says. */
    public boolean hasRowMismatch() {
        return hasRowMismatch;
    }

    public void markRowMismatch() {
        hasRowMismatch = true;
    }

    public long getBatchId() {
        return batch.id();
    }

    public List<Message> getMessages() {
        return batch.messages();
    }

    /** Returns the commits whose clients have received or claimed rows, which other sites take into account. */
    public List<Message.Commit> getExposingCommits() {
        return exposingCommits;
    }

    /** Returns the outcome of the message at index. The entry must have been applied. */
    public Outcome getOutcome(int index) {
        return outcomes[index];
    }

    /** Returns the digest of the order and its effects through this entry. The entry must have been applied. */
    public long getStateDigest() {
        return stateDigest;
    }

    public @Nullable ReplicaHeader getReplicaHeader() {
        return replicaHeader;
    }

    public void markIgnored() {
        isIgnored = true;
    }

    public long getPayloadHash() {
        return payloadHash;
    }

    public void setOutcome(int index, Outcome outcome) {
        outcomes[index] = outcome;
    }

    public void setStateDigest(long stateDigest) {
        this.stateDigest = stateDigest;
    }

    /** Returns whether it has a chunk, or the commit of chunks. */
    public boolean hasChunkedTransaction() {
        for (Message message : getMessages()) {
            if (message instanceof Message.Chunk
                    || (message instanceof Message.Commit commit && commit.chunkCount() > 0)) {
                return true;
            }
        }
        return false;
    }
}
