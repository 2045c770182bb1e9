package dev.ordo.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement on the row security policy called name of table. */
public record PolicyCommand(String name, QualifiedName table, Action action) {
    /** The statements to which a policy applies. */
    public enum Operation {
        ALL,
        SELECT,
        INSERT,
        UPDATE,
        DELETE
    }

    /** What the statement does. */
    public sealed interface Action {}

    /** CREATE POLICY. */
    public record Create(boolean isPermissive, Operation operation, Alter clauses) implements Action {}

    /** ALTER POLICY. An empty list or a null stands for an absent clause. */
    public record Alter(
            List<String> roleNames,
            @Nullable SourceExpression condition,
            @Nullable SourceExpression check) implements Action {}

    /** ALTER POLICY ... RENAME TO. */
    public record Rename(String newName) implements Action {}

    /** DROP POLICY. */
    public record Drop(boolean ifExists) implements Action {}
}
