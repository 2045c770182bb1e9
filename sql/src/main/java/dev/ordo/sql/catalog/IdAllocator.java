package dev.ordo.sql.catalog;

/** The source of the oids and storage ids of new objects. */
@FunctionalInterface
public interface IdAllocator {
    /** Continues at the catalog's counters. Two concurrent transactions that use it conflict. */
    IdAllocator SEQUENTIAL = (_, minId, _) -> minId;

    /** A counter of ids. */
    enum Kind {
        OID,
        STORAGE_ID
    }

    /** Returns the first of idCount consecutive unused ids, which is at least minId. */
    int allocateIds(Kind kind, int minId, int idCount);
}
