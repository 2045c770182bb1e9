package dev.ordo.session.context;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.RoleBindings;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Maintains the {@link RoleBindings} of a session. */
final class SessionRoles {
    /** The user, and each role of a successful SET ROLE: a rollback can make any of them current again. */
    private final Map<String, Integer> oidsByName = new HashMap<>(2);

    private final RoleBindings bindings;

    // The arguments of the last successful check.
    private @Nullable Catalog checkedCatalog;
    private String checkedRoleName = "";

    SessionRoles(Role user) {
        oidsByName.put(user.name(), user.oid());
        bindings = new RoleBindings(user.name(), oidsByName);
    }

    /** Throws unless the user may SET ROLE to roleName. */
    void authorizeRole(Catalog catalog, String roleName) {
        int oid = catalog.getRole(roleName).oid();
        if (!bindings.canActAs(catalog, oid)) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to set role \"%s\"".formatted(roleName));
        }
        oidsByName.put(roleName, oid);
        checkedCatalog = null;
    }

    Set<String> listNames() {
        return Set.copyOf(oidsByName.keySet());
    }

    /** As {@link RoleBindings#checkRole}. */
    @SuppressWarnings("ReferenceEquality") // Catalogs are cached by version.
    void checkRole(Catalog catalog, String roleName) {
        if (catalog != checkedCatalog || !roleName.equals(checkedRoleName)) {
            bindings.checkRole(catalog, roleName);
            checkedCatalog = catalog;
            checkedRoleName = roleName;
        }
    }
}
