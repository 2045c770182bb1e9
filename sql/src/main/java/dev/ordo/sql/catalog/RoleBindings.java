package dev.ordo.sql.catalog;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.Map;

/**
 * The OIDs that a session's role names denote, so that a later role with the same name never applies to the session.
 *
 * @param oidsByName includes the user
 */
public record RoleBindings(String userName, Map<String, Integer> oidsByName) {
    /** Throws 42704 if catalog no longer has the user or roleName under its name, and 42501 if the user has lost that role. */
    public void checkRole(Catalog catalog, String roleName) {
        if (!canActAs(catalog, getBoundRole(catalog, roleName).oid())) {
            throw new SqlException(
                            SqlState.INSUFFICIENT_PRIVILEGE,
                            "user \"%s\" is no longer a member of the session's role \"%s\""
                                    .formatted(userName, roleName))
                    .withHint("Run RESET ROLE.");
        }
    }

    /** Returns whether the user may SET ROLE to roleOid. Throws 42704 if catalog no longer has the user under its name. */
    public boolean canActAs(Catalog catalog, int roleOid) {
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
