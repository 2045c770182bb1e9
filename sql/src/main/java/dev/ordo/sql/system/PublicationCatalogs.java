package dev.ordo.sql.system;

import static dev.ordo.sql.system.RelationBuilder.inPgCatalog;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogContext;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.SystemRelation;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The relations and functions that describe publications. */
final class PublicationCatalogs {
    private record Member(Publication publication, Table table) {}

    private PublicationCatalogs() {}

    static List<SystemRelation> createAll() {
        return List.of(createPublication(), createPublicationRel(), createPublicationTables());
    }

    private static SystemRelation createPublication() {
        RelationBuilder<Publication> builder = inPgCatalog(
                        SystemOids.PG_PUBLICATION, "pg_publication", catalog -> catalog.getObjects(Publication.class))
                .add("oid oid", Publication::oid)
                .add("pubname name", Publication::name)
                .add("pubowner oid", Publication::ownerOid)
                .add("puballtables bool", Publication::hasAllTables);
        for (Publication.Operation operation : Publication.Operation.values()) {
            builder.add(
                    "pub%s bool".formatted(operation.name().toLowerCase(Locale.ROOT)),
                    publication -> publication.operations().contains(operation));
        }
        return builder.addConstants("pubviaroot bool", false).build();
    }

    static long getMemberOid(Publication publication, Table table) {
        return Integer.toUnsignedLong(Integer.reverse(publication.oid()) ^ table.oid());
    }

    private static SystemRelation createPublicationRel() {
        return inPgCatalog(
                        SystemOids.PG_PUBLICATION_REL,
                        "pg_publication_rel",
                        catalog -> catalog.getObjects(Publication.class).stream()
                                .flatMap(publication -> publication.tableOids().stream()
                                        .map(oid -> new Member(publication, catalog.getTable(oid))))
                                .toList())
                .add("oid oid", member -> getMemberOid(member.publication, member.table))
                .add("prpubid oid", member -> member.publication.oid())
                .add("prrelid oid", member -> member.table.oid())
                .addConstants("prqual pg_node_tree, prattrs int2vector", null)
                .build();
    }

    private static SystemRelation createPublicationTables() {
        return inPgCatalog(12_060, "pg_publication_tables", PublicationCatalogs::listMembers)
                .add("pubname name", member -> member.publication.name())
                .add(
                        "schemaname name",
                        (catalog, member) ->
                                catalog.getSchema(member.table.schemaOid()).name())
                .add("tablename name", member -> member.table.name())
                .add(
                        "attnames _name",
                        member -> member.table.columns().stream()
                                .map(Column::name)
                                .toList())
                .addConstants("rowfilter text", null)
                .build();
    }

    private static List<Member> listMembers(Catalog catalog) {
        return catalog.getObjects(Publication.class).stream()
                .flatMap(publication ->
                        publication.listTables(catalog).stream().map(table -> new Member(publication, table)))
                .toList();
    }

    static void addFunctions(FunctionList functions) {
        functions.add(
                "pg_relation_is_publishable",
                List.of(Types.REGCLASS),
                Types.BOOL,
                call -> call.findObject() instanceof Table);
        functions.add("pg_get_replica_identity_index", List.of(Types.REGCLASS), Types.REGCLASS, call -> {
            Index index = call.findObject() instanceof Table table ? table.findIdentityIndex() : null;
            return index == null ? null : index.oid();
        });
        SqlType rowType = SqlType.createRecord(List.of(
                new SqlType.Field("relid", Types.OID),
                new SqlType.Field("attrs", Types.INT2VECTOR),
                new SqlType.Field("qual", Types.PG_NODE_TREE)));
        functions.addSetReturning("pg_get_publication_tables", List.of(Types.TEXT), rowType, (context, arguments) -> {
            FunctionList.Call call = new FunctionList.Call((CatalogContext) context, arguments);
            return Publication.getByName(call.getCatalog(), call.getText(0)).listTables(call.getCatalog()).stream()
                    .<@Nullable Object>map(table -> Arrays.asList((long) table.oid(), null, null))
                    .iterator();
        });
    }
}
