package dev.ordo.changestream.recording;

import dev.ordo.changestream.capture.CapturedTables;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.PublishedTable;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.parser.Identifiers;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Finds the tables that appear in a publication under a name that a subscriber may have for another table. */
final class TableNameHazards {
    private TableNameHazards() {}

    static void examineSchemaChange(
            CapturedTables oldTables, CapturedTables newTables, SchemaHistory history, Consumer<Hazard> listener) {
        Catalog oldCatalog = oldTables.getCatalog();
        Catalog newCatalog = newTables.getCatalog();
        for (Table old : oldCatalog.getObjects(Table.class)) {
            PublishedTable published = oldTables.findTable(old.oid());
            boolean keepsName = hasSameName(old, oldCatalog, newCatalog);
            Map<Integer, String> removed = Memberships.listAdditionalPublications(
                    published, oldCatalog, keepsName ? newTables.findTable(old.oid()) : null, newCatalog);
            if (!keepsName || !removed.isEmpty()) {
                history.addFormerTable(
                        Identifiers.quote(oldCatalog.getSchema(old.schemaOid()).name())
                                + '.'
                                + Identifiers.quote(old.name()),
                        old.oid(),
                        removed);
            }
        }
        for (PublishedTable table : newTables.listTables()) {
            int oid = table.table().oid();
            PublishedTable old = oldTables.findTable(oid);
            boolean isRenamed = old != null && !hasSameName(old.table(), oldCatalog, newCatalog);
            Map<Integer, String> added =
                    Memberships.listAdditionalPublications(table, newCatalog, isRenamed ? null : old, oldCatalog);
            if (added.isEmpty()) {
                continue;
            }
            SchemaHistory.FormerTables former = history.getFormerTables(table.formatName());
            int formerOid =
                    (old == null || isRenamed) && former.lastPublishedOid() != oid ? former.lastPublishedOid() : 0;
            for (SchemaHistory.FormerMember member : former.members()) {
                if (formerOid == 0 && member.tableOid() != oid && mayShareConsumer(member, added, table, newCatalog)) {
                    formerOid = member.tableOid();
                }
            }
            // A subscriber skips the changes of a table that it has, but has not subscribed to.
            if (formerOid != 0 || (isRenamed && former.lastOid() != 0 && former.lastOid() != oid)) {
                listener.accept(new Hazard(
                        table,
                        formerOid,
                        "Table %s has the former name of another table".formatted(table.formatName()),
                        Set.copyOf(added.values())));
            }
        }
    }

    /**
     * Returns whether a consumer of the added publications may have had member, and no stop since. It can have several publications, and
     * has had its stop if one of the others has table already.
     */
    private static boolean mayShareConsumer(
            SchemaHistory.FormerMember member, Map<Integer, String> added, PublishedTable table, Catalog catalog) {
        int oid = member.publicationOid();
        return oid == 0
                || added.containsKey(oid)
                || added.containsValue(member.publicationName())
                || (catalog.findObject(oid) != null
                        && !Memberships.listPublications(table, catalog).containsKey(oid));
    }

    private static boolean hasSameName(Table old, Catalog oldCatalog, Catalog newCatalog) {
        return newCatalog.findObject(old.oid()) instanceof Table table
                && table.name().equals(old.name())
                && newCatalog
                        .getSchema(table.schemaOid())
                        .name()
                        .equals(oldCatalog.getSchema(old.schemaOid()).name());
    }
}
