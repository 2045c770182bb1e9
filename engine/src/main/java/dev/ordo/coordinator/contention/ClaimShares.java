package dev.ordo.coordinator.contention;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.coordinator.Scheduler;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.keyspace.Hashes;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Divides a table's rows among the sites that claim them with SKIP LOCKED. Thread-safe.
 *
 * <p>Claims of other sites arrive too late to prevent collisions. So once two sites have collided on a table, and while both keep claiming,
 * each prefers its own share of the rows. Each row is reassigned periodically, at its own phase, so that no row waits long for a slow site.
 */
final class ClaimShares {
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

    private final ConcurrentHashMap<Integer, Contenders> contendersByTable = new ConcurrentHashMap<>();

    ClaimShares(int siteId, Scheduler scheduler) {
        this.siteId = siteId;
        this.scheduler = scheduler;
    }

    /** Notes that two sites have claimed key, or that a transaction failed certification there. */
    void handleConflict(byte[] key) {
        Contenders contenders =
                contendersByTable.isEmpty() ? null : contendersByTable.get(TableWatches.getStorageId(key));
        if (contenders != null) {
            contenders.hasCollided = true;
        }
    }

    /** Forgets the sites that have stopped claiming. */
    void tick(long nowNanos) {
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

    void recordContender(byte[] key, int originSiteId) {
        Contenders contenders =
                contendersByTable.computeIfAbsent(TableWatches.getStorageId(key), _ -> new Contenders());
        synchronized (contenders) {
            contenders.lastClaimNanosBySite.set(originSiteId, scheduler.getNanoTime());
            long sites = contenders.otherSites | 1L << originSiteId;
            contenders.otherSites = sites;
        }
    }

    /** Uses rendezvous hashing, so that a contender that comes or goes moves only its own share. */
    boolean isInOwnShare(byte[] key) {
        Contenders contenders = contendersByTable.get(TableWatches.getStorageId(key));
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
}
