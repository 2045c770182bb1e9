package dev.ordo.sql.analyzer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.ordo.sql.TestDatabase;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A parameter in the index predicate of ON CONFLICT. */
class ConflictPredicateTest {
    private static final String UPSERT =
            "INSERT INTO members VALUES (1, 'a', 'active') ON CONFLICT (%s) WHERE state = $1 DO NOTHING";

    private final TestDatabase database = new TestDatabase();

    @BeforeEach
    void createMembers() {
        database.executeScript(
                "CREATE TABLE members (id int PRIMARY KEY, name text, state text); CREATE UNIQUE INDEX ON members (name) WHERE state = 'active'");
    }

    private SqlState catchState(String key) {
        return catchThrowableOfType(SqlException.class, () -> database.execute(UPSERT.formatted(key), "active"))
                .state();
    }

    @Test
    void parameterIsUnsupportedOnlyIfAPartialIndexNeedsIt() {
        assertThat(catchState("name")).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
        assertThat(catchState("state")).isEqualTo(SqlState.INVALID_COLUMN_REFERENCE);
        assertThat(database.execute(UPSERT.formatted("id"), "active").tag()).isEqualTo("INSERT 0 1");
    }
}
