package dev.ordo.sql.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ordo.sql.ast.DdlStatement.TriggerEvent;
import dev.ordo.sql.ast.DdlStatement.TriggerTiming;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.SystemRelation;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableTrigger;
import dev.ordo.sql.catalog.Trigger;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** pg_trigger and information_schema.triggers. */
final class TriggerCatalogs {
    private static final int ROW_BIT = 1;
    private static final int BEFORE_BIT = 2;

    private record EventEntry(Table table, Trigger trigger, TriggerEvent event) {
        /** Returns the position, from 1, among the table's triggers that fire together. */
        int getFiringOrder() {
            return 1
                    + table.triggers().stream()
                            .filter(other -> other.events().contains(event)
                                    && other.timing() == trigger.timing()
                                    && other.isForEachRow() == trigger.isForEachRow())
                            .toList()
                            .indexOf(trigger);
        }
    }

    private TriggerCatalogs() {}

    static List<SystemRelation> createAll() {
        return List.of(createTrigger(), createTriggers());
    }

    static @Nullable TableTrigger findTrigger(Catalog catalog, int oid) {
        Table table = catalog.findTableOfMember(oid);
        return table == null
                ? null
                : listTriggers(table)
                        .filter(entry -> entry.trigger().oid() == oid)
                        .findFirst()
                        .orElse(null);
    }

    private static Stream<TableTrigger> listTriggers(Table table) {
        return table.triggers().stream().map(trigger -> new TableTrigger(table, trigger));
    }

    private static List<TableTrigger> listAllTriggers(Catalog catalog) {
        return catalog.getObjects(Table.class).stream()
                .flatMap(TriggerCatalogs::listTriggers)
                .toList();
    }

    private static SystemRelation createTrigger() {
        return RelationBuilder.inPgCatalog(SystemOids.PG_TRIGGER, "pg_trigger", TriggerCatalogs::listAllTriggers)
                .add("oid oid", entry -> entry.trigger().oid())
                .add("tgrelid oid", entry -> entry.table().oid())
                .add(
                        "tgparentid oid",
                        entry -> Partitions.findParentMemberOid(
                                entry.table(), entry.trigger().oid()))
                .add("tgname name", entry -> entry.trigger().name())
                .add("tgfoid oid", entry -> entry.trigger().routineOid())
                .add("tgtype int2", entry -> encodeType(entry.trigger()))
                .add("tgenabled char", entry -> entry.trigger().isEnabled() ? 'O' : 'D')
                .addConstants("tgisinternal bool", false)
                .addConstants("tgconstrrelid oid, tgconstrindid oid, tgconstraint oid", 0)
                .addConstants("tgdeferrable bool, tginitdeferred bool", false)
                .add("tgnargs int2", entry -> entry.trigger().arguments().size())
                .add("tgattr int2vector", entry -> entry.trigger().columnIds())
                .add(
                        "tgargs bytea",
                        entry -> entry.trigger().arguments().stream()
                                .map(argument -> argument + '\0')
                                .collect(Collectors.joining())
                                .getBytes(UTF_8))
                .add(
                        "tgqual pg_node_tree",
                        entry -> entry.trigger().condition() == null
                                ? null
                                : TreeReference.format(
                                        TreeReference.Kind.TRIGGER_CONDITION,
                                        entry.table(),
                                        entry.trigger().oid()))
                .addConstants("tgoldtable name, tgnewtable name", null)
                .build();
    }

    private static int encodeType(Trigger trigger) {
        return (trigger.isForEachRow() ? ROW_BIT : 0)
                + (trigger.timing() == TriggerTiming.BEFORE ? BEFORE_BIT : 0)
                + trigger.events().stream()
                        .mapToInt(event -> switch (event) {
                            case INSERT -> 4;
                            case DELETE -> 8;
                            case UPDATE -> 16;
                            case TRUNCATE -> 32;
                        })
                        .sum();
    }

    private static List<EventEntry> listEvents(Catalog catalog) {
        return listAllTriggers(catalog).stream()
                .flatMap(entry -> entry.trigger().events().stream()
                        .filter(event -> event != TriggerEvent.TRUNCATE)
                        .map(event -> new EventEntry(entry.table(), entry.trigger(), event)))
                .toList();
    }

    private static SystemRelation createTriggers() {
        return RelationBuilder.inInformationSchema(13_020, "triggers", TriggerCatalogs::listEvents)
                .addConstants("trigger_catalog name", Catalog.DATABASE_NAME)
                .add("trigger_schema name", (catalog, entry) -> CatalogEntries.getSchemaName(catalog, entry.table))
                .add("trigger_name name", entry -> entry.trigger.name())
                .add("event_manipulation varchar", entry -> entry.event.name())
                .addConstants("event_object_catalog name", Catalog.DATABASE_NAME)
                .add("event_object_schema name", (catalog, entry) -> CatalogEntries.getSchemaName(catalog, entry.table))
                .add("event_object_table name", entry -> entry.table.name())
                .add("action_order int4", EventEntry::getFiringOrder)
                .add(
                        "action_condition varchar",
                        (catalog, entry) -> entry.trigger.condition() == null
                                ? null
                                : new DefinitionFormatter(catalog)
                                        .formatExpression(entry.table, entry.trigger.condition(), false))
                .add(
                        "action_statement varchar",
                        (catalog, entry) -> new DefinitionFormatter(catalog).formatTriggerAction(entry.trigger))
                .add("action_orientation varchar", entry -> entry.trigger.isForEachRow() ? "ROW" : "STATEMENT")
                .add("action_timing varchar", entry -> entry.trigger.timing().name())
                .addConstants("action_reference_old_table name, action_reference_new_table name", null)
                .addConstants("action_reference_old_row name, action_reference_new_row name, created timestamptz", null)
                .build();
    }
}
