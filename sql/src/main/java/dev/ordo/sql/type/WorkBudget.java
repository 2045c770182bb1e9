package dev.ordo.sql.type;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A deterministic bound on computation, in units of about one byte processed. */
public final class WorkBudget {
    private static final int UNITS_PER_VALUE = 24;

    private long remainingUnits;

    public WorkBudget(long units) {
        this.remainingUnits = units;
    }

    /** Subtracts units, and returns whether the budget covered them. */
    public boolean tryCharge(long units) {
        remainingUnits -= units;
        return remainingUnits >= 0;
    }

    /** Returns the work of processing value once. Arithmetic takes about quadratic time in the number of digits. */
    public static long estimateWork(@Nullable Object value) {
        return UNITS_PER_VALUE
                + switch (value) {
                    case Long _, Boolean _ -> 0;
                    case String text -> text.length();
                    case byte[] bytes -> bytes.length;
                    case BigDecimal number -> {
                        long digitCount = Math.max(number.precision(), number.scale());
                        yield digitCount + digitCount * digitCount / 64;
                    }
                    case Jsonb json -> estimateWork(json.root());
                    case Range range -> sumWork(range.listValues());
                    case List<?> list -> sumWork(list);
                    case Map<?, ?> map -> sumWork(map.keySet()) + sumWork(map.values());
                    case null, default -> 0;
                };
    }

    private static long sumWork(Iterable<?> values) {
        long units = 0;
        for (Object value : values) {
            units += estimateWork(value);
        }
        return units;
    }
}
