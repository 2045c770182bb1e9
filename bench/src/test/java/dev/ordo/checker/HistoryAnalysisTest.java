package dev.ordo.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.checker.Attempt.Outcome;
import dev.ordo.checker.Attempt.ReadMode;
import dev.ordo.checker.FaultWindow.Effect;
import dev.ordo.checker.HistoryDirectory.SiteLists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each check passes on a correct history of three sites, and fails when one answer in it is wrong. */
class HistoryAnalysisTest {
    private static final long X = 1;
    private static final long Y = 2;

    private final List<Attempt> attempts = new ArrayList<>();
    private final List<FaultWindow> faults = new ArrayList<>();
    private final TreeMap<Long, long[]> lists = new TreeMap<>();
    private final Map<Long, Long> counters = new TreeMap<>();

    @Test
    void findsLostDifferenceOversellingAndWrongCounterReads() {
        addAttempt(0, append(Y, 1)).counter = new CounterAccess(Y, 0, 12);
        Attempt second = addAttempt(0, append(Y, 2));
        second.counter = new CounterAccess(Y, 0, 8);
        Attempt audit = addAttempt(0, read(Y, 1));
        audit.counter = new CounterAccess(Y, 12, 0);
        setList(Y, 1, 2);
        counters.put(Y, 8L);
        assertFailures(Check.ESCROW_SUM);
        counters.put(Y, 20L);
        assertFailures();
        second.counter = new CounterAccess(Y, 20, 8);
        assertFailures(Check.ESCROW_READ);
        second.counter = new CounterAccess(Y, 0, 9);
        counters.put(Y, 21L);
        assertFailures(Check.ESCROW_BOUND);
        audit.counter = new CounterAccess(Y, 0, 0);
        assertFailures(Check.ESCROW_BOUND, Check.ESCROW_READ);
    }

    @Test
    void findsTwoHoldersOfOneRowLock() {
        addAttempt(0, append(X, 1)).lock = new LockPeriod(X, 10, 50);
        Attempt second = addAttempt(0, append(X, 2));
        second.lock = new LockPeriod(X, 60, 90);
        setList(X, 1, 2);
        assertFailures();
        second.lock = new LockPeriod(X, 40, 90);
        assertFailures(Check.LOCK_EXCLUSION);
        setList(X, 1);
        setError(second, "40001");
        second.errorMessage = "transaction aborted: it has lost its row locks";
        assertFailures();
        second.errorMessage = "could not serialize access";
        assertFailures(Check.LOCK_EXCLUSION, Check.LOCKED_ROW_CHANGE);
    }

    @Test
    void findsLostAbortedAndPartialCommits() {
        Attempt attempt = addAttempt(0, append(X, 1), append(Y, 2));
        assertFailures(Check.LOST_COMMIT);
        attempt.outcome = Outcome.UNKNOWN;
        assertFailures();
        setList(X, 1);
        assertFailures(Check.PARTIAL_COMMIT);
        setList(Y, 2);
        assertFailures();
        attempt.outcome = Outcome.ABORTED;
        assertFailures(Check.ABORTED_COMMIT);
    }

    @Test
    void findsDuplicatedAndUnknownElements() {
        addAttempt(0, append(X, 1));
        setList(X, 1, 1);
        assertFailures(Check.DUPLICATED_COMMIT);
        setList(X, 1, 7);
        assertFailures(Check.UNKNOWN_ELEMENT);
    }

    @Test
    void findsDivergedSite() {
        addAttempt(0, append(X, 1));
        setList(X, 1);
        var sites = List.of(new SiteLists(1, lists, counters), new SiteLists(2, Map.of(), counters));
        assertThat(new HistoryAnalysis(attempts, faults, sites, Duration.ZERO, _ -> false).getFailedChecks())
                .containsExactly(Check.DIVERGED_SITE);
    }

    @Test
    void findsReadOfAppendThatNeverCommitted() {
        addAttempt(0, append(X, 1)).outcome = Outcome.UNKNOWN;
        addAttempt(0, read(X, 1));
        assertFailures(Check.ABORTED_READ);
        setList(X, 1);
        assertFailures();
    }

    @Test
    void findsIntermediateRead() {
        addAttempt(0, append(X, 1), read(X, 1), append(X, 2));
        setList(X, 1, 2);
        assertFailures();
        addAttempt(0, read(X, 1));
        assertFailures(Check.INTERMEDIATE_READ);
    }

    @Test
    void findsMissedAndFutureOwnWrites() {
        Attempt attempt = addAttempt(0, append(X, 1), read(X));
        setList(X, 1);
        assertFailures(Check.OWN_WRITE);
        attempt.operations = List.of(read(X, 1), append(X, 1));
        assertFailures(Check.OWN_WRITE);
    }

    @Test
    void findsReadInAnotherOrder() {
        LongStream.of(1, 2, 3).forEach(element -> addAttempt(0, append(X, element)));
        addAttempt(0, read(X, 2, 1, 3));
        setList(X, 2, 1, 3);
        assertFailures();
        setList(X, 1, 2, 3);
        assertFailures(Check.PREFIX_READ);
    }

    @Test
    void findsWriteSkewOnAbsentRows() {
        addAttempt(0, read(Y), append(X, 1));
        Attempt second = addAttempt(0, read(X, 1), append(Y, 2));
        setList(X, 1);
        setList(Y, 2);
        assertFailures();
        second.operations.set(0, read(X));
        assertFailures(Check.DEPENDENCY_CYCLE);
    }

    @Test
    void findsWriteCycle() {
        addAttempt(0, append(X, 1), append(Y, 3));
        addAttempt(0, append(X, 2), append(Y, 4));
        setList(X, 1, 2);
        setList(Y, 4, 3);
        assertFailures(Check.DEPENDENCY_CYCLE);
    }

    @Test
    void findsLongForkInReadsOfAbortedTransaction() {
        addAttempt(0, append(X, 1));
        addAttempt(0, append(Y, 2));
        addAttempt(0, read(X, 1), read(Y));
        setList(X, 1);
        setList(Y, 2);
        assertFailures();
        addAttempt(0, read(X), read(Y, 2)).outcome = Outcome.ABORTED;
        assertFailures(Check.DEPENDENCY_CYCLE);
    }

    @Test
    void findsMissedOwnCommit() {
        Attempt reader = addStaleRead(200);
        assertFailures();
        reader.client = attempts.getFirst().client;
        assertFailures(Check.OWN_COMMIT);
        reader.isMarkedStale = true;
        assertFailures();
        reader.site = 1;
        assertFailures(Check.OWN_COMMIT);
    }

    @Test
    void findsStaleStrictReadBeyondClockSkew() {
        addStaleRead(200).readMode = ReadMode.STRICT;
        assertFailures(Check.STRICT_READ);
        assertThat(analyze(Duration.ofMillis(150))).isEmpty();
    }

    @Test
    void findsIgnoredMinSeqno() {
        addStaleRead(200).predecessorId = attempts.getFirst().id;
        assertFailures(Check.MIN_SEQNO);
    }

    @Test
    void findsUnmarkedReadOlderThanLease() {
        Attempt reader = addStaleRead(1700);
        assertFailures(Check.UNMARKED_STALE_READ);
        reader.isMarkedStale = true;
        assertFailures();
    }

    @Test
    void findsWrongAnswersAboutRequestId() {
        Attempt first = addAttempt(0, append(X, 1));
        Attempt second = addAttempt(0, append(X, 2));
        Attempt resolution = addAttempt(0);
        attempts.forEach(attempt -> attempt.requestId = "request");
        setList(X, 1, 2);
        assertFailures(Check.REQUEST_ID);
        setList(X, 1);
        setError(second, SqlStates.DUPLICATE_REQUEST);
        resolution.resolution = "committed";
        assertFailures();
        resolution.resolution = "aborted";
        assertFailures(Check.REQUEST_ID);
        lists.clear();
        first.outcome = Outcome.UNKNOWN;
        assertFailures(Check.REQUEST_ID);
        setError(second, SqlStates.REQUEST_ABORTED);
        assertFailures();
    }

    @Test
    void findsSlowAnswerAndRefusalOnlyAtConnectedSite() {
        Attempt attempt = addAttempt(0);
        attempt.longestWaitMicros = 3_000_001;
        setError(attempt, "57P03");
        addFault(Effect.UNAVAILABLE, 50, 60, 2);
        assertFailures(Check.RESPONSE_TIME, Check.AVAILABILITY);
        addFault(Effect.UNAVAILABLE, 50, 60, 1);
        assertFailures();
        setError(attempt, "XX000");
        assertFailures(Check.UNEXPECTED_ERROR);
    }

    @Test
    void acceptsALockTimeoutOnlyOfAnAttemptThatHasSetOne() {
        Attempt attempt = addAttempt(0);
        setError(attempt, "55P03");
        assertFailures(Check.UNEXPECTED_ERROR);
        attempt.hasLockTimeout = true;
        assertFailures();
    }

    @Test
    void excusesBrokenConnectionOnlyIfItIsOlderThanRecovery() {
        addFault(Effect.UNAVAILABLE, 10, 20, 1);
        addAttempt(30, append(X, 1));
        setList(X, 1);
        Attempt attempt = addAttempt(500);
        setError(attempt, "08006");
        assertFailures();
        attempt.connectMicros = 25_000;
        assertFailures();
        attempt.connectMicros = 130_000;
        assertFailures(Check.AVAILABILITY);
    }

    @Test
    void excusesBrokenConnectionAtCutOffSiteOnlyIfItWasIdleSinceEarlierFault() {
        addFault(Effect.UNAVAILABLE, 400, 900, 1);
        addFault(Effect.CUT_OFF, 400, 900, 1);
        addAttempt(30, append(X, 1));
        setList(X, 1);
        Attempt attempt = addAttempt(500);
        setError(attempt, "08006");
        assertFailures(Check.CUT_OFF_SERVICE);
        addFault(Effect.UNAVAILABLE, 10, 20, 1);
        assertFailures();
        addAttempt(200).client = attempt.client;
        assertFailures(Check.CUT_OFF_SERVICE);
    }

    @Test
    void excusesAllSitesWithoutMajority() {
        addAttempt(0);
        setError(addAttempt(100), "57P03");
        addFault(Effect.UNAVAILABLE, 0, 1000, 2, 3);
        assertFailures();
    }

    @Test
    void countsStandbyTowardsMajorityAfterTakeover() {
        addAttempt(0);
        setError(addAttempt(100), "57P03");
        addFault(Effect.UNAVAILABLE, 0, 1000, 2, 3);
        addFault(Effect.REPLACED, 500, 1000, 2);
        assertFailures();
        faults.removeLast();
        addFault(Effect.REPLACED, 0, 1000, 2);
        assertFailures(Check.AVAILABILITY);
    }

    @Test
    void findsStallAndMissingRecovery() {
        addAttempt(0, append(X, 1));
        addAttempt(70_000, append(X, 2));
        setList(X, 1, 2);
        assertFailures(Check.STALL);
        addFault(Effect.UNAVAILABLE, 1000, 2000, 1);
        assertFailures(Check.RECOVERY);
        addFault(Effect.UNAVAILABLE, 30_000, 40_000, 1);
        assertFailures();
    }

    @Test
    void findsWrongServiceAtCutOffSite() {
        addFault(Effect.UNAVAILABLE, 0, 9000, 1);
        addFault(Effect.CUT_OFF, 0, 9000, 1);
        addAttempt(1000, read(X));
        Attempt update = addAttempt(10, append(Y, 1));
        setList(Y, 1);
        assertFailures(Check.CUT_OFF_SERVICE);
        update.outcome = Outcome.UNKNOWN;
        assertFailures();
        Attempt reader = addAttempt(2000, read(X));
        assertFailures(Check.CUT_OFF_SERVICE);
        reader.readMode = ReadMode.STALE;
        assertFailures(Check.CUT_OFF_SERVICE);
        reader.isMarkedStale = true;
        assertFailures();
        Attempt lateUpdate = addAttempt(2000, append(Y, 2));
        setError(lateUpdate, "40003");
        assertFailures(Check.CUT_OFF_SERVICE);
        setError(lateUpdate, "25006");
        assertFailures();
        setError(lateUpdate, "57P01");
        assertFailures(Check.CUT_OFF_SERVICE);
        lateUpdate.isEvicted = true;
        assertFailures();
    }

    @Test
    void findsOneStaleReadInLargeHistory() {
        int commitCount = 200_000;
        for (long element = 1; element <= commitCount; element++) {
            addAttempt(element, append(X, element));
        }
        setList(X, LongStream.rangeClosed(1, commitCount).toArray());
        addAttempt(1000, read(X, 1, 2, 3)).readMode = ReadMode.STRICT;
        assertFailures(Check.STRICT_READ);
    }

    @Test
    void mergesFilesAndRefusesTruncatedOne(@TempDir Path path) throws IOException {
        addStaleRead(200).readMode = ReadMode.STRICT;
        var directory = new HistoryDirectory(path);
        for (Attempt attempt : attempts) {
            try (var writer = directory.createWriter(attempt.id)) {
                writer.write(attempt);
            }
        }
        directory.appendFault(new FaultWindow("kill", Effect.UNAVAILABLE, Set.of(3), 0, 1));
        directory.writeFinalLists(List.of(new SiteLists(1, lists, counters)));
        assertThat(HistoryAnalysis.analyze(directory, Duration.ZERO, _ -> false).getFailedChecks())
                .containsExactly(Check.STRICT_READ);

        Path file = path.resolve("attempts-v1-1.jsonl.gz");
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 40));
        assertThatThrownBy(directory::readAttempts).hasMessageContaining("incomplete");
    }

    /** Adds a commit at site 1 that ends at 100 ms, and returns a read at site 2 that misses it. */
    private Attempt addStaleRead(long startMillis) {
        addAttempt(0, append(X, 1));
        setList(X, 1);
        Attempt reader = addAttempt(startMillis, read(X));
        reader.site = 2;
        return reader;
    }

    /** Adds a committed transaction of a new client at site 1, which takes 100 ms. */
    private Attempt addAttempt(long startMillis, Operation... operations) {
        var attempt = new Attempt();
        attempt.id = attempts.size() + 1L;
        attempt.client = "client-" + attempt.id;
        attempt.site = 1;
        attempt.outcome = Outcome.COMMITTED;
        attempt.startMicros = startMillis * 1000;
        attempt.endMicros = attempt.startMicros + 100_000;
        attempt.operations.addAll(List.of(operations));
        attempt.isUpdate = attempt.operations.stream().anyMatch(Operation::isAppend);
        attempts.add(attempt);
        return attempt;
    }

    private void addFault(Effect effect, long startMillis, long endMillis, Integer... sites) {
        faults.add(new FaultWindow("fault", effect, Set.of(sites), startMillis * 1000, endMillis * 1000));
    }

    private static void setError(Attempt attempt, String sqlState) {
        attempt.outcome = Outcome.ABORTED;
        attempt.sqlState = sqlState;
    }

    private void setList(long key, long... elements) {
        lists.put(key, elements);
    }

    private static Operation append(long key, long element) {
        return Operation.createAppend(key, element);
    }

    private static Operation read(long key, long... elements) {
        return Operation.createRead(key, elements);
    }

    private Set<Check> analyze(Duration clockSkew) {
        return new HistoryAnalysis(
                        attempts,
                        faults,
                        Stream.of(1, 2, 3)
                                .map(site -> new SiteLists(site, lists, counters))
                                .toList(),
                        clockSkew,
                        _ -> false)
                .getFailedChecks();
    }

    private void assertFailures(Check... expected) {
        assertThat(analyze(Duration.ZERO)).containsExactlyInAnyOrder(expected);
    }
}
