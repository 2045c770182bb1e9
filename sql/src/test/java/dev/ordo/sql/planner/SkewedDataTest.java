package dev.ordo.sql.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.PostgresComparison;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks queries on which the planner's estimates are wrong: their rows against PostgreSQL, and how many they read. */
class SkewedDataTest {
    private static final int ROW_COUNT = 30_000;

    @SuppressWarnings("NullAway.Init")
    private static PostgresComparison comparison;

    @BeforeAll
    static void createTables() throws Exception {
        comparison = new PostgresComparison();
        """
CREATE TABLE buyers (id int PRIMARY KEY, name text, kind int)
CREATE TABLE sales (id int PRIMARY KEY, tenant int, buyer int, state text, code text, day int, sent int, tags bytea[])
INSERT INTO buyers SELECT i, 'n' || i, 1 FROM generate_series(1, 1000) i
INSERT INTO sales SELECT i, (i %% 1000 = 7)::int, i %% 1000 + 1, CASE WHEN i < 9 OR i %% 500 = 0 THEN 'new' ELSE 'done' END, 'c' || i, i / 3, nullif(i %% 3000, 0), '{a}' FROM generate_series(1, %d) i
CREATE TABLE trips (id int PRIMARY KEY, departure timestamp, day date)
INSERT INTO trips SELECT i, t, t FROM generate_series(1, 10000) i, LATERAL (SELECT timestamp '2030-03-01' + i * interval '40 min' t) s
CREATE INDEX ON trips (departure)
CREATE INDEX ON trips (day DESC)
CREATE INDEX ON buyers (kind)
CREATE INDEX ON buyers (name)
CREATE INDEX ON sales (tenant)
CREATE INDEX ON sales (buyer)
CREATE INDEX ON sales (state)
CREATE INDEX ON sales (code)
CREATE INDEX ON sales (day)
CREATE INDEX ON sales (sent)
        CREATE INDEX ON sales (sent) WHERE day < 0
        CREATE INDEX ON sales (lower(state))
""".formatted(ROW_COUNT).lines().forEach(comparison::compare);
    }

    @AfterAll
    static void closeComparison() throws Exception {
        comparison.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM sales WHERE tenant = 0 AND code = 'c29000'",
                "SELECT tags, day / 2 FROM sales WHERE tenant = 0 AND state = 'new'",
                "SELECT count(*) FROM sales WHERE tenant = 0 AND state = 'new'",
                "SELECT id FROM sales WHERE tenant = 0 AND buyer IN (3, 900)",
                "SELECT id FROM sales WHERE tenant = 0 AND id > 29990",
                "SELECT id FROM sales WHERE tenant = 0 AND lower(state) = 'new'",
                "SELECT id FROM sales WHERE tenant = 0 AND code LIKE 'c299%'",
                "SELECT id FROM sales WHERE tenant = 0 AND (code = 'c2' OR buyer = 3)",
                "SELECT id FROM sales WHERE tenant = 0 AND (now() IS NULL OR code = 'c2')",
                "SELECT id FROM sales WHERE buyer = 5 OR sent IS NULL",
                "SELECT id FROM sales WHERE tenant = 0 AND buyer IN (SELECT id FROM buyers WHERE name = 'n4')",
                "SELECT b.name, s.state FROM sales s JOIN buyers b ON b.id = s.buyer WHERE s.tenant = 0 AND b.name = 'n4'",
                "SELECT b.name FROM sales s JOIN buyers b ON b.id = s.buyer WHERE b.kind = 1 AND s.state = 'new'",
                "SELECT id FROM sales ORDER BY day DESC, id LIMIT 10 OFFSET 4",
                "SELECT day FROM sales WHERE state = 'done' ORDER BY day DESC LIMIT 10",
                "SELECT id FROM sales WHERE sent IS NULL ORDER BY day LIMIT 8",
                "SELECT id FROM sales WHERE tenant = 0 AND (day, id) > (5000, 5) ORDER BY day, id LIMIT 10",
                "SELECT min(day), max(day) FROM sales WHERE state = 'done'",
                "SELECT day, rank() OVER (ORDER BY day), dense_rank() OVER (ORDER BY day) FROM sales ORDER BY day LIMIT 10",
                "SELECT * FROM (SELECT buyer, sum(id) OVER (PARTITION BY buyer ORDER BY day) FROM sales) s WHERE buyer = 7 AND sum > 9",
                "SELECT id FROM sales UNION ALL SELECT day FROM sales UNION ALL SELECT id FROM buyers ORDER BY 1 LIMIT 9 OFFSET 2",
                "SELECT count(*) FROM buyers b WHERE NOT EXISTS (SELECT FROM sales WHERE buyer = b.id AND state = 'new')",
                "SELECT id FROM trips WHERE departure <= timestamptz '2030-03-02 04:00+02'",
                "SELECT id FROM trips WHERE departure > now() + interval '100 years'",
                "SELECT id FROM trips WHERE day > timestamp '2030-04-01 12:00' AND day <= timestamp '2030-04-03'",
                "SELECT id FROM trips WHERE day = timestamptz '2030-04-01 00:00+00'",
                "DELETE FROM trips WHERE id IN (SELECT id FROM trips WHERE id % 7 = 0 ORDER BY id LIMIT 50)",
                "SELECT id FROM sales WHERE tenant = 0 AND (day < 5000 OR (day = 5000 AND id < 15002)) ORDER BY day DESC, id DESC LIMIT 9",
                "SELECT id FROM sales WHERE day > 5003 OR (day = 5000 AND id > 15000) OR day >= NULL ORDER BY day, id LIMIT 9",
                "UPDATE sales SET tags = tags || tags WHERE tenant = 0 AND code IN ('c20', 'c20001') RETURNING id, tags"
            })
    void readsFractionOfTable(String statement) {
        comparison.compare(statement);
        assertThat(comparison.getDifferences()).isEmpty();
        assertThat(comparison.getDatabase().getChargedRowCount())
                .isLessThan(statement.contains("NOT EXISTS") ? ROW_COUNT / 3 : ROW_COUNT / 15);
    }
}
