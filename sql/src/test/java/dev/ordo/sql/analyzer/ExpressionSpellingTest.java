package dev.ordo.sql.analyzer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.sql.TestDatabase;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clauses that must repeat an expression may spell it differently. */
class ExpressionSpellingTest {
    private final TestDatabase database = new TestDatabase();

    @BeforeEach
    void createTable() {
        database.executeScript("""
                CREATE FUNCTION fold_case(t text) RETURNS text IMMUTABLE RETURN lower(t);
                CREATE TABLE users (email text, state text); INSERT INTO users VALUES ('A', 'new')""");
    }

    private List<String> insertDuplicate(String indexPredicate, String conflictPredicate) {
        database.execute("CREATE UNIQUE INDEX ON users (email) WHERE " + indexPredicate);
        return database.query("INSERT INTO users VALUES ('A', 'new') ON CONFLICT (email) WHERE " + conflictPredicate
                + " DO NOTHING RETURNING email");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            state <> ALL (ARRAY['x'::text, 'y'::text]) | state NOT IN ('x', 'y')
            state IN ('new', 'old')                    | state = 'old' OR state = 'new'
            NOT (state IS NULL)                        | state IS NOT NULL
            NOT (state = 'x')                          | state <> 'x'
            fold_case(state) = 'new'                   | fold_case(state) = 'new'
            """)
    void equivalentPredicateSelectsAPartialIndex(String indexPredicate, String conflictPredicate) {
        assertThat(insertDuplicate(indexPredicate, conflictPredicate)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            state NOT IN ('x', 'y') | state <> 'x'
            state IN ('new', 'old') | state IN ('new', 'x')
            NOT (state IS NULL)     | state IS NULL
            """)
    void weakerPredicateSelectsNoIndex(String indexPredicate, String conflictPredicate) {
        assertThatThrownBy(() -> insertDuplicate(indexPredicate, conflictPredicate))
                .hasMessageContaining("no unique or exclusion constraint");
    }

    @Test
    void callWithoutItsSchemaSelectsAnIndex() {
        database.execute("CREATE UNIQUE INDEX ON users (fold_case(email))");
        assertThat(database.query(
                        "INSERT INTO users VALUES ('a') ON CONFLICT (fold_case(email)) DO NOTHING RETURNING email"))
                .isEmpty();
    }

    @Test
    void distinctAggregateIsSortedByItsUnqualifiedArgument() {
        assertThat(database.query("SELECT array_agg(DISTINCT u.email ORDER BY email) FROM users u"))
                .containsExactly("{A}");
    }
}
