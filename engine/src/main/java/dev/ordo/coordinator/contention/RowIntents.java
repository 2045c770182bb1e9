package dev.ordo.coordinator.contention;

import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.lock.RowLocker;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.storage.VersionedValue;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * For each contended row: which transaction has claimed it, which writes of it are in flight, and which sites wait for a
 * turn. An owner is a local transaction, or an optimistically delivered entry of another site. Thread-safe.
 */
public final class RowIntents {
    private static final int MAX_TURN_QUEUE_COUNT = 4096;
    private static final byte[] VERSION_KEY = CatalogKeys.getVersionKey();

    private record Intent(
            @Nullable Object claimOwner,
            @Nullable PendingWrites pendingWrites,
            @Nullable TurnQueue turns) {
        static final Intent NONE = new Intent(null, null, null);

        Intent withClaimOwner(@Nullable Object owner) {
            return new Intent(owner, pendingWrites, turns);
        }

        Intent withPendingWrites(@Nullable PendingWrites writes) {
            return new Intent(claimOwner, writes, turns);
        }

        Intent withTurns(@Nullable TurnQueue queue) {
            return new Intent(claimOwner, pendingWrites, queue);
        }
    }

    private final int siteId;
    private final Scheduler scheduler;
    private final Submitter submitter;
    private final BooleanSupplier canReleaseTurns;
    private final ClaimShares shares;
    private final ConcurrentHashMap<ByteBuffer, Intent> intentsByKey = new ConcurrentHashMap<>();

    /** The keys whose intents have turns. */
    private final Set<ByteBuffer> turnKeys = ConcurrentHashMap.newKeySet();

    public RowIntents(int siteId, Scheduler scheduler, Submitter submitter, BooleanSupplier canReleaseTurns) {
        this.siteId = siteId;
        this.scheduler = scheduler;
        this.submitter = submitter;
        this.canReleaseTurns = canReleaseTurns;
        this.shares = new ClaimShares(siteId, scheduler);
    }

    public boolean isClaimedBy(byte[] key, Object owner) {
        return owner.equals(getIntent(key).claimOwner());
    }

    /** Tries to claim the row at key for the SKIP LOCKED of owner. */
    public RowLocker.Decision tryClaim(byte[] key, Object owner, boolean allowDeferral) {
        if (getIntent(key).claimOwner() != null) {
            return RowLocker.Decision.SKIP;
        }
        if (allowDeferral && !shares.isInOwnShare(key)) {
            return RowLocker.Decision.DEFER;
        }
        updateIntent(key, intent -> intent.claimOwner() == null ? intent.withClaimOwner(owner) : intent);
        return isClaimedBy(key, owner) ? RowLocker.Decision.TAKE : RowLocker.Decision.SKIP;
    }

    public void releaseClaim(byte[] key, Object owner) {
        updateIntent(key, intent -> owner.equals(intent.claimOwner()) ? intent.withClaimOwner(null) : intent);
    }

    /** Registers a commit of this site, whose transaction holds the claims already. */
    public void addLocalCommit(CommitIntents commit, Object owner) {
        for (Write write : commit.exposedWrites()) {
            updateIntent(write.key(), intent -> {
                PendingWrites writes = Objects.requireNonNullElseGet(intent.pendingWrites(), PendingWrites::new);
                writes.addWrite(owner, commit.snapshotSeqno(), write);
                return intent.withPendingWrites(writes);
            });
        }
    }

    public void addRemoteCommit(CommitIntents commit, Object owner, int originSiteId) {
        addLocalCommit(commit, owner);
        for (byte[] key : commit.claimedKeys()) {
            shares.recordContender(key, originSiteId);
            if (tryClaim(key, owner, false) != RowLocker.Decision.TAKE) {
                shares.handleConflict(key);
            }
        }
    }

    public void removeCommit(CommitIntents commit, Object owner) {
        for (Write write : commit.exposedWrites()) {
            updateIntent(write.key(), intent -> {
                PendingWrites writes = intent.pendingWrites();
                if (writes == null) {
                    return intent;
                }
                writes.removeWrite(owner, commit.snapshotSeqno());
                return writes.isEmpty() ? intent.withPendingWrites(null) : intent;
            });
        }
        commit.claimedKeys().forEach(key -> releaseClaim(key, owner));
    }

    /** Returns row, which is stored at key, after its first pending write that is not bound to abort itself. */
    @Nullable
    VersionedValue predictRow(byte[] key, VersionedValue row) {
        PendingWrites writes = getIntent(key).pendingWrites();
        Write write = writes == null ? null : writes.findFirstWrite(row.seqno());
        if (write == null) {
            return row;
        }
        byte[] value = write.value();
        return value == null ? null : new VersionedValue(value, Long.MAX_VALUE);
    }

    /** Returns whether another site has the turn on the row at key. */
    boolean isReservedForOtherSite(byte[] key) {
        TurnQueue turns = getIntent(key).turns();
        return turns != null && turns.isReservedForOtherSite();
    }

    /** Returns whether this site has, or waits for, the turn on the row at key. */
    boolean hasRequestedTurn(byte[] key) {
        TurnQueue turns = getIntent(key).turns();
        return turns != null && turns.hasOwnRequest();
    }

    /** Returns whether the cluster version has {@link Message.ReleaseTurn}. */
    boolean canReleaseTurns() {
        return canReleaseTurns.getAsBoolean();
    }

    /** Notes that a local transaction has aborted on the row at key, and asks for a turn if that keeps happening. */
    public void handleLocalAbort(byte[] key) {
        if ((turnKeys.size() < MAX_TURN_QUEUE_COUNT || getIntent(key).turns() != null)
                && openTurnQueue(key).recordLocalAbort(scheduler.getNanoTime())) {
            submitter.send(new Message.RequestTurn(key));
        }
    }

    /** Returns how long to delay the answer to an early abort on the row at key. */
    public long reserveAnswerDelayNanos(byte[] key) {
        TurnQueue turns = getIntent(key).turns();
        return turns == null ? 0 : turns.reserveAnswerDelayNanos(scheduler.getNanoTime());
    }

    /** Handles a published message of any kind. */
    public void handleMessage(Message message, Outcome outcome, int originSiteId, long nowNanos) {
        if (outcome instanceof Outcome.Replayed replayed) {
            shares.handleConflict(replayed.conflictKey());
        } else if (outcome instanceof Outcome.Conflict conflict) {
            shares.handleConflict(conflict.key());
        }
        if (message instanceof Message.RequestTurn request) {
            openTurnQueue(request.key()).handleRequest(originSiteId, nowNanos);
        } else if (message instanceof Message.ReleaseTurn release) {
            TurnQueue turns = getIntent(release.key()).turns();
            if (turns != null) {
                turns.handleRelease(originSiteId, nowNanos);
            }
        } else if (!turnKeys.isEmpty() && message instanceof Message.Commit commit && outcome.isCommitted()) {
            for (byte[] key : listTurnKeys(commit)) {
                TurnQueue turns = getIntent(key).turns();
                if (turns != null) {
                    turns.handleWrite(originSiteId, nowNanos);
                }
            }
        }
    }

    private List<byte[]> listTurnKeys(Message.Commit commit) {
        if (CommitIntents.hasExposedRows(commit)) {
            return CommitIntents.of(commit).turnKeys();
        }
        boolean endsSchemaChangeTurn = getIntent(VERSION_KEY).turns() != null
                && commit.steps().stream()
                        .flatMap(step -> step.writes().stream())
                        .anyMatch(write -> CatalogKeys.isVersionKey(write.key()));
        return endsSchemaChangeTurn ? List.of(VERSION_KEY) : List.of();
    }

    /** Ends the turns that have timed out, and forgets the rows and sites that no longer contend. */
    @SuppressWarnings("ByteBufferBackingArray") // Every buffer wraps a whole key.
    public void tick(long nowNanos) {
        shares.tick(nowNanos);
        for (ByteBuffer key : turnKeys) {
            updateIntent(key.array(), intent -> {
                if (intent.turns() != null && intent.turns().tick(nowNanos)) {
                    return intent;
                }
                turnKeys.remove(key);
                return intent.withTurns(null);
            });
        }
    }

    private TurnQueue openTurnQueue(byte[] key) {
        long turnNanos = CatalogKeys.isVersionKey(key) && canReleaseTurns()
                ? TurnQueue.SCHEMA_CHANGE_TURN_NANOS
                : TurnQueue.ROW_TURN_NANOS;
        return Objects.requireNonNull(updateIntent(
                        key,
                        intent -> turnKeys.add(ByteBuffer.wrap(key))
                                ? intent.withTurns(new TurnQueue(siteId, turnNanos, scheduler.getNanoTime()))
                                : intent)
                .turns());
    }

    private Intent getIntent(byte[] key) {
        return intentsByKey.getOrDefault(ByteBuffer.wrap(key), Intent.NONE);
    }

    /** Applies change atomically, and returns its result. */
    private Intent updateIntent(byte[] key, UnaryOperator<Intent> change) {
        Intent stored = intentsByKey.compute(ByteBuffer.wrap(key), (_, old) -> {
            Intent changed = change.apply(old == null ? Intent.NONE : old);
            return changed.equals(Intent.NONE) ? null : changed;
        });
        return stored == null ? Intent.NONE : stored;
    }
}
