package dev.ordo.changestream.recording;

import dev.ordo.changestream.capture.CapturedTables;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.PublishedTable;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.parser.Identifiers;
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
            boolean wasPublished = oldTables.findTable(old.oid()) != null;
            if (!hasSameName(old, oldCatalog, newCatalog) || (wasPublished && newTables.findTable(old.oid()) == null)) {
                history.addFormerTable(
                        Identifiers.quote(oldCatalog.getSchema(old.schemaOid()).name())
                                + '.'
                                + Identifiers.quote(old.name()),
                        old.oid(),
                        wasPublished);
            }
        }
        for (PublishedTable table : newTables.listTables()) {
            int oid = table.table().oid();
            PublishedTable old = oldTables.findTable(oid);
            boolean isRenamed = old != null && !hasSameName(old.table(), oldCatalog, newCatalog);
            Set<String> publicationNames = isRenamed
                    ? Memberships.listPublicationNames(table)
                    : Set.copyOf(Memberships.listAdditionalPublications(table, newCatalog, old, oldCatalog)
                            .values());
            if (publicationNames.isEmpty()) {
                continue;
            }
            SchemaHistory.FormerTables former = history.getFormerTables(table.formatName());
            int formerOid = former.findOtherPublishedOid(oid);
            // A subscriber skips the changes of a table that it has, but has not subscribed to.
            if (formerOid != 0 || (isRenamed && former.lastOid() != 0 && former.lastOid() != oid)) {
                listener.accept(new Hazard(
                        table,
                        formerOid,
                        "Table %s has the former name of another table".formatted(table.formatName()),
                        publicationNames));
            }
        }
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
