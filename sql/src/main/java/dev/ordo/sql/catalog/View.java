package dev.ordo.sql.catalog;

import java.util.List;

/**
 * A view. Its query runs with the privileges of the view's owner.
 *
 * @param columns parallel to the query's result columns, whose names they replace
 * @param queryText the query, with every {@code *} expanded and every relation qualified
 * @param searchPath the schemas that resolve the query's function and type names
 * @param dependencies what the query reads
 */
public record View(
        ObjectHeader header,
        List<Column> columns,
        String queryText,
        List<String> searchPath,
        List<Dependency> dependencies)
        implements Relation {

    /** A column of a relation, or a whole object if {@code columnId} is 0. */
    public record Dependency(int oid, int columnId) {}

    public View withQueryText(String newQueryText) {
        return new View(header, columns, newQueryText, searchPath, dependencies);
    }

    @Override
    public View withHeader(ObjectHeader newHeader) {
        return new View(newHeader, columns, queryText, searchPath, dependencies);
    }
}
