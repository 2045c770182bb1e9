package dev.ordo.sql.textbinder;

import com.google.common.collect.Iterables;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.RowTypes;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The input parameters of a SQL function, for binding its body outside a call. */
public record RoutineParameters(Catalog catalog, Routine routine) implements Variables {
    public List<SqlType> getTypes() {
        return routine.getInputParameters().stream()
                .map(parameter -> RowTypes.getParameterType(catalog, parameter))
                .toList();
    }

    @Override
    public @Nullable Scalar findVariable(@Nullable String qualifier, String name) {
        int index = Iterables.indexOf(routine.getInputParameters(), parameter -> name.equals(parameter.name()));
        if (index >= 0 && (qualifier == null || qualifier.equals(routine.name()))) {
            return new Scalar.Parameter(getTypes().get(index), index);
        }
        return findField(qualifier, name);
    }

    @Override
    public Precedence getPrecedence() {
        return Precedence.COLUMN;
    }
}
