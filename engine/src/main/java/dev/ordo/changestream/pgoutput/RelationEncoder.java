package dev.ordo.changestream.pgoutput;

import dev.ordo.changestream.log.StreamRecord;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.PublishedTable;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.codec.WireFormat;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.ValueContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Encodes the pgoutput messages of one version of a table. */
public final class RelationEncoder {
    /** A value is held as text, as bytes, in its message and in the output buffer, and the last two grow by doubling. */
    static final int OUTPUT_COPY_COUNT = 5;

    /** The heap that a stored byte can take once it is decoded, in a row without and with arrays or jsonb. */
    private static final int SCALAR_EXPANSION = 3;

    private static final int CONTAINER_EXPANSION = 12;

    private final PublishedTable published;
    private final Table table;
    private final TableLayout layout;
    private final TableLayout.KeyDecoder keyDecoder;
    private final Set<Publication.Operation> operations;
    private final boolean isBinary;
    private final ValueContext context;
    private final boolean hasFullIdentity;
    private final int decodingExpansion;

    /** By column index. */
    private final boolean[] identityFlags;

    private final int[] sentColumnIndexes;

    public RelationEncoder(
            PublishedTable published,
            List<String> publicationNames,
            boolean isBinary,
            boolean sendsWholeOldRows,
            ValueContext context) {
        this.published = published;
        this.table = published.table();
        this.layout = new TableLayout(table);
        this.keyDecoder = layout.createDecoder(0, _ -> true).keyDecoder();
        this.operations = published.memberships().stream()
                .filter(membership -> publicationNames.contains(membership.publicationName()))
                .map(PublishedTable.Membership::operation)
                .collect(Collectors.toSet());
        this.isBinary = isBinary;
        this.context = context;
        Index identity = table.findIdentityIndex();
        this.hasFullIdentity = identity == null || sendsWholeOldRows;
        List<Column> columns = table.columns();
        this.decodingExpansion =
                columns.stream().map(Column::type).anyMatch(type -> type.isArray() || type.kind() == TypeKind.JSONB)
                        ? CONTAINER_EXPANSION
                        : SCALAR_EXPANSION;
        List<Integer> keyIds = identity == null ? List.of() : identity.getColumnIds();
        this.identityFlags = new boolean[columns.size()];
        for (int index = 0; index < identityFlags.length; index++) {
            identityFlags[index] =
                    hasFullIdentity || keyIds.contains(columns.get(index).id());
        }
        this.sentColumnIndexes = IntStream.range(0, columns.size())
                .filter(index -> PublishedTable.isSent(table, columns.get(index)))
                .toArray();
    }

    public int countEnumLabels() {
        return published.enums().stream()
                .mapToInt(type -> type.definition().labels().size())
                .sum();
    }

    /** Returns whether a publication of the consumer carries operation. */
    public boolean isPublished(Publication.Operation operation) {
        return operations.contains(operation);
    }

    /** Returns whether the consumer gets every kind of change, so that a truncation and insertions can stand for a rewrite. */
    public boolean isFullyPublished() {
        return operations.size() == Publication.Operation.values().length;
    }

    /** Returns a Type message for each column of a user-defined type, and then the Relation message. */
    public List<ByteWriter> encodeDefinition() {
        List<ByteWriter> messages = new ArrayList<>();
        ByteWriter relation = beginDefinition('R', table.oid(), published.schemaName(), table.name());
        relation.writeByte(hasFullIdentity ? 'f' : 'd').writeShort(sentColumnIndexes.length);
        for (int index : sentColumnIndexes) {
            Column column = table.columns().get(index);
            SqlType type = column.type();
            relation.writeBoolean(identityFlags[index]).writeUtf8(column.name()).writeByte(0);
            relation.writeInt(type.oid()).writeInt(type.modifier());
            for (PublishedTable.QualifiedEnum candidate : published.enums()) {
                if (candidate.definition().oid() == type.scalarType().oid()) {
                    messages.add(beginDefinition('Y', type.oid(), candidate.schemaName(), type.name()));
                }
            }
        }
        messages.add(relation);
        return messages;
    }

    private static ByteWriter beginDefinition(char type, int oid, String schemaName, String name) {
        return new ByteWriter().writeByte(type).writeInt(oid).writeUtf8(schemaName + '\0' + name + '\0');
    }

    /**
     * Appends the Insert, Update or Delete message of change.
     *
     * @param memoryReserver gets the heap that is needed in all, before it is allocated, and may throw
     */
    public void encodeChange(StreamRecord.RowChange change, ByteWriter out, LongConsumer memoryReserver) {
        long storedBytes = (long) change.oldValue().length + change.newValue().length;
        memoryReserver.accept(storedBytes * decodingExpansion);
        LongConsumer outputReserver = byteCount -> memoryReserver.accept(storedBytes + byteCount * OUTPUT_COPY_COUNT);
        @Nullable
        Object[] oldRow = change.oldValue().length == 0 ? null : layout.decodeRow(change.oldKey(), change.oldValue());
        if (oldRow == null && (change.operation() == Publication.Operation.DELETE || change.isMove())) {
            oldRow = new Object[identityFlags.length];
            keyDecoder.decode(change.oldKey(), oldRow);
        }
        if (change.operation() == Publication.Operation.DELETE) {
            encodeTuple(Objects.requireNonNull(oldRow), true, out.writeByte('D').writeInt(table.oid()), outputReserver);
            return;
        }
        @Nullable Object[] newRow = layout.decodeRow(change.key(), change.newValue());
        out.writeByte(change.operation() == Publication.Operation.INSERT ? 'I' : 'U')
                .writeInt(table.oid());
        if (oldRow != null && (hasFullIdentity || hasIdentityChanged(oldRow, newRow))) {
            encodeTuple(oldRow, true, out, outputReserver);
        }
        encodeTuple(newRow, false, out, outputReserver);
    }

    private boolean hasIdentityChanged(@Nullable Object[] oldRow, @Nullable Object[] newRow) {
        return IntStream.range(0, identityFlags.length)
                .anyMatch(index -> identityFlags[index] && !Objects.deepEquals(oldRow[index], newRow[index]));
    }

    private void encodeTuple(@Nullable Object[] row, boolean isOld, ByteWriter out, LongConsumer outputReserver) {
        out.writeByte(!isOld ? 'N' : hasFullIdentity ? 'O' : 'K').writeShort(sentColumnIndexes.length);
        for (int index : sentColumnIndexes) {
            Object value = isOld && !identityFlags[index] ? null : row[index];
            if (value == null) {
                out.writeByte('n');
            } else {
                outputReserver.accept(out.size() + EncodedSizes.estimateBytes(value));
                int start = out.writeByte(isBinary ? 'b' : 't').writeInt(0).size();
                WireFormat.encode(table.columns().get(index).type(), isBinary, value, out, context);
                out.setInt(start - Integer.BYTES, out.size() - start);
            }
        }
    }
}
