package dev.ordo.sql.catalog;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What makes a table a materialized view. Only REFRESH changes its rows, to the result of query. */
public record Materialization(StoredTree query, boolean isPopulated) {
    /** Returns null unless object is a materialized view. */
    public static @Nullable Materialization find(@Nullable Object object) {
        return object instanceof Table table ? table.materialization() : null;
    }

    /** Returns the view that has the name and the query of object, if that is a view of either kind. */
    public static @Nullable View findDefinition(@Nullable Object object) {
        if (object instanceof Table table && table.materialization() != null) {
            return new View(table.header(), table.columns(), table.materialization().query, Map.of());
        }
        return object instanceof View view ? view : null;
    }
}
