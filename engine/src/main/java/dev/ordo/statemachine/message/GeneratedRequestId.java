package dev.ordo.statemachine.message;

import com.google.common.base.Splitter;
import dev.ordo.sql.error.SqlException;
import dev.ordo.statemachine.keyspace.Hashes;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * The request id of a message whose client has set none. It consists of values that the message carries anyway, so only an
 * error that reports it creates one.
 *
 * @param timestamp its creation time, which is the transaction's {@code now()}. It keeps a client from guessing another's id
 * @param snapshotSeqno its creation time in the order: a seqno that the origin had applied before it sent the message
 * @param originId the site or replica that sent the message
 * @param index the index of the message in its batch
 */
public record GeneratedRequestId(long timestamp, long snapshotSeqno, int originId, long batchId, int index) {
    /** The id of a statement whose last transaction was never submitted. */
    public static final GeneratedRequestId UNSUBMITTED = new GeneratedRequestId(0, 0, 0, 0, 0);

    private static final String PREFIX = "ordo-tx:";
    private static final int FIELD_COUNT = 5;
    private static final int RADIX = 16;

    /** Returns the id of message at index of the batch, or null if that kind of message has none. */
    public static @Nullable GeneratedRequestId findFor(Message message, int originId, long batchId, int index) {
        if (message instanceof Message.Commit commit) {
            return new GeneratedRequestId(commit.timestamp(), commit.snapshotSeqno(), originId, batchId, index);
        }
        return message instanceof Message.IdentifiedChange change
                ? new GeneratedRequestId(change.timestamp(), change.snapshotSeqno(), originId, batchId, index)
                : null;
    }

    /** Returns whether requestId is in the namespace of generated ids. */
    public static boolean hasPrefix(String requestId) {
        return requestId.startsWith(PREFIX);
    }

    /** Parses text, which {@link #hasPrefix}. It throws 22023 unless text is a result of {@link #toString}. */
    public static GeneratedRequestId parse(String text) {
        long[] fields = Splitter.on('-')
                .splitToStream(text.substring(PREFIX.length()))
                .limit(FIELD_COUNT)
                .filter(field -> field.matches("[0-9a-f]{1,16}"))
                .mapToLong(field -> Long.parseUnsignedLong(field, RADIX))
                .toArray();
        if (fields.length == FIELD_COUNT) {
            GeneratedRequestId id =
                    new GeneratedRequestId(fields[0], fields[1], (int) fields[2], fields[3], (int) fields[4]);
            if (id.toString().equals(text)) {
                return id;
            }
        }
        throw SqlException.invalidParameter("the generated request id is truncated or altered")
                .withHint("Pass all that follows request_id= in the error's detail.");
    }

    public long computeHash() {
        return Hashes.chain(Hashes.chain(timestamp, batchId), (long) originId << Integer.SIZE | index);
    }

    /** Ends with a checksum, because an altered id would resolve to the outcome of another message. */
    @Override
    public String toString() {
        String fields = "%x-%x-%x-%x-%x".formatted(timestamp, snapshotSeqno, originId, batchId, index);
        return "%s%s-%08x".formatted(PREFIX, fields, (int) Hashes.hashBytes(fields.getBytes(StandardCharsets.UTF_8)));
    }
}
