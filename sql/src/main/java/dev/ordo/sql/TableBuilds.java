package dev.ordo.sql;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableBuild;
import java.util.OptionalLong;

/** Has each site compute a pass over a table from its own rows, as a part of the current transaction. */
public interface TableBuilds {
    /** Returns whether table stems from more than rowCount committed rows, so that a build can read it. For the output of a build, one row suffices. Records no read. */
    boolean hasMoreCommittedRowsThan(Table table, int rowCount);

    /**
     * Runs build, whose objects are in catalog, with the settings of context. Throws if a row violates its constraints. Returns false,
     * without an effect, if its result depends on more than each row.
     */
    boolean tryRunBuild(TableBuild build, Catalog catalog, ExecutionContext context);

    MemberScans getMemberScans();

    /** Returns the number of keys that the last build writes at the commit, or nothing if other transactions are changing it. */
    OptionalLong certifyKeyCount();
}
