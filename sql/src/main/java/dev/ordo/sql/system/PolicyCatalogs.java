package dev.ordo.sql.system;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Policy;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.RowSecurity;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.SystemRelation;
import dev.ordo.sql.catalog.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** pg_policy and pg_policies. */
final class PolicyCatalogs {
    static final int PG_POLICY = 3256;

    private record Entry(Table table, Policy policy) {
        @Nullable
        String formatReference(TreeReference.Kind kind, @Nullable StoredTree tree) {
            return tree == null ? null : TreeReference.format(kind, table, policy.oid());
        }

        @Nullable
        String formatExpression(Catalog catalog, @Nullable StoredTree tree) {
            return tree == null ? null : new DefinitionFormatter(catalog).formatExpression(table, tree, false);
        }
    }

    private PolicyCatalogs() {}

    static List<SystemRelation> createAll() {
        return List.of(
                RelationBuilder.inPgCatalog(PG_POLICY, "pg_policy", PolicyCatalogs::listEntries)
                        .add("oid oid", entry -> entry.policy.oid())
                        .add("polname name", entry -> entry.policy.name())
                        .add("polrelid oid", entry -> entry.table.oid())
                        .add("polcmd char", entry -> switch (entry.policy.operation()) {
                            case ALL -> '*';
                            case SELECT -> 'r';
                            case INSERT -> 'a';
                            case UPDATE -> 'w';
                            case DELETE -> 'd';
                        })
                        .add("polpermissive bool", entry -> entry.policy.isPermissive())
                        .add("polroles _oid", entry -> entry.policy.roleOids())
                        .add(
                                "polqual pg_node_tree",
                                entry -> entry.formatReference(
                                        TreeReference.Kind.POLICY_CONDITION, entry.policy.condition()))
                        .add(
                                "polwithcheck pg_node_tree",
                                entry -> entry.formatReference(TreeReference.Kind.POLICY_CHECK, entry.policy.check()))
                        .build(),
                RelationBuilder.inPgCatalog(12_040, "pg_policies", PolicyCatalogs::listEntries)
                        .add("schemaname name", (catalog, entry) -> CatalogEntries.getSchemaName(catalog, entry.table))
                        .add("tablename name", entry -> entry.table.name())
                        .add("policyname name", entry -> entry.policy.name())
                        .add("permissive text", entry -> entry.policy.isPermissive() ? "PERMISSIVE" : "RESTRICTIVE")
                        .add(
                                "roles _name",
                                (catalog, entry) -> entry.policy.roleOids().stream()
                                        .map(oid -> oid == Role.PUBLIC_OID
                                                ? "public"
                                                : catalog.getRole(oid).name())
                                        .distinct()
                                        .sorted()
                                        .toList())
                        .add("cmd text", entry -> entry.policy.operation().name())
                        .add("qual text", (catalog, entry) -> entry.formatExpression(catalog, entry.policy.condition()))
                        .add(
                                "with_check text",
                                (catalog, entry) -> entry.formatExpression(catalog, entry.policy.check()))
                        .build());
    }

    private static List<Entry> listEntries(Catalog catalog) {
        return catalog.getObjects(Table.class).stream()
                .flatMap(table -> RowSecurity.of(table).policies().stream().map(policy -> new Entry(table, policy)))
                .toList();
    }
}
