package dev.ordo.sql.engine;

import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.StatementResult;
import dev.ordo.sql.codec.RowOutput;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.IncrementalQuery;
import dev.ordo.sql.executor.StatementPlan;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.keyspace.RowFilter;
import dev.ordo.sql.parser.Lexer;
import dev.ordo.sql.parser.Token;
import dev.ordo.sql.replay.ValueCosts;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A statement whose literals have been replaced by parameters, so that statements which differ only in their values
 * share one plan. If the template cannot be planned, or an index depends on the values, the original is planned.
 *
 * @param literals the text of each parameter's value
 * @param types the type of each number, and unknown for each string
 */
record StatementTemplate(String text, List<String> literals, List<SqlType> types) {
    private static final int MAX_TEXT_LENGTH = 8192;
    private static final int MAX_INTEGER_DIGITS = 18;
    private static final Set<String> COMMANDS = Set.of("select", "insert", "update", "delete", "merge", "with");

    /** After these tokens a literal is an operand. After others it can be syntax, as in {@code date '2027-01-07'}. */
    private static final Set<String> OPERAND_PREDECESSORS =
            Set.of("=", "<>", "!=", "<", "<=", ">", ">=", "+", "-", "*", "/", "(", ",", "between", "and");

    /** From these keywords on, an integer can be the position of a column. */
    private static final Set<String> POSITIONAL_KEYWORDS = Set.of("order", "group", "distinct");

    /** Returns the template of source, or null if it has parameters or no literal to replace. */
    static @Nullable StatementTemplate create(String source) {
        if (source.length() > MAX_TEXT_LENGTH) {
            return null;
        }
        List<Token> tokens = Lexer.tokenize(source);
        if (!isAnyOf(tokens.getFirst(), COMMANDS)) {
            return null;
        }
        StringBuilder text = new StringBuilder(source.length() + 16);
        List<String> literals = new ArrayList<>();
        List<SqlType> types = new ArrayList<>();
        int copiedLength = 0;
        boolean isReplacing = true;
        for (int i = 1; i < tokens.size(); i++) {
            Token token = tokens.get(i);
            if (token.kind() == Token.Kind.PARAMETER) {
                return null;
            }
            isReplacing &= token.kind() != Token.Kind.WORD || !POSITIONAL_KEYWORDS.contains(token.text());
            boolean isNumber = token.kind() == Token.Kind.DECIMAL
                    || (token.kind() == Token.Kind.INTEGER && token.text().length() <= MAX_INTEGER_DIGITS);
            if (!isReplacing
                    || !(isNumber || (token.kind() == Token.Kind.STRING && !mustStayLiteral(tokens, i)))
                    || !isAnyOf(tokens.get(i - 1), OPERAND_PREDECESSORS)) {
                continue;
            }
            SqlType type = !isNumber
                    ? Types.UNKNOWN
                    : token.kind() == Token.Kind.DECIMAL ? Types.NUMERIC : findIntegerType(token.text());
            if (type != null) {
                literals.add(token.text());
                types.add(type);
                text.append(source, copiedLength, token.start())
                        .append(" $")
                        .append(literals.size())
                        .append(' ');
                copiedLength = token.end();
            }
        }
        return literals.isEmpty()
                ? null
                : new StatementTemplate(
                        text.append(source, copiedLength, source.length()).toString(), literals, types);
    }

    /** Returns whether the token at index starts the argument of pg_typeof or date, where a parameter would get another type. */
    private static boolean mustStayLiteral(List<Token> tokens, int index) {
        int nameIndex = index - 1;
        while (tokens.get(nameIndex).is("(")) {
            nameIndex--;
        }
        return tokens.get(nameIndex).text().equals("pg_typeof")
                || tokens.get(nameIndex).text().equals("date");
    }

    /** Returns null for 2147483648, whose type depends on a preceding minus sign. */
    private static @Nullable SqlType findIntegerType(String digits) {
        long value = Long.parseLong(digits);
        return value <= Integer.MAX_VALUE ? Types.INT4 : -value == Integer.MIN_VALUE ? null : Types.INT8;
    }

    private static boolean isAnyOf(Token token, Set<String> words) {
        return words.contains(token.text()) && token.is(token.text());
    }

    /** Returns the plan of the original statement, given that of the template and its inferred parameterTypes. */
    StatementPlan instantiate(StatementPlan templatePlan, List<SqlType> parameterTypes) {
        return new StatementPlan() {
            @Override
            public @Nullable List<ResultColumn> getColumns() {
                return templatePlan.getColumns();
            }

            @Override
            public boolean isReadOnly() {
                return templatePlan.isReadOnly();
            }

            @Override
            public boolean isSingleRow() {
                return templatePlan.isSingleRow();
            }

            @Override
            public boolean hasInnerLock() {
                return templatePlan.hasInnerLock();
            }

            @Override
            public boolean mayBeReplanned() {
                return templatePlan.mayBeReplanned();
            }

            @Override
            public long estimateHeapBytes() {
                return templatePlan.estimateHeapBytes();
            }

            @Override
            public StatementResult execute(@Nullable Object[] parameters, Execution execution) {
                return templatePlan.execute(parseLiterals(execution), execution);
            }

            @Override
            public long writeRows(@Nullable Object[] parameters, Execution execution, RowOutput output) {
                return templatePlan.writeRows(parseLiterals(execution), execution, output);
            }

            @Override
            public StatementResult openCursor(
                    @Nullable Object[] parameters, KeyValueTransaction reader, Execution execution) {
                return templatePlan.openCursor(parseLiterals(execution), reader, execution);
            }

            @Override
            public @Nullable IncrementalQuery openIncrementally(@Nullable Object[] parameters, Execution execution) {
                return templatePlan.openIncrementally(parseLiterals(execution), execution);
            }

            @Override
            public @Nullable RowFilter bindRowFilter(
                    @Nullable Object[] parameters, int partitionStorageId, Execution execution) {
                return templatePlan.bindRowFilter(parseLiterals(execution), partitionStorageId, execution);
            }

            private @Nullable Object[] parseLiterals(Execution execution) {
                @Nullable Object[] values = new Object[literals.size()];

                for (int i = 0; i < values.length; i++) {
                    ValueCosts.chargeCast(literals.get(i), Types.TEXT, parameterTypes.get(i), execution);
                    values[i] = TextFormat.parse(parameterTypes.get(i), literals.get(i), execution);
                }
                return values;
            }
        };
    }
}
