package dev.ordo.sql;

import dev.ordo.sql.catalog.Table;
import java.util.List;

/** The scans of {@link ExecutionContext#reportMemberScan}. After a rewrite of their table, they would conflict with each of its writers. */
public interface MemberScans {
    /** Returns the member oids of all scans of table if a build can replace those, because no result depends on them. Otherwise none. */
    List<Integer> listReplaceableMembers(Table table);

    /** Takes the scans of table out of the read set, after a build has checked the same members. */
    void dropScans(Table table);
}
