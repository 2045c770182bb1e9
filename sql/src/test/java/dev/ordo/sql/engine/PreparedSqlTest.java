package dev.ordo.sql.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.sql.PostgresServer;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.RowInserter;
import dev.ordo.sql.TestDatabase;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.type.Types;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PreparedSqlTest {
    private static final String SCHEMA =
            "CREATE TABLE t (id bigint PRIMARY KEY, n smallint, v varchar(5), c char(2), at timestamptz, tags text[], doc jsonb, price numeric(6, 2))";
    private static Connection postgres;

    private final TestDatabase database = new TestDatabase();

    @BeforeAll
    static void connect() throws Exception {
        postgres = PostgresServer.connectToNewDatabase();
        try (Statement statement = postgres.createStatement()) {
            statement.execute(SCHEMA);
        }
    }

    @AfterAll
    static void disconnect() throws SQLException {
        if (postgres != null) {
            postgres.close();
        }
    }

    @BeforeEach
    void createTable() {
        database.execute(SCHEMA);
    }

    private PreparedSql prepare(String text) {
        return database.getEngine().prepare(text, List.of(), database.getTransaction(), database);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT $1, $2::int, $3 || 'x', $4 + 1, $5 = $6, NOT $7",
                "SELECT * FROM t WHERE id = $1 AND n > $2 AND v = $3 AND c = $4 AND at < $5 AND price >= $6 LIMIT $7 OFFSET $8",
                "SELECT * FROM t WHERE id IN ($1, $2) AND n = ANY ($3) AND $4 = ANY (tags) AND v LIKE $5 AND doc @> $6 AND n BETWEEN $7 AND $8",
                "SELECT * FROM t WHERE (id, v) > ($1, $2) AND (id, n) IN (($3, $4)) AND $5 IN (SELECT at FROM t) AND v IN ($6, $7)",
                "SELECT coalesce($1, n), CASE WHEN $2 THEN $3 ELSE price END, lower($4), ARRAY[$5, id], nullif(id, $6), tags[$7], doc ->> $8 FROM t",
                "SELECT * FROM t WHERE $1::int IS NULL OR n = $1 OR at > now() - $2::interval",
                "SELECT id FROM t UNION SELECT $1",
                "SELECT * FROM (VALUES ($1, 1), (2.5, $2)) v, unnest($3::int[]), generate_series(1, $4)",
                "INSERT INTO t VALUES ($1, $2, $3, $4, $5, $6, $7, $8) ON CONFLICT (id) DO UPDATE SET n = t.n + $9",
                "INSERT INTO t (id, at) SELECT $1, $2 WHERE NOT EXISTS (SELECT FROM t WHERE id = $1)",
                "INSERT INTO t (id, v) VALUES ($1, $2), ($3, $4)",
                "UPDATE t SET price = price * $1, v = $2, at = at + $3 WHERE id = $4 RETURNING $5"
            })
    void infersParameterTypesAsPostgresDoes(String text) throws SQLException {
        try (Statement statement = postgres.createStatement()) {
            statement.execute("DEALLOCATE ALL; PREPARE p AS " + text);
            ResultSet expected =
                    statement.executeQuery("SELECT array_to_string(parameter_types, ', ') FROM pg_prepared_statements");
            assertThat(expected.next()).isTrue();
            assertThat(prepare(text).getParameterTypes().stream()
                            .map(type -> type.isSameAs(Types.BPCHAR) ? "character" : type.toString())
                            .collect(Collectors.joining(", ")))
                    .isEqualTo(expected.getString(1));
        }
    }

    @Test
    void repeatedPrepareReturnsTheCachedStatement() {
        assertThat(prepare("SELECT n FROM t")).isSameAs(prepare("SELECT n FROM t"));
    }

    @Test
    void statementIsPlannedAgainAfterSchemaChange() {
        PreparedSql insert = prepare("INSERT INTO t (id, n) VALUES (1, 5)");
        database.executeScript("CREATE INDEX ON t (n); ALTER TABLE t ADD extra int DEFAULT 9");
        insert.execute(new Object[0], database.getTransaction(), database).close();
        assertThat(database.query("SELECT id, extra FROM t WHERE n = 5")).containsExactly("1|9");
    }

    @Test
    void changedResultTypeIsRefused() {
        PreparedSql select = prepare("SELECT * FROM t");
        database.execute("ALTER TABLE t DROP COLUMN n");
        assertThatThrownBy(() -> select.execute(new Object[0], database.getTransaction(), database))
                .hasMessage("cached plan must not change result type");
    }

    @Test
    void cachedPlanIsNotUsedByAnotherRoleOrSearchPath() {
        PreparedSql select = prepare("SELECT count(*) FROM t");
        database.executeScript(
                "CREATE ROLE guest; CREATE SCHEMA other; CREATE TABLE other.t AS SELECT 1 AS id; SET search_path = other");
        assertThat(select.execute(new Object[0], database.getTransaction(), database)
                        .nextRow())
                .containsExactly(1L);
        database.executeScript("GRANT USAGE ON SCHEMA other TO guest; SET ROLE guest");
        assertThatThrownBy(() -> select.execute(new Object[0], database.getTransaction(), database))
                .hasMessageStartingWith("permission denied");
    }

    @Test
    void onlyStatementsThatCannotWriteAreReadOnly() {
        database.execute("CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1'");
        assertThat(Stream.of("SELECT * FROM t FOR UPDATE", "SELECT random()", "EXPLAIN DELETE FROM t"))
                .allMatch(text -> prepare(text).isReadOnly());
        assertThat(Stream.of(
                        "SELECT f()",
                        "SELECT pg_advisory_xact_lock(1)",
                        "WITH d AS (DELETE FROM t) SELECT 1",
                        "EXPLAIN ANALYZE DELETE FROM t"))
                .noneMatch(text -> prepare(text).isReadOnly());
    }

    @Test
    void inserterAppliesDefaultsModifiersAndForeignKeys() {
        database.execute(
                "CREATE TABLE node (id int PRIMARY KEY, parent int REFERENCES node, price numeric(3, 1), note text DEFAULT 'none')");
        RowInserter inserter = database.getEngine()
                .openInserter(
                        QualifiedName.of("node"),
                        List.of("price", "id", "parent"),
                        database.getTransaction(),
                        database);
        inserter.insertRow(new Object[] {new BigDecimal("1.26"), 1L, 2L});
        inserter.insertRow(new Object[] {null, 2L, null});
        inserter.finish();
        assertThat(database.query("SELECT * FROM node")).containsExactly("1|2|1.3|none", "2|null|null|none");
        inserter.insertRow(new Object[] {null, 3L, 9L});
        assertThatThrownBy(inserter::finish).hasMessageContaining("violates foreign key constraint");
    }
}
