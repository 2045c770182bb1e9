package dev.ordo.statemachine.catalog;

import com.google.common.collect.Iterables;
import dev.ordo.sql.catalog.CertificationKeys;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.statemachine.message.CatalogSection;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.version.FormatVersions;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.StoreWriter;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The {@link CertificationKeys} that recent schema changes have invalidated. It is stored, so that all sites decide alike. */
public final class CatalogLog {
    private static final int FORMAT_VERSION = 1;
    private static final int MAX_KEY_COUNT = 50_000;
    private static final int CHANGE_ROW = 1;

    private record Change(long seqno, Set<Long> keys) {
        static Change decode(byte[] value) {
            ByteReader in = new ByteReader(value);
            FormatVersions.checkVersion("catalog log", in.readByte(), FORMAT_VERSION);
            return new Change(in.readVarLong(), CatalogSection.decodeKeys(in));
        }
    }

    private final StoreWriter writer;
    private final ArrayDeque<Change> changes = new ArrayDeque<>();
    private final Map<Long, Long> lastSeqnosByKey = new ConcurrentHashMap<>();
    private int keyCount;
    private volatile long lastSeqno;

    CatalogLog(StoreWriter writer) {
        this.writer = writer;
        try (Cursor rows = writer.scan(createKey(0), createKey(Long.MAX_VALUE), false, BlockingMode.BLOCKING)) {
            while (rows.next()) {
                addChange(Change.decode(rows.getValue()));
            }
        }
    }

    /** Returns whether state has the catalog of the snapshot of commit, or at least all parts of it that commit lists. */
    public static boolean areDependenciesUnchanged(StoreReader state, Message.Commit commit, BlockingMode mode) {
        if (Read.isCatalogUnchanged(state, commit.snapshotSeqno(), mode)) {
            return true;
        }
        CatalogSection section = CatalogSection.findIn(commit);
        try (Cursor rows = state.scan(createKey(commit.snapshotSeqno() + 1), createKey(Long.MAX_VALUE), false, mode)) {
            while (section != null && rows.next()) {
                Set<Long> keys = Change.decode(rows.getValue()).keys;
                if (keys.contains(CertificationKeys.GLOBAL) || !Collections.disjoint(keys, section.readKeys())) {
                    return false;
                }
            }
        }
        return section != null;
    }

    /** Returns the seqno of the last logged change, which may be unpublished, or 0. Thread-safe. */
    public long getLastSeqno() {
        return lastSeqno;
    }

    /** Returns whether a change after seqno has invalidated one of keys. Thread-safe. */
    public boolean hasInvalidated(Iterable<Long> keys, long seqno) {
        return Iterables.any(keys, key -> hasInvalidated(key, seqno))
                || hasInvalidated(CertificationKeys.GLOBAL, seqno);
    }

    boolean hasInvalidated(long key, long seqno) {
        return lastSeqnosByKey.getOrDefault(key, 0L) > seqno;
    }

    void appendChange(long seqno, Set<Long> keys) {
        Set<Long> entryKeys = new HashSet<>(keys);
        if (seqno == lastSeqno) {
            keyCount -= changes.getLast().keys.size();
            entryKeys.addAll(changes.removeLast().keys);
        }
        addChange(new Change(seqno, entryKeys));
        storeChange(changes.getLast());
        if (keyCount > MAX_KEY_COUNT) {
            truncate();
        }
    }

    /** Replaces the oldest changes by one that invalidates everything. */
    private void truncate() {
        long seqno = 0;
        while (keyCount >= MAX_KEY_COUNT) {
            Change oldest = changes.removeFirst();
            seqno = oldest.seqno;
            lastSeqnosByKey.merge(CertificationKeys.GLOBAL, seqno, Math::max);
            for (long key : oldest.keys) {
                if (key != CertificationKeys.GLOBAL) {
                    lastSeqnosByKey.remove(key, seqno);
                }
            }
            keyCount -= oldest.keys.size();
            writer.delete(createKey(seqno));
        }
        changes.addFirst(new Change(seqno, Set.of(CertificationKeys.GLOBAL)));
        keyCount++;
        storeChange(changes.getFirst());
    }

    private void addChange(Change change) {
        changes.addLast(change);
        keyCount += change.keys.size();
        change.keys.forEach(key -> lastSeqnosByKey.put(key, change.seqno));
        lastSeqno = change.seqno;
    }

    private void storeChange(Change change) {
        ByteWriter out = new ByteWriter().writeByte(FORMAT_VERSION).writeVarLong(change.seqno);
        writer.put(
                createKey(change.seqno),
                CatalogSection.encodeKeys(change.keys, out).toByteArray());
    }

    private static byte[] createKey(long seqno) {
        return SystemKeys.begin(SystemKeys.CATALOG_LOG)
                .writeByte(CHANGE_ROW)
                .writeLong(seqno)
                .toByteArray();
    }
}
