package dev.ordo.sql.catalog;

import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** What is needed to decode a table's changes after the catalog has changed. */
public record PublishedTable(String schemaName, Table table, List<Membership> memberships, List<QualifiedEnum> enums) {
    private static final int FORMAT_VERSION = 1;

    /** A publication carries one kind of the table's changes. */
    public record Membership(String publicationName, Publication.Operation operation) {}

    /** An enum that the table's definition uses. */
    public record QualifiedEnum(String schemaName, EnumDefinition definition) {}

    /** Returns the tables of all publications, in oid order. */
    public static List<PublishedTable> listAll(Catalog catalog) {
        if (catalog.getObjects(Publication.class).isEmpty()) {
            return List.of();
        }
        Map<Integer, List<Membership>> membershipsByOid = new HashMap<>();
        for (Publication publication : catalog.getObjects(Publication.class)) {
            List<Membership> memberships = publication.operations().stream()
                    .map(operation -> new Membership(publication.name(), operation))
                    .toList();
            List<Integer> oids = Lists.transform(publication.listTables(catalog), Table::oid);
            oids.forEach(oid -> membershipsByOid
                    .computeIfAbsent(oid, _ -> new ArrayList<>())
                    .addAll(memberships));
        }
        List<PublishedTable> tables = new ArrayList<>();
        for (Table table : catalog.getObjects(Table.class)) {
            List<Membership> memberships = membershipsByOid.getOrDefault(table.oid(), List.of());
            if (!memberships.isEmpty()) {
                tables.add(new PublishedTable(
                        catalog.getSchema(table.schemaOid()).name(), table, memberships, listEnums(catalog, table)));
            }
        }
        return List.copyOf(tables);
    }

    private static List<QualifiedEnum> listEnums(Catalog catalog, Table table) {
        return Stream.concat(
                        table.columns().stream().map(Column::type),
                        table.indexes().stream()
                                .flatMap(index -> index.keys().stream())
                                .map(Index.Key::type))
                .map(SqlType::scalarType)
                .filter(type -> type.kind() == TypeKind.ENUM)
                .map(type -> catalog.getObject(type.oid(), EnumDefinition.class))
                .distinct()
                .map(definition -> new QualifiedEnum(
                        catalog.getSchema(definition.schemaOid()).name(), definition))
                .toList();
    }

    /** As in PostgreSQL, generated columns are left to the subscriber, unless they are in the primary key. */
    public static boolean isSent(Table table, Column column) {
        if (column.generation() == null) {
            return true;
        }
        Index identity = table.findIdentityIndex();
        return identity != null && identity.getColumnIds().contains(column.id());
    }

    /** Returns the qualified name by which a subscriber finds the table. */
    public String formatName() {
        return Identifiers.quote(schemaName) + '.' + Identifiers.quote(table.name());
    }

    /** Copies the objects as they are stored in state, so that the result does not depend on a site's release. */
    public byte[] encode(KeyValueTransaction state) {
        IntFunction<byte[]> objectReader =
                oid -> Objects.requireNonNull(state.getUnrecorded(CatalogKeys.encodeObjectKey(oid)));
        ByteWriter out = new ByteWriter().writeByte(FORMAT_VERSION).writeVarInt(enums.size());
        enums.forEach(type -> out.writeString(type.schemaName())
                .writeSizedBytes(objectReader.apply(type.definition().oid())));
        out.writeString(schemaName).writeSizedBytes(objectReader.apply(table.oid()));
        memberships.forEach(membership -> out.writeString(membership.publicationName())
                .writeString(membership.operation().name()));
        return out.toByteArray();
    }

    /** Returns about the length of {@link #encode}'s result. This table is one of catalog. */
    public long estimateEncodedBytes(Catalog catalog) {
        return catalog.sizes.getStoredBytes(table.oid())
                + enums.stream()
                        .mapToLong(type ->
                                catalog.sizes.getStoredBytes(type.definition().oid()))
                        .sum()
                + memberships.stream()
                        .mapToLong(membership -> membership.publicationName().length()
                                + membership.operation().name().length()
                                + 2L)
                        .sum();
    }

    public static PublishedTable decode(byte[] encoding) {
        ByteReader in = new ByteReader(encoding);
        int version = in.readByte();
        Preconditions.checkState(version == FORMAT_VERSION, "unknown published table format: version=%s", version);
        ObjectIndex objects = ObjectIndex.EMPTY;
        List<QualifiedEnum> enums = new ArrayList<>();
        for (int enumCount = in.readVarInt(); enums.size() < enumCount; ) {
            enums.add(new QualifiedEnum(in.readString(), (EnumDefinition) decodeObject(in, objects)));
            objects = objects.withObject(enums.getLast().definition());
        }
        String schemaName = in.readString();
        Table table = (Table) decodeObject(in, objects);
        List<Membership> memberships = new ArrayList<>();
        while (in.hasRemaining()) {
            memberships.add(new Membership(in.readString(), Publication.Operation.valueOf(in.readString())));
        }
        return new PublishedTable(schemaName, table, memberships, enums);
    }

    private static CatalogObject decodeObject(ByteReader in, ObjectIndex types) {
        return CatalogCodec.decode(in.readSizedBytes(), new Catalog(CatalogVersion.INITIAL, types));
    }
}
