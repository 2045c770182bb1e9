package dev.ordo.sql.system;

import static dev.ordo.sql.catalog.Catalog.DATABASE_NAME;
import static dev.ordo.sql.system.InformationSchemaObjects.addTableName;
import static dev.ordo.sql.system.InformationSchemaObjects.formatYesOrNo;

import dev.ordo.sql.ast.TableConstraint.Deferrability;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CheckConstraint;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.SystemRelation;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableMember;
import dev.ordo.sql.system.CatalogEntries.ConstraintEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** The views of information_schema that describe constraints. */
final class InformationSchemaConstraints {
    /** The column {@code columnId} of {@code table}, at the one-based {@code position} in a constraint. */
    private record ColumnUsage(ConstraintEntry constraint, Table table, int columnId, int position) {}

    private InformationSchemaConstraints() {}

    static List<SystemRelation> createAll() {
        return List.of(
                createTableConstraints(),
                createKeyColumnUsage(),
                createConstraintColumnUsage(),
                createReferentialConstraints(),
                createCheckConstraints());
    }

    private static <T> RelationBuilder<T> startView(
            int oid,
            String name,
            Function<Catalog, List<T>> itemSource,
            Function<T, ConstraintEntry> constraintGetter) {
        return RelationBuilder.inInformationSchema(oid, name, itemSource)
                .addConstants("constraint_catalog name", DATABASE_NAME)
                .add(
                        "constraint_schema name",
                        (catalog, item) -> CatalogEntries.getSchemaName(
                                catalog, constraintGetter.apply(item).table()))
                .add(
                        "constraint_name name",
                        item -> constraintGetter.apply(item).member().name());
    }

    private static List<ConstraintEntry> listConstraints(Catalog catalog, Class<? extends TableMember> kind) {
        return CatalogEntries.listConstraints(catalog).stream()
                .filter(entry -> kind.isInstance(entry.member()))
                .filter(entry -> !(entry.member() instanceof Index index && index.exclusion() != null))
                .toList();
    }

    private static SystemRelation createTableConstraints() {
        return addTableName(
                        startView(
                                13_010,
                                "table_constraints",
                                catalog -> listConstraints(catalog, TableMember.class),
                                entry -> entry),
                        ConstraintEntry::table)
                .add("constraint_type varchar", entry -> switch (entry.member()) {
                    case Index index -> DefinitionFormatter.formatKeyKind(index);
                    case CheckConstraint _ -> "CHECK";
                    case ForeignKey _ -> "FOREIGN KEY";
                })
                .add(
                        "is_deferrable varchar",
                        entry -> formatYesOrNo(entry.member().isDeferrable()))
                .add(
                        "initially_deferred varchar",
                        entry -> formatYesOrNo(entry.member().deferrability() == Deferrability.INITIALLY_DEFERRED))
                .addConstants("enforced varchar", "YES")
                .add(
                        "nulls_distinct varchar",
                        entry -> entry.member() instanceof Index index && index.kind() == Index.Kind.UNIQUE_CONSTRAINT
                                ? "YES"
                                : null)
                .build();
    }

    /** Lists the columns of each constraint; for a foreign key the referenced ones if {@code isReferenced}. */
    private static List<ColumnUsage> listUsages(Catalog catalog, boolean isReferenced) {
        List<ColumnUsage> usages = new ArrayList<>();
        for (ConstraintEntry entry : listConstraints(catalog, TableMember.class)) {
            Table table = entry.table();
            List<Integer> columnIds =
                    entry.getColumnIds(catalog).stream().filter(id -> id != 0).toList();
            if (isReferenced && entry.member() instanceof ForeignKey key) {
                table = catalog.getTable(key.referencedTableOid());
                columnIds = key.referencedColumnIds();
            }
            for (int index = 0; index < columnIds.size(); index++) {
                usages.add(new ColumnUsage(entry, table, columnIds.get(index), index + 1));
            }
        }
        return usages;
    }

    private static RelationBuilder<ColumnUsage> startUsageView(
            int oid, String name, Function<Catalog, List<ColumnUsage>> itemSource) {
        return addTableName(startView(oid, name, itemSource, ColumnUsage::constraint), ColumnUsage::table)
                .add(
                        "column_name name",
                        usage -> usage.table().getColumn(usage.columnId()).name());
    }

    private static SystemRelation createKeyColumnUsage() {
        return startUsageView(
                        13_011,
                        "key_column_usage",
                        catalog -> listUsages(catalog, false).stream()
                                .filter(usage -> !(usage.constraint().member() instanceof CheckConstraint))
                                .toList())
                .add("ordinal_position int4", ColumnUsage::position)
                .add(
                        "position_in_unique_constraint int4",
                        (catalog, usage) -> usage.constraint().member() instanceof ForeignKey key
                                ? getReferencedIndex(catalog, key)
                                                .getColumnIds()
                                                .indexOf(key.referencedColumnIds()
                                                        .get(usage.position() - 1))
                                        + 1
                                : null)
                .build();
    }

    private static SystemRelation createConstraintColumnUsage() {
        return startUsageView(13_012, "constraint_column_usage", catalog -> listUsages(catalog, true))
                .build();
    }

    private static Index getReferencedIndex(Catalog catalog, ForeignKey key) {
        return catalog.getTable(key.referencedTableOid()).getIndex(key.referencedIndexOid());
    }

    private static ForeignKey getForeignKey(ConstraintEntry entry) {
        return (ForeignKey) entry.member();
    }

    private static SystemRelation createReferentialConstraints() {
        return startView(
                        13_013,
                        "referential_constraints",
                        catalog -> listConstraints(catalog, ForeignKey.class),
                        entry -> entry)
                .addConstants("unique_constraint_catalog name", DATABASE_NAME)
                .add(
                        "unique_constraint_schema name",
                        (catalog, entry) -> CatalogEntries.getSchemaName(
                                catalog, catalog.getTable(getForeignKey(entry).referencedTableOid())))
                .add(
                        "unique_constraint_name name",
                        (catalog, entry) -> getReferencedIndex(catalog, getForeignKey(entry))
                                .name())
                .add("match_option varchar", entry -> getForeignKey(entry).matchFull() ? "FULL" : "NONE")
                .add(
                        "update_rule varchar",
                        entry -> DefinitionFormatter.formatAction(
                                getForeignKey(entry).onUpdate()))
                .add(
                        "delete_rule varchar",
                        entry -> DefinitionFormatter.formatAction(
                                getForeignKey(entry).onDelete()))
                .build();
    }

    private static SystemRelation createCheckConstraints() {
        return startView(
                        13_014,
                        "check_constraints",
                        catalog -> listConstraints(catalog, CheckConstraint.class),
                        entry -> entry)
                .add(
                        "check_clause varchar",
                        (catalog, entry) -> new DefinitionFormatter(catalog)
                                .formatConstraint(entry.table(), entry.member(), false)
                                .substring("CHECK ".length()))
                .build();
    }
}
