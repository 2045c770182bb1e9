package dev.ordo.transaction.request;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.SystemRelation;
import dev.ordo.sql.catalog.Table;
import dev.ordo.statemachine.request.StoredResult;
import dev.ordo.transaction.participant.TransactionParticipant;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The relations that a transaction has used before it set its role, as a pool does that reads its tenant's role from a table. Unless the
 * transaction writes them, they show a retry none of its effects.
 */
final class RoleLookups {
    private String roleName;

    /** The objects that it had used when it set roleName. */
    private List<Integer> earlierOids = List.of();

    /** The number of its writes when it set roleName. */
    private int earlierWriteCount;

    /** Null, or the role that made the first writes, once another has followed it. */
    private @Nullable FormerRole firstWriter;

    private record FormerRole(String name, List<Integer> earlierOids, int finalWriteCount) {}

    /** Belongs to one execution, since the rollback of a failed re-execution leaves the writes of the first. */
    private static final class WriteRollbacks implements TransactionParticipant {
        /** Whether all writes have been undone since the first writer was recorded. */
        boolean hasUndoneAll;

        @Override
        public void rollbackWrites(int writeCount) {
            hasUndoneAll |= writeCount == 0;
        }
    }

    private static WriteRollbacks getRollbacks(RecordingTransaction execution) {
        WriteRollbacks known = execution.participants.find(WriteRollbacks.class);
        return known != null ? known : execution.participants.add(new WriteRollbacks());
    }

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
            WriteRollbacks rollbacks = getRollbacks(execution);
            if ((earlierWriteCount == 0 || rollbacks.hasUndoneAll) && execution.getWriteCount() > 0) {
                rollbacks.hasUndoneAll = false;
                firstWriter = new FormerRole(roleName, earlierOids, execution.getWriteCount());
            } else if (firstWriter != null
                    && firstWriter.name().equals(roleName)
                    && firstWriter.finalWriteCount() == earlierWriteCount) {
                firstWriter = new FormerRole(roleName, firstWriter.earlierOids(), execution.getWriteCount());
            }
            earlierWriteCount = execution.getWriteCount();
            roleName = currentRoleName;
            earlierOids = List.copyOf(execution.usedCatalog.getUsedObjectOids());
        }
    }

    /** Returns the role that has made all writes of execution, if another has been recorded since; otherwise null. */
    @Nullable
    String findFormerWriter(RecordingTransaction execution) {
        WriteRollbacks rollbacks = execution.participants.find(WriteRollbacks.class);
        return firstWriter != null
                        && firstWriter.finalWriteCount() == execution.getWriteCount()
                        && (rollbacks == null || !rollbacks.hasUndoneAll)
                ? firstWriter.name()
                : null;
    }

    /** Returns the {@link StoredResult#lookupOids} of execution, which is about to commit as ownerName: its present role or {@link #findFormerWriter}. */
    List<Integer> listLookupOids(RecordingTransaction execution, String ownerName) {
        List<Integer> oids =
                firstWriter == null || ownerName.equals(roleName) ? earlierOids : firstWriter.earlierOids();
        if (oids.isEmpty() || execution.hasStructuralWrites()) {
            return List.of();
        }
        Catalog catalog = execution.loadCommittedCatalog();
        Set<Integer> writtenStorageIds = new HashSet<>();
        execution.visitWrites(0, write -> writtenStorageIds.add(write.getStorageId()));
        return listRelationOids(oids, catalog).stream()
                .filter(oid -> !(catalog.findObject(oid) instanceof Table table)
                        || Partitions.listTree(catalog, table).stream()
                                .noneMatch(member -> writtenStorageIds.contains(member.storageId())))
                .limit(StoredResult.MAX_LOOKUP_COUNT)
                .toList();
    }
}
