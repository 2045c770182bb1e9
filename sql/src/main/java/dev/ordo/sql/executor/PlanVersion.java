package dev.ordo.sql.executor;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.SearchPathGuard;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A plan with everything that it was made for. */
public record PlanVersion(
        StatementPlan plan,
        Catalog catalog,
        String roleName,
        List<String> searchPath,
        @Nullable SearchPathGuard guard) {
    public PlanVersion(StatementPlan plan, Execution execution) {
        this(
                plan,
                execution.getCatalog(),
                execution.getRoleName(),
                execution.getSearchPath(),
                execution.findSearchPathGuard());
    }

    @SuppressWarnings("ReferenceEquality")
    public boolean isValidFor(Execution execution) {
        return (catalog == execution.getCatalog()
                        || catalog.getVersion().equals(execution.getCatalog().getVersion()))
                && roleName.equals(execution.getRoleName())
                && searchPath.equals(execution.getSearchPath())
                && Objects.equals(guard, execution.findSearchPathGuard());
    }
}
