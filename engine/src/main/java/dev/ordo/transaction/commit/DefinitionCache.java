package dev.ordo.transaction.commit;

import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.type.DateOrder;
import dev.ordo.sql.type.IntervalStyle;
import dev.ordo.sql.type.SqlTimeZone;
import dev.ordo.sql.type.SqlType;
import dev.ordo.statemachine.evaluation.StatementDictionary;
import dev.ordo.statemachine.message.StatementDefinition;
import dev.ordo.transaction.record.CapturedStatement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The encoded definitions of the statements that were committed last, direct-mapped. Thread-safe: a race costs one more encoding. */
final class DefinitionCache {
    private static final int SLOT_COUNT = 256;

    /** It must not retain the statement's plan, which holds a whole catalog. */
    private record Entry(
            String text,
            List<SqlType> parameterTypes,
            List<ResultColumn> columns,
            String roleName,
            List<String> searchPath,
            SqlTimeZone timeZone,
            IntervalStyle intervalStyle,
            DateOrder dateOrder,
            StatementDefinition definition) {
        boolean describes(CapturedStatement captured) {
            PreparedSql statement = captured.statement();
            return text.equals(statement.getText())
                    && parameterTypes.equals(statement.getParameterTypes())
                    && columns.equals(statement.getColumns())
                    && roleName.equals(captured.roleName())
                    && searchPath.equals(captured.searchPath())
                    && timeZone.name().equals(captured.timeZone().name())
                    && intervalStyle == captured.intervalStyle()
                    && dateOrder == captured.dateOrder();
        }
    }

    private final @Nullable Entry[] entries = new Entry[SLOT_COUNT];

    StatementDefinition getDefinition(CapturedStatement captured) {
        PreparedSql statement = captured.statement();
        int slot = statement.getText().hashCode() & (SLOT_COUNT - 1);
        Entry entry = entries[slot];
        if (entry != null && entry.describes(captured)) {
            return entry.definition;
        }
        StatementDefinition definition = captured.createDefinition();
        if (definition.getByteCount() <= StatementDictionary.MAX_DEFINITION_BYTES) {
            entries[slot] = new Entry(
                    statement.getText(),
                    statement.getParameterTypes(),
                    statement.getColumns(),
                    captured.roleName(),
                    captured.searchPath(),
                    captured.timeZone(),
                    captured.intervalStyle(),
                    captured.dateOrder(),
                    definition);
        }
        return definition;
    }
}
