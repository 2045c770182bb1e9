package dev.ordo.sql.ddl;

import com.google.common.collect.Iterables;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.ObjectName;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundTrees;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.EnumDefinition;
import dev.ordo.sql.catalog.ObjectHeader;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.function.ConstantContext;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.type.EnumLabel;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** CREATE TYPE AS ENUM and ALTER TYPE. Rows store a label's sort key, so no change rewrites them. */
final class EnumCommands {
    /** The distance between the sort keys of appended labels: room for over 70 insertions beside one label. */
    private static final long SORT_KEY_GAP = 1 << 20;

    private final DdlContext context;

    EnumCommands(DdlContext context) {
        this.context = context;
    }

    void createEnum(DdlStatement.CreateEnum statement) {
        Schema schema = context.getCreationSchema(statement.name());
        checkTypeName(schema, statement.name().name());
        List<EnumLabel> labels = new ArrayList<>();
        for (String label : statement.labels()) {
            checkNewLabel(labels, label, false);
            labels.add(new EnumLabel(label, labels.size() * SORT_KEY_GAP));
        }
        ObjectHeader header = new ObjectHeader(
                context.editor.allocateOids(2),
                schema.oid(),
                statement.name().name(),
                context.access.getRole().oid(),
                List.of());
        context.editor.put(new EnumDefinition(header, header.oid() + 1, List.copyOf(labels)));
    }

    void checkTypeName(Schema schema, String name) {
        if (context.getCatalog().findEnum(new QualifiedName(schema.name(), name), List.of()) != null) {
            throw new SqlException(SqlState.DUPLICATE_OBJECT, "type \"" + name + "\" already exists");
        }
    }

    private boolean checkNewLabel(List<EnumLabel> labels, String label, boolean ifNotExists) {
        if (!Identifiers.truncate(label, Identifiers.MAX_LENGTH_BYTES).equals(label)) {
            throw new SqlException(SqlState.INVALID_NAME, "invalid enum label \"" + label + "\"")
                    .withDetail("Labels must be " + Identifiers.MAX_LENGTH_BYTES + " bytes or less.");
        }
        boolean isInUse = labels.stream().anyMatch(other -> other.name().equals(label));
        if (isInUse) {
            context.skipOrThrow(ifNotExists, SqlState.DUPLICATE_OBJECT, "enum label \"" + label + "\" already exists");
        }
        return !isInUse;
    }

    private EnumDefinition getOwnedEnum(QualifiedName name) {
        return (EnumDefinition) Objects.requireNonNull(
                new ObjectResolver(context).findOwnedObject(new ObjectName(ObjectName.Kind.TYPE, name), false));
    }

    private static int getLabelIndex(List<EnumLabel> labels, String label) {
        int index = Iterables.indexOf(labels, other -> other.name().equals(label));
        if (index < 0) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "\"" + label + "\" is not an existing enum label");
        }
        return index;
    }

    void addLabel(DdlStatement.AddEnumLabel statement) {
        EnumDefinition definition = getOwnedEnum(statement.name());
        List<EnumLabel> labels = new ArrayList<>(definition.labels());
        if (checkNewLabel(labels, statement.label(), statement.ifNotExists())) {
            int index = statement.neighbor() == null
                    ? labels.size()
                    : getLabelIndex(labels, statement.neighbor()) + (statement.isBefore() ? 0 : 1);
            labels.add(index, new EnumLabel(statement.label(), chooseSortKey(labels, index)));
            context.editor.put(new EnumDefinition(definition.header(), definition.arrayOid(), List.copyOf(labels)));
        }
    }

    private static long chooseSortKey(List<EnumLabel> labels, int index) {
        if (index == labels.size()) {
            return labels.isEmpty() ? 0 : labels.getLast().sortKey() + SORT_KEY_GAP;
        }
        long upper = labels.get(index).sortKey();
        long lower =
                index == 0 ? upper - 2 * SORT_KEY_GAP : labels.get(index - 1).sortKey();
        if (upper - lower < 2) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "too many enum labels were inserted before \""
                            + labels.get(index).name() + "\"");
        }
        if (upper - lower > SORT_KEY_GAP / 16 || upper - lower < 8) {
            return lower + (upper - lower) / 2;
        }
        // A series of insertions beside one label leaves most of the remaining distance for its continuation.
        long distanceBelow =
                index < 2 ? Long.MAX_VALUE : lower - labels.get(index - 2).sortKey();
        long distanceAbove = index + 1 == labels.size()
                ? Long.MAX_VALUE
                : labels.get(index + 1).sortKey() - upper;
        return distanceBelow < distanceAbove ? lower + (upper - lower) / 8 : upper - (upper - lower) / 8;
    }

    void renameLabel(DdlStatement.RenameEnumLabel statement) {
        EnumDefinition definition = getOwnedEnum(statement.name());
        List<EnumLabel> labels = new ArrayList<>(definition.labels());
        int index = getLabelIndex(labels, statement.label());
        checkNewLabel(labels, statement.newLabel(), false);
        for (Table table : context.getCatalog().getObjects(Table.class)) {
            renameMissingValues(table, definition, statement);
        }
        labels.set(index, new EnumLabel(statement.newLabel(), labels.get(index).sortKey()));
        context.editor.put(new EnumDefinition(definition.header(), definition.arrayOid(), List.copyOf(labels)));
    }

    /** Rebuilds the indexes whose entries may depend on the label that statement has renamed. */
    void rebuildLabelIndexes(DdlStatement.RenameEnumLabel statement) {
        int enumOid = getOwnedEnum(statement.name()).oid();
        Catalog catalog = context.support.loadCatalog();
        for (Table table : catalog.getObjects(Table.class)) {
            Predicate<StoredTree> readsLabels =
                    expression -> BoundTrees.findAll(expression.decode(catalog), BoundExpression.Cast.class).stream()
                            .anyMatch(cast -> (cast.type().scalarType().oid() == enumOid)
                                    != (cast.operand().type().scalarType().oid() == enumOid));
            for (Column column : table.columns()) {
                if (column.generation() != null && readsLabels.test(column.generation())) {
                    throw SqlException.unsupported(
                            "renaming an enum label while the generated column \"%s\" of \"%s\" depends on its spelling"
                                    .formatted(column.name(), table.name()));
                }
            }
            if (table.partitionKey() != null
                    && table.partitionKey().listExpressions().stream().anyMatch(readsLabels)) {
                throw SqlException.unsupported(
                        "renaming an enum label while the partition key of \"%s\" depends on its spelling"
                                .formatted(table.name()));
            }
            new TableStorage(context).rebuildIndexes(table, readsLabels);
        }
    }

    /** The missing value of a column is its text, unlike a constant in a bound tree. */
    private void renameMissingValues(Table table, EnumDefinition definition, DdlStatement.RenameEnumLabel statement) {
        UnaryOperator<@Nullable Object> renamer =
                label -> statement.label().equals(label) ? statement.newLabel() : label;
        for (Column column : table.columns()) {
            if (column.missingValue() != null && DependencyFinder.usesType(column.type(), definition)) {
                SqlType type = column.type().isArray() ? Types.TEXT.arrayType() : Types.TEXT;
                Object value = TextFormat.parse(type, column.missingValue(), ConstantContext.INSTANCE);
                Object renamed = type.isArray()
                        ? Values.asList(value).stream().map(renamer).toList()
                        : Objects.requireNonNull(renamer.apply(value));
                context.editor.put(context.getTable(table.oid())
                        .withColumn(
                                column.withMissingValue(TextFormat.format(type, renamed, ConstantContext.INSTANCE))));
            }
        }
    }
}
