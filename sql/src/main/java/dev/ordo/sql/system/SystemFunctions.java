package dev.ordo.sql.system;

import dev.ordo.sql.function.FunctionDefinition;
import java.util.List;

/** The functions that read the catalog. Their context is a {@link dev.ordo.sql.catalog.CatalogContext}. */
public final class SystemFunctions {
    public static final List<FunctionDefinition> DEFINITIONS = List.of();

    private SystemFunctions() {}
}
