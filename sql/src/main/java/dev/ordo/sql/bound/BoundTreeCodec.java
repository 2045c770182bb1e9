package dev.ordo.sql.bound;

import com.google.common.base.Preconditions;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.codec.ValueCodec;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Values;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a bound tree: the format version, its {@link Dependencies}, and its root. A node is its tag, followed by its
 * record components in order. An enum constant is its name. Enum and row types are oids, so a decoded tree has the labels and
 * columns of the catalog that decodes it.
 */
public final class BoundTreeCodec {
    private static final int FORMAT_VERSION = 1;

    /** The tag of a node is its index in this list plus 1. Append only. */
    static final List<Class<?>> NODE_CLASSES = List.of(
            InvalidDefinition.class,
            StandardBody.class,
            Dependency.class,
            FunctionId.class,
            OutputColumn.class,
            BoundExpression.Constant.class,
            BoundExpression.Parameter.class,
            BoundExpression.ColumnReference.class,
            BoundExpression.WholeRow.class,
            BoundExpression.OutputReference.class,
            BoundExpression.Placeholder.class,
            BoundExpression.Let.class,
            BoundExpression.Cast.class,
            BoundExpression.Call.class,
            BoundExpression.RoutineCall.class,
            BoundExpression.Argument.class,
            BoundExpression.Aggregate.class,
            BoundExpression.WindowCall.class,
            BoundExpression.And.class,
            BoundExpression.Or.class,
            BoundExpression.Not.class,
            BoundExpression.NullTest.class,
            BoundExpression.PresenceTest.class,
            BoundExpression.BooleanTest.class,
            BoundExpression.DistinctTest.class,
            BoundExpression.RowComparison.class,
            BoundExpression.ArrayComparison.class,
            BoundExpression.SubqueryComparison.class,
            BoundExpression.Subquery.class,
            BoundExpression.Case.class,
            BoundExpression.WhenClause.class,
            BoundExpression.Coalesce.class,
            BoundExpression.Extremum.class,
            BoundExpression.NullIf.class,
            BoundExpression.ArrayConstructor.class,
            BoundExpression.Row.class,
            BoundExpression.FieldSelection.class,
            BoundExpression.Subscript.class,
            BoundExpression.Slice.class,
            BoundExpression.Default.class,
            BoundFromItem.RelationRange.class,
            BoundFromItem.SiteRange.class,
            BoundFromItem.CommonTableRange.class,
            BoundFromItem.SubqueryRange.class,
            BoundFromItem.FunctionRange.class,
            BoundFromItem.Join.class,
            BoundQuery.class,
            BoundQuery.Select.class,
            BoundQuery.Values.class,
            BoundQuery.SetOperation.class,
            BoundQuery.SortKey.class,
            BoundQuery.LockingClause.class,
            BoundStatement.With.class,
            BoundStatement.CommonTable.class,
            BoundStatement.Insert.class,
            BoundStatement.Update.class,
            BoundStatement.Delete.class,
            BoundStatement.Target.class,
            BoundStatement.Assignment.class,
            BoundStatement.OnConflict.class,
            BoundWindow.class,
            BoundWindow.Frame.class,
            BoundWindow.FrameBound.class,
            BoundStatement.Merge.class,
            BoundStatement.MergeClause.class,
            BoundExpression.GroupingSets.class,
            BoundExpression.Grouping.class);

    private static final List<NodeLayout> LAYOUTS =
            NODE_CLASSES.stream().map(NodeLayout::create).toList();

    /** Supplies the types that depend on a catalog. */
    public interface TypeResolver {
        /** Returns the built-in, enum or enum array type with oid. */
        SqlType getType(int oid);

        SqlType getRowType(int relationOid);
    }

    private enum TypeForm {
        BY_OID,
        ROW_TYPE,
        RECORD,
        RECORD_ARRAY
    }

    private record NodeLayout(Constructor<?> constructor, List<Method> accessors, List<Type> types) {
        static NodeLayout create(Class<?> nodeClass) {
            List<RecordComponent> components = List.of(nodeClass.getRecordComponents());
            try {
                return new NodeLayout(
                        nodeClass.getConstructor(components.stream()
                                .map(RecordComponent::getType)
                                .toArray(Class<?>[]::new)),
                        components.stream().map(RecordComponent::getAccessor).toList(),
                        components.stream().map(RecordComponent::getGenericType).toList());
            } catch (NoSuchMethodException e) {
                throw new LinkageError(nodeClass + " has no public canonical constructor", e);
            }
        }
    }

    private BoundTreeCodec() {}

    public static byte[] encode(Object tree) {
        List<Dependency> dependencies = Dependencies.of(tree);
        ByteWriter out = new ByteWriter().writeByte(FORMAT_VERSION).writeVarInt(dependencies.size());
        dependencies.forEach(dependency -> out.writeVarInt(dependency.oid()).writeVarInt(dependency.columnId()));
        writeNode(out, tree);
        return out.toByteArray();
    }

    public static Object decode(byte[] encoding, TypeResolver types) {
        ByteReader in = new ByteReader(encoding);
        var _ = readHeader(in);
        return readNode(in, types);
    }

    /** Returns the dependencies of an encoded tree. It needs no catalog. */
    public static List<Dependency> decodeDependencies(byte[] encoding) {
        return readHeader(new ByteReader(encoding));
    }

    private static List<Dependency> readHeader(ByteReader in) {
        int formatVersion = in.readByte();
        Preconditions.checkState(
                formatVersion == FORMAT_VERSION,
                "unknown format of a stored definition: formatVersion=%s, supportedVersion=%s",
                formatVersion,
                FORMAT_VERSION);
        List<Dependency> dependencies = new ArrayList<>();
        for (int count = in.readVarInt(); count > 0; count--) {
            dependencies.add(new Dependency(in.readVarInt(), in.readVarInt()));
        }
        return dependencies;
    }

    private static void writeNode(ByteWriter out, Object node) {
        int index = NODE_CLASSES.indexOf(node.getClass());
        Preconditions.checkArgument(index >= 0, "a node of %s cannot be stored", node.getClass());
        out.writeVarInt(index + 1);
        if (node instanceof BoundExpression.Constant constant) {
            writeType(out, constant.type());
            ValueCodec.encode(out, constant.type(), constant.value());
            return;
        }
        for (Method accessor : LAYOUTS.get(index).accessors) {
            try {
                writeComponent(out, accessor.invoke(node));
            } catch (ReflectiveOperationException e) {
                throw new LinkageError("cannot call " + accessor, e);
            }
        }
    }

    private static void writeComponent(ByteWriter out, @Nullable Object value) {
        out.writeBoolean(value != null);
        switch (value) {
            case null -> {}
            case Boolean flag -> out.writeBoolean(flag);
            case Integer number -> out.writeSignedVarLong(number);
            case String text -> out.writeString(text);
            case Enum<?> constant -> out.writeString(constant.name());
            case SqlType type -> writeType(out, type);
            case List<?> elements -> {
                out.writeVarInt(elements.size());
                elements.forEach(element -> writeComponent(out, element));
            }
            default -> writeNode(out, value);
        }
    }

    private static Object readNode(ByteReader in, TypeResolver types) {
        NodeLayout layout = LAYOUTS.get(in.readVarInt() - 1);
        if (layout.constructor.getDeclaringClass() == BoundExpression.Constant.class) {
            SqlType type = readType(in, types);
            return new BoundExpression.Constant(type, addMissingFields(type, ValueCodec.decode(in, type)));
        }
        @Nullable Object[] components = new Object[layout.types.size()];
        for (int i = 0; i < components.length; i++) {
            components[i] = readComponent(in, layout.types.get(i), types);
        }
        try {
            Object node = layout.constructor.newInstance(components);
            return node instanceof BoundExpression.Row row ? addMissingFields(row) : node;
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot call " + layout.constructor, e);
        }
    }

    private static @Nullable Object readComponent(ByteReader in, Type javaType, TypeResolver types) {
        if (!in.readBoolean()) {
            return null;
        } else if (javaType instanceof ParameterizedType listType) {
            List<Object> elements = new ArrayList<>();
            for (int count = in.readVarInt(); count > 0; count--) {
                elements.add(Objects.requireNonNull(readComponent(in, listType.getActualTypeArguments()[0], types)));
            }
            return List.copyOf(elements);
        } else if (javaType.equals(boolean.class)) {
            return in.readBoolean();
        } else if (javaType.equals(int.class) || javaType.equals(Integer.class)) {
            return (int) in.readSignedVarLong();
        } else if (javaType.equals(String.class)) {
            return in.readString();
        } else if (javaType.equals(SqlType.class)) {
            return readType(in, types);
        } else if (javaType instanceof Class<?> enumClass && enumClass.isEnum()) {
            String name = in.readString();
            return Arrays.stream(enumClass.getEnumConstants())
                    .filter(constant -> ((Enum<?>) constant).name().equals(name))
                    .findFirst()
                    .orElseThrow();
        }
        return readNode(in, types);
    }

    /** Gives a null to each column that the relation of row has gained since it was stored. */
    private static BoundExpression.Row addMissingFields(BoundExpression.Row row) {
        Stream<BoundExpression> nulls = row.type().fields().stream()
                .skip(row.fields().size())
                .map(field -> new BoundExpression.Constant(field.type(), null));
        return new BoundExpression.Row(
                Stream.concat(row.fields().stream(), nulls).toList(), row.type());
    }

    private static @Nullable Object addMissingFields(SqlType type, @Nullable Object value) {
        if (value == null || type.scalarType().fields().isEmpty()) {
            return value;
        }
        List<@Nullable Object> members = new ArrayList<>();
        for (Object member : Values.asList(value)) {
            members.add(addMissingFields(Values.getMemberType(type, members.size()), member));
        }
        while (members.size() < type.fields().size()) {
            members.add(null);
        }
        return members;
    }

    @SuppressWarnings("EnumOrdinal")
    private static void writeType(ByteWriter out, SqlType type) {
        if (type.scalarType().fields().isEmpty()) {
            out.writeByte(TypeForm.BY_OID.ordinal()).writeVarInt(type.oid()).writeSignedVarLong(type.modifier());
        } else if (type.isArray()) {
            writeType(out.writeByte(TypeForm.RECORD_ARRAY.ordinal()), type.elementType());
        } else if (type.findRelationOid() != 0) {
            out.writeByte(TypeForm.ROW_TYPE.ordinal()).writeVarInt(type.findRelationOid());
        } else {
            out.writeByte(TypeForm.RECORD.ordinal()).writeVarInt(type.fields().size());
            for (SqlType.Field field : type.fields()) {
                writeType(out.writeString(field.name()), field.type());
                out.writeVarInt(field.relationOid()).writeSignedVarLong(field.columnId());
            }
        }
    }

    @SuppressWarnings("EnumOrdinal")
    private static SqlType readType(ByteReader in, TypeResolver types) {
        return switch (TypeForm.values()[in.readByte()]) {
            case BY_OID -> types.getType(in.readVarInt()).withModifier((int) in.readSignedVarLong());
            case RECORD_ARRAY -> readType(in, types).arrayType();
            case ROW_TYPE -> types.getRowType(in.readVarInt());
            case RECORD -> {
                List<SqlType.Field> fields = new ArrayList<>();
                for (int count = in.readVarInt(); count > 0; count--) {
                    fields.add(new SqlType.Field(
                            in.readString(), readType(in, types), in.readVarInt(), (int) in.readSignedVarLong()));
                }
                addNewColumns(fields, types);
                yield SqlType.createRecord(fields);
            }
        };
    }

    /** If fields are those of a row type and WITH ORDINALITY, inserts the columns that the relation has gained. */
    private static void addNewColumns(List<SqlType.Field> fields, TypeResolver types) {
        int relationOid = fields.getFirst().relationOid();
        if (relationOid != 0 && fields.getLast().columnId() == BoundExpression.ColumnReference.ORDINALITY_COLUMN_ID) {
            int columnCount = fields.size() - 1;
            fields.addAll(
                    columnCount,
                    types.getRowType(relationOid).fields().stream()
                            .skip(columnCount)
                            .toList());
        }
    }
}
