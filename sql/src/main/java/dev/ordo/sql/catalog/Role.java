package dev.ordo.sql.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A user or group. A role inherits the privileges of the roles in {@code memberOf}, but not {@code
 * isSuperuser}.
 *
 * @param canCreateSchemas the CREATE privilege on the database
 * @param passwordVerifier {@code SCRAM-SHA-256$iterations:salt$storedKey:serverKey}, or null if the
 *     role has no password
 */
public record Role(
        int oid,
        String name,
        boolean isSuperuser,
        boolean canLogin,
        boolean canCreateSchemas,
        @Nullable String passwordVerifier,
        List<Integer> memberOf)
        implements CatalogObject {
    /** The grantee that stands for every role. */
    public static final int PUBLIC_OID = 0;

    /** The administrator that a cluster is created with. */
    public static final int BOOTSTRAP_OID = 10;

    public Role withName(String newName) {
        return new Role(oid, newName, isSuperuser, canLogin, canCreateSchemas, passwordVerifier, memberOf);
    }

    public Role withSchemaCreation(boolean isAllowed) {
        return new Role(oid, name, isSuperuser, canLogin, isAllowed, passwordVerifier, memberOf);
    }

    public Role withMemberships(List<Integer> newMemberOf) {
        return new Role(oid, name, isSuperuser, canLogin, canCreateSchemas, passwordVerifier, newMemberOf);
    }

    @Override
    public String toString() {
        return "Role[oid=%d, name=%s]".formatted(oid, name);
    }
}
