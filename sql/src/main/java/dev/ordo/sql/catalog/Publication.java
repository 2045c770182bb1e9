package dev.ordo.sql.catalog;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A set of tables whose changes the change stream carries.
 *
 * @param tableOids empty if it has all tables
 */
public record Publication(
        int oid, String name, int ownerOid, boolean hasAllTables, List<Integer> tableOids, List<Operation> operations)
        implements CatalogObject {

    /** A kind of change. */
    public enum Operation {
        INSERT,
        UPDATE,
        DELETE,
        TRUNCATE
    }

    public static @Nullable Publication findByName(Catalog catalog, String name) {
        return catalog.objects.find(new ObjectIndex.NameKey(Publication.class, 0, name), Publication.class);
    }

    /** Returns the publication called name, or throws 42704. */
    public static Publication getByName(Catalog catalog, String name) {
        Publication publication = findByName(catalog, name);
        if (publication == null) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, "publication \"%s\" does not exist".formatted(name));
        }
        return publication;
    }

    public static List<Publication> listByTable(Catalog catalog, int tableOid) {
        return catalog.getObjects(Publication.class).stream()
                .filter(publication ->
                        (publication.hasAllTables && Materialization.find(catalog.findObject(tableOid)) == null)
                                || publication.tableOids.contains(tableOid)
                                || (catalog.findObject(tableOid) instanceof Table table
                                        && Partitions.listPathToRoot(catalog, table).stream()
                                                .anyMatch(ancestor -> publication.tableOids.contains(ancestor.oid()))))
                .toList();
    }

    /** Returns the tables whose changes it carries. A partitioned table stands for its partitions. */
    public List<Table> listTables(Catalog catalog) {
        return hasAllTables
                ? catalog.getObjects(Table.class).stream()
                        .filter(table -> !table.isPartitioned() && table.materialization() == null)
                        .toList()
                : tableOids.stream()
                        .flatMap(oid -> Partitions.listLeaves(catalog, catalog.getTable(oid)).stream())
                        .distinct()
                        .toList();
    }

    public Publication withNameAndOwner(String newName, int newOwnerOid) {
        return new Publication(oid, newName, newOwnerOid, hasAllTables, tableOids, operations);
    }

    public Publication withContent(Collection<Integer> newTableOids, List<Operation> newOperations) {
        return new Publication(oid, name, ownerOid, hasAllTables, List.copyOf(newTableOids), newOperations);
    }
}
