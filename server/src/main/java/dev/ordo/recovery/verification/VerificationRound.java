package dev.ordo.recovery.verification;

import com.google.common.collect.Maps;
import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.recovery.verification.VerificationReport.SiteResult;
import dev.ordo.recovery.verification.VerificationReport.Verdict;
import dev.ordo.statemachine.cluster.ReplicaTable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The checksums that the sites have reported for one seqno, and the verdicts that follow. Not thread-safe. */
final class VerificationRound {
    private final long seqno;
    private final Configuration configuration;

    /** The sites, and then the running replicas, whose checksums are judged but do not count. */
    private final List<Integer> participantIds;

    private final long startNanos;
    private final Map<Integer, StateChecksum> checksums = new HashMap<>();
    private final Map<Integer, Integer> lineageSiteIds = new HashMap<>();
    private final Set<Integer> damagedSiteIds = new HashSet<>();
    private final Map<Integer, Long> lastProgressNanos = new HashMap<>();

    VerificationRound(long seqno, Configuration configuration, List<Integer> replicaIds, long nowNanos) {
        this.seqno = seqno;
        this.configuration = configuration;
        this.participantIds = Stream.concat(
                        configuration.sites().stream().map(Configuration.Site::id), replicaIds.stream())
                .toList();
        this.startNanos = nowNanos;
    }

    void recordProgress(int siteId, long nowNanos) {
        lastProgressNanos.put(siteId, nowNanos);
    }

    void recordChecksum(int siteId, StateChecksum checksum, int lineageSiteId) {
        lineageSiteIds.put(siteId, lineageSiteId == 0 ? siteId : lineageSiteId);
        checksums.put(siteId, checksum);
    }

    void recordDamage(int siteId) {
        damagedSiteIds.add(siteId);
    }

    /** Returns whether every site has a result or has been silent for {@code timeoutNanos}. */
    boolean isFinished(long nowNanos, long timeoutNanos) {
        return participantIds.stream()
                .allMatch(siteId -> hasResult(siteId)
                        || nowNanos - lastProgressNanos.getOrDefault(siteId, startNanos) > timeoutNanos);
    }

    boolean hasResult(int siteId) {
        return checksums.containsKey(siteId) || damagedSiteIds.contains(siteId);
    }

    boolean isComplete() {
        return participantIds.stream().allMatch(this::hasResult);
    }

    boolean hasDifferentChecksums() {
        return Set.copyOf(checksums.values()).size() > 1;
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
                participantIds.stream()
                        .map(siteId -> {
                            StateChecksum checksum = checksums.getOrDefault(siteId, new StateChecksum(0, 0, ""));
                            return new SiteResult(
                                    siteId,
                                    getVerdict(siteId),
                                    checksum.rowCount(),
                                    checksum.byteCount(),
                                    checksum.sha256());
                        })
                        .toList());
    }

    /** Returns whether the site's rows are wrong or unreadable, and a majority agrees on others. */
    boolean requiresReplacement(int siteId) {
        Verdict verdict = getVerdict(siteId);
        return verdict == Verdict.DIFFERS
                || (verdict == Verdict.DAMAGED && findMajorityChecksum().isPresent());
    }

    /** Returns whether the site agrees with a majority of independent voters, or with all voters. */
    boolean isConfirmed(int siteId) {
        StateChecksum checksum = checksums.get(siteId);
        return checksum != null
                && (hasIndependentMajority(checksum)
                        || findVoters(checksum).size() == listVoterIds().size());
    }

    /** Copies of one store count separately only while no site contradicts them. */
    private Optional<StateChecksum> findMajorityChecksum() {
        Set<StateChecksum> candidates = Set.copyOf(
                Maps.filterKeys(checksums, id -> !ReplicaTable.isReplicaId(id)).values());
        return candidates.stream()
                .filter(checksum -> candidates.size() == 1
                        ? isMajority(findVoters(checksum).size())
                        : hasIndependentMajority(checksum))
                .findAny();
    }

    private boolean hasIndependentMajority(StateChecksum checksum) {
        return isMajority(findVoters(checksum).stream()
                .map(lineageSiteIds::get)
                .distinct()
                .count());
    }

    private boolean isMajority(long siteCount) {
        return 2 * siteCount > listVoterIds().size();
    }

    private List<Integer> findVoters(StateChecksum checksum) {
        return listVoterIds().stream()
                .filter(siteId -> checksum.equals(checksums.get(siteId)))
                .toList();
    }

    private List<Integer> listVoterIds() {
        return configuration.sites().stream()
                .filter(Configuration.Site::isVoter)
                .map(Configuration.Site::id)
                .toList();
    }
}
