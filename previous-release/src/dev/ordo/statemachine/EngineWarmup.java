package dev.ordo.statemachine;

import com.google.common.reflect.Reflection;
import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.StatementResult;
import dev.ordo.sql.catalog.CatalogStore;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.storage.MemoryStore;
import dev.ordo.storage.ReadMode;
import dev.ordo.transaction.ReleaseSiteObjects;
import java.util.List;

/**
 * Loads the classes of release 0.3.0 before the site serves. The ahead-of-time cache lacks them, and a first statement that
 * loads them can take so long that it is not replayed.
 */
public final class EngineWarmup {
    private static final List<String> STATEMENTS = List.of(
            "CREATE TABLE trips (id int PRIMARY KEY, sold int DEFAULT 0 CHECK (sold >= 0), name text UNIQUE, next_id int REFERENCES trips)",
            "INSERT INTO trips (id, name) VALUES (1, to_char(now(), 'HH24:MI')) ON CONFLICT DO NOTHING",
            "DO $$ BEGIN UPDATE trips SET sold = CASE WHEN sold < 9 THEN sold + 1 END WHERE id = 1; END $$",
            "SELECT a.name, count(*) FROM trips a JOIN trips b USING (id) GROUP BY 1 ORDER BY 2 LIMIT 1",
            "DELETE FROM trips RETURNING id");

    private EngineWarmup() {}

    /** Runs typical statements on a keyspace of its own. */
    public static void runStatements() {
        SqlEngine sqlEngine = new SqlEngine(ReleaseSiteObjects.createSiteObjects());
        BufferedTransaction transaction = new BufferedTransaction(new MemoryStore().getWriter(), ReadMode.BLOCKING);
        CatalogStore.bootstrap(transaction, StateMachine.FIRST_USER_NAME, "");
        ExecutionContext context = createContext();
        for (String text : STATEMENTS) {
            try (StatementResult result = sqlEngine
                    .prepare(text, List.of(), transaction, context)
                    .execute(new Object[0], transaction, context)) {
                result.nextRow();
            }
        }
    }

    /** Returns the context of a replay, which needs no session, without its restriction to a subset and to a cost. */
    private static ExecutionContext createContext() {
        ReplayContext context = new ReplayContext(0, ClusterRecord.SUPPORTED_VERSION, new EntryBudget(1));
        context.beginStatement(StatementDefinition.Fields.ofRole(StateMachine.FIRST_USER_NAME), new long[0]);
        return Reflection.newProxy(ExecutionContext.class, (_, method, arguments) -> switch (method.getName()) {
            case "isReplay" -> false;
            case "getSearchPath" -> List.of("public");
            case "denyReplay", "chargeCost", "getPlanningLedger" -> null;
            default -> method.invoke(context, arguments);
        });
    }
}
