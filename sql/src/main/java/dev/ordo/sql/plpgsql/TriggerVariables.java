package dev.ordo.sql.plpgsql;

import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.RowTypes;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.Trigger;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.TriggerCall;
import dev.ordo.sql.parser.Token;
import dev.ordo.sql.parser.TokenStream;
import dev.ordo.sql.trace.TracedValue;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** NEW, OLD and the TG_ variables of a trigger function that is compiled for one table. */
final class TriggerVariables {
    /** The functions whose result depends on the lower bound of an array. */
    private static final Set<String> BOUND_FUNCTIONS = Set.of(
            "array_lower", "array_upper", "array_dims", "array_position", "array_positions", "generate_subscripts");

    final int tableOid;
    final SqlType rowType;
    private final List<Variable> variables = new ArrayList<>();

    /** Declares the variables. table is null when only the syntax is checked. */
    TriggerVariables(Compilation compilation, Routine function, @Nullable Table table) {
        this.tableOid = table == null ? 0 : table.oid();
        this.rowType = table == null ? Types.RECORD : RowTypes.getRowType(table);
        for (SqlType.Field field : List.of(
                new SqlType.Field("old", rowType),
                new SqlType.Field("new", rowType),
                new SqlType.Field("tg_name", Types.NAME),
                new SqlType.Field("tg_when", Types.TEXT),
                new SqlType.Field("tg_level", Types.TEXT),
                new SqlType.Field("tg_op", Types.TEXT),
                new SqlType.Field("tg_relid", Types.OID),
                new SqlType.Field("tg_relname", Types.NAME),
                new SqlType.Field("tg_table_name", Types.NAME),
                new SqlType.Field("tg_table_schema", Types.NAME),
                new SqlType.Field("tg_nargs", Types.INT4),
                new SqlType.Field("tg_argv", Types.TEXT.arrayType()))) {
            variables.add(compilation.declare(field.name(), function.name(), field.type()));
        }
        checkArgumentArrayUses(function.body());
    }

    List<Variable> getVariables() {
        return variables;
    }

    /** Returns the value of each of {@link #getVariables}. */
    static @Nullable Object[] listValues(TriggerCall call) {
        Trigger trigger = call.trigger();
        return new @Nullable Object[] {
            call.oldRow(),
            call.newRow(),
            trigger.name(),
            trigger.timing().name(),
            trigger.isForEachRow() ? "ROW" : "STATEMENT",
            call.event().name(),
            (long) call.table().oid(),
            call.table().name(),
            call.table().name(),
            call.schemaName(),
            (long) trigger.arguments().size(),
            trigger.arguments().isEmpty() ? null : new ArrayList<>(trigger.arguments())
        };
    }

    boolean isArgumentArray(int index) {
        return index == variables.getLast().index();
    }

    /** Array values have no lower bound: only the subscripts of TG_ARGV itself start at 0. Refuses what would show that. */
    private static void checkArgumentArrayUses(String body) {
        for (TokenStream tokens = new TokenStream(body); tokens.peek().kind() != Token.Kind.END; tokens.next()) {
            boolean isCopied = tokens.isAtAny(":=", "default", "=")
                    && tokens.peek(1).is("tg_argv")
                    && tokens.peek(2).is(";");
            boolean readsBound = BOUND_FUNCTIONS.contains(tokens.peek().text())
                    && tokens.peek(1).is("(")
                    && tokens.peek(2).is("tg_argv")
                    && !tokens.peek(3).is("[");
            if (isCopied || readsBound) {
                throw SqlException.unsupported("copying TG_ARGV or reading its bounds")
                        .withHint(
                                "Its subscripts are 0 to TG_NARGS - 1. The slice TG_ARGV[:] is a copy that starts at 1.");
            }
        }
    }

    /** Returns the value of RETURN, which must be null or a record with the types of the table's columns. */
    @Nullable
    Object convertResult(TypedValue returned, Execution execution) {
        TypedValue result = returned.resolveShape(execution);
        if (result.type().equals(rowType)) {
            return result.tracedValue();
        }
        if (TracedValue.resolve(result.tracedValue()) == null) {
            return null;
        }
        if (result.type().kind() != TypeKind.RECORD
                || !listFieldTypeOids(result.type()).equals(listFieldTypeOids(rowType))) {
            throw new SqlException(
                    SqlState.DATATYPE_MISMATCH,
                    "returned row structure does not match the structure of the triggering table");
        }
        return result.convertTraced(rowType, execution);
    }

    private static List<Integer> listFieldTypeOids(SqlType recordType) {
        return recordType.fields().stream().map(field -> field.type().oid()).toList();
    }
}
