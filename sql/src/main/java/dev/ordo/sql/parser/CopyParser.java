package dev.ordo.sql.parser;

import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.ParsedStatement;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.SessionStatement;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Parses COPY, and the parenthesized option lists that other commands share with it. */
final class CopyParser {
    private final Parser parser;
    private final TokenStream tokens;
    private final Map<String, List<String>> options = new LinkedHashMap<>();

    CopyParser(Parser parser) {
        this.parser = parser;
        this.tokens = parser.tokens;
    }

    SessionStatement parseCopy() {
        QualifiedName table = null;
        List<String> columns = List.of();
        ParsedStatement query = null;
        if (tokens.accept("(")) {
            query = parser.parseWithText(parser.queries::parseDmlStatement);
            if (query.statement() instanceof DmlStatement.Merge) {
                throw tokens.createUnsupportedError("MERGE in COPY");
            }
            tokens.expect(")");
        } else {
            table = tokens.expectQualifiedName();
            columns = tokens.parseOptionalIdentifierList();
        }
        boolean isFrom = query == null && tokens.accept("from");
        if (!isFrom) {
            tokens.expect("to");
        }
        if (tokens.isAt("program") || tokens.peek().kind() == Token.Kind.STRING) {
            throw tokens.createUnsupportedError("COPY with a file or program on the server")
                    .withHint("Use COPY FROM STDIN, COPY TO STDOUT or psql's \\copy.");
        }
        tokens.expectAny("stdin", "stdout");
        tokens.accept("with");
        if (tokens.isAt("(")) {
            parseOptionList();
        } else {
            while (!tokens.isAtStatementEnd() && !tokens.isAt("where")) {
                parseUnparenthesizedOption();
            }
        }
        tokens.rejectAny("COPY ... ", "where");
        return new SessionStatement.Copy(table, columns, query, isFrom, Collections.unmodifiableMap(options));
    }

    /** Parses {@code (name [value], ...)}. */
    Map<String, List<String>> parseOptionList() {
        tokens.expect("(");
        do {
            addOption(tokens.expectLabel(), parseOptionValue());
        } while (tokens.accept(","));
        tokens.expect(")");
        return options;
    }

    private List<String> parseOptionValue() {
        if (tokens.isAtAny(",", ")")) {
            return List.of();
        }
        if (tokens.isAt("(")) {
            return tokens.parseParenthesizedList(tokens::expectLabelOrString);
        }
        return List.of(tokens.accept("*") ? "*" : tokens.expectOptionValue());
    }

    private void parseUnparenthesizedOption() {
        String keyword = tokens.expectAny(
                "binary", "csv", "header", "freeze", "delimiter", "null", "quote", "escape", "encoding", "force");
        switch (keyword) {
            case "binary", "csv" -> addOption("format", List.of(keyword));
            case "header", "freeze" -> addOption(keyword, List.of());
            case "force" ->
                addOption(
                        tokens.accept("not", "null") ? "force_not_null" : "force_" + tokens.expectAny("quote", "null"),
                        tokens.accept("*") ? List.of("*") : tokens.parseList(tokens::expectIdentifier));
            default -> {
                tokens.accept("as");
                addOption(keyword, List.of(tokens.expectString()));
            }
        }
    }

    private void addOption(String name, List<String> value) {
        if (options.put(name, value) != null) {
            throw tokens.createSyntaxError("conflicting or redundant options: " + name);
        }
    }
}
