package dev.ordo.sql;

import dev.ordo.sql.ast.TableConstraint.Deferrability;
import dev.ordo.sql.catalog.TableMember;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The checks of keys that one transaction has deferred to its commit, and its SET CONSTRAINTS modes. A check
 * examines the final state of the tables, so one left over from a rolled-back statement is harmless.
 */
public final class DeferredConstraints {
    /**
     * If any row has the values in the columns of the foreign key, a referenced row must exist.
     *
     * @param rowKeys null, or the only rows that count, because the key is not validated for the others
     */
    public record Check(
            int tableOid,
            int foreignKeyOid,
            @Nullable Object[] values,
            @Nullable List<byte[]> rowKeys) {}

    /** The immutable effect of SET CONSTRAINTS so far. A mode is true if it is DEFERRED. */
    public record Modes(@Nullable Boolean modeOfAll, Map<Integer, Boolean> modeByOid) {
        public static final Modes INITIAL = new Modes(null, Map.of());
    }

    private static final int CHECK_OVERHEAD_BYTES = 256;
    private static final int KEY_CHECK_OVERHEAD_BYTES = 144;
    private static final int ROW_KEY_OVERHEAD_BYTES = 24;

    private record CheckKey(int foreignKeyOid, ByteBuffer encodedValues) {}

    private final Map<CheckKey, Check> checks = new LinkedHashMap<>();
    private final Set<ByteBuffer> keyChecks = new LinkedHashSet<>();
    private Modes modes = Modes.INITIAL;
    private boolean hasForcedChecks;
    private final IntConsumer memoryReserver;

    /** Creates the state of a transaction whose size is bounded otherwise. */
    public DeferredConstraints() {
        this(_ -> {});
    }

    /** @param memoryReserver reserves the bytes of each new check until the transaction ends, or throws */
    public DeferredConstraints(IntConsumer memoryReserver) {
        this.memoryReserver = memoryReserver;
    }

    /** Returns whether no check is pending. */
    public boolean isEmpty() {
        return checks.isEmpty() && keyChecks.isEmpty();
    }

    /** Returns the prefixes in the indexes of deferrable keys that may have several entries, oldest first. */
    public List<byte[]> getKeyChecks() {
        return keyChecks.stream().map(ByteBuffer::array).toList();
    }

    public void addKeyCheck(byte[] prefix) {
        ByteBuffer key = ByteBuffer.wrap(prefix);
        if (!keyChecks.contains(key)) {
            memoryReserver.accept(KEY_CHECK_OVERHEAD_BYTES + prefix.length);
            keyChecks.add(key);
        }
    }

    /** Returns the pending checks of foreign keys, oldest first. */
    public List<Check> getChecks() {
        return new ArrayList<>(checks.values());
    }

    /** Adds check, or its rows to the pending one with the same constraint and encodedValues. It takes over their list. */
    public void addCheck(Check check, byte[] encodedValues) {
        CheckKey key = new CheckKey(check.foreignKeyOid(), ByteBuffer.wrap(encodedValues));
        Check pending = checks.get(key);
        if (check.rowKeys() != null) {
            check.rowKeys().forEach(rowKey -> memoryReserver.accept(ROW_KEY_OVERHEAD_BYTES + rowKey.length));
        }
        if (pending == null) {
            memoryReserver.accept(
                    CHECK_OVERHEAD_BYTES + 3 * encodedValues.length); // The values take up to twice their encoding.
            checks.put(key, check);
        } else if (check.rowKeys() == null) {
            checks.put(key, new Check(pending.tableOid(), pending.foreignKeyOid(), pending.values(), null));
        } else if (pending.rowKeys() != null) {
            pending.rowKeys().addAll(check.rowKeys());
        }
    }

    /** Returns an action that forgets the checks which are added after this call. */
    public Runnable saveChecks() {
        Set<CheckKey> savedKeys = Set.copyOf(checks.keySet());
        Set<ByteBuffer> savedKeyChecks = Set.copyOf(keyChecks);
        return () -> {
            checks.keySet().retainAll(savedKeys);
            keyChecks.retainAll(savedKeyChecks);
        };
    }

    /** Implements SET CONSTRAINTS for constraintOids, or for all constraints if the list is empty. */
    public void setMode(List<Integer> constraintOids, boolean isDeferred) {
        hasForcedChecks |= !isDeferred;
        if (constraintOids.isEmpty()) {
            modes = new Modes(isDeferred, Map.of());
            return;
        }
        Map<Integer, Boolean> modeByOid = new HashMap<>(modes.modeByOid);
        constraintOids.forEach(oid -> modeByOid.put(oid, isDeferred));
        modes = new Modes(modes.modeOfAll, Map.copyOf(modeByOid));
    }

    public Modes getModes() {
        return modes;
    }

    /** Undoes the SET CONSTRAINTS that ran after {@link #getModes} returned savedModes. */
    public void restoreModes(Modes savedModes) {
        modes = savedModes;
    }

    /** Returns whether constraint is deferred now. */
    public boolean isDeferred(TableMember constraint) {
        return constraint.isDeferrable()
                && modes.modeByOid.getOrDefault(
                        constraint.oid(),
                        modes.modeOfAll != null
                                ? modes.modeOfAll
                                : constraint.deferrability() == Deferrability.INITIALLY_DEFERRED);
    }

    /** Returns whether the transaction has run SET CONSTRAINTS ... IMMEDIATE, even if that was rolled back. */
    public boolean hasForcedChecks() {
        return hasForcedChecks;
    }
}
