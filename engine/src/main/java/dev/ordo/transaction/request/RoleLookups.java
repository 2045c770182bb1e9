package dev.ordo.transaction.request;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.SystemRelation;
import dev.ordo.sql.catalog.Table;
import dev.ordo.statemachine.request.StoredResult;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The relations that a transaction has used before it set its role, as a pool does that reads its tenant's role from a table. Unless the
 * transaction writes them, they show a retry none of its effects.
 */
final class RoleLookups {
    private String roleName;

    /** The objects that it had used when it set roleName. */
    private List<Integer> earlierOids = List.of();

    RoleLookups(String roleName) {
        this.roleName = roleName;
    }

    static List<Integer> listRelationOids(Collection<Integer> oids, Catalog catalog) {
        return oids.stream()
                .filter(oid ->
                        catalog.findObject(oid) instanceof Relation relation && !(relation instanceof SystemRelation))
                .toList();
    }

    /** Call it before execution uses further objects as currentRoleName. */
    void recordRole(String currentRoleName, RecordingTransaction execution) {
        if (!currentRoleName.equals(roleName)) {
            roleName = currentRoleName;
            earlierOids = List.copyOf(execution.usedCatalog.getUsedObjectOids());
        }
    }

    /** Returns the {@link StoredResult#lookupOids} of execution, which is about to commit. */
    List<Integer> listLookupOids(RecordingTransaction execution) {
        if (earlierOids.isEmpty() || execution.hasStructuralWrites()) {
            return List.of();
        }
        Catalog catalog = execution.loadCommittedCatalog();
        Set<Integer> writtenStorageIds = new HashSet<>();
        execution.visitWrites(0, write -> writtenStorageIds.add(write.getStorageId()));
        return listRelationOids(earlierOids, catalog).stream()
                .filter(oid -> !(catalog.findObject(oid) instanceof Table table)
                        || Partitions.listTree(catalog, table).stream()
                                .noneMatch(member -> writtenStorageIds.contains(member.storageId())))
                .limit(StoredResult.MAX_LOOKUP_COUNT)
                .toList();
    }
}
