package dev.ordo.sql.system;

import com.google.common.collect.ImmutableMap;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.EnumDefinition;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.Schema;

/** PostgreSQL's oids of the built-in objects that several system relations refer to. */
final class SystemOids {
    static final int DATABASE = 5;
    static final int HEAP_ACCESS_METHOD = 2;
    static final ImmutableMap<String, Integer> ACCESS_METHODS =
            ImmutableMap.of("heap", HEAP_ACCESS_METHOD, "btree", 403, "hash", 405, "gist", 783);
    static final int DEFAULT_COLLATION = 100;
    static final int DEFAULT_TABLESPACE = 1663;
    static final int SQL_LANGUAGE = 14;
    static final int PLPGSQL_LANGUAGE = 13_560;
    static final int UTF8_ENCODING = 6;

    static final int PG_TYPE = 1247;
    static final int PG_PROC = 1255;
    static final int PG_CLASS = 1259;
    static final int PG_AUTHID = 1260;
    static final int PG_ATTRDEF = 2604;
    static final int PG_CONSTRAINT = 2606;
    static final int PG_NAMESPACE = 2615;
    static final int PG_REWRITE = 2618;
    static final int PG_PUBLICATION = 6104;
    static final int PG_PUBLICATION_REL = 6106;
    static final int PG_TRIGGER = 2620;

    private SystemOids() {}

    /** Returns the oid of the system table that lists the object, index, trigger or constraint with {@code oid}. */
    static int getClassOid(Catalog catalog, int oid) {
        return switch (catalog.findObject(oid)) {
            case Relation _ -> PG_CLASS;
            case Routine _ -> PG_PROC;
            case EnumDefinition _ -> PG_TYPE;
            case Schema _ -> PG_NAMESPACE;
            case Role _ -> PG_AUTHID;
            case Publication _ -> PG_PUBLICATION;
            case null, default ->
                catalog.findIndex(oid) != null
                        ? PG_CLASS
                        : TriggerCatalogs.findTrigger(catalog, oid) != null ? PG_TRIGGER : PG_CONSTRAINT;
        };
    }
}
