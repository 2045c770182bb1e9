package dev.ordo.checker;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** Checks that a row lock excludes. A holder counts unless it has failed for another cause than a conflict, since a fault may have ended its lock. */
final class LockChecks {
    private LockChecks() {}

    /** Returns the number of holders that it has checked. */
    static long run(List<Attempt> attempts, VersionOrder versions, long clockSkewMicros, Violations violations) {
        List<Attempt> holders = IntStream.range(0, attempts.size())
                .filter(index -> attempts.get(index).lock != null
                        && (versions.isApplied(index) || hasConflict(attempts.get(index))))
                .mapToObj(attempts::get)
                .sorted(Comparator.comparingLong(holder -> getPeriod(holder).startMicros()))
                .toList();
        Map<Long, Attempt> lastHoldersByKey = new HashMap<>();
        for (Attempt holder : holders) {
            LockPeriod period = getPeriod(holder);
            Attempt last = lastHoldersByKey.get(period.key());
            if (last != null
                    && period.startMicros() + clockSkewMicros
                            < Math.min(getPeriod(last).endMicros(), period.endMicros())) {
                violations.add(Check.LOCK_EXCLUSION, last + "\n" + holder);
            }
            if (last == null || getPeriod(last).endMicros() < period.endMicros()) {
                lastHoldersByKey.put(period.key(), holder);
            }
            // It has read and written nothing but the locked row.
            if (hasConflict(holder)) {
                violations.add(Check.LOCKED_ROW_CHANGE, holder);
            }
        }
        return holders.size();
    }

    private static boolean hasConflict(Attempt attempt) {
        return attempt.errorMessage != null && attempt.errorMessage.contains("could not serialize access");
    }

    private static LockPeriod getPeriod(Attempt holder) {
        return Objects.requireNonNull(holder.lock);
    }
}
