package dev.ordo.sql.plpgsql;

import dev.ordo.sql.analyzer.Variables;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.parser.Token;
import dev.ordo.sql.parser.TokenStream;
import dev.ordo.sql.plpgsql.Step.Jump;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.Values;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Compiles the blocks and control structures of PL/pgSQL. */
final class BlockParser {
    /** The rows that PostgreSQL computes at a time for a FOR loop in a function. */
    private static final int FIRST_PREFETCH_COUNT = 10;

    private static final int PREFETCH_COUNT = 50;

    /** An enclosing block or loop. */
    private record Label(@Nullable String name, boolean isLoop) {}

    private record Branch(EmbeddedSql condition, Step body) {}

    @FunctionalInterface
    private interface LoopHeader {
        Loop.Iterations start(Activation activation);
    }

    private final Compilation compilation;
    private final FragmentParser fragments;
    private final TokenStream tokens;
    private final CommandParser commands;
    private final CursorStatements cursors;
    private final Deque<Label> labels = new ArrayDeque<>();
    private int depth;

    BlockParser(Compilation compilation, String text) {
        this.compilation = compilation;
        this.fragments = new FragmentParser(compilation, text);
        this.tokens = fragments.tokens;
        this.commands = new CommandParser(fragments);
        this.cursors = new CursorStatements(fragments, commands);
    }

    Step parseBody() {
        if (tokens.accept("#", "variable_conflict")) {
            compilation.precedence = switch (tokens.expectAny("error", "use_column", "use_variable")) {
                case "use_column" -> Variables.Precedence.COLUMN;
                case "use_variable" -> Variables.Precedence.VARIABLE;
                default -> Variables.Precedence.ERROR;
            };
        }
        compilation.foundIndex = compilation.declare("found", null, Types.BOOL).index();
        Step block = parseBlock(parseLabel());
        tokens.accept(";");
        if (tokens.peek().kind() != Token.Kind.END) {
            throw tokens.createSyntaxError();
        }
        return block;
    }

    private @Nullable String parseLabel() {
        if (!tokens.accept("<<")) {
            return null;
        }
        String label = tokens.expectLabel();
        tokens.expect(">>");
        return label;
    }

    private Step parseBlock(@Nullable String label) {
        Variable outerVariable = compilation.lastVariable;
        List<Step> steps = new ArrayList<>();
        while (tokens.accept("declare")) {
            while (!tokens.isAtAny("begin", "declare")) {
                steps.add(parseDeclaration(label));
            }
        }
        tokens.expect("begin");
        labels.push(new Label(label, false));
        Step body = parseStatements();
        steps.add(
                tokens.accept("exception")
                        ? new ErrorStatements(fragments).parseHandlers(body, this::parseStatements)
                        : body);
        labels.pop();
        tokens.expect("end");
        acceptEndLabel(label);
        compilation.lastVariable = outerVariable;
        return label == null ? Step.ofAll(steps) : createLabeledBlock(label, Step.ofAll(steps));
    }

    private static Step createLabeledBlock(String label, Step block) {
        return activation -> {
            try {
                Jump jump = block.run(activation);
                return jump != null && label.equals(jump.label()) ? null : jump;
            } catch (TransactionEnd end) {
                throw end.wrapRemainder(remainder -> createLabeledBlock(label, remainder));
            }
        };
    }

    private void acceptEndLabel(@Nullable String label) {
        if (tokens.peek().isLabel() && !tokens.next().text().equals(label)) {
            throw tokens.createSyntaxError("end label differs from the label of its block");
        }
    }

    private Step parseDeclaration(@Nullable String label) {
        String name = tokens.expectLabel();
        if (tokens.accept("alias", "for")) {
            Variable original = fragments.parseVariable();
            compilation.lastVariable = new Variable(
                    name,
                    label,
                    original.index(),
                    original.type(),
                    original.isConstant(),
                    original.isNotNull(),
                    compilation.lastVariable);
            tokens.expect(";");
            return _ -> null;
        }
        Step cursorDeclaration = cursors.parseDeclaration(name, label);
        if (cursorDeclaration != null) {
            return cursorDeclaration;
        }
        boolean isConstant = tokens.accept("constant");
        SqlType type = fragments.parseType();
        boolean isNotNull = tokens.accept("not", "null");
        EmbeddedSql initializer = tokens.acceptAny(":=", "=", "default") ? fragments.parseExpression() : null;
        tokens.expect(";");
        Variable variable = compilation.declare(name, label, type, isConstant, isNotNull);
        return Step.of(activation -> activation.assign(
                variable, initializer == null ? new TypedValue(type, null) : initializer.evaluate(activation)));
    }

    private Step parseStatements() {
        int outerPeakDepth = tokens.enterNesting();
        compilation.recordNestingDepth(++depth);
        List<Step> steps = new ArrayList<>();
        while (!tokens.isAtAny("end", "else", "elsif", "elseif", "when", "exception")) {
            steps.add(parseStatement());
            tokens.expect(";");
        }
        depth--;
        tokens.leaveNesting(outerPeakDepth);
        return Step.ofAll(steps);
    }

    private Step parseStatement() {
        String label = parseLabel();
        if (tokens.isAtAny("declare", "begin")) {
            return parseBlock(label);
        }
        if (tokens.isAtAny("loop", "while", "for", "foreach")) {
            return parseLoop(label);
        }
        if (tokens.accept("if")) {
            return parseIf();
        }
        if (tokens.accept("case")) {
            return parseCase();
        }
        Step cursorStatement = cursors.parseStatement();
        if (cursorStatement != null) {
            return cursorStatement;
        }
        return tokens.isAtAny("exit", "continue") ? parseJump() : commands.parseCommand();
    }

    private Step parseIf() {
        List<Branch> branches = new ArrayList<>();
        do {
            branches.add(parseBranch(fragments.parseExpression("then")));
        } while (tokens.acceptAny("elsif", "elseif"));
        Step otherwise = tokens.accept("else") ? parseStatements() : _ -> null;
        tokens.expect("end", "if");
        return createChoice(branches, otherwise);
    }

    private Branch parseBranch(EmbeddedSql condition) {
        tokens.expect("then");
        return new Branch(condition, parseStatements());
    }

    private static Step createChoice(List<Branch> branches, Step otherwise) {
        return activation -> {
            for (Branch branch : branches) {
                if (branch.condition.isTrue(activation)) {
                    return branch.body.run(activation);
                }
            }
            return otherwise.run(activation);
        };
    }

    private Step parseCase() {
        Variable outerVariable = compilation.lastVariable;
        EmbeddedSql operand =
                tokens.isAt("when") ? null : fragments.embed("SELECT (" + fragments.readText("when") + ") AS value");
        Step prepare = _ -> null;
        if (operand != null) {
            Variable record = compilation.declare("case operand", null, Types.RECORD);
            prepare = Step.of(activation ->
                    activation.assign(record, operand.run(activation, 1).getRow(0)));
        }
        List<Branch> branches = new ArrayList<>();
        while (tokens.accept("when")) {
            branches.add(parseBranch(
                    operand == null
                            ? fragments.parseExpression("then")
                            : fragments.embed(
                                    "SELECT \"case operand\".value IN (" + fragments.readText("then") + ")")));
        }
        Step otherwise = tokens.accept("else")
                ? parseStatements()
                : _ -> {
                    throw new SqlException(SqlState.CASE_NOT_FOUND, "case not found")
                            .withHint("CASE statement is missing ELSE part.");
                };
        tokens.expect("end", "case");
        compilation.lastVariable = outerVariable;
        return Step.ofAll(List.of(prepare, createChoice(branches, otherwise)));
    }

    private Step parseJump() {
        Jump.Kind kind = tokens.next().is("exit") ? Jump.Kind.EXIT : Jump.Kind.CONTINUE;
        String name = tokens.isAtAny(";", "when") ? null : tokens.expectLabel();
        if (labels.stream()
                .noneMatch(label -> name == null
                        ? label.isLoop
                        : name.equals(label.name) && (label.isLoop || kind == Jump.Kind.EXIT))) {
            throw tokens.createSyntaxError(
                    kind + " has no enclosing loop" + (name == null ? "" : " or block with label \"" + name + "\""));
        }
        EmbeddedSql condition = tokens.accept("when") ? fragments.parseExpression() : null;
        Jump jump = new Jump(kind, name);
        return activation -> condition == null || condition.isTrue(activation) ? jump : null;
    }

    private Step parseLoop(@Nullable String label) {
        Variable outerVariable = compilation.lastVariable;
        boolean setsFound = tokens.isAtAny("for", "foreach");
        LoopHeader header = parseLoopHeader(label);
        tokens.expect("loop");
        labels.push(new Label(label, true));
        Step body = parseStatements();
        labels.pop();
        tokens.expect("end", "loop");
        acceptEndLabel(label);
        compilation.lastVariable = outerVariable;
        Loop loop = new Loop(label, body, setsFound);
        return activation -> {
            int heldCount = activation.getHeldCount();
            return loop.runIterations(header.start(activation), 0, null, heldCount, activation);
        };
    }

    private LoopHeader parseLoopHeader(@Nullable String label) {
        if (tokens.accept("while")) {
            EmbeddedSql condition = fragments.parseExpression("loop");
            return _ -> (activation, _) -> condition.isTrue(activation);
        }
        if (tokens.accept("foreach")) {
            return parseArrayLoop();
        }
        if (!tokens.accept("for")) {
            return _ -> (_, _) -> true;
        }
        int mark = tokens.getMark();
        fragments.readText("..", "loop");
        boolean isRange = tokens.isAt("..");
        tokens.rewind(mark);
        if (isRange) {
            return parseRangeLoop(label);
        }
        String name = tokens.next().text();
        if (tokens.accept("in") && cursors.isAtCursor()) {
            CommandParser.RowSource query = cursors.parseQuery(cursors.parseCursor());
            return createQueryLoop(
                    List.of(new Target(compilation.declare(name, label, Types.RECORD), null, List.of())), query, false);
        }
        tokens.rewind(mark);
        return parseQueryLoop();
    }

    private LoopHeader parseRangeLoop(@Nullable String label) {
        String name = tokens.expectLabel();
        tokens.expect("in");
        int direction = tokens.accept("reverse") ? -1 : 1;
        EmbeddedSql first = fragments.parseExpression("..");
        tokens.expect("..");
        EmbeddedSql last = fragments.parseExpression("by", "loop");
        EmbeddedSql increment = tokens.accept("by") ? fragments.parseExpression("loop") : null;
        Variable counter = compilation.declare(name, label, Types.INT4);
        return activation -> {
            long start = evaluateBound(first, activation);
            long distance = (evaluateBound(last, activation) - start) * direction;
            long step = increment == null ? 1 : evaluateBound(increment, activation);
            if (step <= 0) {
                throw new SqlException(
                        SqlState.INVALID_PARAMETER_VALUE, "BY value of FOR loop must be greater than zero");
            }
            return iterate(
                    distance < 0 ? 0 : distance / step + 1,
                    (current, index) -> current.values[counter.index()] = start + index * step * direction);
        };
    }

    private static long evaluateBound(EmbeddedSql bound, Activation activation) {
        if (!(bound.evaluateAs(Types.INT4, activation) instanceof Long value)) {
            throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "a bound of a FOR loop cannot be null");
        }
        return value;
    }

    private LoopHeader parseQueryLoop() {
        List<Target> targets = tokens.parseList(fragments::parseTarget);
        tokens.expect("in");
        return createQueryLoop(
                targets,
                commands.parseRowSource("loop"),
                compilation.routine != null && !compilation.routine.isProcedure());
    }

    private static LoopHeader createQueryLoop(List<Target> targets, CommandParser.RowSource query, boolean prefetches) {
        return activation -> {
            QueryRows result = query.run(activation, QueryRows.ON_DEMAND);
            activation.holdRows(result);
            return (current, index) -> {
                TypedValue row = result.fetchRow(
                        (int) index, !prefetches ? 1 : index == 0 ? FIRST_PREFETCH_COUNT : PREFETCH_COUNT);
                if (row != null || index == 0) {
                    Target.assignRow(targets, row != null ? row : result.getRow(0), current);
                }
                return row != null;
            };
        };
    }

    private LoopHeader parseArrayLoop() {
        Target target = fragments.parseTarget();
        tokens.expect("in", "array");
        EmbeddedSql expression = fragments.parseExpression("loop");
        return activation -> {
            TypedValue array = expression.evaluate(activation);
            if (array.value() == null) {
                throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "FOREACH expression must not be null");
            }
            if (!array.type().isArray()) {
                throw new SqlException(
                        SqlState.DATATYPE_MISMATCH, "FOREACH expression must yield an array, not type " + array.type());
            }
            List<@Nullable Object> elements = Values.asList(array.value());
            return iterate(
                    elements.size(),
                    (current, index) -> target.assign(
                            new TypedValue(array.type().elementType(), elements.get((int) index)), current));
        };
    }

    /** Returns iterationCount iterations, each prepared by calling action with its index. */
    private static Loop.Iterations iterate(long iterationCount, ObjLongConsumer<Activation> action) {
        return (activation, index) -> {
            if (index == iterationCount) {
                return false;
            }
            action.accept(activation, index);
            return true;
        };
    }
}
