package dev.ordo.changestream.recording;

import com.google.common.collect.Maps;
import dev.ordo.changestream.log.StreamRecord;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.PublishedTable;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Lists the publications of a catalog or a table. Null stands for an unpublished table. */
final class Memberships {
    private Memberships() {}

    static StreamRecord.PublicationNames describePublications(Catalog catalog) {
        Map<Integer, String> namesByOid = new TreeMap<>();
        catalog.getObjects(Publication.class)
                .forEach(publication -> namesByOid.put(publication.oid(), publication.name()));
        return new StreamRecord.PublicationNames(namesByOid);
    }

    static Set<String> listPublicationNames(@Nullable PublishedTable table) {
        return table == null
                ? Set.of()
                : table.memberships().stream()
                        .map(PublishedTable.Membership::publicationName)
                        .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns the names, by oid, of the publications that have table in catalog, and do not have otherVersion in otherCatalog. */
    static Map<Integer, String> listAdditionalPublications(
            @Nullable PublishedTable table,
            Catalog catalog,
            @Nullable PublishedTable otherVersion,
            Catalog otherCatalog) {
        if (table == null || (otherVersion != null && table.memberships().equals(otherVersion.memberships()))) {
            return Map.of();
        }
        return Maps.difference(listPublications(table, catalog), listPublications(otherVersion, otherCatalog))
                .entriesOnlyOnLeft();
    }

    /** Returns the names, by oid, of the publications of table in catalog. */
    static Map<Integer, String> listPublications(@Nullable PublishedTable table, Catalog catalog) {
        Map<Integer, String> namesByOid = new TreeMap<>();
        listPublicationNames(table)
                .forEach(name ->
                        namesByOid.put(Publication.getByName(catalog, name).oid(), name));
        return namesByOid;
    }
}
