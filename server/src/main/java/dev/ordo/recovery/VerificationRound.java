package dev.ordo.recovery;

import dev.ordo.broadcast.Configuration;
import dev.ordo.recovery.VerificationReport.SiteResult;
import dev.ordo.recovery.VerificationReport.Verdict;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The checksums that the sites have reported for one seqno, and the verdicts that follow. Not thread-safe. */
final class VerificationRound {
    private final long seqno;
    private final Configuration configuration;
    private final long startNanos;
    private final Map<Integer, StateChecksum> checksums = new HashMap<>();
    private final Set<Integer> damagedSiteIds = new HashSet<>();
    private final Map<Integer, Long> lastProgressNanos = new HashMap<>();

    VerificationRound(long seqno, Configuration configuration, long nowNanos) {
        this.seqno = seqno;
        this.configuration = configuration;
        this.startNanos = nowNanos;
    }

    void recordProgress(int siteId, long nowNanos) {
        lastProgressNanos.put(siteId, nowNanos);
    }

    void recordChecksum(int siteId, StateChecksum checksum) {
        checksums.put(siteId, checksum);
    }

    void recordDamage(int siteId) {
        damagedSiteIds.add(siteId);
    }

    /** Returns whether every site has a result or has been silent for {@code timeoutNanos}. */
    boolean isFinished(long nowNanos, long timeoutNanos) {
        return configuration.sites().stream()
                .map(Configuration.Site::id)
                .allMatch(siteId -> checksums.containsKey(siteId)
                        || damagedSiteIds.contains(siteId)
                        || nowNanos - lastProgressNanos.getOrDefault(siteId, startNanos) > timeoutNanos);
    }

    Verdict getVerdict(int siteId) {
        StateChecksum checksum = checksums.get(siteId);
        if (checksum == null) {
            return damagedSiteIds.contains(siteId) ? Verdict.DAMAGED : Verdict.NO_ANSWER;
        }
        return findMajorityChecksum()
                .map(majority -> majority.equals(checksum) ? Verdict.MATCH : Verdict.DIFFERS)
                .orElse(Verdict.NO_MAJORITY);
    }

    VerificationReport createReport() {
        return new VerificationReport(
                seqno,
                configuration.sites().stream()
                        .map(site -> {
                            StateChecksum checksum = checksums.getOrDefault(site.id(), new StateChecksum(0, 0, ""));
                            return new SiteResult(
                                    site.id(),
                                    getVerdict(site.id()),
                                    checksum.rowCount(),
                                    checksum.byteCount(),
                                    checksum.sha256());
                        })
                        .toList());
    }

    private Optional<StateChecksum> findMajorityChecksum() {
        Set<Integer> voterIds = configuration.sites().stream()
                .filter(Configuration.Site::isVoter)
                .map(Configuration.Site::id)
                .collect(Collectors.toSet());
        return voterIds.stream()
                .filter(checksums::containsKey)
                .map(checksums::get)
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
                .entrySet()
                .stream()
                .filter(votes -> votes.getValue() * 2 > voterIds.size())
                .map(Map.Entry::getKey)
                .findAny();
    }
}
