package dev.ordo.sql.plpgsql;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.MemoryAccount;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state of one call of a routine. */
final class Activation {
    final Execution execution;
    final SqlType resultType;

    /** The value of each variable, which the routine's statements read as their parameters. */
    final @Nullable Object[] values;

    /** The values of RETURN, RETURN NEXT and RETURN QUERY. */
    final List<@Nullable Object> results = new ArrayList<>(1);

    /** The current type of each variable. It is replaced, not modified, when a record gets other fields. */
    List<SqlType> types;

    long rowCount;

    /** The error that the innermost running exception handler caught. */
    @Nullable
    SqlException caughtError;

    private final Compilation compilation;
    private final List<Variable> outputs;
    private long resultBytes;

    Activation(Compilation compilation, List<Variable> outputs, SqlType resultType, Execution execution) {
        this.compilation = compilation;
        this.outputs = outputs;
        this.resultType = resultType;
        this.execution = execution;
        this.types = compilation.types;
        this.values = new Object[types.size()];
        setFound(false);
    }

    void setFound(boolean isFound) {
        if (compilation.foundIndex >= 0) {
            values[compilation.foundIndex] = isFound;
        }
    }

    void assign(Variable variable, TypedValue source) {
        Object value = variable.isDynamic() && source.type().kind() == TypeKind.RECORD
                ? source.value()
                : source.convert(variable.type(), execution);
        if (value == null && variable.isNotNull()) {
            throw new SqlException(
                    SqlState.NULL_VALUE_NOT_ALLOWED,
                    "null value cannot be assigned to variable \"" + variable.name() + "\" declared NOT NULL");
        }
        if (variable.isDynamic()
                && source.type().kind() == TypeKind.RECORD
                && !source.type().equals(types.get(variable.index()))) {
            types = new ArrayList<>(types);
            types.set(variable.index(), source.type());
        }
        values[variable.index()] = value;
    }

    /** Returns the output parameter, or the record of them if there are several. */
    @Nullable
    Object collectOutputs() {
        List<@Nullable Object> fields = new ArrayList<>();
        outputs.forEach(output -> fields.add(values[output.index()]));
        return fields.size() == 1 ? fields.getFirst() : fields;
    }

    void addResult(@Nullable Object value) {
        resultBytes += MemoryAccount.estimateSize(value);
        Execution.checkMemory(resultBytes);
        results.add(value);
    }
}
