package dev.ordo.statemachine.certification;

import dev.ordo.bulk.KeyRange;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.statemachine.version.FormatVersions;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.VersionedValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Logs the written keys of the tables and indexes in which a transaction has read a large range, for a limited time. The
 * watches and their logs are stored rows, so a site that has just restarted or joined has them too.
 */
public final class TableWatches {
    private static final int FORMAT_VERSION = 1;
    private static final long DURATION_MILLIS = TimeUnit.MINUTES.toMillis(2);

    /** In a row of the log, it precedes the start and the end of a replaced range. No key is empty. */
    private static final byte[] RANGE_MARKER = {};

    /** What was written in a table or index: single keys, and ranges in which any key may have changed. */
    record LoggedWrites(NavigableSet<byte[]> keys, List<KeyRange> ranges, int entryCount) {}

    /** The log has every write after startSeqno. expiryMillis is in ordered time. */
    private record Watch(long startSeqno, long renewalSeqno, long expiryMillis) {
        static Watch decode(byte[] value) {
            ByteReader in = new ByteReader(value);
            FormatVersions.checkVersion("table watch", in.readByte(), FORMAT_VERSION);
            return new Watch(in.readVarLong(), in.readVarLong(), in.readVarLong());
        }

        byte[] encode() {
            return new ByteWriter()
                    .writeByte(FORMAT_VERSION)
                    .writeVarLong(startSeqno)
                    .writeVarLong(renewalSeqno)
                    .writeVarLong(expiryMillis)
                    .toByteArray();
        }

        boolean needsRenewal(long nowMillis) {
            return expiryMillis - nowMillis < DURATION_MILLIS / 2;
        }
    }

    private final StoreWriter writer;
    private final IntSupplier clusterVersion;
    private final Map<Integer, Watch> watchesByStorageId = new HashMap<>();
    private long entrySeqno;
    private int entryLogRowCount;

    public TableWatches(StoreWriter writer, IntSupplier clusterVersion) {
        this.clusterVersion = clusterVersion;
        this.writer = writer;
        byte[] prefix = SystemKeys.begin(SystemKeys.TABLE_WATCH).toByteArray();
        try (Cursor rows =
                writer.scan(prefix, SystemKeys.getEnd(SystemKeys.TABLE_WATCH), false, BlockingMode.BLOCKING)) {
            while (rows.next()) {
                ByteReader key = new ByteReader(rows.getKey());
                key.skip(prefix.length);
                watchesByStorageId.put(key.readVarInt(), Watch.decode(rows.getValue()));
            }
        }
    }

    /** Returns the id of the table or index that key belongs to, or -1. */
    public static int getStorageId(byte[] key) {
        return TableLayout.readStorageId(new ByteReader(key));
    }

    /** Returns whether a commit has to send a {@link dev.ordo.statemachine.message.Message.WatchTable} before it relies on the log of storageId. */
    public static boolean needsRequest(StoreReader state, int storageId, long orderedTimeMillis) {
        Watch watch = readWatch(state, storageId, BlockingMode.BLOCKING);
        return watch == null || watch.needsRenewal(orderedTimeMillis);
    }

    /** Returns the writes to storageId after afterSeqno, or null if they are unknown or exceed maxKeyCount. */
    static @Nullable LoggedWrites readLog(
            StoreReader state, int storageId, long afterSeqno, int maxKeyCount, BlockingMode mode) {
        Watch watch = readWatch(state, storageId, mode);
        if (watch == null || watch.startSeqno() > afterSeqno) {
            return null;
        }
        NavigableSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
        List<KeyRange> ranges = new ArrayList<>();
        int entryCount = 0;
        byte[] start = beginLogKey(storageId, afterSeqno + 1).toByteArray();
        try (Cursor rows =
                state.scan(start, beginLogKey(storageId, Long.MAX_VALUE).toByteArray(), false, mode)) {
            while (entryCount <= maxKeyCount && rows.next()) {
                for (ByteReader in = new ByteReader(rows.getValue()); in.hasRemaining(); entryCount++) {
                    byte[] key = in.readSizedBytes();
                    if (Arrays.equals(key, RANGE_MARKER)) {
                        ranges.add(new KeyRange(in.readSizedBytes(), in.readSizedBytes()));
                    } else {
                        keys.add(key);
                    }
                }
            }
        }
        return entryCount <= maxKeyCount ? new LoggedWrites(keys, ranges, entryCount) : null;
    }

    public void beginEntry(long seqno) {
        entrySeqno = seqno;
        entryLogRowCount = 0;
    }

    /** Starts a watch, or renews it and deletes its log up to the previous renewal. */
    public void watchTable(int storageId, long nowMillis) {
        Watch watch = watchesByStorageId.get(storageId);
        if (watch == null) {
            putWatch(storageId, new Watch(entrySeqno, entrySeqno, nowMillis + DURATION_MILLIS));
        } else if (watch.needsRenewal(nowMillis)) {
            deleteLog(storageId, watch.renewalSeqno());
            putWatch(storageId, new Watch(watch.renewalSeqno(), entrySeqno, nowMillis + DURATION_MILLIS));
        }
    }

    public void expireWatches(long nowMillis) {
        for (int storageId : new TreeSet<>(watchesByStorageId.keySet())) {
            if (Objects.requireNonNull(watchesByStorageId.get(storageId)).expiryMillis() <= nowMillis) {
                endWatch(storageId);
            }
        }
    }

    /** Must see every write that is applied to a table or index. */
    public void recordWrites(List<Write> writes) {
        if (watchesByStorageId.isEmpty()) {
            return;
        }
        Map<Integer, ByteWriter> keysByStorageId = new TreeMap<>();
        for (Write write : writes) {
            int storageId = getStorageId(write.key());
            if (!watchesByStorageId.containsKey(storageId)) {
                continue;
            }
            if (write.end() == null) {
                keysByStorageId
                        .computeIfAbsent(storageId, _ -> new ByteWriter())
                        .writeSizedBytes(write.key());
            } else if (clusterVersion.getAsInt() >= ClusterVersion.SECOND_CORRECTIONS) {
                keysByStorageId
                        .computeIfAbsent(storageId, _ -> new ByteWriter())
                        .writeSizedBytes(RANGE_MARKER)
                        .writeSizedBytes(write.key())
                        .writeSizedBytes(write.end());
            } else {
                keysByStorageId.remove(storageId);
                endWatch(storageId);
            }
        }
        keysByStorageId.forEach((storageId, keys) -> writer.put(
                beginLogKey(storageId, entrySeqno)
                        .writeVarInt(entryLogRowCount++)
                        .toByteArray(),
                keys.toByteArray()));
    }

    private void putWatch(int storageId, Watch watch) {
        watchesByStorageId.put(storageId, watch);
        writer.put(createWatchKey(storageId), watch.encode());
    }

    private void endWatch(int storageId) {
        watchesByStorageId.remove(storageId);
        writer.delete(createWatchKey(storageId));
        deleteLog(storageId, entrySeqno);
    }

    private void deleteLog(int storageId, long lastSeqno) {
        byte[] start = beginLogKey(storageId, 0).toByteArray();
        byte[] end = beginLogKey(storageId, lastSeqno + 1).toByteArray();
        try (Cursor rows = writer.scan(start, end, false, BlockingMode.BLOCKING)) {
            if (!rows.next()) {
                return; // Each range deletion slows reads slightly.
            }
        }
        writer.deleteRange(start, end);
    }

    private static @Nullable Watch readWatch(StoreReader state, int storageId, BlockingMode mode) {
        VersionedValue row = state.get(createWatchKey(storageId), mode);
        return row == null ? null : Watch.decode(row.value());
    }

    private static byte[] createWatchKey(int storageId) {
        return SystemKeys.begin(SystemKeys.TABLE_WATCH).writeVarInt(storageId).toByteArray();
    }

    private static ByteWriter beginLogKey(int storageId, long seqno) {
        return SystemKeys.begin(SystemKeys.CHANGE_LOG).writeVarInt(storageId).writeLong(seqno);
    }
}
