package dev.ordo.statemachine.lock;

import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.VersionedValue;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The sites that hold row locks and are outside the view. They keep the locks for a while, so that a short pause does not hand their rows to others. */
final class AbsentSites {
    private static final long GRACE_MILLIS = 3000;
    private static final byte[] VOTER_EXPIRY_KEY =
            SystemKeys.begin(SystemKeys.ROW_LOCKS).writeByte(0).toByteArray();

    private final StoreWriter writer;

    /** In ordered time. */
    private final SortedMap<Integer, Long> expiryMillisBySite = new TreeMap<>();

    /** By absent site and voter: the expiry on that voter's own clock. The ordered time stands still while a slow clock is needed for a majority. */
    private final Table<Integer, Integer, Long> voterExpiryMillis = TreeBasedTable.create();

    private final Supplier<Map<Integer, Long>> voterClocks;

    /** voterClocks supplies each voter's last clock by its id, or nothing below the cluster version that uses them. */
    AbsentSites(StoreWriter writer, Supplier<Map<Integer, Long>> voterClocks) {
        this.writer = writer;
        this.voterClocks = voterClocks;
        VersionedValue voterRow = writer.get(VOTER_EXPIRY_KEY, BlockingMode.BLOCKING);
        for (ByteReader in = new ByteReader(voterRow == null ? new byte[0] : voterRow.value()); in.hasRemaining(); ) {
            voterExpiryMillis.put(in.readByte(), in.readByte(), in.readVarLong());
        }
        VersionedValue row = writer.get(SystemKeys.ABSENT_LOCK_HOLDERS, BlockingMode.BLOCKING);
        for (ByteReader in = new ByteReader(row == null ? new byte[0] : row.value()); in.hasRemaining(); ) {
            expiryMillisBySite.put(in.readByte(), in.readVarLong());
        }
    }

    boolean containsSite(int siteId) {
        return expiryMillisBySite.containsKey(siteId);
    }

    void setSites(Set<Integer> siteIds, long nowMillis) {
        if (!expiryMillisBySite.keySet().equals(siteIds)) {
            expiryMillisBySite.keySet().retainAll(siteIds);
            for (int siteId : siteIds) {
                if (expiryMillisBySite.putIfAbsent(siteId, nowMillis + GRACE_MILLIS) == null) {
                    voterClocks
                            .get()
                            .forEach((voterId, clockMillis) ->
                                    voterExpiryMillis.put(siteId, voterId, clockMillis + GRACE_MILLIS));
                }
            }
            writeRow();
        }
    }

    /** Removes and returns the sites whose locks have expired. */
    Set<Integer> removeExpiredSites(long nowMillis) {
        Set<Integer> siteIds = Set.copyOf(Maps.filterEntries(
                        expiryMillisBySite,
                        expiry -> expiry.getValue() <= nowMillis || hasExpiredAtMajority(expiry.getKey()))
                .keySet());
        if (expiryMillisBySite.keySet().removeAll(siteIds)) {
            writeRow();
        }
        return siteIds;
    }

    private boolean hasExpiredAtMajority(int siteId) {
        Map<Integer, Long> expiries = voterExpiryMillis.row(siteId);
        Map<Integer, Long> clocks = voterClocks.get();
        long expiredCount = clocks.entrySet().stream()
                .filter(clock -> clock.getValue() >= expiries.getOrDefault(clock.getKey(), Long.MAX_VALUE))
                .count();
        return expiredCount > clocks.size() / 2;
    }

    private void writeVoterRow() {
        ByteWriter out = new ByteWriter();
        voterExpiryMillis.rowKeySet().retainAll(expiryMillisBySite.keySet());
        voterExpiryMillis
                .cellSet()
                .forEach(cell -> out.writeByte(cell.getRowKey())
                        .writeByte(cell.getColumnKey())
                        .writeVarLong(cell.getValue()));
        writer.put(VOTER_EXPIRY_KEY, out.toByteArray());
    }

    private void writeRow() {
        if (!voterExpiryMillis.isEmpty()) {
            writeVoterRow();
        }
        ByteWriter out = new ByteWriter();
        expiryMillisBySite.forEach(
                (siteId, expiryMillis) -> out.writeByte(siteId).writeVarLong(expiryMillis));
        writer.put(SystemKeys.ABSENT_LOCK_HOLDERS, out.toByteArray());
    }
}
