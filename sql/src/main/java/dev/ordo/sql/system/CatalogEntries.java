package dev.ordo.sql.system;

import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundTrees;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CheckConstraint;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.Grant;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableIndex;
import dev.ordo.sql.catalog.TableMember;
import dev.ordo.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Flattens the parts of catalog objects into the items that system relations list. */
final class CatalogEntries {
    /** A column of a relation. */
    record ColumnEntry(Relation relation, Column column) {
        SqlType getType() {
            return column.type();
        }
    }

    /** A constraint of a table. */
    record ConstraintEntry(Table table, TableMember member) {
        int findParentOid() {
            return Partitions.findParentMemberOid(table, member.oid());
        }

        /** A reference to the whole row has the id 0. */
        List<Integer> getColumnIds(Catalog catalog) {
            return switch (member) {
                case Index index -> index.getColumnIds();
                case ForeignKey key -> key.columnIds();
                case CheckConstraint check ->
                    BoundTrees.findAll(check.condition().decode(catalog), BoundExpression.class).stream()
                            .<Integer>mapMulti((node, ids) -> {
                                if (node instanceof BoundExpression.ColumnReference column) {
                                    ids.accept(column.columnId());
                                } else if (node instanceof BoundExpression.WholeRow) {
                                    ids.accept(0);
                                }
                            })
                            .distinct()
                            .toList();
            };
        }
    }

    private CatalogEntries() {}

    static List<TableIndex> listIndexes(Catalog catalog) {

        return catalog.getObjects(Table.class).stream()
                .flatMap(table -> table.indexes().stream().map(index -> new TableIndex(table, index)))
                .toList();
    }

    static List<ColumnEntry> listColumns(List<? extends Relation> relations) {
        return relations.stream()
                .flatMap(relation -> relation.columns().stream().map(column -> new ColumnEntry(relation, column)))
                .toList();
    }

    static List<ConstraintEntry> listConstraints(Catalog catalog) {

        return catalog.getObjects(Table.class).stream()
                .flatMap(table -> table.getConstraints().stream().map(member -> new ConstraintEntry(table, member)))
                .toList();
    }

    /** Returns the keys of an index as the columns that pg_attribute shows. */
    static List<Column> listKeyColumns(Catalog catalog, TableIndex entry) {
        List<Column> columns = new ArrayList<>();
        for (Index.Key key : entry.index().getDeclaredKeys()) {
            String name = key.columnId() != 0
                    ? entry.table().getColumn(key.columnId()).name()
                    : Index.getKeyName(Objects.requireNonNull(key.expression()), catalog);
            columns.add(Column.of(columns.size() + 1, name, key.type()));
        }
        return columns;
    }

    /** Returns the owner's implicit {@code ownerPrivileges}, then {@code grants}. */
    static List<Grant> listGrants(int ownerOid, List<Privilege> ownerPrivileges, List<Grant> grants) {
        return Stream.concat(ownerPrivileges.stream().map(privilege -> new Grant(ownerOid, privilege)), grants.stream())
                .distinct()
                .toList();
    }

    static String getSchemaName(Catalog catalog, SchemaObject object) {
        return catalog.getSchema(object.schemaOid()).name();
    }

    static String getOwnerName(Catalog catalog, SchemaObject object) {
        return catalog.getRole(object.header().ownerOid()).name();
    }

    static int getCollationOid(SqlType type) {
        return type.scalarType().category() == 'S' ? SystemOids.DEFAULT_COLLATION : 0;
    }
}
