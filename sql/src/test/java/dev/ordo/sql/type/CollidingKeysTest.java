package dev.ordo.sql.type;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CollidingKeysTest {
    private int comparisonCount;

    /** An integer whose hash code is constant, and that counts its comparisons. */
    private final class CountedValue implements Comparable<CountedValue> {
        private final int value;

        CountedValue(int value) {
            this.value = value;
        }

        @Override
        public int compareTo(CountedValue other) {
            comparisonCount++;
            return Integer.compare(value, other.value);
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof CountedValue counted && compareTo(counted) == 0;
        }

        @Override
        public int hashCode() {
            return 0;
        }
    }

    @Test
    void collidingArraysNeedFewComparisons() {
        Set<Object> keys = new HashSet<>();
        for (int value = 0; value < 4000; value++) {
            keys.add(Values.toHashKey(Types.INT4.arrayType(), List.of(new CountedValue(value % 2000))));
        }

        assertThat(keys).hasSize(2000);
        assertThat(comparisonCount).isLessThan(4000 * 100);
    }
}
