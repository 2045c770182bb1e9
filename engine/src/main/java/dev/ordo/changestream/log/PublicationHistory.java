package dev.ordo.changestream.log;

import com.google.common.collect.Iterables;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.StoreWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The former names of publications, by which the definitions of the {@link StreamLog} refer to them. They are stored
 * among those definitions under table oid 0, and so are deleted with the changes that they apply to.
 */
public final class PublicationHistory {
    /** The name of a publication before its creation. */
    private static final String NO_NAME = "";

    private PublicationHistory() {}

    /** Records the names that the transaction at transactionStart changes from oldCatalog to newCatalog. */
    static void recordChanges(StoreWriter writer, Catalog oldCatalog, Catalog newCatalog, long transactionStart) {
        for (Publication publication :
                Iterables.concat(oldCatalog.getObjects(Publication.class), newCatalog.getObjects(Publication.class))) {
            String oldName = getName(oldCatalog, publication.oid());
            byte[] key = createKey(publication.oid(), transactionStart);
            if (!oldName.equals(getName(newCatalog, publication.oid()))
                    && writer.get(key, BlockingMode.BLOCKING) == null) {
                writer.put(
                        key,
                        new ByteWriter()
                                .writeInt(publication.oid())
                                .writeLong(transactionStart)
                                .writeString(oldName)
                                .toByteArray());
            }
        }
    }

    /**
     * Returns what the publications with currentNames in catalog were called after the transaction at transactionStart.
     * As in PostgreSQL, a name that another publication had at that time selects that one.
     *
     * @param knownNamesByOid the names at a change within that transaction, which take precedence
     */
    public static List<String> resolveNames(
            StoreReader state,
            Catalog catalog,
            List<String> currentNames,
            long transactionStart,
            Map<Integer, String> knownNamesByOid) {
        Map<Integer, String> formerNamesByOid = new HashMap<>(knownNamesByOid);
        try (Cursor rows = state.scan(createKey(0, 0), StreamLog.createTableKey(1, 0), false, BlockingMode.BLOCKING)) {
            while (rows.next()) {
                ByteReader in = new ByteReader(rows.getValue());
                int oid = in.readInt();
                if (transactionStart < in.readLong()) {
                    formerNamesByOid.putIfAbsent(oid, in.readString());
                }
            }
        }
        // A namesake may have been dropped below the cluster version that records names.
        formerNamesByOid.values().removeIf(NO_NAME::equals);
        return currentNames.stream()
                .map(name -> formerNamesByOid.containsValue(name)
                        ? name
                        : formerNamesByOid.getOrDefault(
                                Publication.getByName(catalog, name).oid(), name))
                .toList();
    }

    private static String getName(Catalog catalog, int oid) {
        return catalog.findObject(oid) instanceof Publication publication ? publication.name() : NO_NAME;
    }

    private static byte[] createKey(int publicationOid, long validityEnd) {
        return SystemKeys.begin(SystemKeys.STREAM_TABLE)
                .writeInt(0)
                .writeInt(publicationOid)
                .writeLong(validityEnd)
                .toByteArray();
    }
}
