package dev.ordo.acceptance.serial;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import dev.ordo.acceptance.serial.Transaction.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The commits of one schema in their order, and the states that each other transaction may have read. State {@code n}
 * follows the first {@code n} commits. Construction fails if the order contradicts what the clients were told.
 */
final class SerialHistory {
    /** The promised bound on the age of a read that is not marked stale, with the permitted clock drift. */
    private static final Duration MAX_READ_AGE = Duration.ofMillis(1550);

    final List<Transaction> commits = new ArrayList<>();
    final Map<Transaction, Range<Integer>> statesByReader = new LinkedHashMap<>();

    private final Map<Transaction, Integer> statesByCommit = new HashMap<>();
    private final NavigableMap<Long, Integer> acknowledgedStatesByNanos = new TreeMap<>(Map.of(Long.MIN_VALUE, 0));

    SerialHistory(List<List<Transaction>> clientHistories, List<Integer> orderedMarkers) {
        var transactionsByMarker = new HashMap<Integer, Transaction>();
        clientHistories.stream()
                .flatMap(List::stream)
                .forEach(transaction ->
                        transaction.markers.forEach(marker -> transactionsByMarker.put(marker, transaction)));
        for (int marker : orderedMarkers) {
            Transaction transaction = transactionsByMarker.remove(marker);
            assertThat(transaction)
                    .as("marker=%d was sent, and committed once", marker)
                    .isNotNull();
            if (commits.isEmpty() || !commits.getLast().equals(transaction)) {
                addCommit(transaction);
            }
        }
        clientHistories.forEach(this::addReaders);
    }

    boolean isCommitted(Transaction transaction) {
        return statesByCommit.containsKey(transaction);
    }

    private void addCommit(Transaction transaction) {
        assertThat(transaction.outcome)
                .as("outcome of the committed %s", transaction)
                .isNotEqualTo(Outcome.FAILED);
        commits.add(transaction);
        assertThat(statesByCommit.put(transaction, commits.size()))
                .as("earlier position of %s", transaction)
                .isNull();
        if (transaction.outcome == Outcome.SUCCEEDED) {
            acknowledgedStatesByNanos.tailMap(transaction.endNanos).clear();
            acknowledgedStatesByNanos.put(transaction.endNanos, commits.size());
        }
    }

    /** A reader follows its client's acknowledged commits, and precedes that client's next commit. */
    private void addReaders(List<Transaction> clientHistory) {
        int ownState = 0;
        var precedingReaders = new ArrayList<Transaction>();
        for (Transaction transaction : clientHistory) {
            long visibleNanos = transaction.startNanos - (transaction.isStrict ? 0 : MAX_READ_AGE.toNanos());
            int firstState = Math.max(
                    ownState, acknowledgedStatesByNanos.floorEntry(visibleNanos).getValue());
            if (isCommitted(transaction)) {
                int state = statesByCommit.get(transaction);
                assertThat(state).as("position of %s", transaction).isGreaterThan(firstState);
                for (Transaction reader : precedingReaders) {
                    statesByReader.merge(reader, Range.atMost(state - 1), Range::intersection);
                }
                precedingReaders.clear();
                ownState = transaction.outcome == Outcome.SUCCEEDED ? state : ownState;
            } else if (!transaction.responses.isEmpty() && !transaction.isMaintenance()) {
                statesByReader.put(transaction, Range.closed(firstState, commits.size()));
                precedingReaders.add(transaction);
            }
        }
    }
}
