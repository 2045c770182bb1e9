package dev.ordo.sql.ddl;

import dev.ordo.sql.DdlSupport;
import dev.ordo.sql.ast.AlterTableAction;
import dev.ordo.sql.ast.PolicyCommand;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.catalog.Policy;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.RowSecurity;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.Types;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Changes the row security of a table. */
record PolicyCommands(DdlContext context) {
    static String describe(Table table, String policyName) {
        return "policy \"%s\" for table \"%s\"".formatted(policyName, table.name());
    }

    void setRowSecurity(Table table, AlterTableAction.SetRowSecurity action) {
        RowSecurity security = RowSecurity.of(table);
        context.editor.put(table.withRowSecurity(new RowSecurity(
                action.isForce() ? security.isEnabled() : action.isOn(),
                action.isForce() ? action.isOn() : security.isForced(),
                security.policies())));
    }

    void execute(PolicyCommand command) {
        boolean ifExists = command.action() instanceof PolicyCommand.Drop drop && drop.ifExists();
        if (ifExists && context.getCatalog().findRelation(command.table(), context.searchPath) == null) {
            context.sendNotice("relation \"" + command.table() + "\" does not exist, skipping");
            return;
        }
        Table table = context.getTableForChange(command.table());
        Policy policy = command.action() instanceof PolicyCommand.Create create
                ? new Policy(
                        context.editor.allocateOid(),
                        checkUnusedName(table, command.name()),
                        create.isPermissive(),
                        create.operation(),
                        List.of(Role.PUBLIC_OID),
                        null,
                        null)
                : RowSecurity.of(table).findPolicy(command.name());
        if (policy == null) {
            context.skipOrThrow(
                    ifExists, SqlState.UNDEFINED_OBJECT, describe(table, command.name()) + " does not exist");
            return;
        }
        replacePolicy(
                table,
                policy.oid(),
                switch (command.action()) {
                    case PolicyCommand.Create create -> applyClauses(table, policy, create.clauses());
                    case PolicyCommand.Alter alter -> applyClauses(table, policy, alter);
                    case PolicyCommand.Rename rename ->
                        new Policy(
                                policy.oid(),
                                checkUnusedName(table, rename.newName()),
                                policy.isPermissive(),
                                policy.operation(),
                                policy.roleOids(),
                                policy.condition(),
                                policy.check());
                    case PolicyCommand.Drop _ -> null;
                });
    }

    /** Drops the policy with oid if replacement is null. */
    void replacePolicy(Table table, int oid, @Nullable Policy replacement) {
        context.editor.put(table.withRowSecurity(RowSecurity.of(table).replacePolicy(oid, replacement)));
    }

    private static String checkUnusedName(Table table, String name) {
        if (RowSecurity.of(table).findPolicy(name) != null) {
            throw new SqlException(SqlState.DUPLICATE_OBJECT, describe(table, name) + " already exists");
        }
        return name;
    }

    private Policy applyClauses(Table table, Policy policy, PolicyCommand.Alter clauses) {
        PolicyCommand.Operation operation = policy.operation();
        if (clauses.check() != null
                && (operation == PolicyCommand.Operation.SELECT || operation == PolicyCommand.Operation.DELETE)) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "WITH CHECK cannot be applied to SELECT or DELETE");
        }
        if (clauses.condition() != null && operation == PolicyCommand.Operation.INSERT) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "only WITH CHECK expression allowed for INSERT");
        }
        List<Integer> roleOids = clauses.roleNames().contains("public")
                ? List.of(Role.PUBLIC_OID)
                : clauses.roleNames().stream()
                        .map(name -> context.getRole(name).oid())
                        .toList();
        return new Policy(
                policy.oid(),
                policy.name(),
                policy.isPermissive(),
                operation,
                roleOids.isEmpty() ? policy.roleOids() : roleOids,
                clauses.condition() == null ? policy.condition() : bindCondition(table, clauses.condition()),
                clauses.check() == null ? policy.check() : bindCondition(table, clauses.check()));
    }

    private StoredTree bindCondition(Table table, SourceExpression condition) {
        return context.prepareForStorage(table, condition, DdlSupport.ExpressionKind.POLICY, Types.BOOL);
    }
}
