package dev.ordo.session;

import java.util.concurrent.atomic.LongAdder;

/** The totals of {@link EngineStatistics}. */
final class Counters {
    final LongAdder certified = new LongAdder();
    final LongAdder replayed = new LongAdder();
    final LongAdder aborted = new LongAdder();
    final LongAdder earlyAborts = new LongAdder();
    final LongAdder overloadRefusals = new LongAdder();
    final LongAdder cutOffRefusals = new LongAdder();
    final LongAdder unknownOutcomes = new LongAdder();
    final LongAdder attachmentWaits = new LongAdder();
    final LongAdder attachmentWaitNanos = new LongAdder();
}
