package dev.ordo.sql.catalog;

import dev.ordo.sql.ast.SourceExpression;

/**
 * A CHECK constraint. Writers always enforce it.
 *
 * @param isValidated whether older rows are known to satisfy it too
 */
public record CheckConstraint(int oid, String name, SourceExpression condition, boolean isValidated)
        implements TableMember {
    @Override
    public CheckConstraint withName(String newName) {
        return new CheckConstraint(oid, newName, condition, isValidated);
    }

    public CheckConstraint withCondition(SourceExpression newCondition) {
        return new CheckConstraint(oid, name, newCondition, isValidated);
    }
}
