package dev.ordo.sql.plpgsql;

import dev.ordo.sql.analyzer.Variables;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.RowTypes;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The declarations of one routine. It changes only while the routine is parsed. */
final class Compilation {
    private static final int MAX_VARIABLE_COUNT = 2000;

    private static final int LEVELS_PER_BLOCK = 3;

    /** Identifies a statement equally at all sites. owner is the oid of its routine, or the compilation of its DO block. */
    private record StatementId(Object owner, int triggerTableOid, int index) {}

    final Catalog catalog;
    final List<String> searchPath;
    final PlanFactory planFactory;

    /** Null for a DO block. */
    final @Nullable Routine routine;

    /** The declared type of each variable. Parameters come first, so that {@code $n} is variable n - 1. */
    final List<SqlType> types = new ArrayList<>();

    /** The variables that have a row type, by their index. */
    final Map<Integer, RowVariables.RowVariable> rowVariables = new TreeMap<>();

    /** The routine itself, and the enums and the relations whose types its declarations use. */
    final List<Integer> usedObjectOids = new ArrayList<>();

    private final IdentityHashMap<SqlType, Relation> relationsByRowType = new IdentityHashMap<>();

    /** The most recently declared variable that is in scope. */
    @Nullable
    Variable lastVariable;

    /** The index of FOUND, or -1 in a SQL function. */
    int foundIndex = -1;

    /** Null unless the routine is a trigger function. */
    @Nullable
    TriggerVariables triggerVariables;

    boolean hasDynamicRecord;
    Variables.Precedence precedence = Variables.Precedence.ERROR;
    private int nestingDepth;
    private int statementCount;

    Compilation(Catalog catalog, List<String> searchPath, PlanFactory planFactory, @Nullable Routine routine) {
        this.catalog = catalog;
        this.searchPath = searchPath;
        this.planFactory = planFactory;
        this.routine = routine;
        if (routine != null) {
            usedObjectOids.add(routine.oid());
        }
    }

    void addUsedObject(int oid) {
        if (!usedObjectOids.contains(oid)) {
            usedObjectOids.add(oid);
        }
    }

    Variable declare(String name, @Nullable String label, SqlType type) {
        return declare(name, label, type, false, false);
    }

    Variable declare(String name, @Nullable String label, SqlType type, boolean isConstant, boolean isNotNull) {
        if (types.size() == MAX_VARIABLE_COUNT) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "routine exceeds maxVariableCount=" + MAX_VARIABLE_COUNT);
        }
        Variable variable = new Variable(name, label, types.size(), type, isConstant, isNotNull, lastVariable);
        types.add(type);
        if (type.scalarType().kind() == TypeKind.ENUM) {
            addUsedObject(type.scalarType().oid());
        }
        Relation relation = relationsByRowType.get(type);
        if (relation != null) {
            rowVariables.put(variable.index(), new RowVariables.RowVariable(variable, relation));
        }
        hasDynamicRecord |= variable.isDynamic();
        lastVariable = variable;
        return variable;
    }

    /** Returns the row type of relation. A variable that is declared with it follows changes of the columns. */
    SqlType createRowType(Relation relation) {
        SqlType type = RowTypes.getRowType(relation);
        relationsByRowType.put(type, relation);
        addUsedObject(relation.oid());
        return type;
    }

    /** Returns statement, a syntax tree or a bound one, with the variables that are now in scope. */
    EmbeddedSql embed(Object statement, String text) {
        return new EmbeddedSql(
                statement,
                text,
                this,
                lastVariable,
                new StatementId(
                        routine == null ? this : routine.oid(),
                        triggerVariables == null ? 0 : triggerVariables.tableOid,
                        statementCount++));
    }

    /** Returns the stack that the most deeply nested statement uses, in levels of {@link Execution#MAX_DEPTH}. */
    int getNestingDepth() {
        return nestingDepth * LEVELS_PER_BLOCK;
    }

    void recordNestingDepth(int depth) {
        nestingDepth = Math.max(nestingDepth, depth);
    }

    boolean returnsSet() {
        return routine != null && routine.returnsSet();
    }

    boolean hasOutputParameters() {
        return routine != null && !routine.getOutputParameters().isEmpty();
    }

    /** Returns whether RETURN takes an expression. */
    boolean returnsValue() {
        return routine != null
                && !routine.returnsSet()
                && !hasOutputParameters()
                && !routine.returnType().isSameAs(Types.VOID);
    }
}
