package dev.ordo.sql.executor.expression;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.SequenceStore;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.function.FunctionBody;
import dev.ordo.sql.function.FunctionDefinition;
import dev.ordo.sql.function.ResolvedFunction;
import dev.ordo.sql.function.Volatility;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The built-in functions that use the transaction or the session: sequences, advisory locks and those of the site. */
public final class StatefulFunctions {
    /** The functions that write to the transaction or reserve values through it. */
    private static final Set<String> WRITING_NAMES =
            Set.of("nextval", "setval", "pg_advisory_xact_lock", "pg_try_advisory_xact_lock");

    private StatefulFunctions() {}

    /** Returns whether a statement that calls the built-in function called name is not read-only. */
    public static boolean isWriting(String name) {
        return WRITING_NAMES.contains(name);
    }

    /** Returns the definitions, with those of siteFunctions. */
    public static List<FunctionDefinition> createDefinitions(List<SiteObjects.Function> siteFunctions) {
        List<FunctionDefinition> definitions = new ArrayList<>();
        for (SiteObjects.Function function : siteFunctions) {
            if (function.name().equals(SiteObjects.SET_CONFIG)) {
                definitions.add(define(
                                function.name(),
                                function.argumentTypes(),
                                function.resultType(),
                                StatefulFunctions::changeSetting)
                        .withNullArguments());
                continue;
            }
            definitions.add(define(
                    function.name(), function.argumentTypes(), function.resultType(), (execution, arguments) -> {
                        if (function.requiresSuperuser()) {
                            execution.getAccessControl().checkSuperuser("call " + function.name());
                        }
                        return execution.callSiteFunction(
                                function.name(),
                                Arrays.stream(arguments)
                                        .map(Objects::requireNonNull)
                                        .toArray());
                    }));
        }
        for (String name : List.of("current_user", "current_role", "user")) {
            definitions.add(FunctionDefinition.createScalar(
                    name,
                    List.of(),
                    Types.NAME,
                    Volatility.STABLE,
                    (context, _) -> ((Execution) context).getRoleName()));
        }
        definitions.add(FunctionDefinition.createScalar(
                "pg_trigger_depth", List.of(), Types.INT4, Volatility.STABLE, (context, _) ->
                        (long) ((Execution) context).triggerDepth));
        addSequenceFunctions(definitions);
        for (List<SqlType> types : List.of(List.of(Types.INT8), List.of(Types.INT4, Types.INT4))) {
            for (String suffix : List.of("", "_shared")) {
                definitions.add(define("pg_advisory_xact_lock" + suffix, types, Types.VOID, (execution, arguments) -> {
                    acquireLock(execution, arguments, suffix.isEmpty(), true);
                    return "";
                }));
                definitions.add(define(
                        "pg_try_advisory_xact_lock" + suffix,
                        types,
                        Types.BOOL,
                        (execution, arguments) -> acquireLock(execution, arguments, suffix.isEmpty(), false)));
            }
        }
        return definitions;
    }

    private static @Nullable Object changeSetting(Execution execution, @Nullable Object[] arguments) {
        Object name = arguments[0];
        Object value = arguments[1];
        boolean isLocal = arguments[2] instanceof Boolean flag && flag;
        if (name == null) {
            throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "SET requires parameter name");
        }
        return value == null
                ? execution.callSiteFunction(SiteObjects.RESET_CONFIG, new Object[] {name, isLocal})
                : execution.callSiteFunction(SiteObjects.SET_CONFIG, new Object[] {name, value, isLocal});
    }

    private static long getLastSequenceValue(Execution execution) {
        if (execution.getCatalog().findObject(execution.getLastSequenceOid()) instanceof Sequence sequence) {
            checkSequencePrivilege(execution, sequence, Privilege.SELECT);
        } else if (execution.getLastSequenceOid() != 0) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "lastval is not yet defined in this session");
        }
        return execution.getCurrentSequenceValue(null);
    }

    private static void addSequenceFunctions(List<FunctionDefinition> definitions) {
        definitions.add(define(
                "nextval",
                List.of(Types.REGCLASS),
                Types.INT8,
                (execution, arguments) ->
                        execution.nextSequenceValue(getSequence(execution, arguments[0], Privilege.UPDATE))));
        definitions.add(define(
                "currval",
                List.of(Types.REGCLASS),
                Types.INT8,
                (execution, arguments) ->
                        execution.getCurrentSequenceValue(getSequence(execution, arguments[0], Privilege.SELECT))));
        definitions.add(define("lastval", List.of(), Types.INT8, (execution, _) -> getLastSequenceValue(execution)));
        definitions.add(
                define("setval", List.of(Types.REGCLASS, Types.INT8), Types.INT8, StatefulFunctions::setSequenceValue));
        definitions.add(define(
                "setval",
                List.of(Types.REGCLASS, Types.INT8, Types.BOOL),
                Types.INT8,
                StatefulFunctions::setSequenceValue));
    }

    /** Returns the call of nextval for an identity column, which needs no privilege on the sequence. */
    public static Call omitPrivilegeCheck(Call nextval) {
        FunctionBody.Unary body = (context, oid) -> ((Execution) context)
                .nextSequenceValue(
                        ((Execution) context).getCatalog().getObject(((Long) oid).intValue(), Sequence.class));
        ResolvedFunction function = nextval.getFunction();
        return new Call(
                new ResolvedFunction(function.definition(), function.argumentTypes(), function.returnType(), body),
                nextval.getOperands());
    }

    private static FunctionDefinition define(
            String name,
            List<SqlType> parameterTypes,
            SqlType returnType,
            BiFunction<Execution, @Nullable Object[], @Nullable Object> body) {
        return FunctionDefinition.createScalar(
                name,
                parameterTypes,
                returnType,
                Volatility.VOLATILE,
                (context, arguments) -> body.apply((Execution) context, arguments));
    }

    /** Returns the sequence with oid, on which the role needs USAGE or privilege. */
    private static Sequence getSequence(Execution execution, @Nullable Object oid, Privilege privilege) {
        if (!(execution.getCatalog().findObject(((Long) requireNonNull(oid)).intValue())
                instanceof Sequence sequence)) {
            throw new SqlException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "\"" + TextFormat.format(Types.REGCLASS, oid, execution) + "\" is not a sequence");
        }
        checkSequencePrivilege(execution, sequence, privilege);
        return sequence;
    }

    private static void checkSequencePrivilege(Execution execution, Sequence sequence, Privilege privilege) {
        if (!execution.getAccessControl().hasPrivilege(sequence, Privilege.USAGE)) {
            execution.getAccessControl().checkPrivilege(sequence, privilege);
        }
    }

    /** Returns the variant of function, a setval whose value is computed from nextval, that reserves that range. */
    public static ResolvedFunction toRangeReservation(ResolvedFunction function) {
        FunctionBody.Scalar body = (context, values) -> setSequenceValue((Execution) context, values, true);
        return new ResolvedFunction(function.definition(), function.argumentTypes(), function.returnType(), body);
    }

    private static Object setSequenceValue(Execution execution, @Nullable Object[] arguments) {
        return setSequenceValue(execution, arguments, false);
    }

    private static Object setSequenceValue(Execution execution, @Nullable Object[] arguments, boolean reservesRange) {
        execution.checkWriteAllowed("setval");
        execution.prepareCatalogChange();
        Sequence sequence = getSequence(execution, arguments[0], Privilege.UPDATE);
        execution.beginCatalogChange(sequence.oid());
        execution.getAccessControl().checkPrivilege(sequence, Privilege.UPDATE);
        Long value = (Long) requireNonNull(arguments[1]);
        boolean isCalled = arguments.length < 3 || (Boolean) requireNonNull(arguments[2]);
        if (reservesRange && execution.tryClaimSequenceValues(sequence, new SequenceStore.Counter(value, isCalled))) {
            SequenceStore.startGeneration(execution.getTransaction(), execution.getCatalog(), sequence);
        } else {
            SequenceStore.setValue(execution.getTransaction(), execution.getCatalog(), sequence, value, isCalled);
        }
        execution.reloadCatalog();
        execution.reportSetval(sequence.withNextGeneration());
        if (isCalled) {
            execution.setCurrentSequenceValue(sequence, value);
        }
        return value;
    }

    private static boolean acquireLock(
            Execution execution, @Nullable Object[] arguments, boolean isExclusive, boolean waits) {
        return execution.getTransactionLocks().acquire(arguments, !isExclusive, waits);
    }

    /** Returns whether function reads a setting of the session, which no other site and no later moment can do. */
    public static boolean readsSetting(ResolvedFunction function) {
        return function.definition().name().equals("current_setting");
    }

    /** Returns function, which {@link #readsSetting}, as STABLE, so that an index can serve a comparison with it. */
    public static ResolvedFunction toStable(ResolvedFunction function) {
        FunctionDefinition definition = function.definition();
        return new ResolvedFunction(
                FunctionDefinition.create(
                        definition.name(),
                        definition.parameterTypes(),
                        definition.returnType(),
                        Volatility.STABLE,
                        function.body()),
                function.argumentTypes(),
                function.returnType(),
                function.body());
    }
}
