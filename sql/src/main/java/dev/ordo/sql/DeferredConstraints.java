package dev.ordo.sql;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The foreign key checks that one transaction has deferred to its commit, and its SET CONSTRAINTS modes. A check
 * compares the final state of both tables, so one left over from a rolled-back statement is harmless.
 */
public final class DeferredConstraints {
    /** If any row has the values in the columns of the foreign key, a referenced row must exist. */
    public record Check(
            int tableOid, int foreignKeyOid, @Nullable Object[] values) {}

    /** The immutable effect of SET CONSTRAINTS so far. A mode is true if it is DEFERRED. */
    public record Modes(@Nullable Boolean modeOfAll, Map<String, Boolean> modeByName) {
        public static final Modes INITIAL = new Modes(null, Map.of());
    }

    private record CheckKey(int foreignKeyOid, ByteBuffer encodedValues) {}

    private final Map<CheckKey, Check> checks = new LinkedHashMap<>();
    private Modes modes = Modes.INITIAL;

    /** Returns whether no check is pending. */
    public boolean isEmpty() {
        return checks.isEmpty();
    }

    /** Returns the pending checks, oldest first. */
    public List<Check> getChecks() {
        return new ArrayList<>(checks.values());
    }

    /** Adds check unless one with the same constraint and encodedValues is pending. */
    public void addCheck(Check check, byte[] encodedValues) {
        checks.putIfAbsent(new CheckKey(check.foreignKeyOid(), ByteBuffer.wrap(encodedValues)), check);
    }

    /** Implements SET CONSTRAINTS for constraintNames, or for all constraints if the list is empty. */
    public void setMode(List<String> constraintNames, boolean isDeferred) {
        if (constraintNames.isEmpty()) {
            modes = new Modes(isDeferred, Map.of());
            return;
        }
        Map<String, Boolean> modeByName = new HashMap<>(modes.modeByName);
        constraintNames.forEach(name -> modeByName.put(name, isDeferred));
        modes = new Modes(modes.modeOfAll, Map.copyOf(modeByName));
    }

    public Modes getModes() {
        return modes;
    }

    /** Undoes the SET CONSTRAINTS that ran after {@link #getModes} returned savedModes. */
    public void restoreModes(Modes savedModes) {
        modes = savedModes;
    }

    /** Returns whether the deferrable constraint called constraintName is deferred now. */
    public boolean isDeferred(String constraintName, boolean isInitiallyDeferred) {
        return modes.modeByName.getOrDefault(
                constraintName, modes.modeOfAll != null ? modes.modeOfAll : isInitiallyDeferred);
    }

    /** Returns whether the transaction has run SET CONSTRAINTS. */
    public boolean hasChangedModes() {
        return !modes.equals(Modes.INITIAL);
    }
}
