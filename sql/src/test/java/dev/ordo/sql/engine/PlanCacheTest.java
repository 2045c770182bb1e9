package dev.ordo.sql.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.TestDatabase;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The caches hold at most 64 MiB each, however short the statements are. */
class PlanCacheTest {
    private final TestDatabase database = new TestDatabase();

    private PreparedSql prepareReport(int number) {
        return database.getEngine()
                .prepare("TABLE terms /* %d */".formatted(number), List.of(), database.getTransaction(), database);
    }

    @Test
    void shortStatementsWithLargePlansAreEvicted() {
        database.execute("CREATE VIEW terms AS SELECT '" + "x".repeat(1 << 20) + "'::text AS body");
        List<PreparedSql> statements =
                IntStream.range(0, 40).mapToObj(this::prepareReport).toList();
        assertThat(IntStream.range(0, 40)
                        .mapToObj(this::prepareReport)
                        .filter(statements::contains)
                        .count())
                .isLessThanOrEqualTo(32);
    }
}
