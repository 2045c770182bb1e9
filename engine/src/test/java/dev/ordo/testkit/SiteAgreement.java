package dev.ordo.testkit;

import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.storage.MemoryStore;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Compares the outcomes and the digests that sites with different hints compute for each entry. */
public final class SiteAgreement {
    private record Result(long digest, List<String> outcomes) {}

    private final Map<Long, Result> resultsBySeqno = new HashMap<>();
    private String firstDifference;

    /** Gives the store of every third site exact hints, that of the next only false positives, and that of the next some. */
    public static void configureHints(MemoryStore store, int siteId) {
        store.setFalsePositives(key -> siteId % 3 == 2 || (siteId % 3 == 0 && Arrays.hashCode(key) % 2 == 0));
    }

    public void recordEntry(int siteId, DecodedEntry entry) {
        Result result = new Result(
                entry.getStateDigest(),
                IntStream.range(0, entry.getMessages().size())
                        .mapToObj(index -> describeOutcome(entry.getOutcome(index)))
                        .toList());
        Result expected = resultsBySeqno.putIfAbsent(entry.getSeqno(), result);
        if (firstDifference == null && expected != null && !expected.equals(result)) {
            firstDifference =
                    "siteId=%d, seqno=%d, expected=%s, actual=%s".formatted(siteId, entry.getSeqno(), expected, result);
        }
    }

    /** Throws if two sites, or two runs of one, have differed at any entry. */
    public void assertSitesAgree() {
        if (firstDifference != null) {
            throw new AssertionError("StateAgreement: " + firstDifference);
        }
    }

    private static String describeOutcome(Outcome outcome) {
        return switch (outcome) {
            case Outcome.Replayed replayed -> "replayed at " + HexFormat.of().formatHex(replayed.conflictKey());
            case Outcome.Conflict conflict ->
                conflict.reason() + " at " + HexFormat.of().formatHex(conflict.key());
            case Outcome.Failed failed -> failed.error().code();
            case null, default -> String.valueOf(outcome);
        };
    }
}
