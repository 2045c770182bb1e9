package dev.ordo.sql.analyzer;

import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.function.FunctionRegistry;
import dev.ordo.sql.type.ValueContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything outside a statement that decides what it means.
 *
 * @param access the role that needs USAGE on the schema of each object that the text names, or null to check none. The planner
 *     checks the privileges on the objects
 * @param literalContext the session in which a definition's literals, such as {@code 'today'}, get their values once; or null to
 *     leave those that depend on a session to each execution
 */
public record AnalysisContext(
        Catalog catalog,
        FunctionRegistry functions,
        SiteObjects siteObjects,
        @Nullable AccessControl access,
        List<String> searchPath,
        Dialect dialect,
        @Nullable ValueContext literalContext) {
    public AnalysisContext withoutLiteralContext() {
        return new AnalysisContext(catalog, functions, siteObjects, access, searchPath, dialect, null);
    }
}
