package dev.ordo.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One action of ALTER TABLE. */
public sealed interface AlterTableAction {
    /** ADD COLUMN, with the constraints written on the column. */
    record AddColumn(ColumnDefinition column, List<TableConstraint> constraints, boolean ifNotExists)
            implements AlterTableAction {}

    /** DROP COLUMN. */
    record DropColumn(String column, boolean ifExists, boolean cascade) implements AlterTableAction {}

    /** RENAME COLUMN. */
    record RenameColumn(String column, String newName) implements AlterTableAction {}

    /** SET DEFAULT, or DROP DEFAULT if {@code value} is null. */
    record SetDefault(String column, @Nullable SourceExpression value) implements AlterTableAction {}

    /** {@code SET EXPRESSION AS (value) NOT VALID}, or DROP EXPRESSION if {@code value} is null. */
    record SetExpression(String column, @Nullable SourceExpression value, boolean ifExists)
            implements AlterTableAction {}

    /** SET NOT NULL or DROP NOT NULL. */
    record SetNotNull(String column, boolean notNull) implements AlterTableAction {}

    /** {@code ALTER COLUMN column TYPE type [USING conversion]}. */
    record SetType(String column, TypeName type, @Nullable SourceExpression conversion) implements AlterTableAction {}

    /** {@code SET (escrow = value)} or {@code RESET (escrow)}. */
    record SetEscrow(String column, Value value) implements AlterTableAction {
        public enum Value {
            FALSE,
            TRUE,
            UNCHECKED,
            OVERWRITE
        }
    }

    /** ADD GENERATED AS IDENTITY. */
    record AddIdentity(String column, ColumnDefinition.Identity identity) implements AlterTableAction {}

    /** SET GENERATED, SET of a sequence option or RESTART, on an identity column. */
    record AlterIdentity(String column, @Nullable Boolean isAlways, List<SequenceOption> options)
            implements AlterTableAction {}

    /** DROP IDENTITY. */
    record DropIdentity(String column, boolean ifExists) implements AlterTableAction {}

    /** ADD CONSTRAINT. */
    record AddConstraint(TableConstraint constraint) implements AlterTableAction {}

    /** DROP CONSTRAINT. */
    record DropConstraint(String name, boolean ifExists, boolean cascade) implements AlterTableAction {}

    /** RENAME CONSTRAINT. */
    record RenameConstraint(String name, String newName) implements AlterTableAction {}

    /**
     * ENABLE TRIGGER or DISABLE TRIGGER.
     *
     * @param name null for ALL and USER
     * @param includesForeignKeys true for ALL
     */
    record SetTriggersEnabled(@Nullable String name, boolean includesForeignKeys, boolean isEnabled)
            implements AlterTableAction {}

    /** REPLICA IDENTITY FULL or DEFAULT. */
    record SetReplicaIdentity(boolean isFull) implements AlterTableAction {}

    /** VALIDATE CONSTRAINT. */
    record ValidateConstraint(String name) implements AlterTableAction {}

    /** ENABLE or DISABLE ROW LEVEL SECURITY, or if isForce, FORCE or NO FORCE. */
    record SetRowSecurity(boolean isForce, boolean isOn) implements AlterTableAction {}
}
