package dev.ordo.sql;

import dev.ordo.sql.type.SqlType;
import java.util.List;

/**
 * A column of a result. tableOid and columnId identify the table column that it copies, or are 0.
 *
 * @param scanId equal for two columns of one table only if they stem from the same row
 */
public record ResultColumn(String name, SqlType type, int tableOid, int columnId, int scanId) {
    public ResultColumn(String name, SqlType type, int tableOid, int columnId) {
        this(name, type, tableOid, columnId, 0);
    }

    public ResultColumn(String name, SqlType type) {
        this(name, type, 0, 0);
    }

    public static List<String> listNames(List<ResultColumn> columns) {
        return columns.stream().map(ResultColumn::name).toList();
    }

    /** Returns whether both lists have the same names, type OIDs and type modifiers, in the same order. */
    @SuppressWarnings("ReferenceEquality")
    public static boolean haveSameDescription(List<ResultColumn> left, List<ResultColumn> right) {
        if (left == right || left.size() != right.size()) {
            return left == right;
        }
        for (int index = 0; index < left.size(); index++) {
            ResultColumn column = left.get(index);
            ResultColumn other = right.get(index);
            if (!column.name.equals(other.name)
                    || !column.type.isSameAs(other.type)
                    || column.type.modifier() != other.type.modifier()) {
                return false;
            }
        }
        return true;
    }
}
