package dev.ordo.sql.catalog;

import java.util.List;

/**
 * An index build or constraint validation that spans several transactions and has not finished.
 *
 * @param memberOids the write-only indexes and unvalidated constraints of the table to complete
 * @param notNullColumnIds the columns that become NOT NULL; until then a temporary check among the
 *     members stands for that
 * @param addsMembers whether the change created its members, so that cancellation removes them
 */
public record SchemaChange(
        int oid, int tableOid, List<Integer> memberOids, List<Integer> notNullColumnIds, boolean addsMembers)
        implements CatalogObject {}
