package dev.ordo.changestream.pgoutput;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import dev.ordo.changestream.log.StreamRecord;
import dev.ordo.sql.catalog.Publication;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Interprets the {@link StreamRecord.NetChangeMarker}s of one stored transaction of release 0.3.0. That release stored a rewrite as
 * a truncation and insertions, which some consumers get as updates.
 */
final class NetChangeTranslator {
    private final RelationCache relations;

    /** The rewrites that are sent as updates or, as in PostgreSQL, not at all. */
    private final Map<Integer, StreamRecord.Rewrite> untruncatedRewritesByOid = new HashMap<>();

    /** The other rewrites, whose deletions and temporary updates a truncation replaces. */
    private final Map<Integer, StreamRecord.Rewrite> truncatedRewritesByOid = new LinkedHashMap<>();

    NetChangeTranslator(RelationCache relations) {
        this.relations = relations;
    }

    /** Returns the record to send for streamRecord, which is no marker, or null. */
    @Nullable
    StreamRecord translateRecord(StreamRecord streamRecord, RelationCache.Source source) {
        switch (streamRecord) {
            case StreamRecord.PreviousDefinition(int tableOid) -> relations.usePreviousDefinition(tableOid);
            case StreamRecord.Rewrite rewrite -> {
                boolean isUntruncated = (rewrite.keepsKeys() && !rewrite.isTruncatable())
                        || !relations.getEncoder(rewrite.tableOid(), source).isFullyPublished();
                (isUntruncated ? untruncatedRewritesByOid : truncatedRewritesByOid).put(rewrite.tableOid(), rewrite);
            }
            case StreamRecord.RewriteEnd(int tableOid) -> untruncatedRewritesByOid.remove(tableOid);
            case StreamRecord.OldRowDeletion deletion -> {
                return deletion.toRowChange();
            }
            case StreamRecord.RowChange change -> {
                return translateChange(change);
            }
            case StreamRecord.Truncation truncation -> {
                return new StreamRecord.Truncation(selectTruncatedTables(truncation.tableOids(), source));
            }
            default -> {
                return streamRecord;
            }
        }
        return null;
    }

    private @Nullable StreamRecord translateChange(StreamRecord.RowChange change) {
        if (change.operation() != Publication.Operation.INSERT) {
            return truncatedRewritesByOid.containsKey(change.tableOid()) ? null : change;
        }
        StreamRecord.Rewrite rewrite = untruncatedRewritesByOid.get(change.tableOid());
        if (rewrite == null) {
            return change;
        }
        return rewrite.keepsKeys()
                ? new StreamRecord.RowChange(
                        Publication.Operation.UPDATE,
                        change.tableOid(),
                        change.key(),
                        change.oldValue(),
                        change.newValue())
                : null;
    }

    /** Returns tableOids without the empty tables and the untruncated rewrites, except those that refer to a returned table. */
    private List<Integer> selectTruncatedTables(List<Integer> tableOids, RelationCache.Source source) {
        if (untruncatedRewritesByOid.isEmpty() && truncatedRewritesByOid.isEmpty()) {
            return tableOids;
        }
        int replacedCount = Iterables.concat(untruncatedRewritesByOid.values(), truncatedRewritesByOid.values())
                .iterator()
                .next()
                .replacedTableCount();
        Multimap<Integer, Integer> oidsByReferencedOid = ArrayListMultimap.create();
        Set<Integer> partlyPublishedOids = new HashSet<>();
        for (int oid : tableOids) {
            RelationEncoder encoder = relations.getEncoder(oid, source);
            if (encoder.isPublished(Publication.Operation.TRUNCATE)) {
                relations
                        .readTable(oid, source)
                        .table()
                        .foreignKeys()
                        .forEach(key -> oidsByReferencedOid.put(key.referencedTableOid(), oid));
                if (!encoder.isFullyPublished()) {
                    partlyPublishedOids.add(oid);
                }
            }
        }
        // Only a TRUNCATE statement may empty a partly published table, so updates are preferred for those that it
        // refers to.
        if (!Collections.disjoint(oidsByReferencedOid.values(), partlyPublishedOids)) {
            untruncatedRewritesByOid.putAll(Maps.filterValues(truncatedRewritesByOid, StreamRecord.Rewrite::keepsKeys));
            truncatedRewritesByOid.keySet().removeAll(untruncatedRewritesByOid.keySet());
        } else if (untruncatedRewritesByOid.isEmpty()) {
            return tableOids;
        }
        Set<Integer> selectedOids = new LinkedHashSet<>(tableOids.subList(0, replacedCount));
        selectedOids.removeAll(untruncatedRewritesByOid.keySet());
        selectedOids.removeAll(truncatedRewritesByOid.keySet());
        addReferencingOids(selectedOids, oidsByReferencedOid);
        selectedOids.addAll(truncatedRewritesByOid.keySet());
        addReferencingOids(
                selectedOids, Multimaps.filterValues(oidsByReferencedOid, oid -> !partlyPublishedOids.contains(oid)));
        for (int oid : selectedOids) {
            StreamRecord.Rewrite rewrite = untruncatedRewritesByOid.remove(oid);
            if (rewrite != null) {
                truncatedRewritesByOid.put(oid, rewrite);
            }
        }
        return List.copyOf(selectedOids);
    }

    /** Adds to oids the tables that refer to them, also indirectly. */
    private static void addReferencingOids(Set<Integer> oids, Multimap<Integer, Integer> oidsByReferencedOid) {
        ArrayDeque<Integer> pendingOids = new ArrayDeque<>(oids);
        while (!pendingOids.isEmpty()) {
            for (int oid : oidsByReferencedOid.get(pendingOids.remove())) {
                if (oids.add(oid)) {
                    pendingOids.add(oid);
                }
            }
        }
    }
}
