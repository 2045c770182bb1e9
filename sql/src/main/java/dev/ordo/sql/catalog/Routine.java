package dev.ordo.sql.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ordo.sql.ast.DdlStatement.ParameterMode;
import dev.ordo.sql.bound.StandardBody;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A user-defined function or procedure.
 *
 * @param returnType record if there are several output parameters or a {@code returnRelationOid};
 *     the type of the output parameter if there is one; void for a procedure without any
 * @param returnRelationOid the table or view whose row type is returned, or 0
 * @param searchPath the search path that the body runs with, or null for the caller's
 * @param body the text of a quoted body. With a standardBody, it is empty once the routine is migrated
 * @param standardBody the {@link StandardBody} of RETURN or BEGIN ATOMIC
 * @param hasAmbiguousBody whether body is from a release that stored standard bodies like quoted ones
 * @param awaitsMigration whether the routine is still stored in the format of release 0.3.0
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
        @Nullable StoredTree standardBody,
        Volatility volatility,
        boolean isStrict,
        boolean isSecurityDefiner,
        @Nullable List<String> searchPath,
        boolean hasAmbiguousBody,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean awaitsMigration)
        implements SchemaObject {

    /** The languages of a body. */
    public enum Language {
        SQL,
        PLPGSQL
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
            @Nullable StoredTree defaultValue,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) int relationOid) {
        public Parameter withDefault(StoredTree newDefault) {
            return new Parameter(name, mode, type, newDefault, relationOid);
        }
    }

    /** Returns null if the routine runs the text of {@link #body}. */
    public @Nullable StandardBody findStandardBody(Catalog catalog) {
        return standardBody != null && standardBody.decode(catalog) instanceof StandardBody tree ? tree : null;
    }

    /** Returns the size of the body, in either form. */
    public int getBodyLength() {
        return standardBody != null ? standardBody.getByteCount() : body.length();
    }

    @Override
    public List<StoredTree> listTrees() {
        return Stream.concat(
                        parameters.stream().flatMap(parameter -> Stream.ofNullable(parameter.defaultValue)),
                        Stream.ofNullable(standardBody))
                .toList();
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

    public Routine withParameters(List<Parameter> newParameters) {
        return copy(header, newParameters, body, standardBody, awaitsMigration);
    }

    /** Returns the parameters that form the result. */
    public List<Parameter> getOutputParameters() {
        return parameters.stream()
                .filter(parameter -> parameter.mode().isOutput())
                .toList();
    }

    @Override
    public Routine withHeader(ObjectHeader newHeader) {
        return copy(newHeader, parameters, body, standardBody, awaitsMigration);
    }

    public Routine withBody(String newBody, @Nullable StoredTree newStandardBody) {
        return copy(header, parameters, newBody, newStandardBody, awaitsMigration);
    }

    public Routine withSearchPath(List<String> newSearchPath) {
        return withOptions(volatility, isStrict, isSecurityDefiner, newSearchPath);
    }

    public Routine withOptions(
            Volatility newVolatility,
            boolean newIsStrict,
            boolean newIsSecurityDefiner,
            @Nullable List<String> newSearchPath) {
        return new Routine(
                header,
                isProcedure,
                parameters,
                returnType,
                returnRelationOid,
                returnsSet,
                language,
                body,
                standardBody,
                newVolatility,
                newIsStrict,
                newIsSecurityDefiner,
                newSearchPath,
                hasAmbiguousBody,
                awaitsMigration);
    }

    public Routine markMigrated() {
        return copy(header, parameters, body, standardBody, false);
    }

    private Routine copy(
            ObjectHeader newHeader,
            List<Parameter> newParameters,
            String newBody,
            @Nullable StoredTree newStandardBody,
            boolean newAwaitsMigration) {
        return new Routine(
                newHeader,
                isProcedure,
                newParameters,
                returnType,
                returnRelationOid,
                returnsSet,
                language,
                newBody,
                newStandardBody,
                volatility,
                isStrict,
                isSecurityDefiner,
                searchPath,
                hasAmbiguousBody,
                newAwaitsMigration);
    }
}
