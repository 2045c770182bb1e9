package dev.ordo.sql.parser;

import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.DdlStatement.FunctionParameter;
import dev.ordo.sql.ast.ObjectName;
import dev.ordo.sql.ast.ObjectName.Kind;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.SourcePosition;
import dev.ordo.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Parses DROP, COMMENT, and the object names that they share with ALTER and GRANT. */
final class ObjectCommandParser {
    private static final List<String> UNSUPPORTED_KINDS = List.of(
            "access method",
            "aggregate",
            "cast",
            "collation",
            "constraint trigger",
            "conversion",
            "database",
            "default conversion",
            "default privileges",
            "domain",
            "event trigger",
            "foreign data wrapper",
            "foreign table",
            "language",
            "large object",
            "operator",
            "owned",
            "policy",
            "recursive view",
            "rule",
            "server",
            "statistics",
            "subscription",
            "system",
            "tablespace",
            "text search",
            "transform",
            "user mapping");

    private final Parser parser;
    private final TokenStream tokens;

    ObjectCommandParser(Parser parser) {
        this.parser = parser;
        this.tokens = parser.tokens;
    }

    /** Throws 0A000 if the name of an unsupported kind of object is next. */
    static void rejectUnsupportedKind(TokenStream tokens, String messagePrefix) {
        for (String kind : UNSUPPORTED_KINDS) {
            if (tokens.isAt(kind.split(" ", -1))) {
                throw tokens.createUnsupportedError(messagePrefix + kind.toUpperCase(Locale.ROOT));
            }
        }
    }

    /** Parses {@code [CASCADE | RESTRICT]}. */
    static boolean parseCascade(TokenStream tokens) {
        return !tokens.accept("restrict") && tokens.accept("cascade");
    }

    /** Parses the kind of object that {@code command} acts on. */
    Kind parseKind(String command) {
        rejectUnsupportedKind(tokens, command + " ");
        if (tokens.accept("materialized", "view")) {
            return Kind.MATERIALIZED_VIEW;
        }
        if (tokens.acceptAny("user", "group")) {
            return Kind.ROLE;
        }

        String keyword = tokens.expectAny(
                "table",
                "index",
                "view",
                "sequence",
                "schema",
                "type",
                "function",
                "procedure",
                "routine",
                "role",
                "publication",
                "trigger",
                "extension");
        return Kind.valueOf(keyword.toUpperCase(Locale.ROOT));
    }

    ObjectName parseObjectName(Kind kind) {
        return switch (kind) {
            case ROLE -> new ObjectName(kind, QualifiedName.of(AccessControlParser.parseRoleName(tokens)));
            case SCHEMA, PUBLICATION, DATABASE, EXTENSION ->
                new ObjectName(kind, QualifiedName.of(tokens.expectIdentifier()));
            case FUNCTION, PROCEDURE, ROUTINE ->
                new ObjectName(kind, tokens.expectQualifiedName(), null, tokens.isAt("(") ? parseInputTypes() : null);
            case COLUMN -> parseColumnName();
            case CONSTRAINT, TRIGGER -> {
                String memberName = tokens.expectIdentifier();
                tokens.expect("on");
                yield new ObjectName(kind, tokens.expectQualifiedName(), memberName, null);
            }
            case TABLE -> new ObjectName(kind, FromParser.parseTableName(tokens));
            case INDEX, VIEW, MATERIALIZED_VIEW, SEQUENCE, TYPE -> new ObjectName(kind, tokens.expectQualifiedName());
        };
    }

    private List<TypeName> parseInputTypes() {
        return new RoutineParser(parser)
                .parseParameters().stream()
                        .filter(parameter -> parameter.mode().isInput())
                        .map(FunctionParameter::type)
                        .toList();
    }

    /** Parses {@code [schema.]table.column}. */
    ObjectName parseColumnName() {
        SourcePosition position = tokens.getPosition();
        List<String> parts = new ArrayList<>(List.of(tokens.expectIdentifier()));
        do {
            tokens.expect(".");
            parts.add(tokens.expectLabel());
        } while (tokens.isAt("."));
        String column = parts.removeLast();
        return new ObjectName(Kind.COLUMN, TokenStream.toQualifiedName(parts, position), column, null);
    }

    DdlStatement parseDrop() {
        if (tokens.accept("policy")) {
            return new PolicyParser(parser).parseCommand("DROP");
        }
        Kind kind = parseKind("DROP");
        if (kind == Kind.INDEX) {
            tokens.accept("concurrently");
        }
        boolean ifExists = tokens.accept("if", "exists");
        return new DdlStatement.Drop(tokens.parseList(() -> parseObjectName(kind)), ifExists, parseCascade(tokens));
    }

    DdlStatement parseComment() {
        tokens.expect("on");
        Kind kind = tokens.accept("column")
                ? Kind.COLUMN
                : tokens.accept("constraint") ? Kind.CONSTRAINT : parseKind("COMMENT ON");
        ObjectName object = parseObjectName(kind);
        tokens.expect("is");
        return new DdlStatement.Comment(object, tokens.accept("null") ? null : tokens.expectString());
    }
}
