package dev.ordo.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** psql, pgbench, psycopg and node-postgres, all unmodified. */
class CommandLineClientsTest extends SingleSiteFixture {
    @Test
    void psqlDescribesTablesAndCopiesFiles() throws Exception {
        runPsql("CREATE TABLE stations (id int PRIMARY KEY, name text NOT NULL UNIQUE)");
        Files.writeString(cluster.getDirectory().resolve("stations.csv"), "id,name\r\n1,Zürich\r\n2,\"Wien, Hbf\"\r\n");
        assertThat(runPsql("\\copy stations FROM stations.csv CSV HEADER")).isEqualTo("COPY 2");
        assertThat(runPsql("\\copy stations TO stdout")).isEqualTo("1\tZürich\n2\tWien, Hbf");
        assertThat(runPsql("\\dt")).contains("public|stations|table|ordo");
        assertThat(runPsql("\\di")).contains("public|stations_pkey|index|ordo|stations");
        assertThat(program.run("psql", "-X", "-c", "\\d stations"))
                .contains("\"stations_name_key\" UNIQUE CONSTRAINT, btree (name)");
        assertThat(program.attempt("psql", "-X", "-c", "SELECT 1; SELECT nmae FROM stations")
                        .output())
                .contains("LINE 1: SELECT 1; SELECT nmae FROM stations\n" + " ".repeat(25) + "^");
    }

    @Test
    void pgbenchRunsItsScriptsInEveryModeAndTheBalancesAgree() throws Exception {
        program.run("pgbench", "--initialize", "--quiet");
        runPgbenchInEveryMode("tpcb-like");
        assertThat(runPsql("""
                        SELECT count(*), sum(delta) = (SELECT sum(abalance) FROM pgbench_accounts),
                               sum(delta) = (SELECT sum(tbalance) FROM pgbench_tellers),
                               sum(delta) = (SELECT sum(bbalance) FROM pgbench_branches)
                        FROM pgbench_history""")).isEqualTo("180|t|t|t");
        runPgbenchInEveryMode("simple-update");
        runPgbenchInEveryMode("select-only");
        assertThat(runPsql("SELECT count(*) FROM pgbench_history")).isEqualTo("360");
    }

    private void runPgbenchInEveryMode(String script) throws Exception {
        for (String mode : new String[] {"simple", "extended", "prepared"}) {
            assertThat(program.run(
                            "pgbench", "-n", "-b", script, "-M", mode, "-c", "3", "-t", "20", "--max-tries=1000"))
                    .contains("number of transactions actually processed: 60/60");
        }
    }

    @Test
    void psycopgPassesItsChecks() throws Exception {
        program.assumeInstalled("/usr/bin/python3 -c 'import psycopg'");
        assertThat(program.run("/usr/bin/python3", getResourcePath("psycopg_test.py")))
                .endsWith("OK\n");
    }

    @Test
    void nodePostgresPassesItsChecks() throws Exception {
        program.run(
                "npm", "install", "--prefix", ".", "--no-audit", "--ignore-scripts", "pg@8.23.1", "pg-cursor@2.22.1");
        assertThat(program.run("node", getResourcePath("node_postgres_test.js")))
                .contains("passed");
    }
}
