package dev.ordo.changestream.recording;

import dev.ordo.sql.catalog.PublishedTable;
import java.util.Set;

/**
 * A change of the schema that leaves a subscriber with wrong rows and no error, unless it makes the same change at the same
 * position of the stream.
 *
 * @param formerTableOid the table whose rows a subscriber may hold under the name of table, or 0. If that is table itself, the
 *     subscriber has missed changes, and needs a new copy
 * @param description a sentence for the consumer's operator
 * @param publicationNames those whose consumers it concerns
 */
record Hazard(PublishedTable table, int formerTableOid, String description, Set<String> publicationNames) {
    /** Creates a hazard for all publications of table. */
    Hazard(PublishedTable table, int formerTableOid, String description) {
        this(table, formerTableOid, description, Memberships.listPublicationNames(table));
    }

    int getTableOid() {
        return table.table().oid();
    }
}
