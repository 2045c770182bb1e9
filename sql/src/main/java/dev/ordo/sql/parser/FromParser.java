package dev.ordo.sql.parser;

import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.FromItem;
import dev.ordo.sql.ast.FromItem.JoinType;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Parses the items of a FROM or USING clause. */
final class FromParser {
    private final Parser parser;
    private final TokenStream tokens;

    FromParser(Parser parser) {
        this.parser = parser;
        this.tokens = parser.tokens;
    }

    /** Parses {@code [ONLY] name [*]}.  */
    static QualifiedName parseTableName(TokenStream tokens) {
        boolean isOnly = tokens.accept("only");
        QualifiedName name = tokens.expectQualifiedName();
        tokens.accept("*");
        return new QualifiedName(name.schema(), name.name(), name.position(), isOnly);
    }

    List<FromItem> parseFromList() {
        return tokens.parseList(() -> {
            tokens.addParentNode(); // The list is a chain of cross joins.
            return parseJoins();
        });
    }

    FromItem parseJoins() {
        int outerPeakDepth = tokens.enterNesting();
        FromItem left = parsePrimary();
        while (isAtJoin()) {
            left = parseJoin(left);
        }
        tokens.leaveNesting(outerPeakDepth);
        return left;
    }

    private boolean isAtJoin() {
        return tokens.isAtAny("join", "inner", "left", "right", "full", "cross", "natural");
    }

    private FromItem parseJoin(FromItem left) {
        tokens.addParentNode();
        boolean isCross = tokens.accept("cross");
        boolean isNatural = !isCross && tokens.accept("natural");
        JoinType type = JoinType.INNER;
        if (!isCross && !tokens.accept("inner") && tokens.isAtAny("left", "right", "full")) {
            type = JoinType.valueOf(tokens.next().text().toUpperCase(Locale.ROOT));
            tokens.accept("outer");
        }
        tokens.expect("join");
        if (isCross || isNatural) {
            return new FromItem.Join(type, left, parsePrimary(), null, List.of(), null, isNatural);
        }
        FromItem right = parseJoins();
        if (tokens.accept("using")) {
            return new FromItem.Join(
                    type,
                    left,
                    right,
                    null,
                    tokens.parseParenthesizedList(tokens::expectIdentifier),
                    tokens.accept("as") ? tokens.expectIdentifier() : null,
                    false);
        }
        tokens.expect("on");
        return new FromItem.Join(type, left, right, parser.expressions.parseExpression(), List.of(), null, false);
    }

    private FromItem parsePrimary() {
        boolean isLateral = tokens.accept("lateral");
        if (parser.queries.isAtParenthesizedQuery()) {
            return new FromItem.Subquery(parser.queries.parseParenthesizedQuery(), parseAlias(), isLateral);
        }
        if (tokens.accept("(")) {
            FromItem join = parseJoins();
            if (!(join instanceof FromItem.Join)) {
                throw tokens.createSyntaxError();
            }
            tokens.expect(")");
            if (tokens.isAt("as") || tokens.peek().isIdentifier()) {
                throw tokens.createUnsupportedError("an alias for a parenthesized join");
            }
            return join;
        }
        tokens.reject("rows", "from");
        if (isLateral || tokens.peek(tokens.peek(1).is(".") ? 3 : 1).is("(")) {
            if (!(parser.expressions.parseOperand() instanceof Expression.FunctionCall call)) {
                throw tokens.createSyntaxError();
            }
            boolean withOrdinality = tokens.accept("with", "ordinality");
            boolean isUnnamed = tokens.isAt("as", "(") && tokens.accept("as");
            return new FromItem.Function(
                    call,
                    withOrdinality,
                    isUnnamed ? parseAliasColumns(call.name().name()) : parseAlias());
        }
        FromItem relation = new FromItem.Relation(parseTableName(tokens), parseAlias());
        tokens.reject("tablesample");
        return relation;
    }

    private FromItem.@Nullable Alias parseAlias() {
        if (!tokens.accept("as") && (!tokens.peek().isIdentifier() || tokens.isAt("loop"))) {
            return null;
        }
        return parseAliasColumns(tokens.expectIdentifier());
    }

    private FromItem.Alias parseAliasColumns(String name) {
        if (!tokens.isAt("(")) {
            return new FromItem.Alias(name, List.of(), List.of());
        }
        boolean hasTypes = tokens.peek(2).isIdentifier();
        List<TypeName> columnTypes = new ArrayList<>();
        List<String> columnNames = tokens.parseParenthesizedList(() -> {
            String columnName = tokens.expectIdentifier();
            if (hasTypes) {
                columnTypes.add(parser.types.parseTypeName());
            }
            return columnName;
        });
        return new FromItem.Alias(name, columnNames, List.copyOf(columnTypes));
    }
}
