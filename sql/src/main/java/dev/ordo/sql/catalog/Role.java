package dev.ordo.sql.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableSortedMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A user or group. A role inherits the privileges of the roles in {@code memberOf}, but not {@code
 * isSuperuser}.
 *
 * @param canCreateSchemas the CREATE privilege on the database
 * @param passwordVerifier {@code SCRAM-SHA-256$iterations:salt$storedKey:serverKey}, or null if the
 *     role has no password
 * @param connectionLimit the most sessions at one site, or null for any number
 * @param settings the defaults of its sessions, by name in lower case
 * @param canReplicate whether it may use slots and read the change stream; not inherited
 * @param bypassesRowSecurity not inherited
 */
public record Role(
        int oid,
        String name,
        boolean isSuperuser,
        boolean canLogin,
        boolean canCreateSchemas,
        @Nullable String passwordVerifier,
        List<Integer> memberOf,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer connectionLimit,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> settings,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean canReplicate,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean bypassesRowSecurity)
        implements CatalogObject {
    /** The grantee that stands for every role. */
    public static final int PUBLIC_OID = 0;

    /** The administrator that a cluster is created with. */
    public static final int BOOTSTRAP_OID = 10;

    public Role {
        settings = settings == null ? Map.of() : ImmutableSortedMap.copyOf(settings);
    }

    public Role(
            int oid,
            String name,
            boolean isSuperuser,
            boolean canLogin,
            boolean canCreateSchemas,
            @Nullable String passwordVerifier,
            List<Integer> memberOf) {
        this(
                oid,
                name,
                isSuperuser,
                canLogin,
                canCreateSchemas,
                passwordVerifier,
                memberOf,
                null,
                Map.of(),
                false,
                false);
    }

    /** Returns {@code connectionLimit}, or -1 for none. */
    public int getMaxSessionCount() {
        return connectionLimit == null ? -1 : connectionLimit;
    }

    public Role withSettings(Map<String, String> newSettings) {
        return new Role(
                oid,
                name,
                isSuperuser,
                canLogin,
                canCreateSchemas,
                passwordVerifier,
                memberOf,
                connectionLimit,
                newSettings,
                canReplicate,
                bypassesRowSecurity);
    }

    public Role withName(String newName) {
        return new Role(
                oid,
                newName,
                isSuperuser,
                canLogin,
                canCreateSchemas,
                passwordVerifier,
                memberOf,
                connectionLimit,
                settings,
                canReplicate,
                bypassesRowSecurity);
    }

    public Role withSchemaCreation(boolean isAllowed) {
        return new Role(
                oid,
                name,
                isSuperuser,
                canLogin,
                isAllowed,
                passwordVerifier,
                memberOf,
                connectionLimit,
                settings,
                canReplicate,
                bypassesRowSecurity);
    }

    public Role withMemberships(List<Integer> newMemberOf) {
        return new Role(
                oid,
                name,
                isSuperuser,
                canLogin,
                canCreateSchemas,
                passwordVerifier,
                newMemberOf,
                connectionLimit,
                settings,
                canReplicate,
                bypassesRowSecurity);
    }

    @Override
    public String toString() {
        return "Role[oid=%d, name=%s]".formatted(oid, name);
    }
}
