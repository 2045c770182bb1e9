package dev.ordo.statemachine.certification;

import dev.ordo.bulk.KeyRange;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreReader;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Looks up one transaction's watched ranges in the change logs of a state. It reads each log once. */
public final class ChangedKeys {
    /** The limit on the logged keys that one transaction examines. Past it, its ranges count as changed. */
    static final int MAX_KEY_COUNT = 50_000;

    public static final String LIMIT_REASON = "the concurrent changes of the table exceed maxKeyCount=" + MAX_KEY_COUNT;

    private record LogSuffix(int storageId, long afterSeqno) {}

    private final StoreReader state;
    private final BlockingMode mode;
    private final int maxKeyCount;
    private final Map<LogSuffix, Optional<TableWatches.LoggedWrites>> keysBySuffix = new HashMap<>();
    private int examinedKeyCount;

    public ChangedKeys(StoreReader state, BlockingMode mode) {
        this(state, mode, MAX_KEY_COUNT);
    }

    public ChangedKeys(StoreReader state, BlockingMode mode, int maxKeyCount) {
        this.maxKeyCount = maxKeyCount;
        this.state = state;
        this.mode = mode;
    }

    public int getExaminedKeyCount() {
        return examinedKeyCount;
    }

    boolean isUnchanged(Read range) {
        if (range.rowCount() == Read.CHANGED) {
            return false;
        }
        Set<byte[]> keys = findKeys(range, range.validatedSeqno());
        return keys != null && keys.isEmpty();
    }

    /** Returns the keys in range that were written or deleted after afterSeqno, or null if the log cannot tell. */
    public @Nullable Set<byte[]> findKeys(Read range, long afterSeqno) {
        KeyRange readRange = new KeyRange(range.key(), Objects.requireNonNull(range.end()));
        return keysBySuffix
                .computeIfAbsent(new LogSuffix(TableWatches.getStorageId(range.key()), afterSeqno), this::readKeys)
                .filter(writes -> writes.ranges().stream().noneMatch(readRange::overlaps))
                .map(writes -> writes.keys().subSet(range.key(), range.end()))
                .orElse(null);
    }

    private Optional<TableWatches.LoggedWrites> readKeys(LogSuffix suffix) {
        TableWatches.LoggedWrites logged = TableWatches.readLog(
                state, suffix.storageId(), suffix.afterSeqno(), maxKeyCount - examinedKeyCount, mode);
        if (logged == null) {
            examinedKeyCount = MAX_KEY_COUNT;
            return Optional.empty();
        }
        examinedKeyCount += logged.entryCount();
        return Optional.of(logged);
    }
}
