package dev.ordo.bench;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntBinaryOperator;

/** An integer for each of mostly consecutive ids, initially 0. Thread-safe. */
final class SparseIntArray {
    private static final int PAGE_SIZE = 256;

    private final Map<Long, AtomicIntegerArray> pages = new ConcurrentHashMap<>();

    int get(long id) {
        AtomicIntegerArray page = pages.get(Math.floorDiv(id, PAGE_SIZE));
        return page == null ? 0 : page.get(Math.floorMod(id, PAGE_SIZE));
    }

    void add(long id, int delta) {
        getAndAccumulate(id, delta, Integer::sum);
    }

    int getAndAccumulate(long id, int operand, IntBinaryOperator operator) {
        return pages.computeIfAbsent(Math.floorDiv(id, PAGE_SIZE), _ -> new AtomicIntegerArray(PAGE_SIZE))
                .getAndAccumulate(Math.floorMod(id, PAGE_SIZE), operand, operator);
    }
}
