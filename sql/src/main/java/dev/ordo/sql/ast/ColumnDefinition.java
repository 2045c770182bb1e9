package dev.ordo.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A column of CREATE TABLE or ADD COLUMN.
 *
 * @param generation the expression of GENERATED ALWAYS AS (...) STORED
 */
public record ColumnDefinition(
        String name,
        TypeName type,
        boolean notNull,
        @Nullable SourceExpression defaultValue,
        @Nullable SourceExpression generation,
        @Nullable Identity identity) {

    /** {@code GENERATED {ALWAYS | BY DEFAULT} AS IDENTITY [(options)]}. */
    public record Identity(boolean isAlways, List<SequenceOption> options) {}
}
