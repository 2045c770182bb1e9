package dev.ordo.sql.executor.expression;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The key and the stored value, in turn, of each row whose key is an operand. */
public final class RowVersions extends Scalar {
    public RowVersions(List<Scalar> keys) {
        super(Types.BYTEA.arrayType(), "ROW VERSIONS", false, keys);
    }

    /**
     * Returns whether transaction still has the rows as they were when versions was computed. Throws 55006 if that is unknown, because it has replaced their table.
     *
     * @param isRowKey accepts the keys of the tables that transaction now has
     */
    public static boolean areCurrent(Object versions, KeyValueTransaction transaction, Predicate<byte[]> isRowKey) {
        List<@Nullable Object> entries = Values.asList(versions);
        for (int i = 0; i < entries.size(); i += 2) {
            byte[] key = (byte[]) requireNonNull(entries.get(i));
            byte[] row = transaction.getUnrecorded(key);
            if (row == null && !isRowKey.test(key)) {
                throw new SqlException(
                                SqlState.OBJECT_IN_USE,
                                "cannot fetch from a cursor with a locking clause: its transaction has rewritten, truncated or dropped the table")
                        .withHint("Fetch all rows before that statement, or omit the locking clause.");
            }
            if (!Arrays.equals((byte[]) entries.get(i + 1), row)) {
                return false;
            }
        }
        return true;
    }

    @Override
    public Object compute(Frame frame) {
        List<@Nullable Object> entries = new ArrayList<>();
        for (Scalar operand : operands) {
            byte[] key = (byte[]) requireNonNull(operand.evaluate(frame));
            entries.add(key);
            entries.add(frame.reader.getUnrecorded(key));
        }
        return entries;
    }

    @Override
    public String toString() {
        return formatNode("ROW VERSIONS", false);
    }
}
