package dev.ordo.sql.catalog;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.PSortedMap;
import org.pcollections.PSortedSet;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * An immutable set of catalog objects, with lookups. A changed copy shares its structure with the
 * original, so a DDL statement's cost does not grow with the catalog.
 */
final class ObjectIndex {
    private static final PSortedSet<Integer> NO_OIDS = TreePSet.empty();
    static final ObjectIndex EMPTY = new ObjectIndex(TreePMap.empty(), HashTreePMap.empty(), null);

    /** What an object can be found by. */
    sealed interface Key {}

    /** The object's record class. */
    record ClassKey(Class<?> objectClass) implements Key {}

    /** A name among the objects of {@code kind}; an index name finds the table. Schemas and roles have schemaOid 0. */
    record NameKey(Class<?> kind, int schemaOid, String name) implements Key {}

    /** Finds the table that has an index, constraint or trigger. */
    record MemberKey(int memberOid) implements Key {}

    /** Finds the objects of {@code kind} that refer to a column, or to a whole object if columnId is 0. */
    record ReferenceKey(Class<?> kind, int oid, int columnId) implements Key {}

    /** Finds the objects that are stored in the format of release 0.3.0. */
    record UnmigratedKey() implements Key {}

    private final PSortedMap<Integer, CatalogObject> objectsByOid;
    private final PMap<Key, PSortedSet<Integer>> oidsByKey;

    /** Null, or where each lookup is recorded. */
    private final @Nullable CatalogLookups lookups;

    private ObjectIndex(
            PSortedMap<Integer, CatalogObject> objectsByOid,
            PMap<Key, PSortedSet<Integer>> oidsByKey,
            @Nullable CatalogLookups lookups) {
        this.objectsByOid = objectsByOid;
        this.oidsByKey = oidsByKey;
        this.lookups = lookups;
    }

    ObjectIndex withLookups(@Nullable CatalogLookups newLookups) {
        return new ObjectIndex(objectsByOid, oidsByKey, newLookups);
    }

    void recordKey(long certificationKey) {
        if (lookups != null) {
            lookups.addKey(certificationKey);
        }
    }

    private PSortedSet<Integer> findOids(Key key) {
        PSortedSet<Integer> oids = oidsByKey.get(key);
        oids = oids != null ? oids : NO_OIDS;
        if (lookups != null) {
            lookups.addKey(CertificationKeys.ofLookup(key, this));
            if (!(key instanceof ClassKey)) {
                oids.forEach(lookups::addObject);
            }
        }
        return oids;
    }

    static List<Key> listKeys(CatalogObject object) {
        List<Key> keys = new ArrayList<>(List.of(new ClassKey(object.getClass())));
        switch (object) {
            case Schema schema -> keys.add(new NameKey(Schema.class, 0, schema.name()));
            case Role role -> keys.add(new NameKey(Role.class, 0, role.name()));
            case Relation relation -> keys.add(new NameKey(Relation.class, relation.schemaOid(), relation.name()));
            case SchemaObject named -> keys.add(new NameKey(named.getClass(), named.schemaOid(), named.name()));
            case Comment comment -> keys.add(new ReferenceKey(Comment.class, comment.objectOid(), comment.columnId()));
            case Publication publication -> keys.add(new NameKey(Publication.class, 0, publication.name()));
            case SchemaChange change -> keys.add(new ReferenceKey(SchemaChange.class, change.tableOid(), 0));
        }
        if (object instanceof SchemaObject owner && awaitsMigration(owner)) {
            keys.add(new UnmigratedKey());
        }
        if (object instanceof Sequence sequence) {
            keys.add(new ReferenceKey(Sequence.class, sequence.ownerTableOid(), sequence.ownerColumnId()));
        }
        if (object instanceof Table table) {
            for (Index index : table.indexes()) {
                keys.add(new NameKey(Index.class, table.schemaOid(), index.name()));
                keys.add(new MemberKey(index.oid()));
            }
            if (table.partition() != null) {
                keys.add(new ReferenceKey(Partition.class, table.partition().parentOid(), 0));
            }
            table.triggers().forEach(trigger -> keys.add(new MemberKey(trigger.oid())));
            table.getConstraints().forEach(constraint -> keys.add(new MemberKey(constraint.oid())));
            table.foreignKeys().forEach(key -> keys.add(new ReferenceKey(Table.class, key.referencedTableOid(), 0)));
        }
        return keys;
    }

    private static boolean awaitsMigration(SchemaObject object) {
        return object instanceof Routine routine
                ? routine.awaitsMigration()
                : object.listTrees().stream().anyMatch(tree -> tree.findSource() != null);
    }

    /** Returns a copy that has {@code object}, in place of any with its oid. */
    ObjectIndex withObject(CatalogObject object) {
        if (lookups != null && object instanceof SchemaObject named) {
            lookups.addGivenName(named.name());
        }
        PMap<Key, PSortedSet<Integer>> newOidsByKey = withoutObject(object.oid()).oidsByKey;
        for (Key key : listKeys(object)) {
            newOidsByKey = newOidsByKey.plus(
                    key, newOidsByKey.getOrDefault(key, TreePSet.empty()).plus(object.oid()));
        }
        return new ObjectIndex(objectsByOid.plus(object.oid(), object), newOidsByKey, lookups);
    }

    ObjectIndex withoutObject(int oid) {
        CatalogObject object = objectsByOid.get(oid);
        if (object == null) {
            return this;
        }
        PMap<Key, PSortedSet<Integer>> newOidsByKey = oidsByKey;
        for (Key key : listKeys(object)) {
            PSortedSet<Integer> oids =
                    newOidsByKey.getOrDefault(key, TreePSet.empty()).minus(oid);
            newOidsByKey = oids.isEmpty() ? newOidsByKey.minus(key) : newOidsByKey.plus(key, oids);
        }
        return new ObjectIndex(objectsByOid.minus(oid), newOidsByKey, lookups);
    }

    /** Returns all objects in oid order. */
    Collection<CatalogObject> getAll() {
        recordKey(CertificationKeys.ANY_OBJECT);
        return objectsByOid.values();
    }

    @Nullable
    CatalogObject find(int oid) {
        if (lookups != null) {
            lookups.addObject(oid);
        }
        return objectsByOid.get(oid);
    }

    /** Returns the object with {@code key}, which is unique, or null. */
    <T> @Nullable T find(Key key, Class<T> kind) {
        PSortedSet<Integer> oids = findOids(key);
        return oids.isEmpty() ? null : kind.cast(find(oids.first()));
    }

    /** Returns the objects with {@code key}, in oid order. */
    <T> List<T> findAll(Key key, Class<T> kind) {
        return findOids(key).stream().map(objectsByOid::get).map(kind::cast).toList();
    }
}
