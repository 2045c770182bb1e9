package dev.ordo.acceptance.serial;

import com.google.common.collect.Iterators;
import dev.ordo.acceptance.serial.features.Statement;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/** The rows, command tags and notices of one request. After an error, {@code messages} holds only its SQLSTATE. */
record Response(List<String> messages, String errorMessage) {
    /** Conflicts and faults, which no serial execution has. */
    private static final Set<String> TRANSIENT_STATES =
            Set.of("40001", "40003", "40P01", "55P03", "55006", "53000", "25006", "57P01", "57P03");

    boolean isError() {
        return !errorMessage.isEmpty();
    }

    String getSqlState() {
        return isError() ? messages.getFirst() : "00000";
    }

    /** The loser of a race on a unique key gets 23505 at its commit, even if it would now fail earlier for another reason. */
    boolean matchesResponse(Response expected, boolean isLastRequest) {
        return (listRequiredMessages().equals(expected.listRequiredMessages()) && isSubsequenceOf(expected))
                || (isLastRequest && getSqlState().equals("23505") && expected.isError());
    }

    /** SKIP LOCKED may omit rows, but not repeat or reorder them. */
    private boolean isSubsequenceOf(Response expected) {
        Iterator<String> remainingMessages = expected.messages.iterator();
        return messages.stream().allMatch(message -> Iterators.contains(remainingMessages, message));
    }

    private List<String> listRequiredMessages() {
        return messages.stream()
                .filter(message -> !message.startsWith("D:" + Statement.OPTIONAL_ROW))
                .toList();
    }

    boolean isTransientError() {
        return TRANSIENT_STATES.contains(getSqlState()) || isResultTypeChanged();
    }

    boolean isResultTypeChanged() {
        return errorMessage.contains("cached plan must not change result type");
    }
}
