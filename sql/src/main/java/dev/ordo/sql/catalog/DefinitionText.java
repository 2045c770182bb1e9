package dev.ordo.sql.catalog;

import dev.ordo.sql.bound.Dependency;
import java.util.List;

/**
 * A definition as the releases up to 0.3.0 store it.
 *
 * @param searchPath that of a view, and otherwise empty
 * @param dependencies those of a view, and otherwise empty
 * @param hasOutdatedResults whether it is an index expression whose entries may differ from its present results
 */
public record DefinitionText(
        String text, List<String> searchPath, List<Dependency> dependencies, boolean hasOutdatedResults) {
    public DefinitionText(String text) {
        this(text, List.of(), List.of(), false);
    }
}
