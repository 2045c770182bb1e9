package dev.ordo.statemachine.lock;

import com.google.common.collect.Maps;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.VersionedValue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** The sites that hold row locks and are outside the view. They keep the locks for a while, so that a short pause does not hand their rows to others. */
final class AbsentSites {
    private static final long GRACE_MILLIS = 3000;

    private final StoreWriter writer;

    /** In ordered time. */
    private final SortedMap<Integer, Long> expiryMillisBySite = new TreeMap<>();

    AbsentSites(StoreWriter writer) {
        this.writer = writer;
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
            siteIds.forEach(siteId -> expiryMillisBySite.putIfAbsent(siteId, nowMillis + GRACE_MILLIS));
            writeRow();
        }
    }

    /** Removes and returns the sites whose locks have expired. */
    Set<Integer> removeExpiredSites(long nowMillis) {
        Set<Integer> siteIds =
                Set.copyOf(Maps.filterValues(expiryMillisBySite, expiryMillis -> expiryMillis <= nowMillis)
                        .keySet());
        if (expiryMillisBySite.keySet().removeAll(siteIds)) {
            writeRow();
        }
        return siteIds;
    }

    private void writeRow() {
        ByteWriter out = new ByteWriter();
        expiryMillisBySite.forEach(
                (siteId, expiryMillis) -> out.writeByte(siteId).writeVarLong(expiryMillis));
        writer.put(SystemKeys.ABSENT_LOCK_HOLDERS, out.toByteArray());
    }
}
