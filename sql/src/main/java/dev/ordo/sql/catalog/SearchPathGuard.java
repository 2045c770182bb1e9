package dev.ordo.sql.catalog;

import com.google.common.collect.ForwardingList;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refuses each substitute that {@link Namesakes} has not predicted, at the resolution of its name, however the code has computed that.
 *
 * @param roleOid the role that runs the code of a table for a caller without its privileges
 * @param schemaOid the schema of that table
 * @param callerSchemaNames the schemas that the caller has put into the search path
 */
public record SearchPathGuard(int roleOid, int schemaOid, Set<String> callerSchemaNames) {
    private static final class GuardedPath extends ForwardingList<String> {
        final List<String> schemaNames;
        final SearchPathGuard guard;

        GuardedPath(List<String> schemaNames, SearchPathGuard guard) {
            this.schemaNames = schemaNames;
            this.guard = guard;
        }

        @Override
        protected List<String> delegate() {
            return schemaNames;
        }
    }

    /** Returns searchPath, which is expanded, with guard. A copy of the result has no guard. */
    public static List<String> addGuard(List<String> searchPath, @Nullable SearchPathGuard guard) {
        return guard == null ? searchPath : new GuardedPath(searchPath, guard);
    }

    /** Returns searchPath for a test of visibility, which uses no object. */
    static List<String> removeGuard(List<String> searchPath) {
        return searchPath instanceof GuardedPath guarded ? guarded.schemaNames : searchPath;
    }

    /** Returns whether searchPath has a guard that refuses the unqualified name of object. */
    static boolean isRefused(SchemaObject object, List<String> searchPath, Catalog catalog) {
        return searchPath instanceof GuardedPath guarded && guarded.guard.isSubstitute(object, catalog);
    }

    /** Raises 42501 if searchPath has a guard, and has resolved name to object, which is a substitute. */
    static void checkResolution(QualifiedName name, SchemaObject object, List<String> searchPath, Catalog catalog) {
        if (name.schema() == null && isRefused(object, searchPath, catalog)) {
            throw SqlException.format(
                            SqlState.INSUFFICIENT_PRIVILEGE,
                            "code cannot run as role \"%s\" while its caller's search_path selects \"%s\" of another role",
                            catalog.getRole(((GuardedPath) searchPath).guard.roleOid)
                                    .name(),
                            catalog.getQualifiedName(object))
                    .withHint(
                            "Remove that schema from search_path, qualify the name, or give the routine a search_path.");
        }
    }

    private boolean isSubstitute(SchemaObject object, Catalog catalog) {
        if (object instanceof SystemRelation
                || !callerSchemaNames.contains(
                        catalog.getSchema(object.schemaOid()).name())
                || new AccessControl(catalog, catalog.getRole(object.header().ownerOid())).canActAs(roleOid)) {
            return false;
        }
        QualifiedName name = QualifiedName.of(object.name());
        List<String> definitionPath = catalog.getDefinitionSearchPath(schemaOid).stream()
                .filter(new AccessControl(catalog, catalog.getRole(roleOid))::maySearchSchema)
                .toList();
        SchemaObject intended = object instanceof Relation
                ? catalog.findRelation(name, definitionPath)
                : catalog.findEnum(name, definitionPath);
        return (intended == null || intended.oid() != object.oid())
                && catalog.getObjects(Schema.class).stream()
                        .filter(schema -> schema.oid() != object.schemaOid())
                        .map(schema -> new QualifiedName(schema.name(), object.name()))
                        .anyMatch(other -> catalog.findRelation(other, List.of()) != null
                                || catalog.findEnum(other, List.of()) != null);
    }
}
