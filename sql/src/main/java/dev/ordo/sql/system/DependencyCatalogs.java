package dev.ordo.sql.system;

import static dev.ordo.sql.system.RelationBuilder.inPgCatalog;

import dev.ordo.sql.bound.Dependency;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Materialization;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Policy;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.RowSecurity;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.SystemRelation;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableIndex;
import dev.ordo.sql.catalog.Trigger;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.system.CatalogEntries.ColumnEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** pg_attrdef, pg_rewrite, and the part of pg_depend by which clients find serial columns and pg_dump orders a dump. */
final class DependencyCatalogs {
    /** Defaults have no oid in the catalog, so they are numbered from here within each version. */
    private static final int FIRST_DEFAULT_OID = 2_000_000_000;

    private record DefaultEntry(int oid, ColumnEntry owner, StoredTree expression) {}

    private record DependencyRow(int classOid, long oid, int referencedOid, int referencedColumnId, char kind) {
        /** A key constraint has the oid of its index. */
        boolean refersToConstraint(Catalog catalog) {
            TableIndex found = catalog.findIndex(referencedOid);
            return found != null
                    && found.index().isConstraint()
                    && (classOid == SystemOids.PG_REWRITE
                            || classOid == SystemOids.PG_PROC
                            || kind == 'i'
                            || (classOid == SystemOids.PG_CONSTRAINT && kind == 'P'));
        }
    }

    private DependencyCatalogs() {}

    static List<SystemRelation> createAll() {
        return List.of(createAttrdef(), createRewrite(), createDepend());
    }

    private static List<DefaultEntry> listDefaults(Catalog catalog) {
        List<DefaultEntry> entries = new ArrayList<>();
        for (ColumnEntry owner : CatalogEntries.listColumns(catalog.getObjects(Table.class))) {
            StoredTree expression = DefinitionFormatter.findDefault(catalog, owner.column());
            if (expression != null) {
                entries.add(new DefaultEntry(FIRST_DEFAULT_OID + entries.size(), owner, expression));
            }
        }
        return entries;
    }

    private static SystemRelation createAttrdef() {
        return inPgCatalog(SystemOids.PG_ATTRDEF, "pg_attrdef", DependencyCatalogs::listDefaults)
                .add("oid oid", DefaultEntry::oid)
                .add("adrelid oid", entry -> entry.owner().relation().oid())
                .add("adnum int2", entry -> entry.owner().column().id())
                .add(
                        "adbin pg_node_tree",
                        entry -> TreeReference.format(
                                TreeReference.Kind.DEFAULT,
                                entry.owner().relation(),
                                entry.owner().column().id()))
                .build();
    }

    /** The rule of each view has the view's oid. pg_dump defers the rule of a view that needs a primary key. */
    private static SystemRelation createRewrite() {
        return inPgCatalog(
                        SystemOids.PG_REWRITE,
                        "pg_rewrite",
                        catalog -> catalog.getObjects(Relation.class).stream()
                                .flatMap(relation -> Stream.ofNullable(Materialization.findDefinition(relation)))
                                .toList())
                .add("oid oid", view -> view.oid())
                .addConstants("rulename name", "_RETURN")
                .add("ev_class oid", view -> view.oid())
                .addConstants("ev_type char", '1')
                .addConstants("ev_enabled char", 'O')
                .addConstants("is_instead bool", true)
                .build();
    }

    private static List<DependencyRow> listDependencies(Catalog catalog) {
        List<DependencyRow> dependencies = new ArrayList<>();
        for (SchemaObject object : catalog.getObjects(SchemaObject.class)) {
            if (object instanceof Sequence sequence && sequence.ownerTableOid() != 0) {
                char kind = catalog.isIdentitySequence(sequence) ? 'i' : 'a';
                dependencies.add(new DependencyRow(
                        SystemOids.PG_CLASS, object.oid(), sequence.ownerTableOid(), sequence.ownerColumnId(), kind));
            } else if (object instanceof Routine routine) {
                IntStream.concat(
                                IntStream.of(routine.returnRelationOid()),
                                routine.parameters().stream().mapToInt(Routine.Parameter::relationOid))
                        .filter(oid -> oid != 0)
                        .distinct()
                        .forEach(oid ->
                                dependencies.add(new DependencyRow(SystemOids.PG_PROC, object.oid(), oid, 0, 'n')));
                addTreeDependencies(SystemOids.PG_PROC, routine.oid(), routine.listTrees(), dependencies);
            } else if (object instanceof Table table) {
                addMemberDependencies(catalog, table, dependencies);
                addPartitionDependencies(table, dependencies);
                if (table.materialization() != null) {
                    // pg_dump starts from this row when it orders the refreshes.
                    dependencies.add(new DependencyRow(SystemOids.PG_CLASS, table.oid(), table.schemaOid(), 0, 'n'));
                }
                for (Policy policy : RowSecurity.of(table).policies()) {
                    dependencies.add(new DependencyRow(PolicyCatalogs.PG_POLICY, policy.oid(), table.oid(), 0, 'a'));
                    addTreeDependencies(PolicyCatalogs.PG_POLICY, policy.oid(), policy.listTrees(), dependencies);
                }
                table.checks()
                        .forEach(check -> addTreeDependencies(
                                SystemOids.PG_CONSTRAINT, check.oid(), List.of(check.condition()), dependencies));
                table.indexes()
                        .forEach(index -> addTreeDependencies(
                                SystemOids.PG_CLASS, index.oid(), index.getExpressions(), dependencies));
                table.triggers()
                        .forEach(trigger -> addTreeDependencies(
                                SystemOids.PG_TRIGGER,
                                trigger.oid(),
                                trigger.condition() == null ? List.of() : List.of(trigger.condition()),
                                dependencies));
            }
            View view = Materialization.findDefinition(object);
            if (view != null) {
                dependencies.add(new DependencyRow(SystemOids.PG_REWRITE, view.oid(), view.oid(), 0, 'i'));
                addTreeDependencies(SystemOids.PG_REWRITE, view.oid(), view.listTrees(), dependencies);
            }
        }
        for (DefaultEntry entry : listDefaults(catalog)) {
            addTreeDependencies(SystemOids.PG_ATTRDEF, entry.oid(), List.of(entry.expression()), dependencies);
        }
        return dependencies;
    }

    /** Without these, a parallel restore would create the members of table while it loads the rows. */
    private static void addMemberDependencies(Catalog catalog, Table table, List<DependencyRow> dependencies) {
        if (table.partition() != null) {
            dependencies.add(new DependencyRow(
                    SystemOids.PG_CLASS, table.oid(), table.partition().parentOid(), 0, 'a'));
        }
        for (Index index : table.indexes()) {
            dependencies.add(new DependencyRow(
                    index.isConstraint() ? SystemOids.PG_CONSTRAINT : SystemOids.PG_CLASS,
                    index.oid(),
                    table.oid(),
                    0,
                    'a'));
            if (index.isConstraint()) {
                dependencies.add(new DependencyRow(SystemOids.PG_CLASS, index.oid(), index.oid(), 0, 'i'));
            }
        }
        table.checks().stream()
                .filter(check -> !check.isValidated())
                .forEach(check -> dependencies.add(
                        new DependencyRow(SystemOids.PG_CONSTRAINT, check.oid(), table.oid(), 0, 'a')));
        for (ForeignKey key : table.foreignKeys()) {
            dependencies.add(new DependencyRow(SystemOids.PG_CONSTRAINT, key.oid(), table.oid(), 0, 'a'));
            dependencies.add(new DependencyRow(SystemOids.PG_CONSTRAINT, key.oid(), key.referencedTableOid(), 0, 'n'));
            dependencies.add(new DependencyRow(SystemOids.PG_CONSTRAINT, key.oid(), key.referencedIndexOid(), 0, 'n'));
        }
        for (Trigger trigger : table.triggers()) {
            dependencies.add(new DependencyRow(SystemOids.PG_TRIGGER, trigger.oid(), table.oid(), 0, 'a'));
            if (catalog.findObject(trigger.routineOid()) instanceof Routine) {
                dependencies.add(new DependencyRow(SystemOids.PG_TRIGGER, trigger.oid(), trigger.routineOid(), 0, 'n'));
            }
        }
        for (Publication publication : Publication.listByTable(catalog, table.oid())) {
            if (publication.tableOids().contains(table.oid())) {
                for (int referencedOid : List.of(table.oid(), publication.oid())) {
                    dependencies.add(new DependencyRow(
                            SystemOids.PG_PUBLICATION_REL,
                            PublicationCatalogs.getMemberOid(publication, table),
                            referencedOid,
                            0,
                            'a'));
                }
            }
        }
    }

    /** Orders table after what its partition key uses, and its inherited members after those of its parent. */
    private static void addPartitionDependencies(Table table, List<DependencyRow> rows) {
        if (table.partitionKey() != null) {
            addTreeDependencies(
                    SystemOids.PG_CLASS, table.oid(), table.partitionKey().listExpressions(), rows);
        }
        for (Index index : table.indexes()) {
            addParentDependency(SystemOids.PG_CLASS, index.oid(), table, rows);
            if (index.isConstraint()) {
                addParentDependency(SystemOids.PG_CONSTRAINT, index.oid(), table, rows);
            }
        }
        table.foreignKeys().forEach(key -> addParentDependency(SystemOids.PG_CONSTRAINT, key.oid(), table, rows));
        table.triggers().forEach(trigger -> addParentDependency(SystemOids.PG_TRIGGER, trigger.oid(), table, rows));
    }

    private static void addParentDependency(int classOid, int memberOid, Table table, List<DependencyRow> rows) {
        int parentMemberOid = Partitions.findParentMemberOid(table, memberOid);
        if (parentMemberOid != 0) {
            rows.add(new DependencyRow(classOid, memberOid, parentMemberOid, 0, 'P'));
            rows.add(new DependencyRow(classOid, memberOid, table.oid(), 0, 'S'));
        }
    }

    /** Adds what the trees of one object refer to. As in PostgreSQL, a column stands for its relation too. */
    private static void addTreeDependencies(int classOid, int oid, List<StoredTree> trees, List<DependencyRow> rows) {
        List<Dependency> dependencies = trees.stream()
                .flatMap(tree -> tree.getDependencies().stream())
                .distinct()
                .toList();
        Set<Integer> oidsWithColumns = dependencies.stream()
                .filter(dependency -> dependency.columnId() != 0)
                .map(Dependency::oid)
                .collect(Collectors.toSet());
        for (Dependency dependency : dependencies) {
            if (dependency.oid() != oid
                    && (dependency.columnId() != 0 || !oidsWithColumns.contains(dependency.oid()))) {
                rows.add(new DependencyRow(classOid, oid, dependency.oid(), dependency.columnId(), 'n'));
            }
        }
    }

    private static SystemRelation createDepend() {
        return inPgCatalog(2608, "pg_depend", DependencyCatalogs::listDependencies)
                .add("classid oid", DependencyRow::classOid)
                .add("objid oid", DependencyRow::oid)
                .addConstants("objsubid int4", 0)
                .add(
                        "refclassid oid",
                        (catalog, dependency) -> dependency.refersToConstraint(catalog)
                                ? SystemOids.PG_CONSTRAINT
                                : SystemOids.getClassOid(catalog, dependency.referencedOid()))
                .add("refobjid oid", DependencyRow::referencedOid)
                .add("refobjsubid int4", DependencyRow::referencedColumnId)
                .add("deptype char", DependencyRow::kind)
                .build();
    }
}
