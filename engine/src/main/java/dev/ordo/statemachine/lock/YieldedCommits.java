package dev.ordo.statemachine.lock;

import static java.util.Objects.requireNonNull;

import dev.ordo.statemachine.message.BatchQuery;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.StatementDefinition;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * The commits that have yielded to short batches, and have not been ordered again. The next batch of the same query lets them go first.
 * It is not stored, and no outcome depends on it.
 */
public final class YieldedCommits {
    /** Two commits rarely share it, and then only end each other's entries early. */
    private record CommitId(long snapshotSeqno, long timestamp) {
        CommitId(Message.Commit commit) {
            this(commit.snapshotSeqno(), commit.timestamp());
        }
    }

    private record QueryId(StatementDefinition definition, ByteBuffer parameters) {}

    private record Entry(Set<QueryId> queryIds, long expiryMillis) {}

    private final Map<CommitId, Entry> entriesById = new ConcurrentHashMap<>();

    /** queries must have inline definitions. */
    void addCommit(Message.Commit commit, List<BatchQuery> queries, long nowMillis) {
        Set<QueryId> queryIds = queries.stream()
                .map(BatchQuery::invocation)
                .map(invocation -> new QueryId(
                        requireNonNull(invocation.inlineDefinition()), ByteBuffer.wrap(invocation.parameters())))
                .collect(Collectors.toSet());
        entriesById.put(new CommitId(commit), new Entry(queryIds, nowMillis + ShortBatches.LIFETIME_MILLIS));
    }

    public void removeCommit(Message.Commit commit) {
        if (!entriesById.isEmpty()) {
            entriesById.remove(new CommitId(commit));
        }
    }

    /** Forgets the commits whose origins have failed. */
    public void expireCommits(long nowMillis) {
        entriesById.values().removeIf(entry -> entry.expiryMillis <= nowMillis);
    }

    /** Returns a test of whether any commit is left that has so far yielded to the statement with definition and parameters. Thread-safe. */
    public BooleanSupplier observeCommits(StatementDefinition definition, byte[] parameters) {
        QueryId queryId = new QueryId(definition, ByteBuffer.wrap(parameters));
        List<CommitId> commitIds = entriesById.entrySet().stream()
                .filter(entry -> entry.getValue().queryIds.contains(queryId))
                .map(Map.Entry::getKey)
                .toList();
        return () -> commitIds.stream().anyMatch(entriesById::containsKey);
    }
}
