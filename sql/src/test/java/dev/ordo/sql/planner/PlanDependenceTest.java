package dev.ordo.sql.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.TestDatabase;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A subquery with ties or a float sum has several valid results. A statement must use only one of them. */
class PlanDependenceTest {
    private static final int GROUP_COUNT = 150;
    private static final int GROUP_SIZE = 3;

    /** Each has the columns grp and pick, and one row for each grp. The id in pick depends on the order of the input. */
    private static final List<String> PICKING_QUERIES = List.of(
            "SELECT grp, id AS pick FROM (SELECT *, row_number() OVER (PARTITION BY grp ORDER BY tie) n FROM items %s) r WHERE n = 1",
            "SELECT grp, id AS pick FROM (SELECT *, lag(id) OVER (PARTITION BY grp) p FROM items %s) r WHERE p IS NULL",
            "SELECT grp, id AS pick FROM (SELECT *, count(*) OVER (PARTITION BY grp ROWS 5 PRECEDING) n FROM items %s) r WHERE n = 1",
            "SELECT grp, (array_agg(id))[1] AS pick FROM items %s GROUP BY grp",
            "SELECT grp, grp * 3 + sum(amount)::int AS pick FROM items %s GROUP BY grp",
            "SELECT grp, grp * 3 + scale(min(scaled)) AS pick FROM items %s GROUP BY grp",
            "SELECT grp, grp * 3 + scale(scaled) AS pick FROM items %s GROUP BY grp, scaled",
            "SELECT DISTINCT ON (grp) grp, id AS pick FROM items %s ORDER BY grp, tie",
            "SELECT g.grp, p.id AS pick FROM groups g, LATERAL (SELECT id FROM (SELECT * FROM items %s) i WHERE i.grp = g.grp LIMIT 1) p",
            "SELECT grp, (ARRAY(SELECT id FROM (SELECT * FROM items %s) i WHERE i.grp = g.grp))[1] AS pick FROM groups g");

    /** Each returns one row for each grp, if it sees one result of the query in its placeholder. */
    private static final List<String> CONSUMERS = List.of(
            "SELECT grp FROM items WHERE (grp, id) IN (%s)",
            "SELECT grp FROM items i WHERE EXISTS (SELECT FROM (%s) s WHERE s.grp = i.grp AND s.pick = i.id)",
            "SELECT grp FROM items i WHERE EXISTS (SELECT FROM (%s) s WHERE s.grp = i.grp AND s.pick >= i.id AND s.pick <= i.id)",
            "SELECT grp FROM items i WHERE id = (SELECT pick FROM (%s) s WHERE s.grp = i.grp)",
            "SELECT i.grp FROM items i JOIN (%s) s ON s.grp = i.grp AND s.pick = i.id",
            "SELECT i.grp FROM items i, LATERAL (SELECT * FROM (%s) s WHERE s.grp >= i.grp AND s.grp < i.grp + 1) s WHERE s.pick = i.id",
            "SELECT s.grp FROM (VALUES (0, 0), (0, 1), (0, 2)) v (grp, id) FULL JOIN (%s) s ON s.grp = v.grp AND s.pick = v.id AND s.grp = 0 WHERE s.grp >= 0",
            "WITH s AS (%s) SELECT grp FROM (SELECT * FROM s WHERE grp >= 0 AND grp < 1000 UNION SELECT * FROM s) u",
            "WITH s AS (%s), t AS (SELECT * FROM items WHERE (grp, id) IN (TABLE s)) SELECT grp FROM (SELECT grp, id FROM t WHERE grp = 0 UNION SELECT grp, id FROM t) u");

    private final TestDatabase database = new TestDatabase();

    /** The three rows of a group tie, and each index has them in another order. The sum of their amounts is 0 or 1. */
    private void createItems(Random random) {
        database.executeScript("""
                CREATE TABLE groups (grp int PRIMARY KEY);
                CREATE TABLE items (id int PRIMARY KEY, grp int, tie int, flag int, x int, y int, amount float8, scaled numeric);
                CREATE INDEX ON items (grp, x);
                CREATE INDEX ON items (flag, y);""");
        for (int group = 0; group < GROUP_COUNT; group++) {
            List<Integer> xs = new ArrayList<>(List.of(2, 1, 0));
            List<Integer> ys = new ArrayList<>(List.of(1, 0, 2));
            if (group > 0) {
                Collections.shuffle(xs, random);
                Collections.shuffle(ys, random);
            }
            database.execute("INSERT INTO groups VALUES (" + group + ")");
            for (int index = 0; index < GROUP_SIZE; index++) {
                database.execute("INSERT INTO items VALUES (%d, %d, 0, 1, %d, %d, %s, %s)"
                        .formatted(
                                group * GROUP_SIZE + index,
                                group,
                                xs.get(index),
                                ys.get(index),
                                List.of("1", "1e16", "-1e16").get(index),
                                List.of("1", "1.0", "1.00").get(index)));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {Long.MAX_VALUE, 0})
    void generatedStatementsSeeOneResult(long replanningRowCount) {
        createItems(new Random(1));
        database.setReplanningRowCount(replanningRowCount);
        List<String> failures = new ArrayList<>();
        for (String query : PICKING_QUERIES) {
            for (String filter : List.of("", "WHERE flag = 1")) {
                for (String consumer : CONSUMERS) {
                    String statement = consumer.formatted(query.formatted(filter));
                    if (!database.query("SELECT count(*), count(DISTINCT grp) FROM (" + statement + ") result")
                            .equals(List.of(GROUP_COUNT + "|" + GROUP_COUNT))) {
                        failures.add(statement);
                    }
                }
            }
        }
        assertThat(failures).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(grp, id) IN (SELECT grp, id FROM (SELECT *, row_number() OVER (PARTITION BY grp ORDER BY tie) n FROM items) r WHERE n > 1)",
                "id <> (SELECT id FROM items WHERE grp = i.grp AND flag = 1 LIMIT 1)",
                "id <> (SELECT id FROM items WHERE grp = i.grp AND flag = 1 ORDER BY tie LIMIT 1)"
            })
    void deletingDuplicatesKeepsOneCopy(String condition) {
        createItems(new Random(2));
        database.execute("DELETE FROM items i WHERE " + condition);
        assertThat(database.query("SELECT count(*), count(DISTINCT grp) FROM items"))
                .containsExactly(GROUP_COUNT + "|" + GROUP_COUNT);
    }

    @Test
    void lookupOfOneGroupStillReadsOnlyItsRows() {
        createItems(new Random(3));
        String ranked = "(" + PICKING_QUERIES.getFirst().formatted("") + ") s";
        for (String statement : List.of(
                "SELECT * FROM groups g JOIN " + ranked + " USING (grp) WHERE g.grp = 7",
                "SELECT (SELECT pick FROM " + ranked + " WHERE s.grp = g.grp) FROM groups g WHERE grp = 7",
                "SELECT * FROM items WHERE id IN (SELECT pick FROM " + ranked + " WHERE grp = 7)",
                "SELECT * FROM items i WHERE EXISTS (SELECT FROM " + ranked + " WHERE grp = 7 AND pick = i.id)",
                "WITH c AS (SELECT * FROM " + ranked + ") SELECT * FROM c WHERE grp = 7")) {
            assertThat(database.query(statement)).hasSize(1);
            assertThat(database.getChargedRowCount()).as(statement).isLessThan(30);
        }
    }
}
