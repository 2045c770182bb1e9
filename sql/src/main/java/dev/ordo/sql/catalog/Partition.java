package dev.ordo.sql.catalog;

import java.util.Map;
import java.util.TreeMap;

/**
 * What makes a table a partition of another.
 *
 * @param parentMemberOids by the oid of each inherited index, constraint and trigger, that of the parent's
 */
public record Partition(int parentOid, PartitionBound bound, Map<Integer, Integer> parentMemberOids) {
    /** Returns a copy in which the member with memberOid is inherited from parentMemberOid, or not inherited if that is 0. */
    public Partition withParentMember(int memberOid, int parentMemberOid) {
        Map<Integer, Integer> oids = new TreeMap<>(parentMemberOids);
        oids.compute(memberOid, (_, _) -> parentMemberOid == 0 ? null : parentMemberOid);
        return new Partition(parentOid, bound, oids);
    }
}
