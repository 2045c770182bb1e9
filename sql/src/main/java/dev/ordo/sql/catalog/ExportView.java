package dev.ordo.sql.catalog;

import com.google.common.base.Ascii;
import dev.ordo.sql.ast.DdlStatement.TriggerEvent;
import dev.ordo.sql.ast.DdlStatement.TriggerTiming;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.ObjectName;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.ast.SyntaxTrees;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.parser.TextEditor;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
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
    private final Function<KeyValueTransaction, Catalog> qualifier;
    private @Nullable Catalog qualifiedCatalog;
    private @Nullable CatalogVersion cachedVersion;
    private @Nullable Catalog cachedCatalog;

    public ExportView(Client client, Function<KeyValueTransaction, Catalog> qualifier) {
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
        if (client == Client.PG_DUMP) {
            for (Table table : result.getObjects(Table.class)) {
                result = result.withUnstoredObject(table.mapExpressions(ExportView::replaceExtensionCalls));
            }
        }
        cachedVersion = catalog.getVersion();
        cachedCatalog = result;
        return result;
    }

    /** Returns catalog, which is that of transaction, with its definitions as this client must see them. */
    public Catalog qualifyDefinitions(Catalog catalog, KeyValueTransaction transaction) {
        if (qualifiedCatalog == null || !qualifiedCatalog.getVersion().equals(catalog.getVersion())) {
            qualifiedCatalog = client == Client.PG_DUMP ? qualifier.apply(transaction) : catalog;
        }
        return qualifiedCatalog;
    }

    /** PostgreSQL has this alias only in an extension, which a dump does not create. */
    private static SourceExpression replaceExtensionCalls(SourceExpression expression) {
        if (!Ascii.toLowerCase(expression.text()).contains(UUID_ALIAS)) {
            return expression;
        }
        TextEditor editor = new TextEditor(expression.text());
        SyntaxTrees.findAll(Parser.parseExpression(expression.text()), Expression.FunctionCall.class).stream()
                .filter(call ->
                        call.name().schema() == null && call.name().name().equals(UUID_ALIAS))
                .forEach(call -> editor.replaceName(call.name().position(), "gen_random_uuid"));
        return Parser.parseExpression(editor.getText());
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
                true);
    }
}
