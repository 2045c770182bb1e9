package dev.ordo.recovery.startup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import dev.ordo.broadcast.log.RunRecord;
import dev.ordo.broadcast.log.Vote;
import dev.ordo.recovery.evidence.LastRunFile;
import dev.ordo.recovery.evidence.LogWatermark;
import dev.ordo.recovery.evidence.VolatileWatermark;
import java.nio.file.Path;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class StartupPlannerTest {
    private enum Item {
        STORE,
        LOG,
        RECEIVED,
        SAVED_ENTRIES,
        QUARANTINE,
        PENDING,
        DELETION,
        DISCARD
    }

    private static final Vote VOTE = new Vote(3, 2, false);
    private static final LogWatermark.Position LOG_END = new LogWatermark.Position(3, 50);

    /** Covers every combination of files, and so each one that a crash of any release can leave. */
    @Test
    void finishesEveryDirectoryAndNeverDeletesQuarantinedStore() {
        for (Set<Item> initialItems : Sets.powerSet(EnumSet.allOf(Item.class))) {
            Set<Item> items = new HashSet<>(initialItems);
            List<StoreStep> steps = planSteps(items);
            for (int index = 0; index < steps.size(); index++) {
                assertThat(planSteps(items))
                        .as("the plan after a crash, from %s", initialItems)
                        .isEqualTo(steps.subList(index, steps.size()));
                applyStep(steps.get(index), items);
            }
            boolean wasQuarantined =
                    !Collections.disjoint(initialItems, Set.of(Item.QUARANTINE, Item.PENDING, Item.DISCARD));
            assertThat(wasQuarantined && steps.contains(StoreStep.DELETE_STORE)).isFalse();
            assertThat(items).doesNotContain(Item.RECEIVED, Item.PENDING, Item.DELETION, Item.DISCARD);
            assertThat(items.contains(Item.QUARANTINE))
                    .isEqualTo(wasQuarantined && !initialItems.contains(Item.RECEIVED));
        }
    }

    @ParameterizedTest
    @EnumSource
    void trustsOnlyLogThatContinuesTheStore(DiskEvidence.Continuity continuity) {
        var log = new DiskEvidence.Log(continuity, LOG_END, 0, null);
        assertThat(StartupPlanner.planStart(new DiskEvidence(VOTE, null, log, List.of(), List.of(7L), null, null))
                        .vote())
                .isEqualTo(continuity == DiskEvidence.Continuity.CONTINUES_STORE ? VOTE : VOTE.markSuspect());
    }

    @ParameterizedTest
    @CsvSource({"7, 1, COMPLETE", "9, 1, LATER_RUN", "7, 2, LATER_CONFIGURATION"})
    void proofOfRollbackOverridesCompleteWatermark(long incarnation, long configurationVersion, RunRecord expected) {
        var evidence = new DiskEvidence(
                VOTE,
                null,
                new DiskEvidence.Log(DiskEvidence.Continuity.CONTINUES_STORE, LOG_END, 1, null),
                List.of(),
                List.of(7L),
                new LastRunFile.LastRun(Path.of("last-run"), incarnation, configurationVersion),
                new VolatileWatermark.LastWrite(7, VOTE, LOG_END, false, true));
        assertThat(StartupPlanner.planStart(evidence).getRunRecord()).isEqualTo(expected);
    }

    private static List<StoreStep> planSteps(Set<Item> items) {
        return StartupPlanner.planStoreSteps(new StoreEvidence(
                items.contains(Item.STORE),
                items.contains(Item.LOG),
                items.contains(Item.RECEIVED),
                items.contains(Item.SAVED_ENTRIES),
                items.contains(Item.QUARANTINE),
                items.contains(Item.PENDING),
                items.contains(Item.DELETION),
                items.contains(Item.DISCARD)));
    }

    private static void applyStep(StoreStep step, Set<Item> items) {
        boolean isPossible = switch (step) {
            case DISCARD_LOG -> items.remove(Item.LOG);
            case BEGIN_QUARANTINE -> {
                items.add(Item.QUARANTINE);
                yield items.remove(Item.PENDING) && !items.contains(Item.LOG);
            }
            case RENAME_DISCARD_MARKER -> {
                items.add(Item.QUARANTINE);
                yield items.remove(Item.DISCARD);
            }
            case SAVE_TRIMMED_LOG -> items.contains(Item.QUARANTINE);
            case BACK_UP_STORE, DELETE_STORE -> items.remove(Item.STORE);
            case RELEASE_QUARANTINE -> items.remove(Item.QUARANTINE) && !items.contains(Item.STORE);
            case CLEAR_DELETION_MARKER -> items.remove(Item.DELETION);
            case INSTALL_RECEIVED_STORE -> items.remove(Item.RECEIVED) && items.add(Item.STORE);
            case DISCARD_SAVED_ENTRIES -> items.remove(Item.SAVED_ENTRIES);
        };
        assertThat(isPossible).as("step=%s", step).isTrue();
    }
}
