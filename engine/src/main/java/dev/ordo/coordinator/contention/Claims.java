package dev.ordo.coordinator.contention;

import dev.ordo.broadcast.Configuration;
import dev.ordo.coordinator.Scheduler;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.executor.TableLayout;
import dev.ordo.sql.keyspace.KeyValueTransaction.ClaimResult;
import dev.ordo.statemachine.Hashes;
import dev.ordo.statemachine.Message;
import dev.ordo.statemachine.Read;
import dev.ordo.statemachine.Step;
import java.nio.ByteBuffer;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Decides which rows SKIP LOCKED skips. It affects only how often transactions conflict: certification still protects
 * every row. Thread-safe.
 *
 * <p>A row is contended if an open local transaction or an optimistically delivered one has claimed it. Claims of other
 * sites arrive too late to prevent collisions. So once two sites have collided on a table, and while both keep claiming,
 * each prefers its own share of the rows. Each row is reassigned periodically, at its own phase, so that no row waits long for a slow site.
 */
public final class Claims {
    /** A site counts as a contender for a table for this long after its last claim. */
    private static final long CONTENDER_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long SHARE_PERIOD_MICROS = TimeUnit.MILLISECONDS.toMicros(1000);

    /** For this long before a row changes its share it is in none, so that the next site hears of a late claim. */
    private static final long SHARE_GUARD_MICROS = TimeUnit.MILLISECONDS.toMicros(200);

    /** The sites that claim rows of one table. */
    private static final class Contenders {
        final AtomicLongArray lastClaimNanosBySite = new AtomicLongArray(Configuration.MAX_SITE_ID + 1);

        /** A bit for each other site that has claimed recently. Written under the monitor. */
        volatile long otherSites;

        volatile boolean hasCollided;
    }

    private final int siteId;
    private final Scheduler scheduler;

    /** The owner is a local transaction, or the commit message of another site. */
    private final ConcurrentHashMap<ByteBuffer, Object> ownersByKey = new ConcurrentHashMap<>();

    private final ConcurrentHashMap<Integer, Contenders> contendersByTable = new ConcurrentHashMap<>();

    public Claims(int siteId, Scheduler scheduler) {
        this.siteId = siteId;
        this.scheduler = scheduler;
    }

    public boolean isClaimedBy(byte[] key, Object owner) {
        return owner.equals(ownersByKey.get(ByteBuffer.wrap(key)));
    }

    /** Tries to claim the row at key for owner. */
    public ClaimResult tryClaim(byte[] key, Object owner, boolean allowDeferral) {
        ByteBuffer wrappedKey = ByteBuffer.wrap(key);
        if (ownersByKey.containsKey(wrappedKey)) {
            return ClaimResult.CONTENDED;
        }
        if (allowDeferral && !isInOwnShare(key)) {
            return ClaimResult.DEFERRED;
        }
        return ownersByKey.putIfAbsent(wrappedKey, owner) == null ? ClaimResult.CLAIMED : ClaimResult.CONTENDED;
    }

    public void release(byte[] key, Object owner) {
        ownersByKey.remove(ByteBuffer.wrap(key), owner);
    }

    /** Registers the claims of another site's optimistically delivered commit, under a token for {@link #release}. */
    public void addRemoteClaims(int originSiteId, Message.Commit commit, Object token) {
        for (Step step : commit.steps()) {
            for (Read read : step.reads()) {
                if (read.kind() == Read.Kind.CLAIM) {
                    Contenders contenders = recordContender(read.key(), originSiteId);
                    if (ownersByKey.putIfAbsent(ByteBuffer.wrap(read.key()), token) != null) {
                        contenders.hasCollided = true;
                    }
                }
            }
        }
    }

    public void removeRemoteClaims(Message.Commit commit, Object token) {
        for (Step step : commit.steps()) {
            for (Read read : step.reads()) {
                if (read.kind() == Read.Kind.CLAIM) {
                    release(read.key(), token);
                }
            }
        }
    }

    /** Notes that a transaction failed certification at key. */
    public void handleConflict(byte[] key) {
        Contenders contenders = contendersByTable.isEmpty() ? null : contendersByTable.get(getTableId(key));
        if (contenders != null) {
            contenders.hasCollided = true;
        }
    }

    /** Forgets the sites that have stopped claiming. */
    public void tick(long nowNanos) {
        contendersByTable.values().removeIf(contenders -> {
            synchronized (contenders) {
                long sites = contenders.otherSites;
                for (long rest = sites; rest != 0; rest &= rest - 1) {
                    int otherSiteId = Long.numberOfTrailingZeros(rest);
                    if (nowNanos - contenders.lastClaimNanosBySite.get(otherSiteId) > CONTENDER_NANOS) {
                        sites &= ~(1L << otherSiteId);
                    }
                }
                contenders.otherSites = sites;
                return sites == 0;
            }
        });
    }

    private Contenders recordContender(byte[] key, int originSiteId) {
        Contenders contenders = contendersByTable.computeIfAbsent(getTableId(key), _ -> new Contenders());
        synchronized (contenders) {
            contenders.lastClaimNanosBySite.set(originSiteId, scheduler.getNanoTime());
            long sites = contenders.otherSites | 1L << originSiteId;
            contenders.otherSites = sites;
        }
        return contenders;
    }

    /** Uses rendezvous hashing, so that a contender that comes or goes moves only its own share. */
    private boolean isInOwnShare(byte[] key) {
        Contenders contenders = contendersByTable.get(getTableId(key));
        if (contenders == null || !contenders.hasCollided) {
            return true;
        }
        long keyHash = Hashes.mix(Hashes.hashBytes(key));
        long rowTimeMicros = scheduler.getWallClockMicros() + Math.floorMod(keyHash, SHARE_PERIOD_MICROS);
        if (rowTimeMicros % SHARE_PERIOD_MICROS >= SHARE_PERIOD_MICROS - SHARE_GUARD_MICROS) {
            return false;
        }
        long rowHash = Hashes.chain(keyHash, rowTimeMicros / SHARE_PERIOD_MICROS);
        long ownWeight = Hashes.mix(rowHash + siteId);
        for (long rest = contenders.otherSites; rest != 0; rest &= rest - 1) {
            if (Hashes.mix(rowHash + Long.numberOfTrailingZeros(rest)) > ownWeight) {
                return false;
            }
        }
        return true;
    }

    private static int getTableId(byte[] key) {
        return TableLayout.readStorageId(new ByteReader(key));
    }
}
