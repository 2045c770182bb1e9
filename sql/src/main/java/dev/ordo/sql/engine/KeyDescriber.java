package dev.ordo.sql.engine;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.type.ValueContext;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Translates keys to tables and values. */
final class KeyDescriber {
    private KeyDescriber() {}

    static KeyDescription describeKey(Catalog catalog, byte[] key, ValueContext context) {
        ByteReader in = new ByteReader(key);
        int storageId = TableLayout.readStorageId(in);
        for (Table table : catalog.getObjects(Table.class)) {
            String tableName = catalog.getQualifiedName(table).toString();
            for (Index index : table.indexes()) {
                if (index.storageId() == storageId) {
                    return new KeyDescription(
                            tableName, describeValues(catalog, table, index, in, context), table.oid());
                }
            }
            if (table.storageId() == storageId) {
                return new KeyDescription(
                        tableName,
                        in.hasRemaining() ? "(row id " + formatHex(in.readBytes(in.remaining())) + ")" : "(all rows)",
                        table.oid());
            }
        }
        String kind = storageId >= 0 ? "(dropped table)" : "(catalog)";
        return new KeyDescription(kind, formatHex(key), 0);
    }

    private static String formatHex(byte[] bytes) {
        return HexFormat.of().formatHex(bytes);
    }

    private static String describeValues(
            Catalog catalog, Table table, Index index, ByteReader in, ValueContext context) {
        List<@Nullable Object> values = new ArrayList<>();
        try {
            while (values.size() < index.keys().size() && in.remaining() > 0) {
                Index.Key key = index.keys().get(values.size());
                values.add(KeyCodec.decode(in, key.type(), key.descending()));
            }
        } catch (RuntimeException _) {
            // The bound of a range may end inside a value. The values before it still describe the range.
        }
        return values.isEmpty()
                ? "(all rows)"
                : TableLayout.describeKey(
                        catalog, table, index.keys().subList(0, values.size()), values.toArray(), context);
    }
}
