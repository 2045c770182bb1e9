package dev.ordo.sql.system;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Grant;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.parser.Identifiers;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats privileges as {@code aclitem} arrays, which are null while an object has its default privileges. */
final class AccessLists {
    private AccessLists() {}

    static @Nullable List<String> format(Catalog catalog, SchemaObject object) {
        List<Grant> defaults =
                object instanceof Routine ? List.of(new Grant(Role.PUBLIC_OID, Privilege.EXECUTE)) : List.of();
        List<Grant> grants = object.header().grants();
        return grants.equals(defaults)
                ? null
                : format(catalog, object.header().ownerOid(), Privilege.getApplicable(object), grants);
    }

    static @Nullable List<String> format(Catalog catalog, Schema schema) {
        return schema.grants().isEmpty()
                ? null
                : format(catalog, schema.ownerOid(), Privilege.SCHEMA_PRIVILEGES, schema.grants());
    }

    private static List<String> format(
            Catalog catalog, int ownerOid, List<Privilege> ownerPrivileges, List<Grant> explicitGrants) {
        List<Grant> grants = CatalogEntries.listGrants(ownerOid, ownerPrivileges, explicitGrants);
        return grants.stream()
                .map(Grant::granteeOid)
                .distinct()
                .map(granteeOid -> formatRole(catalog, granteeOid) + "="
                        + grants.stream()
                                .filter(grant -> grant.granteeOid() == granteeOid)
                                .map(Grant::privilege)
                                .sorted()
                                .map(privilege -> String.valueOf(privilege.abbreviation()))
                                .collect(Collectors.joining())
                        + "/" + formatRole(catalog, ownerOid))
                .toList();
    }

    private static String formatRole(Catalog catalog, int oid) {
        return oid == Role.PUBLIC_OID
                ? ""
                : Identifiers.quote(catalog.getRole(oid).name());
    }
}
