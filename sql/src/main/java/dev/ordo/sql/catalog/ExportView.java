package dev.ordo.sql.catalog;

import dev.ordo.sql.ast.DdlStatement.TriggerEvent;
import dev.ordo.sql.ast.DdlStatement.TriggerTiming;
import dev.ordo.sql.ast.ObjectName;
import dev.ordo.sql.bound.BoundTrees;
import dev.ordo.sql.bound.FunctionId;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The catalog that the system relations show to one transaction of a client that copies tables. Such a client omits
 * generated columns, so those whose stored values it needs appear as ordinary ones.
 */
public final class ExportView {
    /** The triggers that stand for expressions are numbered from here, in the order of {@link #listGeneratedColumns}. */
    private static final int FIRST_TRIGGER_OID = 2_100_000_000;

    private static final String TRIGGER_NAME_PREFIX = "ordo_expression_";
    private static final String UUID_ALIAS = "uuid_generate_v4";

    /** The kinds of client that copy tables. */
    public enum Client {
        /** It writes triggers after the rows, so each hidden expression appears as a trigger whose definition sets it. */
        PG_DUMP,
        /** The initial copy of a consumer of the change stream. */
        SUBSCRIBER
    }

    /** A generated column with its table. */
    public record GeneratedColumn(Table table, Column column) {}

    private final Client client;
    private final UnaryOperator<Catalog> qualifier;
    private @Nullable Catalog qualifiedCatalog;
    private @Nullable CatalogVersion cachedVersion;
    private @Nullable Catalog cachedCatalog;

    public ExportView(Client client, UnaryOperator<Catalog> qualifier) {
        this.qualifier = qualifier;
        this.client = client;
    }

    public Client getClient() {
        return client;
    }

    /** Returns catalog without the expressions of the columns whose ids columnSelector returns for their table. */
    public Catalog hideExpressions(Catalog catalog, Function<Table, List<Integer>> columnSelector) {
        if (cachedCatalog != null && catalog.getVersion().equals(cachedVersion)) {
            return cachedCatalog;
        }
        Catalog result = catalog;
        int triggerOid = FIRST_TRIGGER_OID;
        int tableOid = 0;
        List<Integer> selectedIds = List.of();
        for (GeneratedColumn generated : listGeneratedColumns(catalog)) {
            if (generated.table.oid() != tableOid) {
                tableOid = generated.table.oid();
                selectedIds = columnSelector.apply(generated.table);
            }
            if (selectedIds.contains(generated.column.id())) {
                Table table = result.getTable(tableOid).withColumn(generated.column.withGeneration(null));
                if (client == Client.PG_DUMP) {
                    table = table.withTrigger(createTrigger(triggerOid, generated.column));
                }
                result = result.withUnstoredObject(table);
            }
            triggerOid++;
        }

        cachedVersion = catalog.getVersion();
        cachedCatalog = result;
        return result;
    }

    /** Returns catalog with its definitions as this client must see them. */
    public Catalog qualifyDefinitions(Catalog catalog) {
        if (qualifiedCatalog == null || !qualifiedCatalog.getVersion().equals(catalog.getVersion())) {
            qualifiedCatalog = client == Client.PG_DUMP ? replaceExtensionCalls(qualifier.apply(catalog)) : catalog;
        }
        return qualifiedCatalog;
    }

    private static Catalog replaceExtensionCalls(Catalog catalog) {
        Catalog result = catalog;
        for (Table table : catalog.getObjects(Table.class)) {
            result = result.withUnstoredObject(
                    table.mapExpressions(expression -> replaceExtensionCalls(expression, catalog)));
        }
        return result;
    }

    /** PostgreSQL has this alias only in an extension, which a dump does not create. */
    private static StoredTree replaceExtensionCalls(StoredTree expression, Catalog catalog) {
        return StoredTree.of(BoundTrees.transform(
                expression.decode(catalog),
                node -> node instanceof FunctionId function && function.name().equals(UUID_ALIAS)
                        ? new FunctionId("gen_random_uuid", List.of())
                        : node));
    }

    /** Returns the column of catalog for whose expression the trigger with triggerOid stands, or null. */
    public static @Nullable GeneratedColumn findColumn(Catalog catalog, int triggerOid) {
        return triggerOid < FIRST_TRIGGER_OID
                ? null
                : listGeneratedColumns(catalog).stream()
                        .skip(triggerOid - FIRST_TRIGGER_OID)
                        .findFirst()
                        .orElse(null);
    }

    /** Returns whether name may be that of a trigger that exists only in a dump, which drops it under {@code --clean}. */
    public static boolean isExpressionTrigger(ObjectName name) {
        return name.kind() == ObjectName.Kind.TRIGGER
                && Objects.requireNonNull(name.memberName()).startsWith(TRIGGER_NAME_PREFIX);
    }

    private static List<GeneratedColumn> listGeneratedColumns(Catalog catalog) {
        return catalog.getObjects(Table.class).stream()
                .flatMap(table -> table.columns().stream()
                        .filter(column -> column.generation() != null)
                        .map(column -> new GeneratedColumn(table, column)))
                .toList();
    }

    private static Trigger createTrigger(int oid, Column column) {
        return new Trigger(
                oid,
                TRIGGER_NAME_PREFIX + column.id(),
                TriggerTiming.BEFORE,
                List.of(TriggerEvent.INSERT, TriggerEvent.UPDATE),
                List.of(),
                true,
                null,
                0,
                List.of(),
                true,
                0);
    }
}
