package dev.ordo.transaction.request;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.SystemRelation;
import dev.ordo.sql.catalog.Table;
import dev.ordo.statemachine.request.StoredResult;
import dev.ordo.transaction.participant.TransactionParticipant;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.ArrayList;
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

    /** A role that has made the writes after those of its predecessor, up to finalWriteCount. */
    private record FormerRole(String name, List<Integer> earlierOids, int finalWriteCount) {}

    /** Belongs to one execution, since the rollback of a failed re-execution leaves the writes of the first. */
    private static final class FormerWriters implements TransactionParticipant {
        /** The first two suffice: a rollback undoes the writes of all later roles before theirs. */
        final List<FormerRole> roles = new ArrayList<>(2);

        int getWriteCount(int roleCount) {
            return roleCount == 0 ? 0 : roles.get(roleCount - 1).finalWriteCount();
        }

        void addWriter(FormerRole writer) {
            if (roles.size() == 2 || writer.finalWriteCount() <= getWriteCount(roles.size())) {
                return;
            }
            if (!roles.isEmpty() && roles.getLast().name().equals(writer.name())) {
                setFinalWriteCount(writer.finalWriteCount());
            } else {
                roles.add(writer);
            }
        }

        @Override
        public void rollbackWrites(int writeCount) {
            while (!roles.isEmpty() && getWriteCount(roles.size() - 1) >= writeCount) {
                roles.removeLast();
            }
            if (getWriteCount(roles.size()) > writeCount) {
                setFinalWriteCount(writeCount);
            }
        }

        private void setFinalWriteCount(int writeCount) {
            FormerRole last = roles.removeLast();
            roles.add(new FormerRole(last.name(), last.earlierOids(), writeCount));
        }
    }

    private static FormerWriters getWriters(RecordingTransaction execution) {
        FormerWriters known = execution.participants.find(FormerWriters.class);
        return known != null ? known : execution.participants.add(new FormerWriters());
    }

    private static @Nullable FormerRole findFirstWriter(RecordingTransaction execution) {
        FormerWriters writers = execution.participants.find(FormerWriters.class);
        return writers == null || writers.roles.isEmpty() ? null : writers.roles.getFirst();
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
            getWriters(execution).addWriter(new FormerRole(roleName, earlierOids, execution.getWriteCount()));
            roleName = currentRoleName;
            earlierOids = List.copyOf(execution.usedCatalog.getUsedObjectOids());
        }
    }

    /** Returns the role that has made all writes of execution, if another has been recorded since; otherwise null. */
    @Nullable
    String findFormerWriter(RecordingTransaction execution) {
        FormerRole firstWriter = findFirstWriter(execution);
        return firstWriter != null && firstWriter.finalWriteCount() == execution.getWriteCount()
                ? firstWriter.name()
                : null;
    }

    /** Returns the {@link StoredResult#lookupOids} of execution, which is about to commit as ownerName: its present role or {@link #findFormerWriter}. */
    List<Integer> listLookupOids(RecordingTransaction execution, String ownerName) {
        FormerRole firstWriter = findFirstWriter(execution);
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
