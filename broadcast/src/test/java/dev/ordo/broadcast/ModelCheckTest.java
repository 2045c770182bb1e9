package dev.ordo.broadcast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the models in spec exhaustively. It needs spin and gcc. */
@Execution(ExecutionMode.CONCURRENT)
class ModelCheckTest {
    private static final Path SPECIFICATIONS = Path.of("..", "spec");

    @TempDir
    private Path directory;

    @BeforeEach
    void assumeProgramsInstalled() throws Exception {
        assumeTrue(
                new ProcessBuilder("sh", "-c", "command -v spin && command -v gcc")
                                .start()
                                .waitFor()
                        == 0,
                "spin or gcc is not installed");
    }

    @ParameterizedTest(name = "{0} views, {1} entries, {2} lost disks")
    @CsvSource({"3, 3, 2", "4, 2, 1"})
    void keepsInvariantInEveryState(int viewCount, int entryCount, int diskLossCount) throws Exception {
        String report = checkModel(viewCount, entryCount, diskLossCount, "NO_BUG", "-O2");
        assertThat(report)
                .contains("errors: 0")
                .containsPattern("\\d{7} states, stored")
                .doesNotContain("Search not completed", "max search depth too small");
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "BUG_MINORITY_IS_STABLE, 3, 2, 0",
        "BUG_ACK_BEFORE_SYNC, 3, 2, 0",
        "BUG_ACK_AFTER_VOTING, 3, 2, 0",
        "BUG_ADD_ACKS_OF_DIFFERENT_VIEWS, 3, 2, 0",
        "BUG_ACK_ENTRY_OF_OLDER_VIEW, 4, 2, 0",
        "BUG_VOTE_BEFORE_SYNC, 3, 2, 0",
        "BUG_VOTE_FOR_OLDER_LOG, 3, 2, 0",
        "BUG_REPAIR_FROM_OLDER_LOG, 3, 2, 0",
        "BUG_VOTE_WHILE_REJOINING, 3, 2, 1",
        "BUG_REJOIN_ON_OLD_ENTRY, 3, 2, 1",
        "BUG_REJOIN_BEFORE_STABLE, 3, 2, 1"
    })
    void findsViolationWithoutRule(String bug, int viewCount, int entryCount, int diskLossCount) throws Exception {
        assertThat(checkModel(viewCount, entryCount, diskLossCount, bug, "-O0")).contains("assertion violated");
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "NO_BUG, errors: 0",
        "BUG_REJOIN_ON_REPORTED_VIEWS, assertion violated",
        "BUG_COUNT_OWN_ACK, assertion violated",
        "BUG_COUNT_OFFER_OF_OLD_INCARNATION, assertion violated"
    })
    void checksVoteThatIsOutstandingAcrossDiskLoss(String macro, String expectedResult) throws Exception {
        assertThat(runSearch("election.pml", "-O1", "-D" + macro))
                .contains(expectedResult)
                .doesNotContain("max search depth too small", "out of memory");
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "NO_BUG, errors: 0",
        "BUG_STORE_BEYOND_LOG, assertion violated",
        "BUG_EVICT_BEYOND_LOG, assertion violated",
        "BUG_STALE_READ_AT_LOG_END, assertion violated",
        "BUG_SKIP_AFTER_LOG_END, assertion violated"
    })
    void checksDeliveryAheadOfTheLocalLog(String macro, String expectedResult) throws Exception {
        assertThat(runSearch("early-delivery.pml", "-O0", "-D" + macro))
                .contains(expectedResult)
                .doesNotContain("max search depth too small");
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "NO_BUG, errors: 0",
        "BUG_COUNT_OFFER_OF_LATER_LOG, assertion violated",
        "BUG_COUNT_OFFER_OF_OLD_INCARNATION, assertion violated"
    })
    void checksVotesWithoutRequests(String macro, String expectedResult) throws Exception {
        assertThat(runSearch("broadcast.pml", "-O0", "-DMAX_VIEW=2", "-DMAX_OFFERS=2", "-D" + macro))
                .contains(expectedResult)
                .doesNotContain("max search depth too small", "out of memory");
    }

    @Test
    void timestampOrderGivesOneLogPerView() throws Exception {
        assertThat(runSearch("timestamp-order.pml", "-O2"))
                .contains("errors: 0")
                .containsPattern("\\d{6} states, stored")
                .doesNotContain("Search not completed", "max search depth too small");
    }

    @ParameterizedTest(name = "{0}")
    @ValueSource(
            strings = {
                "BUG_SKIP_SILENT_LANE",
                "BUG_TIES_IN_ARRIVAL_ORDER",
                "BUG_RAISE_BOUND_AFTER_CLOSING",
                "BUG_STAMP_AT_PUBLISHED_BOUND",
                "BUG_ASSIGN_BEFORE_OWN_BOUND"
            })
    void findsViolationOfTimestampOrderWithoutRule(String bug) throws Exception {
        assertThat(runSearch("timestamp-order.pml", "-O0", "-D" + bug)).contains("assertion violated");
    }

    private String checkModel(int viewCount, int entryCount, int diskLossCount, String macro, String optimization)
            throws IOException, InterruptedException {
        return runSearch(
                "broadcast.pml",
                optimization,
                "-DMAX_VIEW=" + viewCount,
                "-DMAX_LENGTH=" + entryCount,
                "-DMAX_DISK_LOSSES=" + diskLossCount,
                "-D" + macro);
    }

    private String runSearch(String fileName, String optimization, String... definitions)
            throws IOException, InterruptedException {
        Files.copy(SPECIFICATIONS.resolve(fileName), directory.resolve(fileName));
        List<String> command = new ArrayList<>(List.of("spin", "-a", fileName));
        command.addAll(1, List.of(definitions));
        runProgram(command);
        runProgram(List.of("gcc", optimization, "-w", "-DSAFETY", "-DNOREDUCE", "-DNOFAIR", "-o", "pan", "pan.c"));
        return runProgram(List.of(directory.resolve("pan").toString(), "-n", "-w24"));
    }

    private String runProgram(List<String> command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor())
                .as("command=%s, output=%s", command, output)
                .isZero();
        return output;
    }
}
