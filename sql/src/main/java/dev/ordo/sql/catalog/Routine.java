package dev.ordo.sql.catalog;

import dev.ordo.sql.ast.DdlStatement.ParameterMode;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A user-defined function or procedure.
 *
 * @param returnType record if there are several output parameters or a {@code returnRelationOid};
 *     the type of the output parameter if there is one; void for a procedure without any
 * @param returnRelationOid the table or view whose row type is returned, or 0
 * @param searchPath the search path that the body runs with, or null for the caller's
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
        @Nullable List<String> searchPath)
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

    /** One input or output parameter. */
    public record Parameter(
            @Nullable String name,
            ParameterMode mode,
            SqlType type,
            @Nullable SourceExpression defaultValue) {}

    /** Returns the parameters that a call supplies. */
    public List<Parameter> getInputParameters() {
        return parameters.stream()
                .filter(parameter -> parameter.mode().isInput())
                .toList();
    }

    /** Returns the parameters that form the result. */
    public List<Parameter> getOutputParameters() {
        return parameters.stream()
                .filter(parameter -> parameter.mode().isOutput())
                .toList();
    }

    @Override
    public Routine withHeader(ObjectHeader newHeader) {
        return new Routine(
                newHeader,
                isProcedure,
                parameters,
                returnType,
                returnRelationOid,
                returnsSet,
                language,
                body,
                volatility,
                isStrict,
                isSecurityDefiner,
                searchPath);
    }
}
