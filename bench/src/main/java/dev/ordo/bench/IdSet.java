package dev.ordo.bench;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A set of mostly consecutive ids. Thread-safe. */
final class IdSet {
    /** Bit {@code id % 64} of the word with the key {@code id / 64}. */
    @JsonValue
    private final Map<Long, Long> words;

    IdSet() {
        this(Map.of());
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    IdSet(Map<Long, Long> words) {
        this.words = new ConcurrentHashMap<>(words);
    }

    void add(long id) {
        addWord(id >>> 6, 1L << id);
    }

    void addAll(IdSet other) {
        other.words.forEach(this::addWord);
    }

    boolean contains(long id) {
        return (words.getOrDefault(id >>> 6, 0L) & 1L << id) != 0;
    }

    long size() {
        return words.values().stream().mapToLong(Long::bitCount).sum();
    }

    private void addWord(long key, long word) {
        words.merge(key, word, (left, right) -> left | right);
    }
}
