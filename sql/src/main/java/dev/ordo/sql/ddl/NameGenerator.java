package dev.ordo.sql.ddl;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.parser.Identifiers;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Names the indexes, constraints and sequences that a statement leaves unnamed, as PostgreSQL does. */
final class NameGenerator {
    private NameGenerator() {}

    /** Returns {@code table_columns_suffix}, shortened and numbered so that no relation or constraint has that name. */
    static String generateName(Catalog catalog, Table table, List<String> columnNames, String suffix) {
        for (int attempt = 0; ; attempt++) {
            String name =
                    joinParts(table.name(), String.join("_", columnNames), attempt == 0 ? suffix : suffix + attempt);
            if (!catalog.hasRelationName(table.schemaOid(), name) && table.findConstraint(name) == null) {
                return name;
            }
        }
    }

    private static String joinParts(String tableName, String columnPart, String suffix) {
        int availableBytes = Identifiers.MAX_LENGTH_BYTES - suffix.length() - (columnPart.isEmpty() ? 1 : 2);
        int tableBytes = tableName.getBytes(StandardCharsets.UTF_8).length;
        int columnBytes = columnPart.getBytes(StandardCharsets.UTF_8).length;
        while (tableBytes + columnBytes > availableBytes) {
            if (tableBytes > columnBytes) {
                tableBytes--;
            } else {
                columnBytes--;
            }
        }
        return Identifiers.truncate(tableName, tableBytes)
                + (columnPart.isEmpty() ? "" : "_" + Identifiers.truncate(columnPart, columnBytes))
                + "_" + suffix;
    }
}
