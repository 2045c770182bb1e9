package dev.ordo.transaction.readset;

import dev.ordo.sql.catalog.CatalogDependencies;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.message.Step;
import dev.ordo.statemachine.request.FormerRoleNames;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What takes the place of {@link CatalogUse} until an upgrade is finalized. With it, a step that cannot be replayed survives unrelated DDL. */
public final class CatalogReads {

    private final RecordingTransaction transaction;

    private boolean isNarrowed;

    public CatalogReads(RecordingTransaction transaction) {
        this.transaction = transaction;
    }

    /** Returns whether the last {@link #narrowSteps} has replaced read. */
    boolean isReplaced(Read read) {
        return isNarrowed && CatalogKeys.isVersionKey(read.key());
    }

    /** Completes the writes of a transaction that has changed the catalog. */
    public void invalidateDependents() {
        transaction.setReadMode(BlockingMode.BLOCKING);
        transaction.setWriteForbidden(false);
        FormerRoleNames.recordChanges(
                transaction.loadCommittedCatalog(), transaction.database.loadCatalog(transaction), transaction);
        if (CatalogUse.isSupported(transaction)) {
            CatalogDependencies.invalidateAll(transaction);
            return;
        }
        CatalogDependencies.invalidateDependents(
                transaction.loadCommittedCatalog(),
                transaction.database.loadCatalog(transaction),
                transaction.getNetWrites().stream().map(Write::key).toList(),
                transaction);
    }

    /** Returns steps, in which those that cannot be replayed read the used objects instead of the catalog's version. */
    public List<Step> narrowSteps(List<Step> steps) {
        isNarrowed = false;
        if (CatalogUse.isSupported(transaction)
                || transaction.usedCatalog.hasCatalogLookups()
                || transaction.usedCatalog.dependsOnWholeCatalog()
                || transaction.hasStructuralWrites()
                || transaction.database.getClusterVersion() < ClusterVersion.CATALOG_READS
                || steps.stream().allMatch(step -> step.invocation() != null)) {
            return steps;
        }
        Set<Integer> storageIds = new HashSet<>();
        for (Step step : steps) {
            if (step.invocation() == null) {
                step.reads().forEach(read -> storageIds.add(TableWatches.getStorageId(read.key())));
                step.writes().forEach(write -> storageIds.add(TableWatches.getStorageId(write.key())));
            }
        }
        storageIds.remove(-1);
        List<byte[]> keys = CatalogDependencies.listKeys(
                transaction.loadCommittedCatalog(), storageIds, transaction.usedCatalog.copyUsedObjectOids());
        if (keys == null) {
            return steps;
        }
        List<Read> objectReads = new ArrayList<>();
        for (byte[] key : keys) {
            boolean isPresent = transaction.getSnapshot().get(key, BlockingMode.BLOCKING) != null;
            objectReads.add(Read.ofKey(isPresent ? Read.Kind.VALUE : Read.Kind.ABSENT, key));
        }
        objectReads.sort(Comparator.comparing(Read::key, Arrays::compareUnsigned));
        isNarrowed = true;
        List<Step> narrowed = new ArrayList<>();
        for (Step step : steps) {
            if (step.invocation() != null) {
                narrowed.add(step);
                continue;
            }
            List<Read> reads = new ArrayList<>(objectReads);
            objectReads.clear();
            step.reads().stream()
                    .filter(read -> !CatalogKeys.isVersionKey(read.key()))
                    .forEach(reads::add);
            narrowed.add(new Step(null, reads, step.writes(), step.usesRequestId()));
        }
        return narrowed;
    }
}
