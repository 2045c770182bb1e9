package dev.ordo.sql.catalog;

import dev.ordo.sql.ast.PolicyCommand;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A row security policy.
 *
 * @param roleOids may contain {@link Role#PUBLIC_OID}
 * @param condition that of USING, for existing rows
 * @param check that of WITH CHECK, for new rows
 */
public record Policy(
        int oid,
        String name,
        boolean isPermissive,
        PolicyCommand.Operation operation,
        List<Integer> roleOids,
        @Nullable StoredTree condition,
        @Nullable StoredTree check) {
    public List<StoredTree> listTrees() {
        return Stream.concat(Stream.ofNullable(condition), Stream.ofNullable(check))
                .toList();
    }
}
