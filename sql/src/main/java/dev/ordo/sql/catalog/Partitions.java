package dev.ordo.sql.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Lookups in the hierarchy of partitioned tables. */
public final class Partitions {
    private Partitions() {}

    /** Returns the direct partitions of table, in oid order. */
    public static List<Table> listChildren(Catalog catalog, Table table) {
        return table.isPartitioned()
                ? catalog.objects.findAll(new ObjectIndex.ReferenceKey(Partition.class, table.oid(), 0), Table.class)
                : List.of();
    }

    /** Returns table and its partitions at all levels, each level before the next. */
    public static List<Table> listTree(Catalog catalog, Table table) {
        List<Table> tables = new ArrayList<>(List.of(table));
        for (int index = 0; index < tables.size(); index++) {
            tables.addAll(listChildren(catalog, tables.get(index)));
        }
        return tables;
    }

    /** Returns the tables that store the rows of table. */
    public static List<Table> listLeaves(Catalog catalog, Table table) {
        return listTree(catalog, table).stream()
                .filter(member -> !member.isPartitioned())
                .toList();
    }

    /** Returns table, its parent and so on. */
    public static List<Table> listPathToRoot(Catalog catalog, Table table) {
        List<Table> tables = new ArrayList<>(List.of(table));
        for (Partition partition = table.partition();
                partition != null;
                partition = tables.getLast().partition()) {
            tables.add(catalog.getTable(partition.parentOid()));
        }
        return tables;
    }

    /**
     * Returns the ancestors of table, after looking up all that decides which rows belong in it. A default partition takes the rows
     * that its siblings do not, so DDL that calls this conflicts with a concurrent change of those too.
     */
    public static List<Table> lookUpBounds(Catalog catalog, Table table) {
        List<Table> path = listPathToRoot(catalog, table);
        for (int index = 1; index < path.size(); index++) {
            if (getBound(path.get(index - 1)).isDefault()) {
                var _ = listChildren(catalog, path.get(index));
            }
        }
        return path.subList(1, path.size());
    }

    public static @Nullable Table findDefault(Catalog catalog, Table parent) {
        return listChildren(catalog, parent).stream()
                .filter(child -> getBound(child).isDefault())
                .findFirst()
                .orElse(null);
    }

    public static PartitionBound getBound(Table partition) {
        return Objects.requireNonNull(partition.partition()).bound();
    }

    /** Returns the oid of the parent's index, constraint or trigger from which that of table is inherited, or 0. */
    public static int findParentMemberOid(Table table, int memberOid) {
        return table.partition() == null
                ? 0
                : table.partition().parentMemberOids().getOrDefault(memberOid, 0);
    }

    /** Returns the oid of the member of ancestor from which that of table is inherited, or 0. */
    public static int findAncestorMemberOid(Catalog catalog, Table table, int memberOid, int ancestorOid) {
        if (table.oid() == ancestorOid || memberOid == 0) {
            return memberOid;
        }
        return findAncestorMemberOid(
                catalog,
                catalog.getTable(Objects.requireNonNull(table.partition()).parentOid()),
                findParentMemberOid(table, memberOid),
                ancestorOid);
    }

    /** Returns the index of table that is part of the valid index with indexOid of its ancestor. */
    public static Index getInheritedIndex(Catalog catalog, Table table, int ancestorOid, int indexOid) {
        return table.indexes().stream()
                .filter(index -> findAncestorMemberOid(catalog, table, index.oid(), ancestorOid) == indexOid)
                .findFirst()
                .orElseThrow();
    }

    /** Returns the foreign keys that refer to table or to an ancestor, without the copies that partitions inherit. */
    public static List<ForeignKey> listReferencingKeys(Catalog catalog, Table table) {
        return listPathToRoot(catalog, table).stream()
                .flatMap(ancestor -> catalog.getReferencingKeys(ancestor.oid()).stream())
                .filter(key -> findParentMemberOid(catalog.getTable(key.tableOid()), key.oid()) == 0)
                .toList();
    }

    /** Returns whether all tables in the hierarchy of table, which is one of before, are the same in after. */
    public static boolean isHierarchyUnchanged(Table table, Catalog before, Catalog after) {
        if (!table.isPartitioned() && table.partition() == null) {
            return true;
        }
        Table root = listPathToRoot(before, table).getLast();
        return after.findObject(root.oid()) instanceof Table newRoot
                && listTree(before, root).equals(listTree(after, newRoot))
                && listTree(before, root).stream()
                        .allMatch(member ->
                                before.getReferencingKeys(member.oid()).equals(after.getReferencingKeys(member.oid())));
    }

    /** Returns table with its columns in the order of those of other, which is in its hierarchy. */
    public static Table alignColumns(Table table, Table other) {
        List<Column> columns = other.columns().stream()
                .map(column -> table.getColumn(column.name()))
                .toList();
        return columns.equals(table.columns()) ? table : table.withColumns(columns);
    }
}
