package dev.ordo.sql.executor.expression;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.type.Types;
import java.util.List;

/** True if its operand, the value of the setting row_security, is on. Otherwise it raises 42501. */
public final class RowSecuritySetting extends Scalar {
    private final String tableName;

    public RowSecuritySetting(Scalar setting, String tableName) {
        super(Types.BOOL, tableName, false, List.of(setting));
        this.tableName = tableName;
    }

    @Override
    public Object compute(Frame frame) {
        if (!"on".equals(operands[0].evaluate(frame))) {
            throw SqlException.format(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "query would be affected by row-level security policy for table \"%s\"",
                    tableName);
        }
        return true;
    }

    @Override
    public String toString() {
        return "row_security";
    }
}
