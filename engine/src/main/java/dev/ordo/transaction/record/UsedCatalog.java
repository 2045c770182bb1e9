package dev.ordo.transaction.record;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogLookups;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The parts of the catalog on which one execution of a transaction depends. */
public final class UsedCatalog {
    private boolean dependsOnWholeCatalog;
    private Collection<Integer> usedObjectOids = List.of();
    private @Nullable CatalogLookups catalogLookups;

    // The last search path with its role, and the schemas of the earlier ones.
    private List<String> searchPath = List.of();
    private String searchRoleName = "";
    private Set<String> earlierSchemaNames = Set.of();

    /** Notes the use of catalog objects, of which it may read no key. oids must be distinct, and must not change afterwards. */
    public void recordObjectUse(List<Integer> oids) {
        if (usedObjectOids.isEmpty()) {
            usedObjectOids = oids;
        } else if (!usedObjectOids.containsAll(oids)) {
            usedObjectOids = usedObjectOids instanceof Set ? usedObjectOids : new LinkedHashSet<>(usedObjectOids);
            usedObjectOids.addAll(oids);
        }
    }

    /** Notes that the names of used objects may have been resolved with path, as roleName. */
    public void recordSearchPath(List<String> path, String roleName) {
        if (!path.equals(searchPath) || !roleName.equals(searchRoleName)) {
            earlierSchemaNames = searchPath.isEmpty() ? earlierSchemaNames : listSearchedSchemaNames();
            searchPath = path;
            searchRoleName = roleName;
        }
    }

    public Set<String> listSearchedSchemaNames() {
        Set<String> names = new HashSet<>(earlierSchemaNames);
        names.addAll(Catalog.expandSearchPath(searchPath, searchRoleName));
        return names;
    }

    /** Returns what its DDL has looked up. */
    public CatalogLookups getCatalogLookups() {
        catalogLookups = catalogLookups != null ? catalogLookups : new CatalogLookups();
        return catalogLookups;
    }

    /** Returns whether it has run DDL, even without an effect. */
    public boolean hasCatalogLookups() {
        return catalogLookups != null;
    }

    /** Returns a view that is valid until the next statement. */
    public Collection<Integer> getUsedObjectOids() {
        return usedObjectOids;
    }

    public int getUsedObjectCount() {
        return usedObjectOids.size();
    }

    /** Keeps only the objectCount objects that were used first. */
    public void truncateUsedObjects(int objectCount) {
        usedObjectOids = usedObjectOids.stream().limit(objectCount).toList();
    }

    public Set<Integer> copyUsedObjectOids() {
        return new TreeSet<>(usedObjectOids);
    }

    /** Notes that a result may depend on any object of the catalog, and not only on those that its statement uses. */
    public void recordWholeCatalogRead() {
        dependsOnWholeCatalog = true;
    }

    public boolean dependsOnWholeCatalog() {
        return dependsOnWholeCatalog;
    }
}
