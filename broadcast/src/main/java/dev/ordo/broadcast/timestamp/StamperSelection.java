package dev.ordo.broadcast.timestamp;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.link.PathDelays;
import dev.ordo.broadcast.message.Message.Stamper;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Chooses the sites that stamp their own payloads, and their offsets. A site whose offset is below its delay to the
 * sequencer commits sooner by the difference, but the others then wait for its bound. Every commit depends on every stamper,
 * so each must lower the tail latency by a minimum. No choice affects safety.
 */
final class StamperSelection {
    /** Offsets change in steps of this fraction of the worst latency under the sequencer. */
    private static final int STEP_DIVISOR = 100;

    private static final int MAX_STEP_COUNT = 128;

    /** The mean of the exponential noise that the cost assumes on top of each site's network delay. */
    private static final double NOISE_STEPS = 4;

    private static final double STAMPER_COST_STEPS = 1;

    /** The latencies are by site id. */
    private static final class Candidate {
        final List<Stamper> stampers;
        final long[] latenciesNanos = new long[Configuration.MAX_SITE_ID + 1];

        Candidate(List<Stamper> stampers) {
            this.stampers = stampers;
        }

        long getWorstNanos() {
            return Arrays.stream(latenciesNanos).max().orElseThrow();
        }
    }

    private final PathDelays delays;
    private final List<Integer> siteIds;
    private final Candidate sequencerAlone;
    private final long stepNanos;

    /** The sites in siteSet must be those whose acks {@code delays} expects, and a majority. */
    StamperSelection(PathDelays delays, long siteSet, int sequencerId) {
        this.delays = delays;
        siteIds = SiteSet.toList(siteSet);
        sequencerAlone = evaluateStampers(List.of(new Stamper(sequencerId, 0)));
        stepNanos = Math.max(1000, sequencerAlone.getWorstNanos() / STEP_DIVISOR);
    }

    /** Returns the sequencer, and then the other stampers, if any is worth its cost. */
    List<Stamper> selectStampers() {
        Candidate best = sequencerAlone;
        Candidate current = sequencerAlone;
        for (int step = 0; step < MAX_STEP_COUNT; step++) {
            long[] latenciesNanos = current.latenciesNanos;
            long thresholdNanos = current.getWorstNanos() - stepNanos;
            Candidate next = lowerOffsets(current, siteId -> latenciesNanos[siteId] > thresholdNanos);
            if (next.stampers.size() > current.stampers.size() || step == MAX_STEP_COUNT - 1) {
                Candidate tuned = tuneOffsets(current);
                best = computeCost(tuned) < computeCost(best) ? tuned : best;
            }
            current = next;
        }
        return best.stampers;
    }

    /** The stampers may gain more although they are no longer the slowest sites. */
    private Candidate tuneOffsets(Candidate candidate) {
        List<Integer> stamperIds =
                candidate.stampers.stream().map(Stamper::siteId).toList();
        Candidate next = lowerOffsets(candidate, stamperIds::contains);
        return computeCost(next) < computeCost(candidate) ? tuneOffsets(next) : candidate;
    }

    private Candidate lowerOffsets(Candidate candidate, IntPredicate isLowered) {
        List<Stamper> stampers = new ArrayList<>(candidate.stampers);
        for (int siteId : siteIds) {
            if (siteId != stampers.getFirst().siteId() && isLowered.test(siteId)) {
                long offsetNanos = Math.max(0, delays.estimateStampDelayNanos(stampers, siteId) - stepNanos);
                stampers.removeIf(stamper -> stamper.siteId() == siteId);
                stampers.add(new Stamper(siteId, offsetNanos / 1000));
            }
        }
        return evaluateStampers(List.copyOf(stampers));
    }

    private Candidate evaluateStampers(List<Stamper> stampers) {
        long[] orderDelaysNanos = new long[Configuration.MAX_SITE_ID + 1];
        for (int siteId : siteIds) {
            orderDelaysNanos[siteId] = delays.estimateOrderDelayNanos(stampers, siteId);
        }
        Candidate candidate = new Candidate(stampers);
        for (int siteId : siteIds) {
            candidate.latenciesNanos[siteId] = delays.estimateStampDelayNanos(stampers, siteId)
                    + Math.max(
                            orderDelaysNanos[siteId],
                            delays.estimateStabilityNanos(voterId -> orderDelaysNanos[voterId], siteId));
        }
        return candidate;
    }

    /** Returns a high quantile of all sites' latencies, up to a constant, plus the stampers' cost. The unit is a step. */
    private double computeCost(Candidate candidate) {
        double tailWeight = 0;
        for (int siteId : siteIds) {
            tailWeight += StrictMath.exp(candidate.latenciesNanos[siteId] / (NOISE_STEPS * stepNanos));
        }
        return NOISE_STEPS * StrictMath.log(tailWeight) + STAMPER_COST_STEPS * candidate.stampers.size();
    }
}
