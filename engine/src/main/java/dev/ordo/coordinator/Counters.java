package dev.ordo.coordinator;

import java.util.concurrent.atomic.LongAdder;

/** The totals of {@link EngineStatistics}. */
public final class Counters {
    public final LongAdder certified = new LongAdder();
    public final LongAdder replayed = new LongAdder();
    public final LongAdder partiallyReplayed = new LongAdder();
    public final LongAdder aborted = new LongAdder();
    public final LongAdder earlyAborts = new LongAdder();
    public final LongAdder overloadRefusals = new LongAdder();
    public final LongAdder cutOffRefusals = new LongAdder();
    public final LongAdder unknownOutcomes = new LongAdder();
    public final LongAdder attachmentWaits = new LongAdder();
    public final LongAdder attachmentWaitNanos = new LongAdder();
}
