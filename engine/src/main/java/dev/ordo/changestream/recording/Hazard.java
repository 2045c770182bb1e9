package dev.ordo.changestream.recording;

import dev.ordo.sql.catalog.PublishedTable;

/**
 * A change of the schema that leaves a subscriber with wrong rows and no error, unless it makes the same change at the same
 * position of the stream.
 *
 * @param formerTableOid the table whose name table has taken, or 0
 * @param description a sentence for the consumer's operator
 */
record Hazard(PublishedTable table, int formerTableOid, String description) {
    int getTableOid() {
        return table.table().oid();
    }
}
