package dev.ordo.sql.catalog;

import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.function.ExtensionFunctions;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the user's routines that an unqualified call of an extension's function may mean in a quoted body, although the search path lacks
 * them. A body in {@code public} has the meaning that the default path gives it. Any other body follows the path, and is ambiguous under an
 * empty one, as in a restore.
 */
public final class BuiltinNamesakes {
    private BuiltinNamesakes() {}

    /** Returns the routines that take precedence over the function called name in the body of caller, under any search path. */
    public static List<Routine> listPreferred(Routine caller, String name, Catalog catalog) {
        return caller.schemaOid() != Schema.PUBLIC_OID
                ? List.of()
                : listSiblings(caller, name, catalog).stream()
                        .filter(routine -> routine.header().ownerOid()
                                        == caller.header().ownerOid()
                                || catalog.getRole(routine.header().ownerOid()).isSuperuser())
                        .toList();
    }

    /** Returns the routines that make a call of name in the body of caller ambiguous under an empty search path. */
    public static List<Routine> listAmbiguous(Routine caller, String name, Catalog catalog) {
        List<Routine> siblings = listSiblings(caller, name, catalog);
        if (!siblings.isEmpty()
                && (caller.schemaOid() == Schema.PUBLIC_OID || !computesOnlyPartitionKeys(caller, catalog))) {
            return siblings;
        }
        return listNamesakes("public", name, catalog);
    }

    /** Returns the routines of the schema of caller that a call of name in its body may mean. */
    static List<Routine> listSiblings(Routine caller, String name, Catalog catalog) {
        return caller.searchPath() != null || !ExtensionFunctions.NAMES.contains(name)
                ? List.of()
                : listNamesakes(catalog.getSchema(caller.schemaOid()).name(), name, catalog);
    }

    /** Returns the routines that expressions can run, and in which a call may mean one of {@link #listSiblings}. */
    static List<Routine> listCallers(List<StoredTree> expressions, Catalog catalog) {
        return ReachableRoutines.listForExpressions(expressions, catalog).stream()
                .filter(routine -> QuotedCall.listCalls(routine).stream()
                        .anyMatch(call -> !call.isQualified()
                                && !listSiblings(routine, call.name(), catalog).isEmpty()))
                .toList();
    }

    private static List<Routine> listNamesakes(String schemaName, String name, Catalog catalog) {
        return catalog.findSchema(schemaName) == null
                ? List.of()
                : catalog.getRoutines(new QualifiedName(schemaName, name), List.of()).stream()
                        .filter(routine -> !isWrapper(routine, catalog))
                        .toList();
    }

    /** Returns whether routine would call itself, also through other routines of its schema, if it replaced the built-in function. */
    private static boolean isWrapper(Routine routine, Catalog catalog) {
        List<SchemaObject> callees = ReachableRoutines.listFrom(
                List.of(routine),
                Routine.class::isInstance,
                caller -> QuotedCall.listCalls((Routine) caller).stream()
                        .filter(call -> !call.isUnqualifiedCallOf(routine.name()))
                        .<SchemaObject>flatMap(call -> catalog
                                .getRoutines(
                                        new QualifiedName(
                                                catalog.getSchema(caller.schemaOid())
                                                        .name(),
                                                call.name()),
                                        List.of())
                                .stream()
                                .filter(call::fitsParameters))
                        .toList(),
                catalog);
        return ReachableRoutines.selectRoutines(callees).stream()
                .filter(callee -> callee.searchPath() == null)
                .flatMap(callee -> QuotedCall.listCalls(callee).stream())
                .anyMatch(call -> call.isUnqualifiedCallOf(routine.name()) && call.fitsParameters(routine));
    }

    /**
     * Returns whether a partition key can run routine, and no index or generated column. A restore copies each row into its former
     * partition, so the wrong function gives 23514 there instead of a wrong key.
     */
    private static boolean computesOnlyPartitionKeys(Routine routine, Catalog catalog) {
        List<Table> tables = catalog.getObjects(Table.class);
        Stream<StoredTree> partitionKeys = tables.stream()
                .flatMap(table -> Stream.ofNullable(table.partitionKey()))
                .flatMap(key -> key.listExpressions().stream());
        Stream<StoredTree> storedValues = tables.stream()
                .flatMap(table -> Stream.concat(
                        table.indexes().stream().flatMap(index -> index.getExpressions().stream()),
                        table.columns().stream().flatMap(column -> Stream.ofNullable(column.generation()))));
        return canRun(partitionKeys, routine, catalog) && !canRun(storedValues, routine, catalog);
    }

    private static boolean canRun(Stream<StoredTree> expressions, Routine routine, Catalog catalog) {
        return ReachableRoutines.listForExpressions(expressions.toList(), catalog).stream()
                .anyMatch(callee -> callee.oid() == routine.oid());
    }
}
