package dev.ordo.sql.system;

import dev.ordo.sql.catalog.SystemRelation;
import java.util.List;

/** The relations of pg_catalog and information_schema. */
public final class SystemRelations {
    public static final List<SystemRelation> ALL = List.of();

    private SystemRelations() {}
}
