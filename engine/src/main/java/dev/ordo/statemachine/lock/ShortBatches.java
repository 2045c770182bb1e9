package dev.ordo.statemachine.lock;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.message.BatchQuery;
import dev.ordo.statemachine.message.Message;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The requests with which SKIP LOCKED has got some rows, but fewer than it needs. A new match would abort such a transaction after its work, so
 * a commit that is willing to yield is postponed instead. Certification does not rely on that.
 */
public final class ShortBatches {
    /** A commit yields for about half of this, so an older batch would probably outlast it. */
    static final long LIFETIME_MILLIS = 2500;

    /** Bounds the work for one commit. Further batches are not protected. */
    private static final int MAX_BATCHES_PER_PREFIX = 64;

    /**
     * The condition of one short batch.
     *
     * @param writePrefix a transaction that creates a match writes a key that begins with it
     * @param expiryMillis in ordered time
     */
    @SuppressWarnings("ArrayRecordComponent")
    public record Batch(BatchQuery query, byte[] tableKey, byte[] writePrefix, long expiryMillis) {
        void encode(ByteWriter out) {
            query.encode(out);
            out.writeSizedBytes(tableKey).writeSizedBytes(writePrefix).writeVarLong(expiryMillis);
        }

        static Batch decode(ByteReader in) {
            return new Batch(BatchQuery.decode(in), in.readSizedBytes(), in.readSizedBytes(), in.readVarLong());
        }
    }

    /** Evaluates the conditions of batches, as a function of the current state. */
    public interface Evaluator {
        /** Returns null if query has no condition that single rows decide. */
        @Nullable
        Batch createBatch(BatchQuery query, long expiryMillis);

        /** Returns the key of a row that writes of commit turn into a match of one of queries, or null. */
        byte @Nullable [] findNewMatch(List<BatchQuery> queries, Message.Commit commit, List<Write> writes);
    }

    private final ListMultimap<ByteBuffer, LockRequest> requestsByPrefix = ArrayListMultimap.create();
    private final Multiset<Integer> prefixLengths = HashMultiset.create();

    boolean isEmpty() {
        return requestsByPrefix.isEmpty();
    }

    boolean hasRoomFor(Batch batch) {
        return requestsByPrefix.get(ByteBuffer.wrap(batch.writePrefix)).size() < MAX_BATCHES_PER_PREFIX;
    }

    void addRequest(LockRequest request) {
        if (request.shortBatch != null) {
            requestsByPrefix.put(ByteBuffer.wrap(request.shortBatch.writePrefix), request);
            prefixLengths.add(request.shortBatch.writePrefix.length);
        }
    }

    void removeRequest(LockRequest request) {
        if (request.shortBatch != null) {
            requestsByPrefix.remove(ByteBuffer.wrap(request.shortBatch.writePrefix), request);
            prefixLengths.remove(request.shortBatch.writePrefix.length);
        }
    }

    /** Returns the queries of other sessions' batches that satisfy condition, and for which writes may create a match, in the same order at all sites. */
    List<BatchQuery> listAffectedQueries(List<Write> writes, long ownSessionId, Predicate<Batch> condition) {
        Set<ByteBuffer> prefixes = new HashSet<>();
        for (int length : prefixLengths.elementSet()) {
            for (Write write : writes) {
                if (write.value() != null
                        && write.key().length >= length
                        && requestsByPrefix.containsKey(ByteBuffer.wrap(write.key(), 0, length))) {
                    prefixes.add(ByteBuffer.wrap(write.key(), 0, length));
                }
            }
        }

        SortedMap<Long, BatchQuery> queriesByTicket = new TreeMap<>();
        for (ByteBuffer prefix : prefixes) {
            for (LockRequest request : requestsByPrefix.get(prefix)) {
                Batch batch = requireNonNull(request.shortBatch);
                if (request.sessionId != ownSessionId && condition.test(batch)) {
                    queriesByTicket.put(request.ticket, batch.query);
                }
            }
        }
        return List.copyOf(queriesByTicket.values());
    }
}
