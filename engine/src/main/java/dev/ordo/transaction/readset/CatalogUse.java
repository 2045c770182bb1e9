package dev.ordo.transaction.readset;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.ordo.sql.bound.Dependency;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogInvalidation;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.catalog.CatalogLookups;
import dev.ordo.sql.catalog.CatalogVersion;
import dev.ordo.sql.catalog.CertificationKeys;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.statemachine.catalog.CatalogLog;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.message.CatalogSection;
import dev.ordo.statemachine.message.Step;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.participant.CommitBuilder;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.record.TransactionSpill;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Derives the {@link CatalogSection} of a transaction, by which it survives the schema changes that do not affect it. */
public final class CatalogUse {
    /** The replay of more steps after a change of a shared object could exceed its budget. */
    private static final int MAX_IMPLIED_STEP_COUNT = 16;

    /** A transaction with more keys depends on the whole catalog, or invalidates it. */
    private static final int MAX_KEY_COUNT = 20_000;

    private static final int MAX_CACHED_SECTION_BYTES = 64 << 10;

    /** All that the section of a transaction without DDL depends on. */
    private record PlainUse(
            CatalogVersion version,
            List<Integer> usedOids,
            Set<String> schemaNames,
            Set<String> roleNames,
            Set<Integer> readStorageIds,
            Set<Integer> writtenStorageIds) {}

    private final Cache<PlainUse, byte[]> sectionsByUse = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_CACHED_SECTION_BYTES)
            .<PlainUse, byte[]>weigher((_, section) -> section.length)
            .build();

    /** Returns whether the catalog is certified by object for transaction. */
    public static boolean isSupported(RecordingTransaction transaction) {
        return transaction.initialClusterVersion >= ClusterVersion.CATALOG_CERTIFICATION;
    }

    /** Adds the section to commit, unless transaction is short and the keys of its steps imply all that it has used. */
    public void addSection(RecordingTransaction transaction, List<Step> steps, CommitBuilder commit) {
        if (isImplied(transaction, steps)) {
            return;
        }
        if (transaction.hasStructuralWrites()
                || transaction.usedCatalog.hasCatalogLookups()
                || transaction.usedCatalog.dependsOnWholeCatalog()
                || !transaction.isReplayable()) {
            commit.setSection(CatalogSection.TAG, encodeSection(transaction, steps));
            return;
        }
        PlainUse use = new PlainUse(
                transaction.loadCommittedCatalog().getVersion(),
                List.copyOf(transaction.usedCatalog.getUsedObjectOids()),
                transaction.usedCatalog.listSearchedSchemaNames(),
                transaction.listRoleNames(),
                collectReadStorageIds(transaction),
                collectWrittenStorageIds(transaction));
        commit.setSection(CatalogSection.TAG, sectionsByUse.get(use, _ -> encodeSection(transaction, steps)));
    }

    private static byte[] encodeSection(RecordingTransaction transaction, List<Step> steps) {
        Set<Long> readKeys = listReadKeys(transaction);
        Set<Long> invalidatedKeys = new HashSet<>();
        if (transaction.hasStructuralWrites()) {
            addChangedObjects(transaction, steps, readKeys, invalidatedKeys);
        }
        return new CatalogSection(
                        readKeys.size() > MAX_KEY_COUNT ? Set.of(CertificationKeys.ANY_OBJECT) : readKeys,
                        invalidatedKeys.size() > MAX_KEY_COUNT ? Set.of(CertificationKeys.GLOBAL) : invalidatedKeys)
                .encode();
    }

    /** Returns whether the catalog has changed since the snapshot of transaction, but in no part that it has used so far. */
    public static boolean hasOnlyUnrelatedChanges(RecordingTransaction transaction) {
        return isSupported(transaction)
                && hasCatalogChanged(transaction)
                && !getLog(transaction).hasInvalidated(listReadKeys(transaction), transaction.getSnapshotSeqno());
    }

    /** As {@link RecordingTransaction#tryMoveSnapshot(BlockingMode)}, also past unrelated schema changes. No plan may be running. */
    public static boolean tryMoveSnapshot(RecordingTransaction transaction, BlockingMode mode) {
        if (!isSupported(transaction)
                || !hasCatalogChanged(transaction)
                || !transaction.canMoveSnapshot()
                || transaction.hasStructuralWrites()
                || transaction.hasStreamingResults()) {
            return transaction.tryMoveSnapshot(mode);
        }
        List<Read> rowReads = transaction.getReads().stream()
                .filter(read -> !CatalogKeys.isVersionKey(read.key()))
                .toList();
        return transaction.tryMoveSnapshot(rowReads, _ -> hasOnlyUnrelatedChanges(transaction), mode);
    }

    private static boolean hasCatalogChanged(RecordingTransaction transaction) {
        return getLog(transaction).getLastSeqno() > transaction.getSnapshotSeqno();
    }

    private static CatalogLog getLog(RecordingTransaction transaction) {
        return transaction.database.stateMachine.getCatalogCertifier().getLog();
    }

    private static boolean isImplied(RecordingTransaction transaction, List<Step> steps) {
        if (steps.size() > MAX_IMPLIED_STEP_COUNT
                || transaction.usedCatalog.dependsOnWholeCatalog()
                || transaction.usedCatalog.hasCatalogLookups()
                || hasCatalogChanged(transaction)) {
            return false;
        }
        for (int i = 0; i < steps.size(); i++) {
            if (steps.get(i).invocation() == null || steps.get(i).findFilteredRange() != null) {
                return false;
            }
        }
        Catalog catalog = transaction.loadCommittedCatalog();
        for (int oid : transaction.usedCatalog.getUsedObjectOids()) {
            Table table = CatalogInvalidation.findImplyingTable(catalog.findObject(oid), catalog);
            if (table != null && !hasKeyOf(table, steps)) {
                return false;
            }
        }
        return true;
    }

    private static boolean hasKeyOf(Table table, List<Step> steps) {
        for (Step step : steps) {
            for (Write write : step.writes()) {
                if (write.getStorageId() == table.storageId()) {
                    return true;
                }
            }
            for (Read read : step.reads()) {
                if (table.hasStorage(TableWatches.getStorageId(read.key()))) {
                    return true;
                }
            }
        }
        return false;
    }

    private static Set<Long> listReadKeys(RecordingTransaction transaction) {
        if (transaction.usedCatalog.dependsOnWholeCatalog() || !transaction.isRecording()) {
            return new HashSet<>(Set.of(CertificationKeys.ANY_OBJECT));
        }
        CatalogLookups planned = new CatalogLookups();
        Set<Integer> usedOids = transaction.usedCatalog.copyUsedObjectOids();
        Set<String> schemaNames = transaction.usedCatalog.listSearchedSchemaNames();
        planned.addUsedObjects(transaction.loadCommittedCatalog(), usedOids, schemaNames);
        if (transaction.usedCatalog.hasCatalogLookups()) {
            planned.addLookups(transaction.usedCatalog.getCatalogLookups(), schemaNames);
        }
        Set<Long> keys = planned.copyKeys();
        transaction.listRoleNames().forEach(name -> keys.add(CertificationKeys.ofRole(name)));
        // Foreign keys reach tables that no plan names.
        collectReadStorageIds(transaction).forEach(storageId -> keys.add(CertificationKeys.ofStorage(storageId)));
        for (int storageId : collectWrittenStorageIds(transaction)) {
            keys.add(CertificationKeys.ofStorage(storageId));
            keys.add(CertificationKeys.ofWriteRules(storageId));
        }
        return keys;
    }

    private static Set<Integer> collectReadStorageIds(RecordingTransaction transaction) {
        Set<Integer> storageIds = collectStorageIds(Lists.transform(transaction.getReads(), Read::key));
        TransactionSpill spill = transaction.findSpill();
        return spill == null
                ? storageIds
                : Sets.union(storageIds, spill.listReadStorageIds()).immutableCopy();
    }

    private static Set<Integer> collectWrittenStorageIds(RecordingTransaction transaction) {
        Set<Integer> storageIds = collectStorageIds(Lists.transform(transaction.getResidentWrites(), Write::key));
        TransactionSpill spill = transaction.findSpill();
        return spill == null
                ? storageIds
                : Sets.union(storageIds, spill.listWrittenStorageIds()).immutableCopy();
    }

    private static Set<Integer> collectStorageIds(List<byte[]> keys) {
        Set<Integer> storageIds = new HashSet<>();
        keys.forEach(key -> storageIds.add(TableWatches.getStorageId(key)));
        storageIds.remove(-1);
        return storageIds;
    }

    /** A change of an object conflicts with concurrent DDL that has looked it up, since that may have stored a reference to it. */
    private static void addChangedObjects(
            RecordingTransaction transaction, List<Step> steps, Set<Long> readKeys, Set<Long> invalidatedKeys) {
        Catalog catalog = transaction.loadCurrentCatalog();
        Set<Integer> referencedOids =
                new HashSet<>(transaction.usedCatalog.getCatalogLookups().getOids());
        for (Write write : Iterables.concat(Lists.transform(steps, Step::writes))) {
            if (!CatalogKeys.isObjectKey(write.key())) {
                continue;
            }
            int oid = CatalogKeys.decodeOid(write.key());
            readKeys.add(CertificationKeys.ofObject(oid));
            readKeys.add(CertificationKeys.ofUsers(oid));
            if (catalog.hasVersion5Semantics()) {
                invalidatedKeys.addAll(
                        CatalogInvalidation.listDetachmentKeys(transaction.loadCommittedCatalog(), catalog, oid));
            }
            if (catalog.findObject(oid) instanceof SchemaObject object) {
                for (StoredTree tree : object.listTrees()) {
                    for (Dependency dependency : tree.getDependencies()) {
                        Table table = catalog.findTableOfMember(dependency.oid());
                        referencedOids.add(table != null ? table.oid() : dependency.oid());
                    }
                }
                if (mayHideBuiltIn(object, transaction.database.sqlEngine)) {
                    invalidatedKeys.add(CertificationKeys.GLOBAL);
                }
            }
        }
        referencedOids.forEach(oid -> invalidatedKeys.add(CertificationKeys.ofUsers(oid)));
    }

    /** Plans do not list the built-in functions and the site's views that they use. */
    private static boolean mayHideBuiltIn(SchemaObject object, SqlEngine sqlEngine) {
        return object instanceof Routine
                ? sqlEngine.hasBuiltinFunction(object.name())
                : sqlEngine.getSiteObjects().relations().stream()
                        .anyMatch(relation -> relation.name().equals(object.name()));
    }
}
