package dev.ordo.statemachine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.StatementResult;
import dev.ordo.sql.catalog.CatalogStore;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.IntervalStyle;
import dev.ordo.sql.type.SqlTimeZone;
import dev.ordo.storage.MemoryStore;
import dev.ordo.storage.ReadMode;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Until every site is upgraded, replay decides as the release of cluster version 1 does, whatever plans are cached. */
class ReplayVersionTest {
    private final SqlEngine engine = new SqlEngine(SiteObjects.NONE);
    private final BufferedTransaction transaction =
            new BufferedTransaction(new MemoryStore().getWriter(), ReadMode.BLOCKING);

    /** Returns the first value of the result, its command tag if it has no row, its SQLSTATE, or "abort". */
    private String replay(String text, int clusterVersion) {
        ReplayContext context = new ReplayContext(0, clusterVersion);
        context.beginStatement(
                new StatementDefinition.Fields(
                        "ordo",
                        List.of("public"),
                        SqlTimeZone.UTC,
                        IntervalStyle.POSTGRES,
                        text,
                        List.of(),
                        new int[0],
                        new int[0]),
                new long[0]);
        try (StatementResult result =
                engine.prepare(text, List.of(), transaction, context).execute(new Object[0], transaction, context)) {
            Object[] row = result.nextRow();
            return row == null ? result.getCommandTag() : String.valueOf(row[0]);
        } catch (SqlException e) {
            return e.code();
        } catch (ReplayContext.Abort _) {
            return "abort";
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            SELECT count(a::text) FROM (SELECT array_fill(1, ARRAY[1000]) a OFFSET 0) t, generate_series(1, 2000); 2000; abort
            SCHEMA CHANGE CANCEL 123456; SCHEMA CHANGE; 42704
            SELECT count(b.*) FROM (SELECT 1) a LEFT JOIN (SELECT 2 n) b ON false; 1; 0
            SELECT count(b) FROM (SELECT 1) a LEFT JOIN (SELECT NULL::int n) b ON true; 0; 1
            SELECT a = a FROM (SELECT NULL::int n) a; null; true
            SELECT ROW(NULL) IS DISTINCT FROM NULL; false; true
            WITH RECURSIVE a AS (SELECT * FROM b), b AS (SELECT 1) SELECT * FROM a; 42P01; 0A000
            """)
    void followsTheClusterVersion(String text, String resultOfVersion1, String resultOfVersion2) {
        CatalogStore.bootstrap(transaction, "ordo", "verifier");

        assertThat(List.of(replay(text, 1), replay(text, 2), replay(text, 1)))
                .containsExactly(resultOfVersion1, resultOfVersion2, resultOfVersion1);
    }
}
