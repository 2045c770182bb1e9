package dev.ordo.changestream.recording;

import com.google.common.collect.Maps;
import dev.ordo.changestream.capture.CapturedTables;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.PublishedTable;
import dev.ordo.sql.catalog.SchemaEvent;
import dev.ordo.sql.catalog.Table;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link Hazard}s of DDL. A subscriber matches tables and columns by name, and rows by their replica identity. So there
 * are four kinds: values change without a change of rows, a former type would alter new values, a name denotes another object,
 * or the identity changes for all rows.
 */
final class HazardDetector {
    private final SchemaHistory formerNames;
    private final Consumer<Hazard> listener;

    /** By table oid, the last column id at the transaction's first insertion. */
    private final Map<Integer, Integer> lastInsertedColumnIds = new HashMap<>();

    HazardDetector(SchemaHistory formerNames, Consumer<Hazard> listener) {
        this.formerNames = formerNames;
        this.listener = listener;
    }

    void recordInsertion(Table table) {
        lastInsertedColumnIds.putIfAbsent(table.oid(), table.lastColumnId());
    }

    void examineEvent(SchemaEvent event, CapturedTables tables) {
        if (event instanceof SchemaEvent.ConvertedValues(int tableOid, String name)) {
            reportColumn(tables.findTable(tableOid), name, "is converted to other values");
        } else if (event instanceof SchemaEvent.IrreproducibleValues(int tableOid, String name)) {
            reportColumn(
                    tables.findTable(tableOid),
                    name,
                    "is added with a default that gives other values at a subscriber");
        }
    }

    void examineSchemaChange(CapturedTables oldTables, CapturedTables newTables) {
        for (PublishedTable old : oldTables.listTables()) {
            if (!hasSameName(old, newTables.findTable(old.table().oid()))) {
                formerNames.putFormerOwner(0, old.formatName(), old.table().oid());
            }
        }
        for (PublishedTable table : newTables.listTables()) {
            PublishedTable old = oldTables.findTable(table.table().oid());
            int formerOid = hasSameName(table, old) ? 0 : formerNames.findFormerOwner(0, table.formatName());
            if (formerOid != 0 && formerOid != table.table().oid()) {
                listener.accept(new Hazard(
                        table,
                        formerOid,
                        "Table %s has the former name of another table".formatted(table.formatName())));
            }
            if (old != null && !old.equals(table)) {
                examineColumnNames(old.table(), table);
                examineSentColumns(old.table(), table);
                examineLabels(old, table);
            }
        }
    }

    private static boolean hasSameName(PublishedTable table, @Nullable PublishedTable other) {
        return other != null
                && other.schemaName().equals(table.schemaName())
                && other.table().name().equals(table.table().name());
    }

    private void examineColumnNames(Table oldTable, PublishedTable published) {
        Table table = published.table();
        for (Column old : oldTable.columns()) {
            if (!hasColumnWithName(table, old)) {
                formerNames.putFormerOwner(table.oid(), old.name(), old.id());
            }
        }
        for (Column column : table.columns()) {
            int formerId =
                    hasColumnWithName(oldTable, column) ? 0 : formerNames.findFormerOwner(table.oid(), column.name());
            if (formerId != 0 && formerId != column.id()) {
                reportColumn(published, column.name(), "has the former name of another column");
            }
        }
    }

    private static boolean hasColumnWithName(Table table, Column column) {
        Column namesake = table.findColumn(column.name());
        return namesake != null && namesake.id() == column.id();
    }

    private void examineSentColumns(Table oldTable, PublishedTable published) {
        Table table = published.table();
        // A subscriber without a key compares all of its columns, and skips a change whose row it does not find.
        boolean sendsWholeOldRows = table.findIdentityIndex() == null
                && published.memberships().stream()
                        .map(PublishedTable.Membership::operation)
                        .anyMatch(operation ->
                                operation == Publication.Operation.UPDATE || operation == Publication.Operation.DELETE);
        Map<Integer, Column> oldColumnsById = new TreeMap<>(Maps.uniqueIndex(oldTable.columns(), Column::id));
        for (Column column : table.columns()) {
            Column old = oldColumnsById.remove(column.id());
            if (old != null && PublishedTable.isSent(oldTable, old) != PublishedTable.isSent(table, column)) {
                reportColumn(
                        published,
                        column.name(),
                        PublishedTable.isSent(table, column)
                                ? "was generated, and is sent from now on"
                                : "is generated, and no longer sent");
            } else if (old != null
                    && PublishedTable.isSent(table, column)
                    && !SubscriberTypes.preservesValues(old.type(), column.type())) {
                reportColumn(
                        published,
                        column.name(),
                        "gets the type %s, whose values its former type %s can alter"
                                .formatted(column.type(), old.type()));
            } else if (old == null && sendsWholeOldRows && column.missingValue() != null) {
                reportColumn(published, column.name(), "is added to the replica identity with a default");
            } else if (old != null
                    && column.id() > lastInsertedColumnIds.getOrDefault(table.oid(), Integer.MAX_VALUE)
                    && !Objects.equals(old.defaultValue(), column.defaultValue())) {
                // A subscriber fills the column of those insertions with its own default.
                reportColumn(published, column.name(), "is added after insertions, and then gets another default");
            }
        }
        if (sendsWholeOldRows) {
            oldColumnsById
                    .values()
                    .forEach(old -> reportColumn(published, old.name(), "is dropped from the replica identity"));
        }
    }

    private void examineLabels(PublishedTable old, PublishedTable table) {
        for (PublishedTable.QualifiedEnum oldType : old.enums()) {
            for (PublishedTable.QualifiedEnum type : table.enums()) {
                if (type.definition().oid() == oldType.definition().oid()
                        && !Set.copyOf(type.definition().labels())
                                .containsAll(oldType.definition().labels())) {
                    listener.accept(new Hazard(
                            table,
                            0,
                            "Table %s has the type \"%s\", of which a label is renamed"
                                    .formatted(
                                            table.formatName(),
                                            type.definition().name())));
                }
            }
        }
    }

    private void reportColumn(@Nullable PublishedTable table, String columnName, String predicate) {
        if (table != null) {
            listener.accept(new Hazard(
                    table, 0, "Column \"%s\" of table %s %s".formatted(columnName, table.formatName(), predicate)));
        }
    }
}
