package dev.ordo.checker;

import com.google.common.collect.ArrayListMultimap;
import java.util.List;
import java.util.stream.Collectors;

/** Checks that a request id commits at most once, and that each answer about it agrees with the final lists. */
final class RequestChecks {
    private RequestChecks() {}

    static void run(List<Attempt> attempts, VersionOrder versions, Violations violations) {
        var indexesByRequestId = ArrayListMultimap.<String, Integer>create();
        for (int index = 0; index < attempts.size(); index++) {
            String requestId = attempts.get(index).requestId;
            if (requestId != null) {
                indexesByRequestId.put(requestId, index);
            }
        }
        for (var indexes : indexesByRequestId.asMap().values()) {
            long commitCount = indexes.stream().filter(versions::isApplied).count();
            List<Attempt> uses = indexes.stream().map(attempts::get).toList();
            if (commitCount > 1 || !uses.stream().allMatch(attempt -> isConsistent(attempt, commitCount == 1))) {
                violations.add(
                        Check.REQUEST_ID,
                        uses.stream()
                                .map(Attempt::toString)
                                .collect(Collectors.joining("\n  ", "commitCount=" + commitCount + "\n  ", "")));
            }
        }
    }

    private static boolean isConsistent(Attempt attempt, boolean isCommitted) {
        if (attempt.resolution != null) {
            return attempt.resolution.equals(isCommitted ? "committed" : "aborted");
        }
        return !(isCommitted ? SqlStates.REQUEST_ABORTED : SqlStates.DUPLICATE_REQUEST).equals(attempt.sqlState);
    }
}
