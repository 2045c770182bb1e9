package dev.ordo.sql.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.sql.TestDatabase;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The values that a query holds reserve the pages that the heap gives them. */
class PaddedValueTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "WITH held AS MATERIALIZED (TABLE documents) SELECT count(b.body) FROM held a JOIN held b USING (id)",
                "SELECT count(*) FROM documents a JOIN documents b USING (body)",
                "SELECT count(body) FROM (SELECT body FROM documents ORDER BY body LIMIT 100) sorted"
            })
    void queryReservesThePaddingOfItsRows(String query) {
        TestDatabase database = new TestDatabase();
        database.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)");
        database.execute("INSERT INTO documents SELECT n, n || repeat('x', 270000) FROM generate_series(1, 40) n");
        long initialLimitBytes = 100L << 20;
        database.setMemoryLimit(initialLimitBytes);
        assertThat(database.query(query)).containsExactly("40");
        long unpaddedBytes = initialLimitBytes - database.getAvailableMemoryBytes();

        database.setMemoryLimit(unpaddedBytes + (2 << 20));
        database.setPageBytes(512 << 10);

        assertThatThrownBy(() -> database.query(query)).hasMessageContaining("exceed the memory limit");
    }
}
