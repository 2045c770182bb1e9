package dev.ordo.sql.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An index build, constraint validation or staged load that spans several transactions and has not finished.
 *
 * @param memberOids the write-only indexes and unvalidated constraints of the table to complete
 * @param notNullColumnIds the columns that become NOT NULL; until then a temporary check among the
 *     members stands for that
 * @param addsMembers whether the change created its members, so that cancellation removes them
 * @param stagedStorageIds null unless this is a load: the storage of its rows, then that of each index of the table
 * @param isAutomatic whether a site rebuilds an outdated index by itself
 */
public record SchemaChange(
        int oid,
        int tableOid,
        List<Integer> memberOids,
        List<Integer> notNullColumnIds,
        boolean addsMembers,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Integer> stagedStorageIds,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean isAutomatic)
        implements CatalogObject {
    public SchemaChange(
            int oid, int tableOid, List<Integer> memberOids, List<Integer> notNullColumnIds, boolean addsMembers) {
        this(oid, tableOid, memberOids, notNullColumnIds, addsMembers, null, false);
    }

    /** Creates the change of a load whose rows and index entries are in stagedStorageIds. */
    public static SchemaChange createLoad(int oid, int tableOid, List<Integer> stagedStorageIds) {
        return new SchemaChange(oid, tableOid, List.of(), List.of(), false, stagedStorageIds, false);
    }

    public boolean isLoad() {
        return stagedStorageIds != null;
    }
}
