package dev.ordo.transaction;

import com.google.common.cache.CacheBuilder;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.transaction.activity.SessionActivity;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Detects the PostgreSQL subscribers that compute a generated key column themselves, and so refuse a table that has it.
 *
 * <p>Such a subscriber abandons its initial copy between reading the columns and sending COPY, and tries again under the
 * same slot name. Those attempts alternate between showing and hiding the column. The copy proceeds without the column only
 * after each has had the same result twice, because an operator may have removed another obstacle in between. Thread-safe.
 */
public final class GeneratedKeyDetector {
    /** An attempt of an initial copy. */
    public enum Attempt {
        SHOWN,
        HIDDEN,
        SHOWN_AGAIN,
        HIDDEN_AGAIN;

        public boolean hidesColumns() {
            return this == HIDDEN || this == HIDDEN_AGAIN;
        }
    }

    private record Consumer(int userOid, String clientAddress, List<String> publicationNames) {}

    private static final Pattern COPY_SLOT_NAME = Pattern.compile("pg_\\d+_sync_\\d+_\\d+");
    private static final int MAX_ENTRY_COUNT = 1024;

    private final Map<String, Attempt> nextAttemptsBySlotName = createBoundedMap();
    private final Map<String, Consumer> consumersBySlotName = createBoundedMap();

    private static <V> Map<String, V> createBoundedMap() {
        return CacheBuilder.newBuilder()
                .maximumSize(MAX_ENTRY_COUNT)
                .<String, V>build()
                .asMap();
    }

    /** Returns whether a subscriber has created the slot for the initial copy of one table. */
    public static boolean isCopySlot(String slotName) {
        return COPY_SLOT_NAME.matcher(slotName).matches();
    }

    /** Begins an attempt, which counts as abandoned until {@link #recordCopyRequest}. */
    public Attempt beginAttempt(String copySlotName) {
        Attempt attempt = nextAttemptsBySlotName.getOrDefault(copySlotName, Attempt.SHOWN);
        nextAttemptsBySlotName.put(
                copySlotName,
                switch (attempt) {
                    case SHOWN -> Attempt.HIDDEN;
                    case SHOWN_AGAIN -> Attempt.HIDDEN_AGAIN;
                    case HIDDEN, HIDDEN_AGAIN -> Attempt.SHOWN;
                });
        return attempt;
    }

    /** Records that attempt has reached its COPY. Returns whether that may run. */
    public boolean recordCopyRequest(String copySlotName, Attempt attempt) {
        nextAttemptsBySlotName.put(copySlotName, attempt == Attempt.HIDDEN ? Attempt.SHOWN_AGAIN : Attempt.SHOWN);
        return attempt != Attempt.HIDDEN;
    }

    public void recordStream(String slotName, SessionActivity.Identity client, List<String> publicationNames) {
        consumersBySlotName.put(slotName, new Consumer(client.userOid(), client.clientAddress(), publicationNames));
    }

    /** Returns whether the role and host of client have streamed one of publications from the slot. A copy does not name its subscription. */
    public boolean isStreamedBy(String slotName, SessionActivity.Identity client, List<Publication> publications) {
        Consumer consumer = consumersBySlotName.get(slotName);
        return consumer != null
                && !isCopySlot(slotName)
                && consumer.userOid == client.userOid()
                && consumer.clientAddress.equals(client.clientAddress())
                && publications.stream().map(Publication::name).anyMatch(consumer.publicationNames::contains);
    }
}
