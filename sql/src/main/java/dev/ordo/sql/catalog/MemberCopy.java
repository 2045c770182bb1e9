package dev.ordo.sql.catalog;

import java.util.List;
import java.util.stream.Stream;

/** An index or constraint that partition inherits. */
public record MemberCopy(Table partition, TableMember member) {
    /** Returns the copies of the member of table with memberOid, in its partitions at all levels. */
    public static List<MemberCopy> listAll(Catalog catalog, Table table, int memberOid) {
        return Partitions.listTree(catalog, table).stream()
                .skip(1)
                .flatMap(partition -> Stream.<List<? extends TableMember>>of(
                                partition.indexes(), partition.checks(), partition.foreignKeys())
                        .flatMap(List::stream)
                        .filter(member ->
                                Partitions.findAncestorMemberOid(catalog, partition, member.oid(), table.oid())
                                        == memberOid)
                        .map(member -> new MemberCopy(partition, member)))
                .toList();
    }
}
