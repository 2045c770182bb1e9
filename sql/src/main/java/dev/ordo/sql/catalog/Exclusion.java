package dev.ordo.sql.catalog;

import java.util.Collections;
import java.util.List;

/**
 * What an exclusion constraint adds to its index. The keys that are compared with {@code =} come first in that index, so all
 * entries that can conflict share a prefix.
 *
 * @param method the index method that the definition names
 * @param operators the symbol for each key of the index
 * @param keyIndexes for each element of the definition, the index of its key
 */
public record Exclusion(String method, List<String> operators, List<Integer> keyIndexes) {
    public int countEqualityKeys() {
        return Collections.frequency(operators, "=");
    }

    /** Takes one item for each key of the index. */
    public <T> List<T> toDeclaredOrder(List<T> items) {
        return keyIndexes.stream().map(items::get).toList();
    }
}
