package dev.ordo.changestream.recording;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.catalog.CatalogLookups;
import dev.ordo.sql.catalog.CatalogObject;
import dev.ordo.sql.catalog.CertificationKeys;
import dev.ordo.sql.catalog.Comment;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.SchemaChange;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.View;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The records of a schema change are derived from the publications of its snapshot. This makes it conflict with each concurrent change
 * of a publication that would give other records. The writers of existing tables have that conflict anyway.
 */
final class PublicationReads {
    private PublicationReads() {}

    static void addReads(RecordingTransaction transaction) {
        Catalog before = transaction.loadCommittedCatalog();
        Catalog after = transaction.loadCurrentCatalog();
        CatalogLookups lookups = transaction.usedCatalog.getCatalogLookups();
        boolean dependsOnAll = false;
        for (Write write : transaction.getResidentWrites()) {
            if (CatalogKeys.isObjectKey(write.key())) {
                int oid = CatalogKeys.decodeOid(write.key());
                CatalogObject oldObject = before.findObject(oid);
                CatalogObject newObject = after.findObject(oid);
                addMembershipKeys(oldObject, lookups);
                listNewAncestors(oldObject, newObject, after)
                        .forEach(ancestor -> addMembershipKeys(before.findObject(ancestor.oid()), lookups));
                dependsOnAll |= oldObject != null && newObject != null && mayAffectOtherTables(oldObject, newObject);
            }
        }
        if (dependsOnAll) {
            var _ = lookups.trackCatalog(before).getObjects(Publication.class);
        }
    }

    /** Adds the keys that are invalidated when a table joins or leaves a publication, also through an ancestor. */
    private static void addMembershipKeys(@Nullable CatalogObject object, CatalogLookups lookups) {
        if (object instanceof Table table) {
            lookups.addKey(CertificationKeys.ofWriteRules(table.storageId()));
        }
    }

    private static List<Table> listNewAncestors(
            @Nullable CatalogObject oldObject, @Nullable CatalogObject newObject, Catalog after) {
        return newObject instanceof Table table
                        && !(oldObject instanceof Table old && Objects.equals(old.partition(), table.partition()))
                ? Partitions.listPathToRoot(after, table)
                : List.of();
    }

    /** Returns whether the change may be a {@link Hazard} of a table whose own definition stays. */
    private static boolean mayAffectOtherTables(CatalogObject oldObject, CatalogObject newObject) {
        return switch (oldObject) {
            case Table _, Sequence _, Role _, Comment _, Publication _, SchemaChange _ -> false;
            case View view ->
                !view.query().equals(((View) newObject).query()) || !view.name().equals(((View) newObject).name());
            case Schema schema -> !schema.name().equals(((Schema) newObject).name());
            default -> true;
        };
    }
}
