package dev.ordo.statemachine.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogInvalidation;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.catalog.CatalogStore;
import dev.ordo.sql.catalog.CatalogVersion;
import dev.ordo.sql.catalog.CertificationKeys;
import dev.ordo.sql.catalog.IdAllocator;
import dev.ordo.sql.catalog.RoleBindings;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.table.RowChanges;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.statemachine.message.CatalogSection;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.message.RoleSection;
import dev.ordo.statemachine.message.Step;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.VersionedValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the schema changes since a transaction's snapshot affect it, and records the transaction's own. If they do not,
 * its reads of the catalog's version count as unchanged.
 */
public final class CatalogCertifier {
    /** The ids below the next two limits need no reservation, and belong to this site. Most schemas are created there. */
    public static final int INITIAL_BLOCK_SITE_ID = 1;

    public static final int INITIAL_OID_LIMIT = 17_408;
    public static final int INITIAL_STORAGE_ID_LIMIT = 32;

    private static final int ID_COUNTER_ROW = 0;

    private final StoreWriter writer;
    private final CatalogStore catalogStore;
    private final CatalogLog log;
    private long entrySeqno;

    // The state of the current transaction.
    private final List<Integer> writtenOids = new ArrayList<>();
    private @Nullable Catalog previousCatalog;

    public CatalogCertifier(StoreWriter writer, CatalogStore catalogStore) {
        this.writer = writer;
        this.catalogStore = catalogStore;
        this.log = new CatalogLog(writer);
    }

    public CatalogLog getLog() {
        return log;
    }

    public void beginEntry(long seqno) {
        entrySeqno = seqno;
    }

    /** Makes the transactions that began before the finalization of an upgrade depend on the whole catalog. */
    public void invalidateAll() {
        log.appendChange(entrySeqno, Set.of(CertificationKeys.GLOBAL));
    }

    /** Returns whether the catalog has changed since the snapshot of commit, but in no part that it depends on. Thread-safe. */
    public boolean hasOnlyUnrelatedChanges(Message.Commit commit) {
        long seqno = commit.snapshotSeqno();
        if (log.getLastSeqno() <= seqno) {
            return false;
        }
        CatalogSection section = CatalogSection.findIn(commit);
        if (section != null) {
            return !log.hasInvalidated(section.readKeys(), seqno);
        }
        return commit.chunkCount() == 0
                && commit.steps().stream().allMatch(step -> step.invocation() != null && !hasChangedTable(step, seqno))
                && !log.hasInvalidated(List.of(CertificationKeys.SHARED_OBJECTS), seqno);
    }

    /** Returns null, or the error of commit if its user may no longer act as a role that its replay would use. */
    public @Nullable SqlException findRoleRefusal(Message.Commit commit) {
        RoleBindings roles = log.getLastSeqno() > commit.snapshotSeqno() ? RoleSection.findIn(commit) : null;
        if (roles == null) {
            return null;
        }
        Catalog catalog = loadCatalog();
        try {
            roles.oidsByName().keySet().forEach(roleName -> roles.checkRole(catalog, roleName));
            return null;
        } catch (SqlException e) {
            return e;
        }
    }

    private boolean hasChangedTable(Step step, long seqno) {
        for (Read read : step.reads()) {
            if (hasChangedStorage(TableWatches.getStorageId(read.key()), seqno)) {
                return true;
            }
        }
        for (Write write : step.writes()) {
            int storageId = write.getStorageId();
            if (hasChangedStorage(storageId, seqno)
                    || log.hasInvalidated(CertificationKeys.ofWriteRules(storageId), seqno)) {
                return true;
            }
        }
        return false;
    }

    private boolean hasChangedStorage(int storageId, long seqno) {
        return storageId >= 0
                && (log.hasInvalidated(CertificationKeys.ofStorage(storageId), seqno)
                        || log.hasInvalidated(CertificationKeys.ofImpliedObjects(storageId), seqno));
    }

    /** Returns whether key belongs to no table of the current catalog, nor to one that has been dropped since snapshotSeqno. */
    public boolean isUncommittedKey(byte[] key, long snapshotSeqno) {
        return !RowChanges.of(loadCatalog()).isRowKey(key)
                && !log.hasInvalidated(
                        List.of(CertificationKeys.ofStorage(TableWatches.getStorageId(key))), snapshotSeqno);
    }

    /** Returns what the store gets in place of write, which belongs to a commit with snapshotSeqno. */
    public Write adaptWrite(Write write, long snapshotSeqno) {
        if (CatalogKeys.isVersionKey(write.key())) {
            previousCatalog = loadCatalog(); // In key order, the version precedes the objects.
            VersionedValue current = requireNonNull(writer.get(write.key(), BlockingMode.BLOCKING));
            if (current.seqno() > snapshotSeqno) {
                return new Write(
                        write.key(), CatalogStore.mergeVersions(current.value(), requireNonNull(write.value())), null);
            }
        } else if (previousCatalog != null && CatalogKeys.isObjectKey(write.key())) {
            writtenOids.add(CatalogKeys.decodeOid(write.key()));
        }
        return write;
    }

    /** Call it after the last write of commit. */
    public void endTransaction(Message.Commit commit) {
        if (previousCatalog == null) {
            return;
        }
        CatalogSection section = CatalogSection.findIn(commit);
        Set<Long> keys = CatalogInvalidation.listKeys(previousCatalog, loadCatalog(), writtenOids);
        keys.addAll(section != null ? section.invalidatedKeys() : Set.of(CertificationKeys.GLOBAL));
        log.appendChange(entrySeqno, keys);
        previousCatalog = null;
        writtenOids.clear();
    }

    /** Returns a block of ids that neither an object nor an earlier block has. */
    public Outcome reserveIds(Message.ReserveCatalogIds request) {
        boolean isOid = request.kind() == IdAllocator.Kind.OID;
        byte[] key = SystemKeys.begin(SystemKeys.CATALOG_LOG)
                .writeByte(ID_COUNTER_ROW)
                .writeBoolean(isOid)
                .toByteArray();
        VersionedValue counter = writer.get(key, BlockingMode.BLOCKING);
        CatalogVersion version = loadCatalog().getVersion();
        long firstId = Math.max(
                counter == null
                        ? (isOid ? INITIAL_OID_LIMIT : INITIAL_STORAGE_ID_LIMIT)
                        : Longs.fromByteArray(counter.value()),
                isOid ? version.nextOid() : version.nextStorageId());
        if (firstId + request.idCount() > Integer.MAX_VALUE) {
            return new Outcome.Failed(new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "the ids of kind=%s are exhausted".formatted(request.kind())));
        }
        writer.put(key, Longs.toByteArray(firstId + request.idCount()));
        return new Outcome.Block(firstId, request.idCount());
    }

    private Catalog loadCatalog() {
        return catalogStore.load(new BufferedTransaction(writer, BlockingMode.BLOCKING));
    }
}
