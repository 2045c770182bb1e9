package dev.ordo.sql.catalog;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The row security of a table.
 *
 * @param isForced whether it applies to the owner too
 * @param policies in order of their names
 */
public record RowSecurity(boolean isEnabled, boolean isForced, List<Policy> policies) {
    public static final RowSecurity NONE = new RowSecurity(false, false, List.of());

    public static RowSecurity of(@Nullable Relation relation) {
        return relation instanceof Table table && table.rowSecurity() != null ? table.rowSecurity() : NONE;
    }

    public @Nullable Policy findPolicy(String name) {
        return policies.stream()
                .filter(policy -> policy.name().equals(name))
                .findFirst()
                .orElse(null);
    }

    /** Returns a copy with replacement, unless that is null, in place of the policy with oid, if there is one. */
    public RowSecurity replacePolicy(int oid, @Nullable Policy replacement) {
        return new RowSecurity(
                isEnabled,
                isForced,
                Stream.concat(policies.stream().filter(policy -> policy.oid() != oid), Stream.ofNullable(replacement))
                        .sorted(Comparator.comparing(Policy::name))
                        .toList());
    }
}
