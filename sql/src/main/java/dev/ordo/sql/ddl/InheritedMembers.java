package dev.ordo.sql.ddl;

import dev.ordo.sql.DdlSupport.ExpressionKind;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CheckConstraint;
import dev.ordo.sql.catalog.Exclusion;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.PartitionKey;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableIndex;
import dev.ordo.sql.catalog.TableMember;
import dev.ordo.sql.catalog.Trigger;
import dev.ordo.sql.deparse.Deparser;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives each partition a copy of its parent's indexes, constraints and row triggers, and keeps the copies current. */
record InheritedMembers(DdlContext context) {
    /** Passes the changes of a statement, before which the catalog was oldCatalog, on to the partitions. */
    void propagateChanges(Catalog oldCatalog, boolean isOnly) {
        for (int oid : context.editor.getChangedOids()) {
            if (context.getCatalog().findObject(oid) instanceof Table table
                    && table.isPartitioned()
                    && oldCatalog.findObject(oid) instanceof Table oldTable) {
                checkPartitionPrivileges(oldTable, table);
                if (isOnly
                        && !Partitions.listChildren(context.getCatalog(), table).isEmpty()) {
                    // Such an index is invalid until an index of each partition has been attached.
                    table.indexes().stream()
                            .filter(index -> oldTable.findMember(index.oid()) == null)
                            .forEach(index -> context.editor.put(
                                    context.getTable(oid).withMember(index.withState(Index.State.WRITE_ONLY))));
                }
                updatePartitions(
                        Partitions.listTree(context.getCatalog(), table).stream()
                                .skip(1)
                                .toList(),
                        isOnly ? context.getCatalog() : oldCatalog);
            }
        }
        for (int oid : context.editor.getChangedOids()) {
            if (context.getCatalog().findObject(oid) instanceof Table table
                    && (table.isPartitioned() || table.partition() != null)) {
                checkTable(table);
            }
        }
    }

    /** As in PostgreSQL, a new constraint or row trigger of table needs the same privilege on each partition. An index does not. */
    private void checkPartitionPrivileges(Table oldTable, Table table) {
        IntPredicate isOwn = oid -> Partitions.findParentMemberOid(table, oid) == 0;
        List<Trigger> changedTriggers = table.triggers().stream()
                .filter(trigger -> trigger.isForEachRow()
                        && isOwn.test(trigger.oid())
                        && !oldTable.triggers().contains(trigger))
                .toList();
        boolean needsOwnership = changedTriggers.stream().anyMatch(trigger -> hasMember(oldTable, trigger.oid()))
                || streamMembers(table)
                        .anyMatch(member -> !(member instanceof Index)
                                && isOwn.test(member.oid())
                                && !hasMember(oldTable, member.oid()));
        if (!needsOwnership && changedTriggers.isEmpty()) {
            return;
        }
        for (Table partition : Partitions.listTree(context.getCatalog(), table)) {
            if (needsOwnership) {
                context.access.checkOwnership(partition);
            } else if (!context.access.hasPrivilege(partition, Privilege.TRIGGER)) {
                throw AccessControl.createPermissionError(partition);
            }
        }
    }

    /** Adds the members of parent to its new partition, and to the partitions of that. */
    void inheritAll(Table parent, int partitionOid) {
        parent.indexes().stream()
                .filter(index -> !index.isValid())
                .forEach(index -> inheritMember(parent, index.withState(Index.State.READABLE), partitionOid));
        updatePartitions(
                Partitions.listTree(context.getCatalog(), context.getTable(partitionOid)), context.getCatalog());
    }

    /** Each of partitions follows its parent. Foreign keys come last, because they may refer to the new indexes. */
    private void updatePartitions(List<Table> partitions, Catalog oldCatalog) {
        for (Table partition : partitions) {
            Table parent = getParent(new SchemaChangeCommands(context).requireNoChange(partition));
            dropOrphans(parent, partition.oid());
            parent.indexes().stream()
                    .filter(Index::isValid)
                    .sorted(Comparator.comparing(index -> index.kind() != Index.Kind.PRIMARY_KEY))
                    .forEach(index -> inheritMember(parent, index, partition.oid()));
            parent.checks().forEach(check -> inheritMember(parent, check, partition.oid()));
            parent.triggers().stream()
                    .filter(Trigger::isForEachRow)
                    .forEach(trigger -> inheritTrigger(parent, trigger, partition.oid(), oldCatalog));
        }
        for (Table partition : partitions) {
            Table parent = getParent(partition);
            parent.foreignKeys().forEach(key -> inheritMember(parent, key, partition.oid()));
        }
    }

    private Table getParent(Table partition) {
        return context.getTable(Objects.requireNonNull(partition.partition()).parentOid());
    }

    private static boolean hasMember(Table table, int oid) {
        return table.findMember(oid) != null || table.triggers().stream().anyMatch(trigger -> trigger.oid() == oid);
    }

    private void linkMember(int partitionOid, int memberOid, int parentMemberOid) {
        Table partition = context.getTable(partitionOid);
        context.editor.put(partition.withPartition(
                Objects.requireNonNull(partition.partition()).withParentMember(memberOid, parentMemberOid)));
    }

    private void dropOrphans(Table parent, int partitionOid) {
        Objects.requireNonNull(context.getTable(partitionOid).partition())
                .parentMemberOids()
                .forEach((oid, parentMemberOid) -> {
                    if (!hasMember(parent, parentMemberOid)) {
                        Table partition = context.getTable(partitionOid);
                        DropCommands drops = new DropCommands(context, false);
                        Stream.ofNullable(partition.findMember(oid))
                                .forEach(member -> drops.dropMember(partitionOid, member));
                        partition.triggers().stream()
                                .filter(trigger -> trigger.oid() == oid)
                                .forEach(trigger -> drops.dropTrigger(partitionOid, trigger));
                        linkMember(partitionOid, oid, 0);
                    }
                });
    }

    private static Stream<TableMember> streamMembers(Table table) {
        return Stream.<List<? extends TableMember>>of(table.indexes(), table.checks(), table.foreignKeys())
                .flatMap(List::stream);
    }

    private void inheritMember(Table parent, TableMember member, int partitionOid) {
        Table partition = context.getTable(partitionOid);
        TableMember copy = streamMembers(partition)
                .filter(own -> Partitions.findParentMemberOid(partition, own.oid()) == member.oid())
                .findFirst()
                .orElse(null);
        if (copy == null) {
            List<Object> definition = describeMember(parent, member);
            copy = streamMembers(partition)
                    .filter(own -> Partitions.findParentMemberOid(partition, own.oid()) == 0
                            && canStandFor(own, member)
                            && describeMember(partition, own).equals(definition))
                    .findFirst()
                    .orElseGet(() -> copyMember(parent, member, partition));
            linkMember(partitionOid, copy.oid(), member.oid());
        }
        ConstraintCommands constraints = new ConstraintCommands(context);
        if (partition.findMember(copy.oid()) == null) {
            constraints.addMember(context.getTable(partitionOid), copy, member.isComplete());
        } else if (copy instanceof CheckConstraint && !copy.name().equals(member.name())) {
            constraints.renameMember(context.getTable(partitionOid), copy, member.name());
        } else if (member.isComplete()) {
            constraints.completeMember(context.getTable(partitionOid), copy);
        }
    }

    private static boolean canStandFor(TableMember own, TableMember inherited) {
        return !(inherited instanceof Index index && index.isConstraint())
                || (own instanceof Index ownIndex && ownIndex.isConstraint());
    }

    /** Returns what a member of a partition must have in common with its parent's. */
    private List<Object> describeMember(Table table, TableMember member) {
        return switch (member) {
            case Index index ->
                List.of(
                        index.isDeclaredUnique(),
                        index.deferrability(),
                        index.exclusion() != null,
                        formatExpression(table, index.predicate()),
                        index.keys().stream()
                                .map(key -> List.of(
                                        key.columnId() != 0
                                                ? table.getColumn(key.columnId())
                                                        .name()
                                                : formatExpression(table, key.expression()),
                                        key.descending(),
                                        key.nullsFirst()))
                                .toList());
            case CheckConstraint check -> List.of(check.name(), formatExpression(table, check.condition()));
            case ForeignKey key ->
                List.of(
                        key.columnIds().stream()
                                .map(id -> table.getColumn(id).name())
                                .toList(),
                        key.referencedTableOid(),
                        key.referencedColumnIds(),
                        key.matchFull(),
                        key.onDelete(),
                        key.onUpdate(),
                        key.deferrability());
        };
    }

    /** Returns an incomplete copy of member that is not yet in partition. */
    TableMember copyMember(Table parent, TableMember member, Table partition) {
        boolean isNameInUse = partition.findConstraint(member.name()) != null;
        return switch (member) {
            case Index index -> copyIndex(parent, index, partition);
            case CheckConstraint check
            when isNameInUse ->
                throw SqlException.format(
                        SqlState.DATATYPE_MISMATCH,
                        "child table \"%s\" has different definition for check constraint \"%s\"",
                        partition.name(),
                        check.name());
            case CheckConstraint check ->
                new CheckConstraint(
                        context.editor.allocateOid(),
                        check.name(),
                        copyExpression(parent, check.condition(), partition, ExpressionKind.CHECK, Types.BOOL),
                        false);
            case ForeignKey key -> {
                List<String> columnNames = key.columnIds().stream()
                        .map(id -> parent.getColumn(id).name())
                        .toList();
                yield new ForeignKey(
                        context.editor.allocateOid(),
                        isNameInUse
                                ? NameGenerator.generateName(context.getCatalog(), partition, columnNames, "fkey")
                                : key.name(),
                        partition.oid(),
                        columnNames.stream()
                                .map(name -> partition.getColumn(name).id())
                                .toList(),
                        key.referencedTableOid(),
                        key.referencedColumnIds(),
                        key.referencedIndexOid(),
                        key.matchFull(),
                        key.onDelete(),
                        key.onUpdate(),
                        key.deferrability(),
                        false);
            }
        };
    }

    private Index copyIndex(Table parent, Index index, Table partition) {
        boolean isPrimary = index.kind() == Index.Kind.PRIMARY_KEY;
        if (isPrimary && partition.findPrimaryKey() != null) {
            throw SqlException.format(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "multiple primary keys for table \"%s\" are not allowed",
                    partition.name());
        }
        Exclusion exclusion = index.exclusion();
        List<String> keyNames = new ArrayList<>();
        List<Index.Key> keys = new ArrayList<>();
        for (Index.Key key : index.keys()) {
            StoredTree expression = key.expression();
            keyNames.add(
                    expression == null
                            ? parent.getColumn(key.columnId()).name()
                            : Index.getKeyName(expression, context.getCatalog()));
            keys.add(new Index.Key(
                    expression == null ? partition.getColumn(keyNames.getLast()).id() : 0,
                    expression == null
                            ? null
                            : copyExpression(parent, expression, partition, ExpressionKind.IMMUTABLE, null),
                    key.type(),
                    key.descending(),
                    key.nullsFirst()));
        }
        String name = NameGenerator.generateName(
                context.getCatalog(),
                partition,
                isPrimary ? List.of() : exclusion == null ? keyNames : exclusion.toDeclaredOrder(keyNames),
                isPrimary ? "pkey" : exclusion != null ? "excl" : index.isConstraint() ? "key" : "idx");
        StoredTree predicate = index.predicate() == null
                ? null
                : copyExpression(parent, index.predicate(), partition, ExpressionKind.IMMUTABLE, Types.BOOL);
        Index copy = new IndexCommands(context)
                .defineIndex(partition, name, index.kind(), keys, predicate)
                .withDeferrability(index.deferrability());
        return exclusion == null ? copy : copy.withExclusion(exclusion);
    }

    /** A copy keeps its own state until the parent's trigger differs from that in oldCatalog by more than its name. */
    private void inheritTrigger(Table parent, Trigger trigger, int partitionOid, Catalog oldCatalog) {
        Table partition = context.getTable(partitionOid);
        Trigger copy = partition.triggers().stream()
                .filter(own -> Partitions.findParentMemberOid(partition, own.oid()) == trigger.oid())
                .findFirst()
                .orElse(null);
        if (copy != null && oldCatalog.getTable(parent.oid()).triggers().contains(trigger)) {
            return;
        }
        Trigger namesake = partition.findTrigger(trigger.name());
        if (namesake != null && !namesake.equals(copy)) {
            throw new SqlException(
                    SqlState.DUPLICATE_OBJECT, TriggerCommands.describe(partition, trigger.name()) + " already exists");
        }
        boolean keepsState = copy != null
                && oldCatalog.getTable(parent.oid()).triggers().stream()
                        .anyMatch(old -> old.withName(trigger.name()).equals(trigger));
        int oid = copy != null ? copy.oid() : context.editor.allocateOid();
        context.editor.put(partition.withTrigger(new Trigger(
                oid,
                trigger.name(),
                trigger.timing(),
                trigger.events(),
                trigger.columnIds().stream()
                        .map(id ->
                                partition.getColumn(parent.getColumn(id).name()).id())
                        .toList(),
                true,
                trigger.condition() == null
                        ? null
                        : copyExpression(
                                parent, trigger.condition(), partition, ExpressionKind.TRIGGER_CONDITION, Types.BOOL),
                trigger.routineOid(),
                trigger.arguments(),
                (copy != null && keepsState) ? copy.isEnabled() : trigger.isEnabled(),
                trigger.authorOid())));
        linkMember(partitionOid, oid, trigger.oid());
    }

    /** Enables or disables the copies of the trigger of table with triggerOid, whatever its own state was. */
    void setCopiesEnabled(Table table, int triggerOid, boolean isEnabled) {
        for (Table partition : Partitions.listChildren(context.getCatalog(), table)) {
            for (Trigger copy : partition.triggers()) {
                if (Partitions.findParentMemberOid(partition, copy.oid()) == triggerOid) {
                    if (copy.isEnabled() != isEnabled) {
                        context.access.checkOwnership(partition);
                        context.editor.put(new SchemaChangeCommands(context)
                                .requireNoChange(partition)
                                .withTrigger(copy.withEnabled(isEnabled)));
                    }
                    setCopiesEnabled(partition, copy.oid(), isEnabled);
                }
            }
        }
    }

    String formatExpression(Table table, @Nullable StoredTree expression) {
        return expression == null
                ? ""
                : new Deparser(context.getCatalog(), List.of(), context.execution, false)
                        .formatExpression(table, expression);
    }

    StoredTree copyExpression(
            Table parent, StoredTree expression, Table partition, ExpressionKind kind, @Nullable SqlType targetType) {
        return StoredTree.of(context.support.analyzeQualifiedExpression(
                context.getCatalog(),
                partition,
                Parser.parseExpression(formatExpression(parent, expression)).expression(),
                kind,
                targetType));
    }

    void attachIndex(TableIndex parent, TableIndex child) {
        Table partition = child.table();
        int currentOid = Partitions.findParentMemberOid(partition, child.index().oid());
        if (currentOid == parent.index().oid()) {
            return;
        }
        String message = "cannot attach index \"%s\" as a partition of index \"%s\""
                .formatted(child.index().name(), parent.index().name());
        if (currentOid != 0
                || partition.partition() == null
                || partition.partition().parentOid() != parent.table().oid()
                || partition
                        .partition()
                        .parentMemberOids()
                        .containsValue(parent.index().oid())) {
            throw new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                    .withDetail("Its table must be a partition that has no attached index for it yet.");
        }
        if (!canStandFor(child.index(), parent.index())
                || !describeMember(partition, child.index()).equals(describeMember(parent.table(), parent.index()))) {
            throw new SqlException(SqlState.INVALID_OBJECT_DEFINITION, message)
                    .withDetail("The index definitions do not match.");
        }
        new SchemaChangeCommands(context).requireNoChange(partition);
        linkMember(partition.oid(), child.index().oid(), parent.index().oid());
        validateIndex(parent.table(), parent.index().oid());
    }

    /** Marks the index of table as valid if each partition has a valid one attached. */
    private void validateIndex(Table table, int indexOid) {
        if (Partitions.listChildren(context.getCatalog(), table).stream()
                .allMatch(child -> child.indexes().stream()
                        .anyMatch(index ->
                                index.isValid() && Partitions.findParentMemberOid(child, index.oid()) == indexOid))) {
            context.editor.put(table.withMember(table.getIndex(indexOid).markComplete()));
            int parentIndexOid = Partitions.findParentMemberOid(table, indexOid);
            if (parentIndexOid != 0) {
                validateIndex(getParent(table), parentIndexOid);
            }
        }
    }

    /** Throws unless the definition of table, which is partitioned or a partition, is valid at the end of a statement. */
    private void checkTable(Table table) {
        if (table.columns().stream().anyMatch(column -> column.escrow() != null)) {
            throw SqlException.unsupported("an escrow column in a partitioned table");
        }
        if (table.partition() != null) {
            table.partition().parentMemberOids().forEach((oid, parentMemberOid) -> {
                TableMember inherited = getParent(table).findMember(parentMemberOid);
                if (inherited instanceof CheckConstraint
                        ? !(table.findMember(oid) instanceof CheckConstraint own
                                && own.name().equals(inherited.name()))
                        : !hasMember(table, oid)) {
                    throw SqlException.format(
                            inherited == null || (inherited instanceof Index index && !index.isConstraint())
                                    ? SqlState.DEPENDENT_OBJECTS_STILL_EXIST
                                    : SqlState.INVALID_TABLE_DEFINITION,
                            "cannot drop or rename an index, constraint or trigger that \"%s\" inherits from \"%s\"",
                            table.name(),
                            getParent(table).name());
                }
            });
        }
        PartitionKey key = table.partitionKey();
        if (key == null) {
            return;
        }
        for (Index index : table.indexes()) {
            if (index.exclusion() != null) {
                throw SqlException.unsupported("an exclusion constraint on a partitioned table");
            }
            if (index.isDeclaredUnique()
                    && !key.keys().stream()
                            .allMatch(part ->
                                    part.columnId() != 0 && index.getColumnIds().contains(part.columnId()))) {
                throw SqlException.format(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "unique constraint on partitioned table \"%s\" must include all partitioning columns",
                        table.name());
            }
        }
        if (!table.foreignKeys().stream().allMatch(ForeignKey::isValidated)) {
            throw SqlException.format(
                    SqlState.WRONG_OBJECT_TYPE,
                    "cannot add NOT VALID foreign key on partitioned table \"%s\"",
                    table.name());
        }
    }
}
