package dev.ordo.sql.system;

import dev.ordo.sql.ast.PartitionCommand.Strategy;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogContext;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.PartitionBound;
import dev.ordo.sql.catalog.PartitionKey;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.SystemRelation;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableIndex;
import dev.ordo.sql.deparse.Deparser;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The relations and functions that describe partitions. */
final class PartitionCatalogs {
    /** A table or index that is a partition of another. */
    private record Inheritance(int oid, int parentOid) {}

    private PartitionCatalogs() {}

    static List<SystemRelation> createAll() {
        return List.of(
                RelationBuilder.inPgCatalog(2611, "pg_inherits", PartitionCatalogs::listInheritances)
                        .add("inhrelid oid", Inheritance::oid)
                        .add("inhparent oid", Inheritance::parentOid)
                        .addConstants("inhseqno int4", 1)
                        .addConstants("inhdetachpending bool", false)
                        .build(),
                RelationBuilder.inPgCatalog(
                                3350,
                                "pg_partitioned_table",
                                catalog -> catalog.getObjects(Table.class).stream()
                                        .filter(Table::isPartitioned)
                                        .toList())
                        .add("partrelid oid", Table::oid)
                        .add(
                                "partstrat char",
                                table -> Character.toLowerCase(
                                        getKey(table).strategy().name().charAt(0)))
                        .add("partnatts int2", table -> getKey(table).keys().size())
                        .add(
                                "partdefid oid",
                                (catalog, table) -> Optional.ofNullable(Partitions.findDefault(catalog, table))
                                        .map(Table::oid)
                                        .orElse(0))
                        .add(
                                "partattrs int2vector",
                                table -> getKey(table).keys().stream()
                                        .map(Index.Key::columnId)
                                        .toList())
                        .add(
                                "partclass oidvector",
                                table ->
                                        Collections.nCopies(getKey(table).keys().size(), 0))
                        .build());
    }

    private static PartitionKey getKey(Table table) {
        return Objects.requireNonNull(table.partitionKey());
    }

    private static List<Inheritance> listInheritances(Catalog catalog) {
        return catalog.getObjects(Table.class).stream()
                .flatMap(table -> Stream.concat(
                        Stream.of(table.oid()), table.indexes().stream().map(Index::oid)))
                .map(oid -> new Inheritance(oid, findParentOid(catalog, oid)))
                .filter(entry -> entry.parentOid != 0)
                .toList();
    }

    /** Returns the oid of the parent of a table or index, or 0. */
    static int findParentOid(Catalog catalog, int oid) {
        if (catalog.findObject(oid) instanceof Table table) {
            return table.partition() == null ? 0 : table.partition().parentOid();
        }
        TableIndex index = catalog.findIndex(oid);
        return index == null ? 0 : Partitions.findParentMemberOid(index.table(), oid);
    }

    private static boolean isPartitioned(Catalog catalog, int oid) {
        Table owner = catalog.findObject(oid) instanceof Table table ? table : catalog.findTableOfMember(oid);
        return owner != null && owner.isPartitioned();
    }

    /** Returns oid and its ancestors, or nothing if it is neither partitioned nor a partition. */
    private static List<Integer> listAncestors(Catalog catalog, int oid) {
        List<Integer> oids = Stream.iterate(oid, next -> next != 0, next -> findParentOid(catalog, next))
                .toList();
        return oids.size() > 1 || isPartitioned(catalog, oid) ? oids : List.of();
    }

    static void addFunctions(FunctionList functions) {
        List<SqlType> relation = List.of(Types.REGCLASS);
        functions.add(
                "pg_get_partkeydef",
                List.of(Types.OID),
                Types.TEXT,
                call -> call.findObject() instanceof Table table && table.isPartitioned()
                        ? getKey(table).strategy() + " (" + String.join(", ", formatKeys(call, table)) + ")"
                        : null);
        functions.add(
                "pg_get_partition_constraintdef",
                List.of(Types.OID),
                Types.TEXT,
                call -> call.findObject() instanceof Table table && table.partition() != null
                        ? formatConstraint(call, table)
                        : null);
        functions.add(
                "pg_partition_root",
                relation,
                Types.REGCLASS,
                call -> listAncestors(call.getCatalog(), call.getInt(0)).reversed().stream()
                        .findFirst()
                        .orElse(null));
        functions.addSetReturning("pg_partition_ancestors", relation, Types.REGCLASS, (context, arguments) -> {
            FunctionList.Call call = new FunctionList.Call((CatalogContext) context, arguments);
            return listAncestors(call.getCatalog(), call.getInt(0)).stream()
                    .<@Nullable Object>map(RelationBuilder::toSqlValue)
                    .iterator();
        });
        SqlType node = SqlType.createRecord(List.of(
                new SqlType.Field("relid", Types.REGCLASS),
                new SqlType.Field("parentrelid", Types.REGCLASS),
                new SqlType.Field("isleaf", Types.BOOL),
                new SqlType.Field("level", Types.INT4)));
        functions.addSetReturning("pg_partition_tree", relation, node, (context, arguments) -> {
            FunctionList.Call call = new FunctionList.Call((CatalogContext) context, arguments);
            return listTreeRows(call.getCatalog(), call.getInt(0)).iterator();
        });
    }

    private static List<@Nullable Object> listTreeRows(Catalog catalog, int rootOid) {
        List<@Nullable Object> rows = new ArrayList<>();
        List<Inheritance> inheritances = listInheritances(catalog);
        List<Integer> oids = listAncestors(catalog, rootOid).stream().limit(1).toList();
        for (long level = 0; !oids.isEmpty(); level++) {
            for (int oid : oids) {
                int parentOid = findParentOid(catalog, oid);
                rows.add(Arrays.asList(
                        (long) oid,
                        parentOid == 0 ? null : Long.valueOf(parentOid),
                        !isPartitioned(catalog, oid),
                        level));
            }
            Set<Integer> parentOids = Set.copyOf(oids);
            oids = inheritances.stream()
                    .filter(entry -> parentOids.contains(entry.parentOid))
                    .map(Inheritance::oid)
                    .toList();
        }
        return rows;
    }

    private static List<String> formatKeys(FunctionList.Call call, Table table) {
        return getKey(table).keys().stream()
                .map(key -> call.getFormatter().formatKey(table, key, false))
                .toList();
    }

    /** Lists the key and the bound at each level, where PostgreSQL prints an equivalent expression. */
    private static String formatConstraint(FunctionList.Call call, Table table) {
        List<Table> path = Partitions.listPathToRoot(call.getCatalog(), table).reversed();
        return IntStream.range(1, path.size())
                .mapToObj(index -> "(" + String.join(", ", formatKeys(call, path.get(index - 1))) + ") "
                        + call.getFormatter().formatPartitionBound(path.get(index)))
                .collect(Collectors.joining(" AND "));
    }

    static String formatBound(PartitionBound bound, Deparser deparser) {
        if (bound.isDefault()) {
            return "DEFAULT";
        }
        if (bound.strategy() == Strategy.HASH) {
            return "FOR VALUES WITH (modulus %d, remainder %d)".formatted(bound.modulus(), bound.remainder());
        }
        return bound.strategy() == Strategy.LIST
                ? "FOR VALUES IN " + formatValues(bound.values(), deparser)
                : "FOR VALUES FROM " + formatValues(bound.values(), deparser) + " TO "
                        + formatValues(bound.upperValues(), deparser);
    }

    private static String formatValues(List<PartitionBound.Value> values, Deparser deparser) {
        return values.stream()
                .map(value -> value.constant() != null
                        ? deparser.formatLiteral(value.constant())
                        : value.isMaximum() ? "MAXVALUE" : "MINVALUE")
                .collect(Collectors.joining(", ", "(", ")"));
    }
}
