package dev.ordo.sql.catalog;

import java.util.HashSet;
import java.util.Set;

/** What a transaction has looked up in the catalog, found or not, as {@link CertificationKeys}. */
public final class CatalogLookups {
    private final Set<Long> keys = new HashSet<>();
    private final Set<Integer> oids = new HashSet<>();

    /** The names that the transaction has given to objects, even for a while. */
    private final Set<String> givenNames = new HashSet<>();

    /** Returns a view of catalog whose lookups are recorded here. */
    public Catalog trackCatalog(Catalog catalog) {
        return new Catalog(catalog.getVersion(), catalog.objects.withLookups(this), catalog.sizes);
    }

    public void addKey(long key) {
        keys.add(key);
    }

    void addObject(int oid) {
        oids.add(oid);
    }

    /** Adds the objects with usedOids, and each name in schemaNames that could come to hide one of them. */
    public void addUsedObjects(Catalog catalog, Set<Integer> usedOids, Set<String> schemaNames) {
        oids.addAll(usedOids);
        schemaNames.forEach(name -> keys.add(CertificationKeys.ofName("", name)));
        for (int oid : usedOids) {
            if (catalog.findObject(oid) instanceof SchemaObject object) {
                Schema schema = catalog.getSchema(object.schemaOid());
                oids.add(schema.oid());
                keys.add(CertificationKeys.ofName(schema.name(), object.name())); // A new overload.
                schemaNames.forEach(name -> keys.add(CertificationKeys.ofName(name, object.name())));
            }
        }
    }

    void addGivenName(String name) {
        givenNames.add(name);
    }

    /** Adds the lookups of DDL, and each name in schemaNames that could come to hide one of its objects from a later statement. */
    public void addLookups(CatalogLookups ddl, Set<String> schemaNames) {
        keys.addAll(ddl.keys);
        oids.addAll(ddl.oids);
        ddl.givenNames.forEach(
                name -> schemaNames.forEach(schemaName -> keys.add(CertificationKeys.ofName(schemaName, name))));
    }

    public Set<Integer> getOids() {
        return oids;
    }

    /** Returns a new set of all keys. */
    public Set<Long> copyKeys() {
        Set<Long> allKeys = new HashSet<>(keys);
        oids.forEach(oid -> allKeys.add(CertificationKeys.ofObject(oid)));
        return allKeys;
    }
}
