package dev.ordo.statemachine.message;

import dev.ordo.sql.DeferredConstraints;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The effect of SET CONSTRAINTS ... DEFERRED, as captured values: the oid of each constraint, or 0 for ALL. A
 * transaction that has set IMMEDIATE is not replayed.
 */
public final class CapturedModes {
    private static final int ALL_CONSTRAINTS = 0;

    private CapturedModes() {}

    /** Returns the values to capture for modes. */
    public static IntStream encodeModes(DeferredConstraints.Modes modes) {
        return modes.modeOfAll() != null
                ? IntStream.concat(IntStream.of(ALL_CONSTRAINTS), listOids(modes))
                : listOids(modes);
    }

    private static IntStream listOids(DeferredConstraints.Modes modes) {
        return modes.modeByOid().keySet().stream().mapToInt(Integer::intValue).sorted();
    }

    /** Returns the modes that have been captured with tag. */
    public static DeferredConstraints.Modes decodeModes(long[] capturedValues, long tag) {
        Map<Integer, Boolean> modeByOid = null;
        for (int index = 0; index < capturedValues.length; index += 2) {
            if (capturedValues[index] == tag) {
                modeByOid = modeByOid != null ? modeByOid : new HashMap<>();
                modeByOid.put((int) capturedValues[index + 1], true);
            }
        }
        return modeByOid == null
                ? DeferredConstraints.Modes.INITIAL
                : new DeferredConstraints.Modes(modeByOid.remove(ALL_CONSTRAINTS), modeByOid);
    }
}
