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

    private record CheckKey(int foreignKeyOid, ByteBuffer encodedValues) {}

    private final Map<CheckKey, Check> checks = new LinkedHashMap<>();
    private final Map<String, Boolean> modeByName = new HashMap<>();
    private @Nullable Boolean modeOfAll;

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
            modeByName.clear();
            modeOfAll = isDeferred;
        }
        constraintNames.forEach(name -> modeByName.put(name, isDeferred));
    }

    /** Returns whether the deferrable constraint called constraintName is deferred now. */
    public boolean isDeferred(String constraintName, boolean isInitiallyDeferred) {
        return modeByName.getOrDefault(constraintName, modeOfAll != null ? modeOfAll : isInitiallyDeferred);
    }

    /** Returns whether the transaction has run SET CONSTRAINTS. */
    public boolean hasChangedModes() {
        return modeOfAll != null || !modeByName.isEmpty();
    }
}
