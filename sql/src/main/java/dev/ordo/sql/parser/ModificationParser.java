package dev.ordo.sql.parser;

import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.DmlStatement.Assignment;
import dev.ordo.sql.ast.DmlStatement.OnConflict;
import dev.ordo.sql.ast.DmlStatement.Overriding;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.FromItem;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.SelectItem;
import dev.ordo.sql.ast.SourcePosition;
import dev.ordo.sql.ast.WithClause;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses INSERT, UPDATE, DELETE and MERGE. */
final class ModificationParser {
    private final Parser parser;
    private final TokenStream tokens;

    ModificationParser(Parser parser) {
        this.parser = parser;
        this.tokens = parser.tokens;
    }

    DmlStatement parseModification(@Nullable WithClause with) {
        return switch (tokens.next().text()) {
            case "insert" -> parseInsert(with);
            case "update" -> parseUpdate(with);
            case "merge" -> parseMerge(with);
            default -> parseDelete(with);
        };
    }

    private DmlStatement parseInsert(@Nullable WithClause with) {
        tokens.expect("into");
        QualifiedName table = tokens.expectQualifiedName();
        String alias = tokens.accept("as") ? tokens.expectIdentifier() : null;
        List<DmlStatement.InsertTarget> columns = parseInsertTargets();
        Overriding overriding = parseOverriding();
        Query source = columns.isEmpty() && tokens.accept("default", "values") ? null : parser.queries.parseQuery();
        OnConflict onConflict = tokens.accept("on") ? parseOnConflict() : null;
        return new DmlStatement.Insert(with, table, alias, columns, overriding, source, onConflict, parseReturning());
    }

    private List<DmlStatement.InsertTarget> parseInsertTargets() {
        return parser.queries.isAtParenthesizedQuery() || !tokens.isAt("(")
                ? List.of()
                : tokens.parseParenthesizedList(() -> new DmlStatement.InsertTarget(
                        tokens.getPosition(), tokens.expectIdentifier(), parseSubscripts()));
    }

    private Overriding parseOverriding() {
        if (!tokens.accept("overriding")) {
            return Overriding.NONE;
        }
        boolean isSystem = tokens.expectAny("system", "user").equals("system");
        tokens.expect("value");
        return isSystem ? Overriding.SYSTEM_VALUE : Overriding.USER_VALUE;
    }

    private DmlStatement parseMerge(@Nullable WithClause with) {
        tokens.expect("into");
        QualifiedName table = FromParser.parseTableName(tokens);
        String alias = parseAlias();
        tokens.expect("using");
        FromItem source = new FromParser(parser).parseJoins();
        tokens.expect("on");
        Expression condition = parser.expressions.parseExpression();
        List<DmlStatement.MergeClause> clauses = new ArrayList<>();
        do {
            clauses.add(parseMergeClause(table, alias));
        } while (tokens.isAt("when"));
        return new DmlStatement.Merge(with, table, alias, source, condition, List.copyOf(clauses));
    }

    private DmlStatement.MergeClause parseMergeClause(QualifiedName table, @Nullable String alias) {
        tokens.expect("when");
        boolean isMatched = !tokens.accept("not");
        tokens.expect("matched");
        tokens.rejectAny("WHEN NOT MATCHED ", "by");
        Expression condition = tokens.accept("and") ? parser.expressions.parseExpression() : null;
        tokens.expect("then");
        DmlStatement action;
        if (tokens.accept("do", "nothing")) {
            action = null;
        } else if (!isMatched) {
            action = parseMergeInsert(table, alias);
        } else if (tokens.expectAny("update", "delete").equals("update")) {
            action = new DmlStatement.Update(null, table, alias, parseAssignments(), List.of(), null, List.of());
        } else {
            action = new DmlStatement.Delete(null, table, alias, List.of(), null, List.of());
        }
        return new DmlStatement.MergeClause(isMatched, condition, action);
    }

    private DmlStatement parseMergeInsert(QualifiedName table, @Nullable String alias) {
        tokens.expect("insert");
        List<DmlStatement.InsertTarget> columns = parseInsertTargets();
        Overriding overriding = parseOverriding();
        Query row = null;
        if (!(columns.isEmpty() && tokens.accept("default", "values"))) {
            tokens.expect("values");
            row = Query.of(
                    new Query.Values(List.of(tokens.parseParenthesizedList(parser.expressions::parseExpression))));
        }
        return new DmlStatement.Insert(null, table, alias, columns, overriding, row, null, List.of());
    }

    private OnConflict parseOnConflict() {
        tokens.expect("conflict");
        List<Expression> targets = List.of();
        Expression targetPredicate = null;
        String constraintName = null;
        if (tokens.isAt("(")) {
            targets = tokens.parseParenthesizedList(() -> {
                Expression target = parser.expressions.parseExpression();
                if (tokens.peek().isIdentifier()) {
                    throw tokens.createUnsupportedError("an operator class in ON CONFLICT");
                }
                return target;
            });
            targetPredicate = parser.queries.parseWhere();
        } else if (tokens.accept("on", "constraint")) {
            constraintName = tokens.expectIdentifier();
        }
        tokens.expect("do");
        if (tokens.accept("nothing")) {
            return new OnConflict(targets, targetPredicate, constraintName, List.of(), null);
        }
        if (tokens.isAt("update") && targets.isEmpty() && constraintName == null) {
            throw tokens.createSyntaxError("ON CONFLICT DO UPDATE requires inference specification or constraint name");
        }
        tokens.expect("update");
        return new OnConflict(
                targets, targetPredicate, constraintName, parseAssignments(), parser.queries.parseWhere());
    }

    private DmlStatement parseUpdate(@Nullable WithClause with) {
        QualifiedName table = FromParser.parseTableName(tokens);
        String alias = tokens.isAt("set") ? null : parseAlias();
        List<Assignment> assignments = parseAssignments();
        List<FromItem> from = tokens.accept("from") ? new FromParser(parser).parseFromList() : List.of();
        return new DmlStatement.Update(
                with, table, alias, assignments, from, parser.queries.parseWhere(), parseReturning());
    }

    private DmlStatement parseDelete(@Nullable WithClause with) {
        tokens.expect("from");
        QualifiedName table = FromParser.parseTableName(tokens);
        String alias = parseAlias();
        List<FromItem> using = tokens.accept("using") ? new FromParser(parser).parseFromList() : List.of();
        return new DmlStatement.Delete(with, table, alias, using, parser.queries.parseWhere(), parseReturning());
    }

    private @Nullable String parseAlias() {
        return tokens.accept("as") ? tokens.expectIdentifier() : tokens.acceptIdentifier();
    }

    private List<Assignment> parseAssignments() {
        tokens.expect("set");
        List<Assignment> assignments = new ArrayList<>();
        do {
            if (tokens.isAt("(")) {
                assignments.addAll(parseMultipleAssignment());
            } else {
                SourcePosition position = tokens.getPosition();
                String column = tokens.expectIdentifier();
                List<Expression> subscripts = parseSubscripts();
                tokens.expect("=");
                assignments.add(
                        new Assignment(position, List.of(column), subscripts, parser.expressions.parseExpression()));
            }
        } while (tokens.accept(","));
        return List.copyOf(assignments);
    }

    private List<Expression> parseSubscripts() {
        List<Expression> subscripts = new ArrayList<>();
        while (tokens.accept("[")) {
            if (!tokens.isAt(":")) {
                subscripts.add(parser.expressions.parseExpression());
            }
            if (tokens.isAt(":")) {
                throw tokens.createUnsupportedError("assignment to an array slice");
            }
            tokens.expect("]");
        }
        return List.copyOf(subscripts);
    }

    private List<Assignment> parseMultipleAssignment() {
        List<SourcePosition> positions = new ArrayList<>();
        List<String> columns = tokens.parseParenthesizedList(() -> {
            positions.add(tokens.getPosition());
            return tokens.expectIdentifier();
        });
        tokens.expect("=");
        Expression value = parser.expressions.parseExpression();
        if (value instanceof Expression.ScalarSubquery) {
            return List.of(new Assignment(positions.getFirst(), columns, value));
        }
        if (!(value instanceof Expression.Row(List<Expression> fields))) {
            throw tokens.createUnsupportedError("a multiple-column assignment from anything but a subquery or a row");
        }
        if (fields.stream().anyMatch(Expression.Star.class::isInstance)) {
            // The number of values is known only when the star is bound.
            return List.of(new Assignment(
                    positions.getFirst(),
                    columns,
                    new Expression.ScalarSubquery(Query.of(new Query.Values(List.of(fields))))));
        }
        if (fields.size() != columns.size()) {
            throw tokens.createSyntaxError("number of columns does not match number of values");
        }
        List<Assignment> assignments = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            assignments.add(new Assignment(positions.get(index), List.of(columns.get(index)), fields.get(index)));
        }
        return assignments;
    }

    private List<SelectItem> parseReturning() {
        return tokens.accept("returning") ? parser.queries.parseSelectItems() : List.of();
    }
}
