package dev.ordo.sql.catalog;

import dev.ordo.sql.ast.TableConstraint.Deferrability;

/** An index or a constraint. It has an oid, but is stored as a part of its table. */
public sealed interface TableMember permits Index, CheckConstraint, ForeignKey {
    int oid();

    String name();

    TableMember withName(String newName);

    default Deferrability deferrability() {
        return Deferrability.NOT_DEFERRABLE;
    }

    default boolean isDeferrable() {
        return deferrability() != Deferrability.NOT_DEFERRABLE;
    }

    /** Returns whether the member also covers the rows that are older than it. */
    default boolean isComplete() {
        return switch (this) {
            case Index index -> index.isReadable();
            case CheckConstraint check -> check.isValidated();
            case ForeignKey key -> key.isValidated();
        };
    }

    /** Returns a copy that is complete. */
    default TableMember markComplete() {
        return switch (this) {
            case Index index -> index.withState(Index.State.READABLE);
            case CheckConstraint check -> new CheckConstraint(oid(), name(), check.condition(), true);
            case ForeignKey key -> key.copy(name(), true);
        };
    }
}
