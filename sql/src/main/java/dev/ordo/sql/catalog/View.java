package dev.ordo.sql.catalog;

import java.util.List;

/**
 * A view. Its query runs with the privileges of the view's owner.
 *
 * @param columns parallel to the query's result columns, whose names they replace
 */
public record View(ObjectHeader header, List<Column> columns, StoredTree query) implements Relation {
    @Override
    public View withHeader(ObjectHeader newHeader) {
        return new View(newHeader, columns, query);
    }

    @Override
    public List<StoredTree> listTrees() {
        return List.of(query);
    }
}
