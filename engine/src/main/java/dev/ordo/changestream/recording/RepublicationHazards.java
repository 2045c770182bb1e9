package dev.ordo.changestream.recording;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.ordo.changestream.capture.CapturedTables;
import dev.ordo.changestream.recording.SchemaHistory.FormerPublication;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.PublishedTable;
import dev.ordo.sql.catalog.Table;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Finds the tables that return to a consumer's publications, and may have changed while they were in none of them. */
final class RepublicationHazards {
    private final SchemaHistory history;
    private final Consumer<Hazard> listener;

    /** The storage ids of the transaction's spilled writes, whose order is unknown. */
    private final Set<Integer> spilledStorageIds;

    /** By oid, the tables that have left a publication in this transaction, as they were at the first time. */
    private final Map<Integer, PublishedTable> removedTables = new HashMap<>();

    /** By table oid, those publications. */
    private final SetMultimap<Integer, FormerPublication> recentRemovals = HashMultimap.create();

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
                history.putFormerPublications(old.oid(), List.of());
                continue;
            }
            PublishedTable oldTable = oldTables.findTable(old.oid());
            PublishedTable newTable = newTables.findTable(old.oid());
            if (oldTable != null && newTable != null && oldTable.memberships().equals(newTable.memberships())) {
                continue;
            }
            // A consumer follows a publication by its name, so a rename is a removal and an addition.
            Map<Integer, String> oldNames = Memberships.listPublications(oldTable, oldCatalog);
            Map<Integer, String> newNames = Memberships.listPublications(newTable, newCatalog);
            oldNames.forEach((oid, name) -> {
                if (!name.equals(newNames.get(oid))) {
                    boolean keepsName = newCatalog.findObject(oid) instanceof Publication current
                            && current.name().equals(name);
                    recordRemoval(
                            requireNonNull(oldTable),
                            new FormerPublication(oid, name, keepsName ? List.of() : List.copyOf(newNames.keySet())));
                }
            });
            newNames.forEach((oid, name) -> {
                if (!name.equals(oldNames.get(oid))) {
                    examineAddition(requireNonNull(newTable), oid, name, oldNames.containsKey(oid), newCatalog);
                }
            });
        }
    }

    private void recordRemoval(PublishedTable table, FormerPublication publication) {
        int oid = table.table().oid();
        recentRemovals.put(oid, publication);
        if (removedTables.putIfAbsent(oid, table) == null) {
            unwrittenStorageIds.add(table.table().storageId());
        }
        List<FormerPublication> publications = history.getFormerPublications(oid);
        publications.add(publication);
        history.putFormerPublications(oid, publications);
    }

    private void examineAddition(
            PublishedTable table, int publicationOid, String name, boolean isRename, Catalog catalog) {
        int oid = table.table().oid();
        List<FormerPublication> publications = history.getFormerPublications(oid);
        boolean mayHaveGap = false;
        for (FormerPublication former : publications) {
            boolean hasSameName = former.name().equals(name);
            // A consumer gets the earlier changes of a renamed publication, and can have several publications.
            boolean isConcerned = isRename
                    ? hasSameName && !former.remainingOids().contains(publicationOid)
                    : hasSameName || (!former.isRename() && catalog.findObject(former.oid()) != null);
            mayHaveGap |= isConcerned && !(recentRemovals.containsEntry(oid, former) && isUnchangedSinceRemoval(table));
        }
        if (mayHaveGap) {
            listener.accept(new Hazard(
                    table,
                    oid,
                    "Table %s is published again, and may have changes that were not sent"
                            .formatted(table.formatName()),
                    Set.of(name)));
        }
        publications.removeIf(
                former -> former.name().equals(name) || (former.oid() == publicationOid && !former.isRename()));
        history.putFormerPublications(oid, publications);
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
