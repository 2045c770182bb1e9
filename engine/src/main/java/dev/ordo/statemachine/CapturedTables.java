package dev.ordo.statemachine;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.PublishedTable;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.executor.TableLayout;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.ReadMode;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.VersionedValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The tables whose changes go to the {@link StreamLog}, under one catalog. Immutable. */
public final class CapturedTables {
    /** The search of more reads would cost more than reading the row. */
    private static final int MAX_SEARCHED_READ_COUNT = 64;

    /** needsOldRow is false if a row's key holds its replica identity. */
    record Entry(PublishedTable published, boolean needsOldRow) {
        int getOid() {
            return published.table().oid();
        }

        /** Returns the one of validReads that tells all that the stream needs of the row at key, or null. */
        @Nullable
        Read findSufficientRead(byte[] key, List<Read> validReads) {
            if (!needsOldRow && validReads.size() <= MAX_SEARCHED_READ_COUNT) {
                for (Read read : validReads) {
                    if (read.isPointRead() && Arrays.equals(read.key(), key)) {
                        return read;
                    }
                }
            }
            return null;
        }
    }

    private final Catalog catalog;
    private final Map<Integer, Entry> entriesByStorageId = new HashMap<>();
    final Map<Integer, PublishedTable> tablesByOid = new TreeMap<>();

    CapturedTables(Catalog catalog) {
        this.catalog = catalog;
        for (PublishedTable published : PublishedTable.listAll(catalog)) {
            Table table = published.table();
            Index identity = table.findIdentityIndex();
            boolean isIdentityInKey = identity != null
                    && table.isClustered(identity)
                    && identity.keys().stream().allMatch(key -> KeyCodec.isLossless(key.type()));
            entriesByStorageId.put(table.storageId(), new Entry(published, !isIdentityInKey));
            tablesByOid.put(table.oid(), published);
        }
    }

    /** Returns null unless write changes one row of a captured table. */
    @Nullable
    Entry findEntry(Write write) {
        return write.end() == null ? entriesByStorageId.get(TableWatches.getStorageId(write.key())) : null;
    }

    /** Returns about how many bytes write adds to the stream, if it is applied to state. */
    public long estimateBytes(Write write, StoreReader state) {
        Entry entry = findEntry(write);
        VersionedValue oldRow = entry != null && entry.needsOldRow ? state.get(write.key(), ReadMode.BLOCKING) : null;
        return entry == null ? 0 : write.getByteCount() + (oldRow == null ? 0L : oldRow.value().length);
    }

    /** Returns the keys of the rows that capturing commit will read, if it is certified. */
    List<byte[]> listReadKeys(Message.Commit commit) {
        List<byte[]> keys = new ArrayList<>();
        for (Step step : commit.steps()) {
            for (Write write : step.writes()) {
                Entry entry = findEntry(write);
                if (entry != null && entry.findSufficientRead(write.key(), step.reads()) == null) {
                    keys.add(write.key());
                }
            }
        }
        return keys;
    }

    /** Returns the tables whose rows are stored differently than under previous, after a TRUNCATE or a rewrite. */
    Set<Integer> findReplacedTables(CapturedTables previous) {
        Set<Integer> oids = new TreeSet<>();
        tablesByOid.forEach((oid, published) -> {
            if (previous.catalog.findObject(oid) instanceof Table old
                    && (old.storageId() != published.table().storageId()
                            || (old.findClusteredIndex() == null)
                                    != (published.table().findClusteredIndex() == null))) {
                oids.add(oid);
            }
        });
        return oids;
    }

    /** Adds the empty tables that refer to those of oids. TRUNCATE skips them, but a subscriber must name them. */
    List<Integer> addEmptyReferencingTables(Set<Integer> oids, StoreReader state) {
        List<Integer> allOids = new ArrayList<>(oids);
        for (int index = 0; index < allOids.size(); index++) {
            for (ForeignKey key : catalog.getReferencingKeys(allOids.get(index))) {
                if (tablesByOid.containsKey(key.tableOid()) && !allOids.contains(key.tableOid())) {
                    byte[] prefix = TableLayout.encodePrefix(
                            catalog.getTable(key.tableOid()).storageId());
                    try (Cursor rows = state.scan(prefix, KeyCodec.getPrefixEnd(prefix), false, ReadMode.BLOCKING)) {
                        if (!rows.next()) {
                            allOids.add(key.tableOid());
                        }
                    }
                }
            }
        }
        return allOids;
    }
}
