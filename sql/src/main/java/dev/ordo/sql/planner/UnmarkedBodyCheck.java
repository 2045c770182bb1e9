package dev.ordo.sql.planner;

import dev.ordo.sql.ResolvedNames;
import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.ValueContext;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a statement of a {@link Routine#mayHaveUnmarkedBody body of unknown form} in which the caller's search path replaces an
 * object. That is right for a string, and wrong for RETURN and BEGIN ATOMIC.
 */
record UnmarkedBodyCheck(Binder binder, Routine routine) {
    void checkNames(DmlStatement statement) {
        Environment environment = binder.environment;
        List<String> definitionPath = binder.catalog.getDefinitionSearchPath(routine.schemaOid());
        if (routine.searchPath() != null
                || listSchemas(binder.searchPath).equals(listSchemas(definitionPath))
                || (environment.isReplay()
                        && environment.getClusterVersion() < ValueContext.CORRECTED_CLUSTER_VERSION)) {
            return;
        }
        List<Integer> expected = listObjectOids(statement, definitionPath);
        List<Integer> actual = listObjectOids(statement, binder.searchPath);
        if (expected != null
                && actual != null
                && !actual.equals(expected)
                && (routine.mayHaveUnmarkedReturn()
                        || actual.stream().anyMatch(oid -> !expected.contains(oid) && gainsPrivileges(oid)))) {
            throw SqlException.unsupported(
                            "a search_path that changes the meaning of routine \"%s\" from before release 0.3.0"
                                    .formatted(routine.name()))
                    .withHint(
                            "Run its CREATE OR REPLACE again. Before the upgrade is finalized, end a quoted body with a semicolon.");
        }
    }

    private List<Schema> listSchemas(List<String> searchPath) {
        return binder.catalog.getCandidateSchemas(QualifiedName.of(routine.name()), searchPath);
    }

    /** Returns whether the object with oid could run another role's code with the privileges of the routine's owner or caller. */
    private boolean gainsPrivileges(int oid) {
        return binder.catalog.findObject(oid) instanceof SchemaObject object
                && (object instanceof Routine || routine.isSecurityDefiner())
                && !new AccessControl(
                                binder.catalog,
                                binder.catalog.getRole(object.header().ownerOid()))
                        .canActAs(routine.header().ownerOid());
    }

    /** Returns the objects that statement uses under searchPath, or null if it cannot be bound. */
    private @Nullable List<Integer> listObjectOids(DmlStatement statement, List<String> searchPath) {
        Binder resolver = new Binder(
                binder.environment, binder.access.getRole(), searchPath, binder.parameterTypes, binder.variables);
        resolver.memoryReservation = binder.memoryReservation;
        try {
            ResolvedNames names = resolver.resolveNames(statement);
            return Stream.concat(
                            names.calls().stream().map(ResolvedNames.CallTarget::routineOid),
                            names.dependencies().stream()
                                    .map(View.Dependency::oid)
                                    .distinct())
                    .toList();
        } catch (SqlException e) {
            if (e.isTransient()) {
                throw e;
            }
            return null;
        }
    }
}
