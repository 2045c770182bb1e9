package dev.ordo.session.context;

import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds a session's role names to OIDs, so that a later role with the same name never applies to the session. */
final class SessionRoles {
    private final String userName;

    /** The user, and each role of a successful SET ROLE: a rollback can make any of them current again. */
    private final Map<String, Integer> oidsByName = new HashMap<>(2);

    // The arguments of the last successful check.
    private @Nullable Catalog checkedCatalog;
    private String checkedRoleName = "";

    SessionRoles(Role user) {
        this.userName = user.name();
        oidsByName.put(userName, user.oid());
    }

    /** Throws unless the user may SET ROLE to roleName. */
    void authorizeRole(Catalog catalog, String roleName) {
        int oid = catalog.getRole(roleName).oid();
        if (!canActAs(catalog, oid)) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to set role \"%s\"".formatted(roleName));
        }
        oidsByName.put(roleName, oid);
        checkedCatalog = null;
    }

    Set<String> listNames() {
        return Set.copyOf(oidsByName.keySet());
    }

    /** Throws 42704 if catalog no longer has the user or the current role under its name, and 42501 if the user has lost that role. */
    @SuppressWarnings("ReferenceEquality") // Catalogs are cached by version.
    void checkRole(Catalog catalog, String roleName) {
        if (catalog != checkedCatalog || !roleName.equals(checkedRoleName)) {
            if (!canActAs(catalog, getBoundRole(catalog, roleName).oid())) {
                throw new SqlException(
                                SqlState.INSUFFICIENT_PRIVILEGE,
                                "user \"%s\" is no longer a member of the session's role \"%s\""
                                        .formatted(userName, roleName))
                        .withHint("Run RESET ROLE.");
            }
            checkedCatalog = catalog;
            checkedRoleName = roleName;
        }
    }

    private boolean canActAs(Catalog catalog, int roleOid) {
        return new AccessControl(catalog, getBoundRole(catalog, userName)).canActAs(roleOid);
    }

    private Role getBoundRole(Catalog catalog, String name) {
        Role role = catalog.findRole(name);
        if (role == null || role.oid() != oidsByName.getOrDefault(name, Role.PUBLIC_OID)) {
            throw new SqlException(
                            SqlState.UNDEFINED_OBJECT,
                            "role \"%s\" of this session has been dropped or renamed".formatted(name))
                    .withHint(name.equals(userName) ? "Connect again." : "Run RESET ROLE.");
        }
        return role;
    }
}
