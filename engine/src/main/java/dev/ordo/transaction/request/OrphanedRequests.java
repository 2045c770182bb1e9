package dev.ordo.transaction.request;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.request.FormerRoleNames;
import dev.ordo.statemachine.request.RequestTable;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The request ids of the roles that an earlier release has renamed or dropped. It recorded no {@link FormerRoleNames}, so such an
 * id may belong to any role that has been changed or created since its commit. Thread-safe.
 */
public final class OrphanedRequests {
    private record CachedNames(Catalog catalog, List<String> names) {}

    private volatile @Nullable CachedNames cached;

    /** Returns the seqno of the first commit of requestId under an orphaned name, or {@link Long#MAX_VALUE}. */
    long findCommitSeqno(Snapshot snapshot, Catalog catalog, String requestId, BlockingMode mode) {
        long firstSeqno = Long.MAX_VALUE;
        for (String name : listNames(snapshot, catalog, mode)) {
            long seqno = RequestTable.findCommitSeqno(snapshot, RequestTable.createRequestKey(name, requestId), mode);
            firstSeqno = seqno == 0 ? firstSeqno : Math.min(firstSeqno, seqno);
        }
        return firstSeqno;
    }

    /** Returns OD003 if one of roles may have committed requestId under an orphaned name, else null. */
    @Nullable
    SqlException findRefusal(
            Snapshot snapshot, Catalog catalog, List<Role> roles, String requestId, BlockingMode mode) {
        long commitSeqno = findCommitSeqno(snapshot, catalog, requestId, mode);
        if (commitSeqno == Long.MAX_VALUE
                || roles.stream()
                        .allMatch(role -> requireNonNull(snapshot.get(CatalogKeys.encodeObjectKey(role.oid()), mode))
                                        .seqno()
                                < commitSeqno)) {
            return null;
        }
        return new SqlException(
                        SqlState.REQUEST_EXPIRED,
                        "the outcome of this request id is not known: it committed at seqno=%d, for a role that was renamed or dropped before the upgrade"
                                .formatted(commitSeqno))
                .withHint("Check the effect of the request.");
    }

    @SuppressWarnings("ReferenceEquality") // Only a change of the catalog can orphan a name.
    private List<String> listNames(Snapshot snapshot, Catalog catalog, BlockingMode mode) {
        CachedNames known = cached;
        if (known == null || known.catalog() != catalog) {
            Set<String> names = RequestTable.listUserNames(snapshot, mode);
            names.removeIf(name -> catalog.findRole(name) != null);
            if (!names.isEmpty()) {
                FormerRoleNames.listAllNames(snapshot, mode).forEach(former -> names.remove(former.name()));
            }
            known = new CachedNames(catalog, List.copyOf(names));
            cached = known;
        }
        return known.names();
    }
}
