package dev.ordo.sql.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A read-only relation of pg_catalog or information_schema, whose rows are computed from the catalog. */
public record SystemRelation(ObjectHeader header, List<Column> columns, RowSource rowSource) implements Relation {
    /** Computes the rows of a system relation. */
    @FunctionalInterface
    public interface RowSource {
        /** Returns the rows, each parallel to the relation's columns, in a deterministic order. The caller does not modify them. */
        List<@Nullable Object[]> getRows(Catalog catalog);
    }

    @Override
    public SystemRelation withHeader(ObjectHeader newHeader) {
        return new SystemRelation(newHeader, columns, rowSource);
    }
}
