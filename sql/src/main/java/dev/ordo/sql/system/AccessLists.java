package dev.ordo.sql.system;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Grant;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.SystemRelation;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.parser.Identifiers;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats privileges as {@code aclitem} arrays, which are null while an object has its default privileges. */
final class AccessLists {
    private static final List<Grant> ROUTINE_DEFAULTS = List.of(new Grant(Role.PUBLIC_OID, Privilege.EXECUTE));

    private static final Pattern ITEM_FORMAT =
            Pattern.compile("((?:\"[^\"]*+\")++|[^=\"]*+)=([a-zA-Z*]*+)/((?:\"[^\"]*+\")++|[^\"]*+)");

    private AccessLists() {}

    /** Implements acldefault, whose {@code kind} is PostgreSQL's letter for a kind of object. */
    static List<String> formatDefault(Catalog catalog, String kind, int ownerOid) {
        return switch (kind) {
            case "r" -> format(catalog, ownerOid, Privilege.TABLE_PRIVILEGES, List.of());
            case "s" -> format(catalog, ownerOid, Privilege.SEQUENCE_PRIVILEGES, List.of());
            case "n" -> format(catalog, ownerOid, Privilege.SCHEMA_PRIVILEGES, List.of());
            case "f" -> format(catalog, ownerOid, List.of(Privilege.EXECUTE), ROUTINE_DEFAULTS);
            default -> format(catalog, ownerOid, List.of(Privilege.USAGE), List.of());
        };
    }

    static @Nullable List<String> format(Catalog catalog, SchemaObject object) {
        List<Grant> defaults = object instanceof Routine ? ROUTINE_DEFAULTS : List.of();
        List<Grant> grants = object.header().grants();
        return grants.equals(defaults) || object instanceof SystemRelation
                ? null
                : format(catalog, object.header().ownerOid(), Privilege.getApplicable(object), grants);
    }

    static @Nullable List<String> format(Catalog catalog, Schema schema) {
        return schema.grants().isEmpty() || schema.isSystem()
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

    /** Implements aclexplode: a row of grantor, grantee, privilege and grant option for each privilege in items. */
    static List<@Nullable Object> explode(Catalog catalog, List<@Nullable Object> items) {
        List<@Nullable Object> rows = new ArrayList<>();
        for (Object item : items) {
            Matcher matcher = ITEM_FORMAT.matcher(item instanceof String text ? text : "NULL");
            if (!matcher.matches()) {
                throw SqlException.format(
                        SqlState.INVALID_TEXT_REPRESENTATION, "invalid ACL item \"%s\"", String.valueOf(item));
            }
            for (Privilege privilege : Privilege.values()) {
                if (matcher.group(2).indexOf(privilege.abbreviation()) >= 0) {
                    rows.add(List.of(
                            parseRole(catalog, matcher.group(3)),
                            parseRole(catalog, matcher.group(1)),
                            privilege.name(),
                            matcher.group(2).contains(privilege.abbreviation() + "*")));
                }
            }
        }
        return rows;
    }

    private static long parseRole(Catalog catalog, String text) {
        return text.isEmpty()
                ? Role.PUBLIC_OID
                : catalog.getRole(
                                text.startsWith("\"")
                                        ? text.substring(1, text.length() - 1).replace("\"\"", "\"")
                                        : text)
                        .oid();
    }

    private static String formatRole(Catalog catalog, int oid) {
        return catalog.findObject(oid) instanceof Role role ? Identifiers.quote(role.name()) : "";
    }
}
