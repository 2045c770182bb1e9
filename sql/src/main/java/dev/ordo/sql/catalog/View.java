package dev.ordo.sql.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableSortedMap;
import java.util.List;
import java.util.Map;

/**
 * A view. Its query runs with the privileges of the view's owner, unless it has {@link #SECURITY_INVOKER}.
 *
 * @param columns parallel to the query's result columns, whose names they replace
 */
public record View(
        ObjectHeader header,
        List<Column> columns,
        StoredTree query,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> options)
        implements Relation {
    public static final String CHECK_OPTION = "check_option";
    public static final String SECURITY_BARRIER = "security_barrier";
    public static final String SECURITY_INVOKER = "security_invoker";

    public View {
        options = options == null ? Map.of() : ImmutableSortedMap.copyOf(options);
    }

    public boolean isOptionOn(String name) {
        return "true".equals(options.get(name));
    }

    @Override
    public View withHeader(ObjectHeader newHeader) {
        return new View(newHeader, columns, query, options);
    }

    @Override
    public List<StoredTree> listTrees() {
        return List.of(query);
    }
}
