package dev.ordo.sql.catalog;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.google.common.primitives.Bytes;
import dev.ordo.sql.type.SqlType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * The stored form of a catalog object: a byte for its kind, then its record components as JSON. A
 * type is stored as {@code [oid, modifier]} and a bound tree as an array with its encoding in Base64. A string in its place is the text of release 0.3.0. Component names are thus
 * part of the format that {@link CatalogVersion} numbers.
 */
public final class CatalogCodec {
    /** Indexed by the kind byte. */
    private static final List<Class<?>> KINDS = List.of(
            EnumDefinition.class,
            Role.class,
            Schema.class,
            Table.class,
            TextFormats.TextView.class,
            Sequence.class,
            TextFormats.TextRoutine.class,
            Comment.class,
            SchemaChange.class,
            Publication.class,
            View.class,
            Routine.class);

    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .visibility(PropertyAccessor.GETTER, Visibility.NONE)
            .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
            .visibility(PropertyAccessor.FIELD, Visibility.ANY)
            .addModule(new SimpleModule()
                    .addSerializer(SqlType.class, new TypeSerializer())
                    .addDeserializer(SqlType.class, new TypeDeserializer())
                    .addSerializer(StoredTree.class, new TreeSerializer())
                    .addDeserializer(StoredTree.class, new TreeDeserializer()))
            .build();

    private CatalogCodec() {}

    public static byte[] encode(CatalogObject object) {
        try {
            return Bytes.concat(new byte[] {(byte) KINDS.indexOf(object.getClass())}, MAPPER.writeValueAsBytes(object));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot encode the catalog object with oid=" + object.oid(), e);
        }
    }

    static boolean isEnum(byte[] value) {
        return KINDS.get(value[0]) == EnumDefinition.class;
    }

    /** Returns false only if the object in value has no type with one of typeOids. */
    static boolean mayUseType(byte[] value, Set<Integer> typeOids) {
        for (int index = 0; index < value.length; index++) {
            if (value[index] == '[') {
                int oid = 0;
                while (Character.isDigit(value[index + 1])) {
                    oid = oid * 10 + value[++index] - '0';
                }
                if (typeOids.contains(oid)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Decodes {@code value}, whose types are in {@code catalog}. */
    public static CatalogObject decode(byte[] value, Catalog catalog) {
        try {
            Object object = MAPPER.readerFor(KINDS.get(value[0]))
                    .withAttribute(Catalog.class, catalog)
                    .readValue(value, 1, value.length - 1);
            return object instanceof TextFormats.TextObject text ? text.convert() : (CatalogObject) object;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot decode a catalog object of kind=" + value[0], e);
        }
    }

    private static final class TypeSerializer extends JsonSerializer<SqlType> {
        @Override
        public void serialize(SqlType type, JsonGenerator output, SerializerProvider provider) throws IOException {
            output.writeArray(new int[] {type.oid(), type.modifier()}, 0, 2);
        }
    }

    private static final class TypeDeserializer extends JsonDeserializer<SqlType> {
        @Override
        public SqlType deserialize(JsonParser input, DeserializationContext context) throws IOException {
            int[] fields = context.readValue(input, int[].class);
            SqlType type = ((Catalog) context.getAttribute(Catalog.class)).findType(fields[0]);
            return Objects.requireNonNull(type, () -> "the catalog has no type with oid=" + fields[0])
                    .withModifier(fields[1]);
        }
    }

    private static final class TreeSerializer extends JsonSerializer<StoredTree> {
        @Override
        public void serialize(StoredTree tree, JsonGenerator output, SerializerProvider provider) throws IOException {
            DefinitionText source = tree.findSource();
            if (source != null) {
                output.writeString(source.text());
            } else {
                output.writeStartArray();
                output.writeBinary(tree.getEncoding());
                output.writeEndArray();
            }
        }
    }

    private static final class TreeDeserializer extends JsonDeserializer<StoredTree> {
        @Override
        public StoredTree deserialize(JsonParser input, DeserializationContext context) throws IOException {
            return input.isExpectedStartArrayToken()
                    ? StoredTree.ofEncoding(context.readValue(input, byte[][].class)[0])
                    : StoredTree.ofText(new DefinitionText(input.getText()));
        }
    }
}
