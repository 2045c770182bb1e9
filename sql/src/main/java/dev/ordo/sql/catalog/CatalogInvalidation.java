package dev.ordo.sql.catalog;

import com.google.common.collect.Sets;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Derives the {@link CertificationKeys} that a schema change invalidates from the catalogs before and after it. */
public final class CatalogInvalidation {
    private static final List<Class<?>> SEARCHED_KINDS = List.of(Relation.class, Routine.class, EnumDefinition.class);

    private final Catalog before;
    private final Catalog after;
    private final Set<Long> keys = new HashSet<>(Set.of(CertificationKeys.ANY_OBJECT));
    private final Set<Integer> changedEnumOids = new HashSet<>();
    private final Set<Integer> changedRoleOids = new HashSet<>();

    private CatalogInvalidation(Catalog before, Catalog after) {
        this.before = before;
        this.after = after;
    }

    /** The catalogs differ in no other objects than those with writtenOids. */
    public static Set<Long> listKeys(Catalog before, Catalog after, Collection<Integer> writtenOids) {
        CatalogInvalidation invalidation = new CatalogInvalidation(before, after);
        for (int oid : writtenOids) {
            invalidation.addChange(oid, before.findObject(oid), after.findObject(oid));
        }
        invalidation.addEnumUsers();
        invalidation.addRoleUsers();
        return invalidation.keys;
    }

    /** Returns the keys that a detachment of the table with oid invalidates, and that {@link #listKeys} omits below cluster version 6. */
    public static Set<Long> listDetachmentKeys(Catalog before, Catalog after, int oid) {
        CatalogInvalidation invalidation = new CatalogInvalidation(before, after);
        invalidation.addDetachedKeys(before.findObject(oid), after.findObject(oid));
        return invalidation.keys;
    }

    /** A detached partition's copy of a foreign key is a new rule, since the search of the partitioned table no longer covers it. */
    private void addDetachedKeys(@Nullable CatalogObject oldObject, @Nullable CatalogObject newObject) {
        if (oldObject instanceof Table oldTable && newObject instanceof Table newTable) {
            for (ForeignKey key : newTable.foreignKeys()) {
                int parentKeyOid = Partitions.findParentMemberOid(oldTable, key.oid());
                if (parentKeyOid != 0 && parentKeyOid != Partitions.findParentMemberOid(newTable, key.oid())) {
                    addTreeStorage(before.findObject(key.referencedTableOid()), CertificationKeys::ofWriteRules);
                }
            }
        }
    }

    private void addChange(int oid, @Nullable CatalogObject oldObject, @Nullable CatalogObject newObject) {
        keys.add(CertificationKeys.ofObject(oid));
        Set<ObjectIndex.Key> oldLookups = listLookups(oldObject);
        Set<ObjectIndex.Key> newLookups = listLookups(newObject);
        addLookups(oldLookups, newLookups, before);
        addLookups(newLookups, oldLookups, after);
        for (ForeignKey key : Sets.symmetricDifference(
                listForeignKeys(oldObject, newObject), listForeignKeys(newObject, oldObject))) {
            addTreeStorage(before.findObject(key.referencedTableOid()), CertificationKeys::ofWriteRules);
        }
        for (CatalogObject object : Arrays.asList(oldObject, newObject)) {
            if (object instanceof Table table) {
                table.getConstraints()
                        .forEach(member -> keys.add(CertificationKeys.ofConstraints(table.schemaOid(), member.name())));
            }
        }
        addStorage(oldObject, CertificationKeys::ofStorage);
        addStorage(newObject, CertificationKeys::ofStorage);
        addPartitionChange(oldObject, newObject);
        if (!before.hasVersion5Semantics()) {
            addDetachedKeys(oldObject, newObject);
        }
        if (newObject instanceof SchemaObject named
                && !(oldObject instanceof SchemaObject old
                        && old.schemaOid() == named.schemaOid()
                        && old.name().equals(named.name()))) {
            addHiddenObjects(named.name());
        }
        switch (oldObject != null ? oldObject : newObject) {
            case Publication _ -> addPublicationChange((Publication) oldObject, (Publication) newObject);
            case Role role when oldObject != null && !hasSamePrivileges(role, newObject) -> changedRoleOids.add(oid);
            case EnumDefinition _ when oldObject != null -> changedEnumOids.add(oid);
            case Schema schema
            when oldObject != null && newObject != null -> {
                keys.add(CertificationKeys.SHARED_OBJECTS);
                keys.add(CertificationKeys.ofName(
                        "", schema.name())); // USAGE decides whether a search path includes it.
            }
            case SchemaObject object when oldObject != null -> addImpliedUsers(object);
            // The keys of the object and of its lookups suffice for these. A new kind must get a rule, so there is no
            // default.
            case SchemaObject _, Schema _, Role _, Comment _, SchemaChange _ -> {}
            case null -> {}
        }
    }

    /** Types embed the labels of an enum, so each of its users counts as changed. A statement that names the enum lists it. */
    private void addEnumUsers() {
        if (changedEnumOids.isEmpty()) {
            return;
        }
        if (before.hasVersion5Semantics() || !before.listUnmigratedObjects().isEmpty()) {
            keys.add(CertificationKeys.GLOBAL);
            return;
        }
        keys.add(CertificationKeys.SHARED_OBJECTS);
        // A build that calls a quoted body lists no types, but depends on all routines.
        keys.add(CertificationKeys.ofLookup(new ObjectIndex.ClassKey(Routine.class), before.objects));
        for (int oid : AffectedObjects.listEnumUsers(before, changedEnumOids)) {
            keys.add(CertificationKeys.ofObject(oid));
            addStorage(before.findObject(oid), CertificationKeys::ofStorage);
        }
    }

    /** A commit lists the roles of its session, but not the owners and authors whose privileges its routines, views and tables use. */
    private void addRoleUsers() {
        if (changedRoleOids.isEmpty()) {
            return;
        }
        Set<Integer> roleOids = AffectedObjects.listMembers(before, changedRoleOids);
        if (before.hasVersion5Semantics() || AffectedObjects.hasOwnerOrAuthor(before, roleOids)) {
            keys.add(CertificationKeys.GLOBAL);
            return;
        }
        keys.add(CertificationKeys.SHARED_OBJECTS);
        for (int oid : roleOids) {
            keys.add(CertificationKeys.ofObject(oid));
            keys.add(CertificationKeys.ofRole(before.getRole(oid).name()));
        }
    }

    /** The parent's definition does not change, so the users of its other partitions are not affected. */
    private void addPartitionChange(@Nullable CatalogObject oldObject, @Nullable CatalogObject newObject) {
        Partition oldPartition = oldObject instanceof Table table ? table.partition() : null;
        Partition newPartition = newObject instanceof Table table ? table.partition() : null;
        if (Objects.equals(oldPartition, newPartition)) {
            return;
        }
        addTreeStorage(oldObject, CertificationKeys::ofStorage);
        if (newPartition != null && before.findObject(newPartition.parentOid()) instanceof Table parent) {
            // A statement whose result a new partition could change has read a key of the parent's empty storage.
            addStorage(parent, CertificationKeys::ofStorage);
            addTreeStorage(Partitions.findDefault(before, parent), CertificationKeys::ofWriteRules);
        }
    }

    private void addTreeStorage(@Nullable CatalogObject oldObject, IntToLongFunction keyFunction) {
        if (oldObject instanceof Table table) {
            Partitions.listTree(before, table).forEach(member -> addStorage(member, keyFunction));
        }
    }

    private static Set<ObjectIndex.Key> listLookups(@Nullable CatalogObject object) {
        return object == null ? Set.of() : Set.copyOf(ObjectIndex.listKeys(object));
    }

    private Set<ForeignKey> listForeignKeys(@Nullable CatalogObject object, @Nullable CatalogObject otherVersion) {
        if (!(object instanceof Table table)) {
            return Set.of();
        }
        // A new or dropped partition's copy of a key is no new rule: a writer of the referenced table searches the
        // partitioned table.
        return table.foreignKeys().stream()
                .filter(key -> otherVersion != null
                        || before.hasVersion5Semantics()
                        || Partitions.findParentMemberOid(table, key.oid()) == 0)
                .collect(Collectors.toSet());
    }

    /** Adds those of lookups, which find an object in catalog, whose results change. otherLookups find its other version. */
    private void addLookups(Set<ObjectIndex.Key> lookups, Set<ObjectIndex.Key> otherLookups, Catalog catalog) {
        for (ObjectIndex.Key lookup : lookups) {
            if (lookup instanceof ObjectIndex.ClassKey || !otherLookups.contains(lookup)) {
                keys.add(CertificationKeys.ofLookup(lookup, catalog.objects));
            }
        }
    }

    private void addStorage(@Nullable CatalogObject object, IntToLongFunction keyFunction) {
        if (object instanceof Table table) {
            keys.add(keyFunction.applyAsLong(table.storageId()));
            table.indexes().forEach(index -> keys.add(keyFunction.applyAsLong(index.storageId())));
        }
    }

    private void addHiddenObjects(String name) {
        for (Schema schema : before.getObjects(Schema.class)) {
            for (Class<?> kind : SEARCHED_KINDS) {
                before.objects
                        .findAll(new ObjectIndex.NameKey(kind, schema.oid(), name), SchemaObject.class)
                        .forEach(this::addImpliedUsers);
            }
        }
    }

    /** Adds the key that stands for object in a transaction that lists no dependencies. */
    private void addImpliedUsers(SchemaObject object) {
        Table table = findImplyingTable(object, before);
        if (table != null) {
            addStorage(table, CertificationKeys::ofImpliedObjects);
        } else {
            keys.add(CertificationKeys.SHARED_OBJECTS);
        }
    }

    /** Returns the table whose keys in a read or write set imply a dependency on object, or null if every transaction has one. */
    public static @Nullable Table findImplyingTable(@Nullable CatalogObject object, Catalog catalog) {
        CatalogObject owner =
                object instanceof Sequence sequence ? catalog.findObject(sequence.ownerTableOid()) : object;
        return owner instanceof Table table ? table : null;
    }

    private void addPublicationChange(@Nullable Publication oldVersion, @Nullable Publication newVersion) {
        for (Publication publication : Arrays.asList(oldVersion, newVersion)) {
            if (publication != null && publication.hasAllTables()) {
                keys.add(CertificationKeys.GLOBAL);
            }
        }
        Set<Integer> oldOids = oldVersion == null ? Set.of() : Set.copyOf(oldVersion.tableOids());
        Set<Integer> newOids = newVersion == null ? Set.of() : Set.copyOf(newVersion.tableOids());
        boolean hasSameOperations = oldVersion != null
                && newVersion != null
                && oldVersion.operations().equals(newVersion.operations());
        for (int oid : hasSameOperations ? Sets.symmetricDifference(oldOids, newOids) : Sets.union(oldOids, newOids)) {
            addTreeStorage(before.findObject(oid), CertificationKeys::ofWriteRules);
        }
    }

    private static boolean hasSamePrivileges(Role role, @Nullable CatalogObject newObject) {
        // Only the attributes of a login are exempt.
        return newObject instanceof Role other
                && other.equals(new Role(
                        role.oid(),
                        role.name(),
                        role.isSuperuser(),
                        other.canLogin(),
                        role.canCreateSchemas(),
                        other.passwordVerifier(),
                        role.memberOf(),
                        other.connectionLimit(),
                        other.settings(),
                        role.canReplicate(),
                        role.bypassesRowSecurity()));
    }
}
