package dev.ordo.sql.parser;

import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.FromItem;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.Query.LockStrength;
import dev.ordo.sql.ast.Query.LockingClause;
import dev.ordo.sql.ast.Query.SetOperator;
import dev.ordo.sql.ast.Query.WaitPolicy;
import dev.ordo.sql.ast.SelectItem;
import dev.ordo.sql.ast.SortKey;
import dev.ordo.sql.ast.SourcePosition;
import dev.ordo.sql.ast.WithClause;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses SELECT, VALUES, set operations and WITH. */
final class QueryParser {
    /** The keywords that can follow a select list, or that need AS to be a column alias. */
    private static final Set<String> NON_ALIAS_KEYWORDS = Identifiers.splitWords("""
            array as char character create day except fetch filter for from grant group having hour intersect into
            isnull limit minute month notnull offset on order over overlaps precision returning second to union
            varying where window with within without year loop then end""");

    private final Parser parser;
    private final TokenStream tokens;

    QueryParser(Parser parser, TokenStream tokens) {
        this.parser = parser;
        this.tokens = tokens;
    }

    boolean isAtDmlStatement() {
        return isQueryKeyword(0) || tokens.isAt("(") || isAtModification();
    }

    private boolean isAtModification() {
        return tokens.isAt("merge", "into") || tokens.isAtAny("insert", "update", "delete");
    }

    private boolean isQueryKeyword(int distance) {
        Token token = tokens.peek(distance);
        return token.is("select")
                || token.is("with")
                || token.is("table")
                || (token.is("values") && tokens.peek(distance + 1).is("("));
    }

    /**
     * Returns whether the next token opens parentheses that hold a query, as in {@code ((SELECT 1)
     * UNION SELECT 2)}, rather than an expression or join that starts with one, as in {@code
     * ((SELECT 1) + 2)}.
     */
    boolean isAtParenthesizedQuery() {
        int openCount = 0;
        while (openCount <= TokenStream.MAX_DEPTH && tokens.peek(openCount).is("(")) {
            openCount++;
        }
        if (openCount == 0 || !isQueryKeyword(openCount)) {
            return false;
        }
        int depth = openCount;
        for (int distance = openCount; openCount > 1; distance++) {
            Token token = tokens.peek(distance);
            if (token.kind() == Token.Kind.END) {
                break;
            }
            depth += token.is("(") ? 1 : token.is(")") ? -1 : 0;
            if (depth < openCount) {
                openCount = depth;
                if (!canFollowQuery(tokens.peek(distance + 1))) {
                    return false;
                }
            }
        }
        return true;
    }

    private static boolean canFollowQuery(Token token) {
        return switch (token.text()) {
            case ")", "union", "intersect", "except", "order", "limit", "offset", "fetch", "for" ->
                token.is(token.text());
            default -> false;
        };
    }

    DmlStatement parseDmlStatement() {
        int outerPeakDepth = tokens.enterNesting();
        WithClause with = parseWith();
        DmlStatement statement =
                isAtModification() ? new ModificationParser(parser).parseModification(with) : parseQueryAfter(with);
        tokens.leaveNesting(outerPeakDepth);
        return statement;
    }

    Query parseQuery() {
        // Subqueries have the deepest recursion, so their path has no lambda frames.
        int outerPeakDepth = tokens.enterNesting();
        Query query = parseQueryAfter(parseWith());
        tokens.leaveNesting(outerPeakDepth);
        return query;
    }

    Query parseParenthesizedQuery() {
        tokens.expect("(");
        Query query = parseQuery();
        tokens.expect(")");
        return query;
    }

    private @Nullable WithClause parseWith() {
        if (!tokens.accept("with")) {
            return null;
        }
        boolean isRecursive = tokens.accept("recursive");
        WithClause with = new WithClause(isRecursive, tokens.parseList(this::parseCommonTableExpression));

        return with;
    }

    private WithClause.CommonTableExpression parseCommonTableExpression() {
        tokens.addParentNode(); // Each expression can read the previous one.
        String name = tokens.expectIdentifier();
        List<String> columnNames = tokens.parseOptionalIdentifierList();
        tokens.expect("as");
        boolean isMaterialized = !tokens.accept("not", "materialized") && tokens.accept("materialized");
        tokens.expect("(");
        DmlStatement statement = parseDmlStatement();
        if (statement instanceof DmlStatement.Merge) {
            throw tokens.createUnsupportedError("MERGE in WITH");
        }
        tokens.expect(")");
        tokens.rejectAny("WITH ... ", "search", "cycle");
        return new WithClause.CommonTableExpression(name, columnNames, statement, isMaterialized);
    }

    /** Parses a query's body and trailing clauses, and merges them with those of a parenthesized body. */
    private Query parseQueryAfter(@Nullable WithClause with) {
        Query query = parseUnion();
        checkSingleClause("WITH", with != null && query.with() != null);
        checkSingleClause("ORDER BY", tokens.isAt("order") && !query.orderBy().isEmpty());
        List<SortKey> orderBy = tokens.isAt("order") ? parseOrderBy() : query.orderBy();
        Expression limit = query.limit();
        Expression offset = query.offset();
        List<LockingClause> locking = new ArrayList<>(query.locking());
        while (true) {
            if (tokens.isAt("limit") || tokens.isAt("fetch")) {
                checkSingleClause("LIMIT", limit != null);
                limit = parseLimit();
            } else if (tokens.accept("offset")) {
                checkSingleClause("OFFSET", offset != null);
                offset = parser.expressions.parseExpression();
                tokens.acceptAny("row", "rows");
            } else if (tokens.accept("for")) {
                if (!tokens.accept("read", "only")) {
                    locking.add(parseLocking());
                }
            } else {
                return new Query(
                        with != null ? with : query.with(), query.body(), orderBy, limit, offset, List.copyOf(locking));
            }
        }
    }

    private void checkSingleClause(String clause, boolean isRepeated) {
        if (isRepeated) {
            throw tokens.createSyntaxError("multiple " + clause + " clauses not allowed");
        }
    }

    private @Nullable Expression parseLimit() {
        if (tokens.accept("limit")) {
            return tokens.accept("all") ? null : parser.expressions.parseExpression();
        }
        tokens.expect("fetch");
        tokens.expectAny("first", "next");
        Expression count =
                tokens.isAtAny("row", "rows") ? new Expression.IntegerLiteral(1) : parser.expressions.parseArithmetic();
        tokens.expectAny("row", "rows");
        tokens.reject("with", "ties");
        tokens.expect("only");
        return count;
    }

    private LockingClause parseLocking() {
        LockStrength strength;
        if (tokens.accept("no", "key", "update")) {
            strength = LockStrength.NO_KEY_UPDATE;
        } else if (tokens.accept("key", "share")) {
            strength = LockStrength.KEY_SHARE;
        } else {
            strength = tokens.expectAny("update", "share").equals("update") ? LockStrength.UPDATE : LockStrength.SHARE;
        }
        List<String> tables = tokens.accept("of") ? tokens.parseList(tokens::expectIdentifier) : List.of();
        WaitPolicy waitPolicy = tokens.accept("nowait")
                ? WaitPolicy.NOWAIT
                : tokens.accept("skip", "locked") ? WaitPolicy.SKIP_LOCKED : WaitPolicy.WAIT;
        return new LockingClause(strength, tables, waitPolicy);
    }

    /** Parses an optional ORDER BY clause. */
    List<SortKey> parseOrderBy() {
        if (!tokens.accept("order")) {
            return List.of();
        }
        tokens.expect("by");
        return tokens.parseList(() -> parseSortDirection(parser.expressions.parseExpression()));
    }

    /** Parses {@code [ASC | DESC] [NULLS {FIRST | LAST}]}. */
    SortKey parseSortDirection(Expression expression) {
        tokens.rejectAny("ORDER BY ... ", "using");
        boolean descending = !tokens.accept("asc") && tokens.accept("desc");
        boolean nullsFirst =
                tokens.accept("nulls") ? tokens.expectAny("first", "last").equals("first") : descending;
        return new SortKey(expression, descending, nullsFirst);
    }

    private Query parseUnion() {
        Query left = parseIntersection();
        while (tokens.isAt("union") || tokens.isAt("except")) {
            SetOperator operator = tokens.next().is("union") ? SetOperator.UNION : SetOperator.EXCEPT;
            left = Query.of(new Query.SetOperation(
                    operator, parseSetQuantifier(), left, tokens.parseNested(this::parseIntersection)));
        }
        return left;
    }

    private Query parseIntersection() {
        Query left = parseSimpleQuery();
        while (tokens.accept("intersect")) {
            left = Query.of(
                    new Query.SetOperation(SetOperator.INTERSECT, parseSetQuantifier(), left, parseSimpleQuery()));
        }
        return left;
    }

    private boolean parseSetQuantifier() {
        tokens.addParentNode();
        return !tokens.accept("distinct") && tokens.accept("all");
    }

    private Query parseSimpleQuery() {
        if (tokens.isAt("(")) {
            return parseParenthesizedQuery();
        }
        if (tokens.accept("values")) {
            return Query.of(new Query.Values(
                    tokens.parseList(() -> tokens.parseParenthesizedList(parser.expressions::parseExpression))));
        }
        if (tokens.accept("table")) {
            List<SelectItem> items =
                    List.of(new SelectItem(new Expression.Star(null, null, SourcePosition.NONE), null));
            List<FromItem> from = List.of(new FromItem.Relation(FromParser.parseTableName(tokens), null));
            return Query.of(new Query.Select(false, List.of(), items, from, null, List.of(), null, List.of()));
        }
        return Query.of(parseSelect());
    }

    private Query.Select parseSelect() {
        tokens.expect("select");
        List<Expression> distinctOn = tokens.accept("distinct", "on")
                ? tokens.parseParenthesizedList(parser.expressions::parseExpression)
                : List.of();
        boolean isDistinct = distinctOn.isEmpty() && !tokens.accept("all") && tokens.accept("distinct");
        boolean hasItems = !tokens.isAtStatementEnd()
                && !tokens.isAtAny(
                        "from",
                        "where",
                        ")",
                        "union",
                        "intersect",
                        "except",
                        "into",
                        "group",
                        "having",
                        "order",
                        "limit");
        List<SelectItem> items = hasItems || isDistinct ? parseSelectItems() : List.of();
        tokens.rejectAny("SELECT ", "into");
        List<FromItem> from = tokens.accept("from") ? new FromParser(parser).parseFromList() : List.of();
        Expression where = parseWhere();
        List<Expression> groupBy = List.of();
        if (tokens.accept("group")) {
            tokens.expect("by");
            groupBy = parseGroupBy();
        }
        Expression having = tokens.accept("having") ? parser.expressions.parseExpression() : null;
        List<Query.NamedWindow> windows =
                tokens.accept("window") ? tokens.parseList(this::parseNamedWindow) : List.of();
        return new Query.Select(isDistinct, distinctOn, items, from, where, groupBy, having, windows);
    }

    /** Parses an optional WHERE clause. */
    @Nullable
    Expression parseWhere() {
        if (!tokens.accept("where")) {
            return null;
        }
        tokens.reject("current", "of");
        return parser.expressions.parseExpression();
    }

    private List<Expression> parseGroupBy() {
        boolean isDistinct = !tokens.accept("all") && tokens.accept("distinct");
        List<Expression> items = tokens.parseList(this::parseGroupingElement);
        return isDistinct && items.stream().anyMatch(Expression.GroupingSets.class::isInstance)
                ? List.of(new Expression.GroupingSets(Expression.GroupingKind.DISTINCT, items))
                : items;
    }

    private Expression parseGroupingElement() {
        if (tokens.accept("grouping", "sets")) {
            return new Expression.GroupingSets(
                    Expression.GroupingKind.GROUPING_SETS,
                    tokens.parseNested(() -> tokens.parseParenthesizedList(this::parseGroupingElement)));
        }
        if (tokens.isAtAny("rollup", "cube") && tokens.peek(1).is("(")) {
            Expression.GroupingKind kind =
                    tokens.next().is("cube") ? Expression.GroupingKind.CUBE : Expression.GroupingKind.ROLLUP;
            return new Expression.GroupingSets(
                    kind, tokens.parseParenthesizedList(parser.expressions::parseExpression));
        }
        return tokens.accept("(", ")")
                ? new Expression.GroupingSets(Expression.GroupingKind.LIST, List.of())
                : parser.expressions.parseExpression();
    }

    private Query.NamedWindow parseNamedWindow() {
        String name = tokens.expectIdentifier();
        tokens.expect("as");
        return new Query.NamedWindow(name, new WindowParser(parser).parseSpecification());
    }

    List<SelectItem> parseSelectItems() {
        List<SelectItem> items = new ArrayList<>();
        do {
            items.add(parseSelectItem());
        } while (tokens.accept(","));
        return List.copyOf(items);
    }

    private SelectItem parseSelectItem() {
        if (tokens.isAt("*")) {
            return new SelectItem(
                    new Expression.Star(
                            null, null, new SourcePosition(tokens.next().start())),
                    null);
        }
        Expression expression = parser.expressions.parseExpression();
        Token next = tokens.peek();
        boolean hasAlias = tokens.accept("as")
                || next.kind() == Token.Kind.QUOTED_IDENTIFIER
                || (next.kind() == Token.Kind.WORD && !NON_ALIAS_KEYWORDS.contains(next.text()));
        return new SelectItem(expression, hasAlias ? tokens.expectLabel() : null, new SourcePosition(next.start()));
    }
}
