package dev.ordo.sql.system;

import static dev.ordo.sql.system.RelationBuilder.inPgCatalog;

import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.ast.SyntaxTrees;
import dev.ordo.sql.ast.TypeName;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CheckConstraint;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.LiteralReferences;
import dev.ordo.sql.catalog.NameRewriter;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.SystemRelation;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.system.CatalogEntries.ColumnEntry;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** pg_attrdef, pg_rewrite, and the part of pg_depend by which clients find serial columns and pg_dump orders a dump. */
final class DependencyCatalogs {
    /** Defaults have no oid in the catalog, so they are numbered from here within each version. */
    private static final int FIRST_DEFAULT_OID = 2_000_000_000;

    private record DefaultEntry(int oid, ColumnEntry owner, SourceExpression expression) {}

    private record Dependency(int classOid, long oid, int referencedOid, int referencedColumnId, char kind) {
        /** A key constraint has the oid of its index. */
        boolean refersToConstraint() {
            return classOid == SystemOids.PG_REWRITE || (kind == 'i' && oid == referencedOid);
        }
    }

    private DependencyCatalogs() {}

    static List<SystemRelation> createAll() {
        return List.of(createAttrdef(), createRewrite(), createDepend());
    }

    private static List<DefaultEntry> listDefaults(Catalog catalog) {
        List<DefaultEntry> entries = new ArrayList<>();
        for (ColumnEntry owner : CatalogEntries.listColumns(catalog.getObjects(Table.class))) {
            SourceExpression expression = DefinitionFormatter.findDefault(owner.column());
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
                        (catalog, entry) -> new DefinitionFormatter(catalog, List.of())
                                .formatDefault(entry.owner().column()))
                .build();
    }

    /** The rule of each view has the view's oid. pg_dump defers the rule of a view that needs a primary key. */
    private static SystemRelation createRewrite() {
        return inPgCatalog(SystemOids.PG_REWRITE, "pg_rewrite", catalog -> catalog.getObjects(View.class))
                .add("oid oid", view -> view.oid())
                .addConstants("rulename name", "_RETURN")
                .add("ev_class oid", view -> view.oid())
                .addConstants("ev_type char", '1')
                .addConstants("ev_enabled char", 'O')
                .addConstants("is_instead bool", true)
                .build();
    }

    private static List<Dependency> listDependencies(Catalog catalog) {
        List<Dependency> dependencies = new ArrayList<>();
        for (SchemaObject object : catalog.getObjects(SchemaObject.class)) {
            if (object instanceof Sequence sequence && sequence.ownerTableOid() != 0) {
                char kind = catalog.isIdentitySequence(sequence) ? 'i' : 'a';
                dependencies.add(new Dependency(
                        SystemOids.PG_CLASS, object.oid(), sequence.ownerTableOid(), sequence.ownerColumnId(), kind));
            } else if (object instanceof Routine routine) {
                IntStream.concat(
                                IntStream.of(routine.returnRelationOid()),
                                routine.parameters().stream().mapToInt(Routine.Parameter::relationOid))
                        .filter(oid -> oid != 0)
                        .distinct()
                        .forEach(
                                oid -> dependencies.add(new Dependency(SystemOids.PG_PROC, object.oid(), oid, 0, 'n')));
                routine.parameters().stream()
                        .filter(parameter -> parameter.defaultValue() != null)
                        .flatMap(
                                parameter -> findReferences(
                                        catalog,
                                        Objects.requireNonNull(parameter.defaultValue()),
                                        parameter.type(),
                                        null)
                                        .stream())
                        .filter(referenced -> referenced.oid() != object.oid())
                        .forEach(referenced -> dependencies.add(
                                new Dependency(SystemOids.PG_PROC, object.oid(), referenced.oid(), 0, 'n')));
            } else if (object instanceof Table table) {
                addMemberDependencies(catalog, table, dependencies);
                for (CheckConstraint check : table.checks()) {
                    for (SchemaObject referenced : findReferences(catalog, check.condition(), Types.BOOL, table)) {
                        dependencies.add(
                                new Dependency(SystemOids.PG_CONSTRAINT, check.oid(), referenced.oid(), 0, 'n'));
                    }
                }
            } else if (object instanceof View view) {
                GroupingKeys.listKeyOids(catalog, view)
                        .forEach(keyOid ->
                                dependencies.add(new Dependency(SystemOids.PG_REWRITE, object.oid(), keyOid, 0, 'n')));
                view.dependencies().stream()
                        .filter(read -> catalog.findObject(read.oid()) != null)
                        .forEach(read -> dependencies.add(
                                new Dependency(SystemOids.PG_CLASS, object.oid(), read.oid(), read.columnId(), 'n')));
            }
        }
        for (DefaultEntry entry : listDefaults(catalog)) {
            for (SchemaObject referenced : findReferences(
                    catalog,
                    entry.expression(),
                    entry.owner().column().type(),
                    entry.owner().relation())) {
                dependencies.add(new Dependency(SystemOids.PG_ATTRDEF, entry.oid(), referenced.oid(), 0, 'n'));
            }
        }
        return dependencies;
    }

    /** Without these, a parallel restore would create the members of table while it loads the rows. */
    private static void addMemberDependencies(Catalog catalog, Table table, List<Dependency> dependencies) {
        for (Index index : table.indexes()) {
            dependencies.add(new Dependency(
                    index.isConstraint() ? SystemOids.PG_CONSTRAINT : SystemOids.PG_CLASS,
                    index.oid(),
                    table.oid(),
                    0,
                    'a'));
            if (index.isConstraint()) {
                dependencies.add(new Dependency(SystemOids.PG_CLASS, index.oid(), index.oid(), 0, 'i'));
            }
        }
        table.checks().stream()
                .filter(check -> !check.isValidated())
                .forEach(check ->
                        dependencies.add(new Dependency(SystemOids.PG_CONSTRAINT, check.oid(), table.oid(), 0, 'a')));
        for (ForeignKey key : table.foreignKeys()) {
            dependencies.add(new Dependency(SystemOids.PG_CONSTRAINT, key.oid(), table.oid(), 0, 'a'));
            dependencies.add(new Dependency(SystemOids.PG_CONSTRAINT, key.oid(), key.referencedTableOid(), 0, 'n'));
            dependencies.add(new Dependency(SystemOids.PG_CONSTRAINT, key.oid(), key.referencedIndexOid(), 0, 'n'));
        }
        table.triggers()
                .forEach(trigger ->
                        dependencies.add(new Dependency(SystemOids.PG_TRIGGER, trigger.oid(), table.oid(), 0, 'a')));
        for (Publication publication : Publication.listByTable(catalog, table.oid())) {
            if (!publication.hasAllTables()) {
                for (int referencedOid : List.of(table.oid(), publication.oid())) {
                    dependencies.add(new Dependency(
                            SystemOids.PG_PUBLICATION_REL,
                            PublicationCatalogs.getMemberOid(publication, table),
                            referencedOid,
                            0,
                            'a'));
                }
            }
        }
    }

    private static List<SchemaObject> findReferences(
            Catalog catalog, SourceExpression expression, SqlType resultType, @Nullable Relation table) {
        List<SchemaObject> references = new ArrayList<>(NameRewriter.findReferences(catalog, expression));
        SyntaxTrees.findAll(expression, TypeName.class).stream()
                .map(type -> catalog.findRowType(type, List.of()))
                .filter(Objects::nonNull)
                .forEach(references::add);
        if (LiteralReferences.mayHaveObjectLiteral(expression, resultType, table, catalog)) {
            LiteralReferences.findObjects(expression, catalog, List.of()).stream()
                    .filter(object -> !references.contains(object))
                    .forEach(references::add);
        }
        return references;
    }

    private static SystemRelation createDepend() {
        return inPgCatalog(2608, "pg_depend", DependencyCatalogs::listDependencies)
                .add("classid oid", Dependency::classOid)
                .add("objid oid", Dependency::oid)
                .addConstants("objsubid int4", 0)
                .add(
                        "refclassid oid",
                        (catalog, dependency) -> dependency.refersToConstraint()
                                ? SystemOids.PG_CONSTRAINT
                                : SystemOids.getClassOid(catalog, dependency.referencedOid()))
                .add("refobjid oid", Dependency::referencedOid)
                .add("refobjsubid int4", Dependency::referencedColumnId)
                .add("deptype char", Dependency::kind)
                .build();
    }
}
