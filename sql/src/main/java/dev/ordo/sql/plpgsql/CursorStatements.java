package dev.ordo.sql.plpgsql;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.parser.TokenStream;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Compiles the declarations and statements of cursors. A cursor belongs to one call and moves only forward. */
final class CursorStatements {
    /** @param query null for a {@code refcursor}, which gets its query from OPEN */
    private record Declaration(
            List<Variable> parameters, @Nullable EmbeddedSql query) {}

    private final FragmentParser fragments;
    private final Compilation compilation;
    private final TokenStream tokens;
    private final CommandParser commands;
    private final Map<Integer, Declaration> declarationsByVariableIndex = new HashMap<>();

    CursorStatements(FragmentParser fragments, CommandParser commands) {
        this.fragments = fragments;
        this.compilation = fragments.compilation;
        this.tokens = fragments.tokens;
        this.commands = commands;
    }

    /** Parses the rest of the declaration of name if it declares a cursor; otherwise returns null. */
    @Nullable
    Step parseDeclaration(String name, @Nullable String label) {
        List<Variable> parameters = new ArrayList<>();
        EmbeddedSql query = null;
        if (!tokens.accept("refcursor")) {
            if (!tokens.accept("cursor")
                    && !tokens.accept("scroll", "cursor")
                    && !tokens.accept("no", "scroll", "cursor")) {
                return null;
            }
            Variable outerVariable = compilation.lastVariable;
            if (tokens.isAt("(")) {
                parameters.addAll(tokens.parseParenthesizedList(
                        () -> compilation.declare(tokens.expectLabel(), name, fragments.parseType())));
            }
            tokens.expectAny("for", "is");
            query = fragments.embed(fragments.readText());
            compilation.lastVariable = outerVariable;
        }
        tokens.expect(";");
        Variable cursor = compilation.declare(name, label, Types.TEXT, true, false);
        declarationsByVariableIndex.put(cursor.index(), new Declaration(parameters, query));
        return Step.of(activation -> activation.discardCursor(cursor));
    }

    /** Parses OPEN, FETCH, MOVE or CLOSE if one is next; otherwise returns null. */
    @Nullable
    Step parseStatement() {
        if (!tokens.isAtAny("open", "fetch", "move", "close") || fragments.isAtVariable()) {
            return null;
        }
        String keyword = tokens.next().text();
        if (keyword.equals("fetch") || keyword.equals("move")) {
            return parseFetch(keyword.equals("fetch"));
        }
        Variable cursor = parseCursor();
        if (keyword.equals("close")) {
            return Step.of(activation -> {
                getOpenCursor(cursor, activation);
                activation.discardCursor(cursor);
            });
        }
        CommandParser.RowSource query = parseQuery(cursor);
        return Step.of(activation -> activation.openCursor(cursor, query.run(activation, QueryRows.ON_DEMAND)));
    }

    private Step parseFetch(boolean hasTargets) {
        if (!isAtCursor()) {
            tokens.rejectAny(
                    "the cursor direction ", "prior", "first", "last", "absolute", "relative", "backward", "all");
            tokens.acceptAny("next", "forward");
            if (!tokens.acceptAny("from", "in")) {
                throw tokens.createUnsupportedError("a row count in FETCH or MOVE, or a name that is not a cursor,");
            }
        }
        Variable cursor = parseCursor();
        if (hasTargets) {
            tokens.expect("into");
        }
        List<Target> targets = hasTargets ? tokens.parseList(fragments::parseTarget) : List.of();
        return Step.of(activation -> {
            Activation.OpenCursor open = getOpenCursor(cursor, activation);
            TypedValue row = open.rows.fetchRow(open.nextIndex, 1);
            boolean isFound = row != null;
            if (hasTargets) {
                Target.assignRow(targets, row != null ? row : open.rows.getRow(open.nextIndex), activation);
            }
            activation.rowCount = isFound ? 1 : 0;
            open.nextIndex += isFound ? 1 : 0;
            activation.setFound(isFound);
        });
    }

    boolean isAtCursor() {
        Variable variable = tokens.peek().isLabel()
                ? Variable.find(compilation.lastVariable, null, tokens.peek().text())
                : null;
        return variable != null && declarationsByVariableIndex.containsKey(variable.index());
    }

    Variable parseCursor() {
        if (!isAtCursor()) {
            throw tokens.createSyntaxError("\"" + tokens.peek().text() + "\" is not a cursor variable");
        }
        return fragments.parseVariable();
    }

    /** Parses the arguments of a bound cursor, or {@code FOR query} of an unbound one. */
    CommandParser.RowSource parseQuery(Variable cursor) {
        Declaration declaration = requireNonNull(declarationsByVariableIndex.get(cursor.index()));
        CommandParser.RowSource query;
        if (declaration.query != null) {
            query = declaration.query::run;
        } else {
            tokens.accept("no");
            tokens.accept("scroll");
            tokens.expect("for");
            query = commands.parseRowSource(";");
        }
        Step arguments = parseArguments(cursor, declaration.parameters);
        return (activation, maxRowCount) -> {
            if (activation.findCursor(cursor) != null) {
                throw new SqlException(SqlState.DUPLICATE_CURSOR, "cursor \"" + cursor.name() + "\" already in use");
            }
            arguments.run(activation);
            QueryRows rows = query.run(activation, maxRowCount);
            rows.requireColumns(SqlState.INVALID_CURSOR_DEFINITION, "the statement of a cursor returns no rows");
            return rows;
        };
    }

    private Step parseArguments(Variable cursor, List<Variable> parameters) {
        List<Variable> unassigned = new ArrayList<>(parameters);
        List<Step> assignments = new ArrayList<>();
        while (!unassigned.isEmpty()) {
            tokens.expect(assignments.isEmpty() ? "(" : ",");
            Variable parameter = tokens.peek(1).is(":=")
                    ? Variable.find(
                            parameters.getLast(), cursor.name(), tokens.next().text())
                    : parameters.get(assignments.size());
            if (parameter == null || !unassigned.remove(parameter)) {
                throw tokens.createSyntaxError("unknown or repeated argument of cursor \"" + cursor.name() + "\"");
            }
            tokens.accept(":=");
            EmbeddedSql value = fragments.parseExpression(",", ")");
            assignments.add(Step.of(activation -> activation.assign(parameter, value.evaluate(activation))));
        }
        if (!parameters.isEmpty()) {
            tokens.expect(")");
        }
        return Step.ofAll(assignments);
    }

    private static Activation.OpenCursor getOpenCursor(Variable cursor, Activation activation) {
        Activation.OpenCursor open = activation.findCursor(cursor);
        if (open == null) {
            throw new SqlException(SqlState.INVALID_CURSOR_NAME, "cursor \"" + cursor.name() + "\" is not open");
        }
        return open;
    }
}
