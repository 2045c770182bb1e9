package dev.ordo.sql.bound;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.List;

/** Stands for a definition whose text the migration from release 0.3.0 could not bind. Each use raises its error. */
public record InvalidDefinition(String text, SqlState state, String message, List<Dependency> dependencies) {
    public SqlException createError() {
        return new SqlException(state, message)
                .withDetail("The stored definition is: " + text)
                .withHint("Replace or drop that definition.");
    }
}
