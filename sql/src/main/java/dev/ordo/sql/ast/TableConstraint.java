package dev.ordo.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A constraint of CREATE TABLE or ALTER TABLE. */
public sealed interface TableConstraint {
    /** Returns the name after CONSTRAINT. */
    @Nullable
    String name();

    /** PRIMARY KEY or UNIQUE, on {@code columns} or USING INDEX {@code indexName}. */
    record Key(
            @Nullable String name,
            boolean isPrimary,
            List<String> columns,
            @Nullable String indexName,
            Deferrability deferrability)
            implements TableConstraint {}

    /** EXCLUDE, with one operator for each element. */
    record Exclusion(
            @Nullable String name,
            String method,
            List<DdlStatement.IndexElement> elements,
            List<String> operators,
            @Nullable SourceExpression predicate,
            Deferrability deferrability)
            implements TableConstraint {}

    /** CHECK. */
    record Check(@Nullable String name, SourceExpression condition, boolean notValid) implements TableConstraint {}

    /** FOREIGN KEY or REFERENCES. Empty {@code referencedColumns} means the primary key. */
    record ForeignKey(
            @Nullable String name,
            List<String> columns,
            QualifiedName referencedTable,
            List<String> referencedColumns,
            boolean matchFull,
            ReferentialAction onDelete,
            ReferentialAction onUpdate,
            Deferrability deferrability,
            boolean notValid)
            implements TableConstraint {}

    /** What happens to referencing rows when the referenced key is deleted or updated. */
    enum ReferentialAction {
        NO_ACTION,
        RESTRICT,
        CASCADE,
        SET_NULL,
        SET_DEFAULT
    }

    /** When a constraint is checked. */
    enum Deferrability {
        NOT_DEFERRABLE,
        INITIALLY_IMMEDIATE,
        INITIALLY_DEFERRED
    }
}
