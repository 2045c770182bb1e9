package dev.ordo.transaction.lock;

import com.google.common.collect.Multimaps;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.sql.lock.RowLockMode;
import dev.ordo.statemachine.lock.LockKeys;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Predicate;

/** Row locks in the order of their first use, with one mode for each row. Beyond the size of one message, a lock on the table replaces those on its rows. */
final class RowLockSet {
    static final int MAX_ROW_COUNT = 20_000;
    static final int MAX_KEY_BYTES = 512 << 10;

    private final LinkedHashMap<ByteBuffer, RowLock> locksByKey = new LinkedHashMap<>();
    private long keyByteCount;
    private boolean hasTableLock;

    /** A filter on the keys' last bytes, which spares most rows of a scan the hash. */
    private long lastByteMask;

    RowLockSet() {}

    RowLockSet(List<RowLock> locks) {
        locks.forEach(this::addLock);
    }

    boolean isEmpty() {
        return locksByKey.isEmpty();
    }

    List<RowLock> listLocks() {
        return List.copyOf(locksByKey.values());
    }

    /** Returns whether it has a lock on the row, or on its table, that is at least as strong as lock. */
    boolean covers(RowLock lock) {
        if (!hasTableLock && (lastByteMask & getLastByteBit(lock)) == 0) {
            return false;
        }
        return covers(lock.key(), lock.mode())
                || (hasTableLock && covers(LockKeys.getTableKey(lock.key()), lock.mode()));
    }

    private boolean covers(byte[] key, RowLockMode mode) {
        RowLock known = locksByKey.get(ByteBuffer.wrap(key));
        return known != null && known.mode().covers(mode);
    }

    private static long getLastByteBit(RowLock lock) {
        return 1L << (lock.key()[lock.key().length - 1] & (Long.SIZE - 1));
    }

    /** As that of a stream, which is too slow for each row of a scan. */
    static boolean allMatch(List<RowLock> locks, Predicate<RowLock> condition) {
        for (int index = 0; index < locks.size(); index++) {
            if (!condition.test(locks.get(index))) {
                return false;
            }
        }
        return true;
    }

    void addLock(RowLock lock) {
        lastByteMask |= getLastByteBit(lock);
        RowLock known = locksByKey.putIfAbsent(ByteBuffer.wrap(lock.key()), lock);
        if (known != null) {
            locksByKey.put(
                    ByteBuffer.wrap(lock.key()),
                    new RowLock(lock.key(), known.mode().combineWith(lock.mode())));
        } else {
            keyByteCount += lock.key().length;
            hasTableLock |= LockKeys.isTableKey(lock.key());
        }
    }

    /** As {@link #addLock}, but it escalates the table with the most rows while the set is too large. */
    void addOrEscalate(RowLock lock) {
        if (!covers(lock)) {
            addLock(lock);
        }
        if (locksByKey.size() > MAX_ROW_COUNT || keyByteCount > MAX_KEY_BYTES) {
            List<RowLock> rows = Collections.max(
                            Multimaps.index(
                                            locksByKey.values(),
                                            row -> ByteBuffer.wrap(LockKeys.getTableKey(row.key())))
                                    .asMap()
                                    .values(),
                            Comparator.comparingInt(Collection::size))
                    .stream()
                    .toList();
            for (RowLock row : rows) {
                locksByKey.remove(ByteBuffer.wrap(row.key()));
                keyByteCount -= row.key().length;
            }
            rows.forEach(row -> addLock(new RowLock(LockKeys.getTableKey(row.key()), row.mode())));
        }
    }
}
