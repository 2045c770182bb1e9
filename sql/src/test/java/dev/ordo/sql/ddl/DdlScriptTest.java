package dev.ordo.sql.ddl;

import com.google.common.io.Resources;
import dev.ordo.sql.TestDatabase;
import dev.ordo.sql.error.SqlException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs scripts in which each line is a statement, followed by its expected result as comments. */
class DdlScriptTest {
    private static final String RESULT_PREFIX = "-- ";

    @ParameterizedTest
    @ValueSource(strings = {"tables.sql", "objects.sql", "privileges.sql", "system_catalogs.sql"})
    void matchesPostgres(String fileName) throws IOException {
        List<String> lines = Resources.readLines(Resources.getResource(getClass(), fileName), StandardCharsets.UTF_8);
        TestDatabase database = new TestDatabase();
        SoftAssertions assertions = new SoftAssertions();
        for (int index = 0; index < lines.size(); index++) {
            String statement = lines.get(index);
            if (!statement.startsWith(RESULT_PREFIX)) {
                List<String> expected = lines.stream()
                        .skip(index + 1)
                        .takeWhile(line -> line.startsWith(RESULT_PREFIX))
                        .map(line -> line.substring(RESULT_PREFIX.length()))
                        .toList();
                String location = fileName + ":" + (index + 1) + " " + statement;
                try {
                    assertions
                            .assertThat(database.query(statement))
                            .as("%s", location)
                            .isEqualTo(expected);
                } catch (SqlException e) {
                    assertions
                            .assertThat(List.of("ERROR " + e.code()))
                            .as("%s %s", location, e.getMessage())
                            .isEqualTo(expected);
                }
            }
        }
        assertions.assertAll();
    }
}
