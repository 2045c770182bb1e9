package dev.ordo.sql.catalog;

import com.google.common.collect.Streams;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One pass over the rows of a table, as a function of each row alone, so that every site can compute it from its own copy.
 *
 * @param source the stored rows, with the columns as which they are read
 * @param target the NOT NULL columns, checks and foreign keys to validate, and the indexes to fill. Its rows are written too if it has
 *     another storage id than source
 * @param conversions by the index of a target column, its expression on source. Any other column has the value at its index
 * @param filter null, or the condition on source without which a row is omitted
 */
public record TableBuild(
        Table source,
        Table target,
        Map<Integer, StoredTree> conversions,
        @Nullable StoredTree filter) {
    /** Returns the build that fills or validates members and checks notNullColumns, on the stored rows of table. */
    public static TableBuild ofMembers(Table table, List<? extends TableMember> members, List<Column> notNullColumns) {
        Table target = reduceToLayout(table);
        for (TableMember member : members) {
            target = target.withMember(member);
        }
        for (Column column : notNullColumns) {
            target = target.withColumn(target.getColumn(column.id()).withNotNull(true));
        }
        return new TableBuild(reduceToLayout(table), target, Map.of(), null);
    }

    /** Returns the build that copies the rows of source to the storage of target, and fills or validates members. */
    public static TableBuild ofCopy(
            Table source,
            Table target,
            List<? extends TableMember> members,
            Map<Integer, StoredTree> conversions,
            @Nullable StoredTree filter) {
        List<Column> notNullColumns =
                target.columns().stream().filter(Column::notNull).toList();
        return new TableBuild(
                reduceToLayout(source), ofMembers(target, members, notNullColumns).target, conversions, filter);
    }

    /** Returns the build that checks whether the rows of partition are within its bounds and those of its ancestors. */
    public static TableBuild ofPartitionBounds(Table partition) {
        return new TableBuild(
                reduceToLayout(partition),
                reduceToLayout(partition).withPartition(partition.partition()),
                Map.of(),
                null);
    }

    /** Returns table with only what the encoding of its rows depends on. */
    private static Table reduceToLayout(Table table) {
        return new Table(
                table.header(),
                table.storageId(),
                table.lastColumnId(),
                table.columns().stream()
                        .map(column -> Column.of(column.id(), column.name(), column.type())
                                .withMissingValue(column.missingValue()))
                        .toList(),
                table.indexes().stream().filter(table::isClustered).toList(),
                List.of(),
                List.of(),
                false,
                List.of(),
                null,
                null,
                null,
                null);
    }

    public boolean copiesRows() {
        return source.storageId() != target.storageId();
    }

    /** Returns the ids of the storage that it fills. */
    public List<Integer> listOutputStorageIds() {
        return Stream.concat(
                        Stream.of(target.storageId()), target.indexes().stream().map(Index::storageId))
                .filter(storageId -> storageId != source.storageId())
                .distinct()
                .toList();
    }

    /** Returns the storage ids of the unique indexes that its foreign keys refer to. */
    public List<Integer> listParentStorageIds(Catalog catalog) {
        return target.foreignKeys().stream()
                .flatMap(key -> Partitions.listTree(catalog, catalog.getTable(key.referencedTableOid())).stream()
                        .map(table -> Partitions.getInheritedIndex(
                                        catalog, table, key.referencedTableOid(), key.referencedIndexOid())
                                .storageId()))
                .toList();
    }

    public List<StoredTree> listTrees() {
        return Streams.concat(target.listTrees().stream(), conversions.values().stream(), Stream.ofNullable(filter))
                .toList();
    }

    /** Returns its purpose, for an operator. */
    public String describeWork() {
        List<String> names = Streams.<TableMember>concat(
                        target.indexes().stream().filter(index -> !target.isClustered(index)),
                        target.checks().stream(),
                        target.foreignKeys().stream())
                .map(TableMember::name)
                .toList();
        return copiesRows()
                ? "rows of " + target.name()
                : target.partition() != null
                        ? "partition bounds"
                        : names.isEmpty() ? "NOT NULL" : String.join(", ", names);
    }

    public byte[] encode() {
        ByteWriter out = new ByteWriter()
                .writeSizedBytes(CatalogCodec.encode(source))
                .writeSizedBytes(CatalogCodec.encode(target));
        out.writeVarInt(conversions.size());
        conversions.forEach((columnIndex, tree) -> out.writeVarInt(columnIndex).writeSizedBytes(tree.getEncoding()));
        return (filter == null ? out : out.writeSizedBytes(filter.getEncoding())).toByteArray();
    }

    /** Decodes a build whose types are in catalog. */
    public static TableBuild decode(byte[] encoding, Catalog catalog) {
        ByteReader in = new ByteReader(encoding);
        Table source = (Table) CatalogCodec.decode(in.readSizedBytes(), catalog);
        Table target = (Table) CatalogCodec.decode(in.readSizedBytes(), catalog);
        Map<Integer, StoredTree> conversions = new TreeMap<>();
        for (int remainingCount = in.readVarInt(); remainingCount > 0; remainingCount--) {
            conversions.put(in.readVarInt(), StoredTree.ofEncoding(in.readSizedBytes()));
        }
        return new TableBuild(
                source, target, conversions, in.hasRemaining() ? StoredTree.ofEncoding(in.readSizedBytes()) : null);
    }
}
