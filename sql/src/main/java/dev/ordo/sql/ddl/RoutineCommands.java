package dev.ordo.sql.ddl;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.DdlSupport.ExpressionKind;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.DdlStatement.ParameterMode;
import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.ParsedStatement;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.ast.TypeName;
import dev.ordo.sql.bound.BoundStatement;
import dev.ordo.sql.bound.ReturnedLabels;
import dev.ordo.sql.bound.StandardBody;
import dev.ordo.sql.catalog.Grant;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.RowTypes;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** CREATE and ALTER of functions and procedures. */
final class RoutineCommands {
    private static final int MAX_PARAMETER_COUNT = 100;

    private final DdlContext context;

    RoutineCommands(DdlContext context) {
        this.context = context;
    }

    void createRoutine(DdlStatement.CreateFunction statement) {
        Schema schema = context.getCreationSchema(statement.name());
        List<Routine.Parameter> parameters = createParameters(statement.parameters(), statement.isProcedure());
        Relation returnRelation = findRowType(statement.returnType());
        Routine routine = new Routine(
                context.createHeader(schema, statement.name().name())
                        .withGrants(List.of(new Grant(Role.PUBLIC_OID, Privilege.EXECUTE))),
                statement.isProcedure(),
                parameters,
                getReturnType(statement, parameters),
                returnRelation != null ? returnRelation.oid() : 0,
                statement.returnsSet(),
                Routine.Language.valueOf(statement.language().toUpperCase(Locale.ROOT)),
                statement.body(),
                null,
                Routine.Volatility.valueOf(statement.volatility().toUpperCase(Locale.ROOT)),
                statement.isStrict(),
                statement.isSecurityDefiner(),
                statement.searchPath(),
                false,
                false);
        if (routine.isTriggerFunction()) {
            new TriggerCommands(context).checkFunction(routine);
        }
        Routine existing = findOverload(schema, routine.name(), routine.getInputTypes());
        if (existing != null) {
            if (!existing.getInputRelationOids().equals(routine.getInputRelationOids())) {
                throw SqlException.unsupported("an overload that differs only in row types");
            }
            if (!statement.orReplace()) {
                throw createDuplicateError(routine.name());
            }
            checkReplacement(existing, routine);
            routine = routine.withHeader(existing.header());
        }
        if (statement.hasStandardBody()) {
            routine = routine.withBody("", StoredTree.of(analyzeBody(routine, statement.hasReturnBody())));
        }
        context.editor.put(routine);
        context.support.validateRoutine(context.getCatalog(), routine);
    }

    void alterRoutine(DdlStatement.AlterRoutine statement) {
        Routine routine =
                (Routine) requireNonNull(new ObjectResolver(context).findOwnedObject(statement.object(), false));
        checkDefinition(
                !routine.isProcedure() || !statement.hasFunctionOption(), "invalid attribute in procedure definition");
        context.editor.put(routine.withOptions(
                statement.volatility() == null
                        ? routine.volatility()
                        : Routine.Volatility.valueOf(statement.volatility().toUpperCase(Locale.ROOT)),
                Objects.requireNonNullElse(statement.isStrict(), routine.isStrict()),
                Objects.requireNonNullElse(statement.isSecurityDefiner(), routine.isSecurityDefiner()),
                statement.changesSearchPath() ? statement.searchPath() : routine.searchPath()));
    }

    /** Binds the text of routine, which was written as a RETURN or BEGIN ATOMIC body. */
    private StandardBody analyzeBody(Routine routine, boolean isReturn) {
        checkDefinition(
                routine.language() == Routine.Language.SQL, "inline SQL function body only valid for language SQL");
        List<BoundStatement> statements = new ArrayList<>();
        try {
            for (ParsedStatement parsed : Parser.parseScript(routine.body())) {
                if (!(parsed.statement() instanceof DmlStatement statement)) {
                    throw SqlException.unsupported("a utility statement in an unquoted SQL function body");
                }
                statements.add(analyzeBodyStatement(statement, routine));
            }
            return new StandardBody(ReturnedLabels.bindResult(statements, routine.returnType()), isReturn);
        } catch (SqlException e) {
            throw e.withPosition(0);
        }
    }

    /** Only a call that fits no other function denotes routine itself. Thus the dump of a recursive routine can be restored. */
    private BoundStatement analyzeBodyStatement(DmlStatement statement, Routine routine) {
        try {
            return context.support.analyzeStatement(context.getCatalog(), statement, routine);
        } catch (SqlException e) {
            if (e.state() != SqlState.UNDEFINED_FUNCTION) {
                throw e;
            }
            return context.support.analyzeStatement(
                    context.getCatalog().withUnstoredObject(routine), statement, routine);
        }
    }

    static SqlException createDuplicateError(String name) {
        return new SqlException(
                SqlState.DUPLICATE_FUNCTION, "function \"" + name + "\" already exists with same argument types");
    }

    @Nullable
    Routine findOverload(Schema schema, String name, List<SqlType> inputTypes) {
        return context.getCatalog().getRoutines(new QualifiedName(schema.name(), name), List.of()).stream()
                .filter(routine -> routine.hasInputTypes(inputTypes))
                .findFirst()
                .orElse(null);
    }

    private List<Routine.Parameter> createParameters(
            List<DdlStatement.FunctionParameter> definitions, boolean isProcedure) {
        if (definitions.size() > MAX_PARAMETER_COUNT) {
            throw new SqlException(
                    SqlState.TOO_MANY_ARGUMENTS,
                    "functions cannot have more than " + MAX_PARAMETER_COUNT + " arguments");
        }
        List<Routine.Parameter> parameters = new ArrayList<>();
        boolean hasSeenDefault = false;
        for (DdlStatement.FunctionParameter definition : definitions) {
            Relation relation = findRowType(definition.type());
            SqlType type = relation != null
                    ? Types.RECORD
                    : context.getType(definition.type()).withoutModifier();
            if (relation == null && (type.kind() == TypeKind.PSEUDO || type.kind() == TypeKind.RECORD)) {
                throw SqlException.unsupported("a function parameter of type " + type);
            }
            boolean isInput = definition.mode().isInput();
            checkDefinition(
                    definition.mode() != ParameterMode.VARIADIC || type.isArray(),
                    "VARIADIC parameter must be an array");
            for (Routine.Parameter other : parameters) {
                checkDefinition(
                        other.mode() != ParameterMode.VARIADIC || !(isInput || isProcedure),
                        "VARIADIC parameter must be the last input parameter");
                boolean sharesDirection = (isInput && other.mode().isInput())
                        || (definition.mode().isOutput() && other.mode().isOutput());
                checkDefinition(
                        !sharesDirection
                                || other.name() == null
                                || !other.name().equals(definition.name()),
                        "parameter name \"" + other.name() + "\" used more than once");
            }
            SourceExpression defaultValue = definition.defaultValue();
            checkDefinition(isInput || defaultValue == null, "only input parameters can have default values");
            checkDefinition(
                    !isInput || defaultValue != null || !hasSeenDefault,
                    "input parameters after one with a default value must also have defaults");
            hasSeenDefault |= defaultValue != null;
            parameters.add(new Routine.Parameter(
                    definition.name(),
                    definition.mode(),
                    type,
                    defaultValue == null
                            ? null
                            : StoredTree.of(context.analyze(
                                    null,
                                    defaultValue.expression(),
                                    ExpressionKind.DEFAULT,
                                    relation == null ? type : RowTypes.getRowType(relation))),
                    relation == null ? 0 : relation.oid()));
        }
        return List.copyOf(parameters);
    }

    private @Nullable Relation findRowType(@Nullable TypeName typeName) {
        return typeName == null ? null : context.getCatalog().findRowType(typeName, context.searchPath);
    }

    private SqlType getReturnType(DdlStatement.CreateFunction statement, List<Routine.Parameter> parameters) {
        List<Routine.Parameter> outputs = parameters.stream()
                .filter(parameter -> parameter.mode().isOutput())
                .toList();
        SqlType declared = statement.returnType() == null
                ? null
                : findRowType(statement.returnType()) != null
                        ? Types.RECORD
                        : context.getType(statement.returnType()).withoutModifier();
        if (outputs.isEmpty()) {
            checkDefinition(declared != null || statement.isProcedure(), "function result type must be specified");
            if (declared != null
                    && declared.kind() == TypeKind.PSEUDO
                    && !declared.isSameAs(Types.VOID)
                    && !declared.isSameAs(Types.TRIGGER)) {
                throw SqlException.unsupported("a function that returns " + declared);
            }
            return declared != null ? declared : Types.VOID;
        }
        SqlType implied = outputs.size() == 1 ? outputs.getFirst().type() : Types.RECORD;
        checkDefinition(
                declared == null || declared.isSameAs(implied),
                "function result type must be " + implied + " because of OUT parameters");
        return implied;
    }

    private void checkReplacement(Routine existing, Routine routine) {
        context.access.checkOwner(existing);
        if (existing.isProcedure() != routine.isProcedure()) {
            throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "cannot change routine kind");
        }
        checkDefinition(
                existing.returnType().isSameAs(routine.returnType())
                        && existing.returnsSet() == routine.returnsSet()
                        && existing.returnRelationOid() == routine.returnRelationOid()
                        && describeOutputs(existing).equals(describeOutputs(routine)),
                "cannot change return type of existing function");
        // Stored calls rely on both.
        for (int i = 0; i < existing.getInputParameters().size(); i++) {
            Routine.Parameter oldParameter = existing.getInputParameters().get(i);
            Routine.Parameter parameter = routine.getInputParameters().get(i);
            checkDefinition(
                    oldParameter.name() == null || oldParameter.name().equals(parameter.name()),
                    "cannot change name of input parameter \"" + oldParameter.name() + "\"");
            checkDefinition(
                    oldParameter.defaultValue() == null || parameter.defaultValue() != null,
                    "cannot remove parameter defaults from existing function");
        }
    }

    private static List<String> describeOutputs(Routine routine) {
        List<Routine.Parameter> outputs = routine.getOutputParameters();
        return outputs.size() < 2 && outputs.stream().allMatch(output -> output.relationOid() == 0)
                ? List.of()
                : outputs.stream()
                        .map(output -> output.name() + " " + output.type().oid() + " " + output.relationOid())
                        .toList();
    }

    private static void checkDefinition(boolean isValid, String message) {
        if (!isValid) {
            throw new SqlException(SqlState.INVALID_FUNCTION_DEFINITION, message);
        }
    }
}
