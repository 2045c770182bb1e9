package dev.ordo.release;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.VirtualCluster;
import dev.ordo.testkit.VirtualSession;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A routine with its own search path reports that path from cluster version 6 on. */
class RoutineSettingTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            5 | public
            6 | "Sales", pg_temp
            """)
    void currentSettingHasThePathOfTheRoutine(int clusterVersion, String expectedPath) {
        try (VirtualSession session = new VirtualSession(new VirtualCluster(1, clusterVersion), 1, "client")) {
            session.queryRows("""
                    SET search_path = public;
                    CREATE FUNCTION get_path() RETURNS text LANGUAGE sql SET search_path = "Sales", pg_temp
                    AS $$ SELECT current_setting('search_path') $$""");
            assertThat(session.queryRows("SELECT get_path() || '/' || current_setting('search_path')"))
                    .containsExactly(expectedPath + "/public");
        }
    }
}
