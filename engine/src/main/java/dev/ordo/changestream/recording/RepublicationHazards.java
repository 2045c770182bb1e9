package dev.ordo.changestream.recording;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.ordo.changestream.capture.CapturedTables;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.PublishedTable;
import dev.ordo.sql.catalog.Table;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Finds the tables that return to a consumer's publications, and may have changed while they were in none of them. */
final class RepublicationHazards {
    private final SchemaHistory history;
    private final Consumer<Hazard> listener;

    /** The storage ids of the transaction's spilled writes, whose order is unknown. */
    private final Set<Integer> spilledStorageIds;

    /** By oid, the tables that have left a publication in this transaction, as they were at the first time. */
    private final Map<Integer, PublishedTable> removedTables = new HashMap<>();

    /** By table oid, the oids of those publications. */
    private final SetMultimap<Integer, Integer> removedPublicationOids = HashMultimap.create();

    /** The storage ids of those tables that have had no write since. */
    private final Set<Integer> unwrittenStorageIds = new HashSet<>();

    RepublicationHazards(SchemaHistory history, Set<Integer> spilledStorageIds, Consumer<Hazard> listener) {
        this.history = history;
        this.spilledStorageIds = spilledStorageIds;
        this.listener = listener;
    }

    void recordWrite(int storageId) {
        unwrittenStorageIds.remove(storageId);
    }

    void examineSchemaChange(CapturedTables oldTables, CapturedTables newTables) {
        Catalog oldCatalog = oldTables.getCatalog();
        Catalog newCatalog = newTables.getCatalog();
        for (Table old : oldCatalog.getObjects(Table.class)) {
            if (newCatalog.findObject(old.oid()) == null) {
                history.putFormerPublications(old.oid(), Map.of());
                continue;
            }
            PublishedTable oldTable = oldTables.findTable(old.oid());
            PublishedTable newTable = newTables.findTable(old.oid());
            Map<Integer, String> removed =
                    Memberships.listAdditionalPublications(oldTable, oldCatalog, newTable, newCatalog);
            if (oldTable != null && !removed.isEmpty()) {
                recordRemoval(oldTable, removed);
            }
            Map<Integer, String> added =
                    Memberships.listAdditionalPublications(newTable, newCatalog, oldTable, oldCatalog);
            if (newTable != null && !added.isEmpty()) {
                examineAddition(newTable, added, newCatalog);
            }
        }
    }

    private void recordRemoval(PublishedTable table, Map<Integer, String> namesByOid) {
        int oid = table.table().oid();
        Map<Integer, String> former = history.getFormerPublications(oid);
        removedPublicationOids.putAll(oid, namesByOid.keySet());
        if (removedTables.putIfAbsent(oid, table) == null) {
            unwrittenStorageIds.add(table.table().storageId());
        }
        former.putAll(namesByOid);
        history.putFormerPublications(oid, former);
    }

    private void examineAddition(PublishedTable table, Map<Integer, String> namesByOid, Catalog catalog) {
        int oid = table.table().oid();
        Map<Integer, String> former = history.getFormerPublications(oid);
        Set<String> publicationNames = new TreeSet<>();
        former.forEach((formerOid, formerName) -> {
            if (removedPublicationOids.containsEntry(oid, formerOid) && isUnchangedSinceRemoval(table)) {
                return;
            }
            // A consumer can have several publications, and follows each by its name.
            if (catalog.findObject(formerOid) != null) {
                publicationNames.addAll(namesByOid.values());
            } else if (namesByOid.containsValue(formerName)) {
                publicationNames.add(formerName);
            }
        });
        if (!publicationNames.isEmpty()) {
            listener.accept(new Hazard(
                    table,
                    oid,
                    "Table %s is published again, and may have changes that were not sent"
                            .formatted(table.formatName()),
                    publicationNames));
        }
        former.keySet().removeAll(namesByOid.keySet());
        former.values().removeAll(namesByOid.values());
        history.putFormerPublications(oid, former);
    }

    private boolean isUnchangedSinceRemoval(PublishedTable table) {
        PublishedTable removed = removedTables.get(table.table().oid());
        int storageId = table.table().storageId();
        return removed != null
                && describeRows(removed).equals(describeRows(table))
                && unwrittenStorageIds.contains(storageId)
                && !spilledStorageIds.contains(storageId);
    }

    private static List<?> describeRows(PublishedTable table) {
        return List.of(
                table.formatName(), table.table().storageId(), table.table().columns(), table.enums());
    }
}
