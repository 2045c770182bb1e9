package dev.ordo.sql.catalog;

/**
 * A CHECK constraint. Writers always enforce it.
 *
 * @param isValidated whether older rows are known to satisfy it too
 */
public record CheckConstraint(int oid, String name, StoredTree condition, boolean isValidated) implements TableMember {
    @Override
    public CheckConstraint withName(String newName) {
        return new CheckConstraint(oid, newName, condition, isValidated);
    }

    public CheckConstraint withCondition(StoredTree newCondition) {
        return new CheckConstraint(oid, name, newCondition, isValidated);
    }
}
