package dev.ordo.sql.parser;

import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.QualifiedName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses what follows CREATE PUBLICATION and ALTER PUBLICATION. */
final class PublicationParser {
    private final TokenStream tokens;

    PublicationParser(TokenStream tokens) {
        this.tokens = tokens;
    }

    DdlStatement parseCreate() {
        String name = tokens.expectIdentifier();
        boolean hasAllTables = tokens.accept("for", "all", "tables");
        List<QualifiedName> tables = !hasAllTables && tokens.accept("for") ? parseTables() : List.of();
        return new DdlStatement.CreatePublication(
                name, hasAllTables, tables, tokens.accept("with") ? parseParameters() : null);
    }

    DdlStatement parseAlter(String name) {
        String action = tokens.expectAny("add", "set", "drop");
        return action.equals("set") && tokens.isAt("(")
                ? new DdlStatement.AlterPublicationParameters(name, parseParameters())
                : new DdlStatement.AlterPublicationTables(name, action, parseTables());
    }

    private List<QualifiedName> parseTables() {
        tokens.reject("tables", "in", "schema");
        tokens.expect("table");
        return tokens.parseList(() -> {
            tokens.reject("tables", "in", "schema");
            tokens.accept("table");
            QualifiedName table = FromParser.parseTableName(tokens);
            if (tokens.isAtAny("(", "where")) {
                throw tokens.createUnsupportedError("a column list or row filter in a publication");
            }
            return table;
        });
    }

    /** Returns the value of {@code publish}.  */
    private @Nullable String parseParameters() {
        String operations = null;
        tokens.expect("(");
        do {
            if (tokens.expectAny("publish", "publish_via_partition_root").equals("publish")) {
                tokens.expect("=");
                operations = tokens.expectLabelOrString();
            } else if (!tokens.accept("=") || !List.of("false", "off", "0").contains(tokens.expectOptionValue())) {
                throw tokens.createUnsupportedError("publish_via_partition_root");
            }
        } while (tokens.accept(","));
        tokens.expect(")");
        return operations;
    }
}
