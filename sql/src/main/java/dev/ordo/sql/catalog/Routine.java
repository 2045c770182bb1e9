package dev.ordo.sql.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ordo.sql.ast.DdlStatement.ParameterMode;
import dev.ordo.sql.ast.ParsedStatement;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A user-defined function or procedure.
 *
 * @param returnType record if there are several output parameters or a {@code returnRelationOid};
 *     the type of the output parameter if there is one; void for a procedure without any
 * @param returnRelationOid the table or view whose row type is returned, or 0
 * @param searchPath the search path that the body runs with, or null for the caller's
 * @param bodyStatus null if none applies, and below cluster version 4
 */
public record Routine(
        ObjectHeader header,
        boolean isProcedure,
        List<Parameter> parameters,
        SqlType returnType,
        int returnRelationOid,
        boolean returnsSet,
        Language language,
        String body,
        Volatility volatility,
        boolean isStrict,
        boolean isSecurityDefiner,
        @Nullable List<String> searchPath,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BodyStatus bodyStatus)
        implements SchemaObject {

    /** Starts a RETURN or BEGIN ATOMIC body. Unlike a catalog field, earlier releases accept it, and a dump keeps it. */
    public static final String STANDARD_BODY_MARKER = "/* SQL-standard body */ ";

    /** The languages of a body. */
    public enum Language {
        SQL,
        PLPGSQL
    }

    /** What the text of a SQL body does not tell. */
    public enum BodyStatus {
        /** It was written as a string, although {@link #mayHaveUnmarkedBody} would hold for its text. */
        QUOTED,
        /** DROP with CASCADE has removed an object that it names, so PostgreSQL would have dropped the routine. */
        CASCADED
    }

    /** The declared volatility. */
    public enum Volatility {
        IMMUTABLE,
        STABLE,
        VOLATILE
    }

    /**
     * One input or output parameter.
     *
     * @param relationOid the table or view whose row type it has, or 0. {@code type} is then record
     */
    public record Parameter(
            @Nullable String name,
            ParameterMode mode,
            SqlType type,
            @Nullable SourceExpression defaultValue,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) int relationOid) {}

    public boolean hasStandardBody() {
        return language == Language.SQL && body.startsWith(STANDARD_BODY_MARKER);
    }

    /** Earlier releases stored a RETURN or BEGIN ATOMIC body like a string without surrounding spaces or a final semicolon. */
    public boolean mayHaveUnmarkedBody() {
        return language == Language.SQL
                && bodyStatus == null
                && !hasStandardBody()
                && body.equals(body.strip())
                && !body.endsWith(";");
    }

    /** Returns whether the body also has the form in which they stored RETURN. Other bodies are mostly strings. */
    public boolean mayHaveUnmarkedReturn() {
        List<ParsedStatement> statements =
                mayHaveUnmarkedBody() && body.startsWith("SELECT ") ? Parser.parseScript(body) : List.of();
        return statements.size() == 1
                && statements.getFirst().statement() instanceof Query query
                && query.body() instanceof Query.Select select
                && select.from().isEmpty()
                && select.items().size() == 1
                && select.items().getFirst().alias() == null;
    }

    public boolean isTriggerFunction() {
        return returnType.isSameAs(Types.TRIGGER);
    }

    /** Returns whether the result or a parameter has the row type of {@code relationOid}. */
    public boolean usesRowType(int relationOid) {
        return returnRelationOid == relationOid
                || parameters.stream().anyMatch(parameter -> parameter.relationOid() == relationOid);
    }

    /** Returns the parameters that a call supplies. */
    public List<Parameter> getInputParameters() {
        return parameters.stream()
                .filter(parameter -> parameter.mode().isInput())
                .toList();
    }

    /** Returns the parameters that a call has arguments for. A procedure takes its output parameters too. */
    public List<Parameter> getCallParameters() {
        return isProcedure ? parameters : getInputParameters();
    }

    /** Returns the types that identify the routine among those with its name. */
    public List<SqlType> getInputTypes() {
        return getInputParameters().stream().map(Parameter::type).toList();
    }

    /** Returns the {@code relationOid} of each input parameter. */
    public List<Integer> getInputRelationOids() {
        return getInputParameters().stream().map(Parameter::relationOid).toList();
    }

    /** Returns whether the input parameters have {@code types}, whatever their modifiers. */
    public boolean hasInputTypes(List<SqlType> types) {
        return getInputTypes().stream()
                .map(SqlType::oid)
                .toList()
                .equals(types.stream().map(SqlType::oid).toList());
    }

    /** Returns a copy in which {@code mapper} has replaced every default value. */
    public Routine mapExpressions(UnaryOperator<SourceExpression> mapper) {
        List<Parameter> newParameters = parameters.stream()
                .map(parameter -> parameter.defaultValue() == null
                        ? parameter
                        : new Parameter(
                                parameter.name(),
                                parameter.mode(),
                                parameter.type(),
                                mapper.apply(parameter.defaultValue()),
                                parameter.relationOid()))
                .toList();
        return copy(header, newParameters, body, bodyStatus);
    }

    /** Returns the parameters that form the result. */
    public List<Parameter> getOutputParameters() {
        return parameters.stream()
                .filter(parameter -> parameter.mode().isOutput())
                .toList();
    }

    @Override
    public Routine withHeader(ObjectHeader newHeader) {
        return copy(newHeader, parameters, body, bodyStatus);
    }

    public Routine withBody(String newBody) {
        return copy(header, parameters, newBody, bodyStatus);
    }

    public Routine withBodyStatus(@Nullable BodyStatus newStatus) {
        return copy(header, parameters, body, newStatus);
    }

    private Routine copy(
            ObjectHeader newHeader, List<Parameter> newParameters, String newBody, @Nullable BodyStatus newStatus) {
        return new Routine(
                newHeader,
                isProcedure,
                newParameters,
                returnType,
                returnRelationOid,
                returnsSet,
                language,
                newBody,
                volatility,
                isStrict,
                isSecurityDefiner,
                searchPath,
                newStatus);
    }
}
