package dev.ordo.sql.catalog;

import dev.ordo.sql.ast.TableConstraint.Deferrability;
import dev.ordo.sql.ast.TableConstraint.ReferentialAction;
import java.util.List;

/**
 * A foreign key. Writers always enforce it.
 *
 * @param referencedColumnIds parallel to {@code columnIds}; a permutation of the keys of the unique
 *     index {@code referencedIndexOid}
 * @param isValidated whether older rows are known to satisfy it too
 */
public record ForeignKey(
        int oid,
        String name,
        int tableOid,
        List<Integer> columnIds,
        int referencedTableOid,
        List<Integer> referencedColumnIds,
        int referencedIndexOid,
        boolean matchFull,
        ReferentialAction onDelete,
        ReferentialAction onUpdate,
        Deferrability deferrability,
        boolean isValidated)
        implements TableMember {

    @Override
    public ForeignKey withName(String newName) {
        return copy(newName, isValidated);
    }

    ForeignKey copy(String newName, boolean newIsValidated) {
        return new ForeignKey(
                oid,
                newName,
                tableOid,
                columnIds,
                referencedTableOid,
                referencedColumnIds,
                referencedIndexOid,
                matchFull,
                onDelete,
                onUpdate,
                deferrability,
                newIsValidated);
    }
}
