package dev.ordo.sql.trace;

import dev.ordo.sql.type.SqlType;
import java.util.List;

/**
 * The key encoding of a traced value inside a byte array.
 *
 * @param hasFixedLength whether another part of the entry holds length
 */
record Splice(int offset, int length, TracedValue value, SqlType type, boolean isDescending, boolean hasFixedLength) {
    static void addGuards(List<Splice> splices) {
        for (int i = 0; i < splices.size(); i++) {
            splices.get(i).value.addGuard();
        }
    }

    /** Returns true only if two equal keys with these splices are equal in every partial replay. */
    static boolean areEquivalent(List<Splice> left, List<Splice> right) {
        boolean areEquivalent = left.size() == right.size();
        for (int i = 0; areEquivalent && i < left.size(); i++) {
            areEquivalent = left.get(i).offset == right.get(i).offset
                    && TracedValue.areEquivalent(left.get(i).value, right.get(i).value, 0);
        }
        return areEquivalent;
    }
}
