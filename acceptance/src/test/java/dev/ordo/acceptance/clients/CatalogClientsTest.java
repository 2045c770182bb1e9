package dev.ordo.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The programs that read pg_catalog most widely: psql's describe commands and pg_dump. */
class CatalogClientsTest extends SingleSiteFixture {
    @BeforeAll
    void createSchemas() throws Exception {
        for (String example : List.of("clinic", "ledger")) {
            runScript(Path.of("../examples", example, "schema.sql")
                    .toAbsolutePath()
                    .toString());
        }
        runPsql("""
                CREATE ROLE auditor;
                GRANT SELECT ON ledger.entries TO auditor;
                COMMENT ON TABLE clinic.doctors IS 'Staff';
                ALTER TABLE clinic.doctors ADD dropped int, ADD room int DEFAULT 7;
                ALTER TABLE clinic.doctors DROP dropped;
                CREATE VIEW clinic.all_violations AS SELECT * FROM ledger.violations;
                SELECT clinic.book('a@example.org', 1, '2030-01-07 08:00', 20)""");
    }

    private void runScript(String path) throws Exception {
        program.run("psql", "-X", "-v", "ON_ERROR_STOP=1", "-f", path);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            \\l+ => ordo | ordo | UTF8
            \\dn+ => clinic | ordo
            \\du => auditor | Cannot login
            \\dt+ clinic.* => clinic | doctors | table | ordo | permanent | heap | 50 bytes | Staff
            \\di clinic.* => clinic | patients_email | index | ordo | patients
            \\ds clinic.* => clinic | ticket_numbers | sequence
            \\dv ledger.* => ledger | violations | view
            \\dT+ clinic.* => booked +
            \\df+ clinic.* => cancel_earliest | bigint | patient_email text | func
            \\dp ledger.entries => auditor=r/ordo
            \\d clinic.patients => id | integer | | not null | generated always as identity
            \\d clinic.patients => "patients_email" UNIQUE, btree (lower(email))
            \\d clinic.patients => FOREIGN KEY (patient_id) REFERENCES clinic.patients(id) ON DELETE CASCADE
            \\d+ clinic.appointments => CHECK (starts_at < ends_at)
            \\d clinic.doctors_id_seq => Owned by: clinic.doctors.id
            \\d+ clinic.all_violations => SELECT violations.description FROM ledger.violations;
            \\sf clinic.cancel_earliest => RETURNS bigint LANGUAGE sql
            """)
    void describesObjects(String command, String expectedPart) throws Exception {
        assertThat(program.run("psql", "-X", "-c", command).replaceAll("\\s+", " "))
                .contains(expectedPart);
    }

    @Test
    void restoresItsOwnDump() throws Exception {
        String[] query = {
            "psql",
            "-X",
            "-c",
            "\\d clinic.*",
            "-c",
            "\\dp ledger.*",
            "-c",
            "TABLE clinic.doctors",
            "-c",
            "TABLE clinic.appointments",
            "-c",
            "TABLE ledger.entries"
        };
        String expected = program.run(query);

        program.run("pg_dump", "-f", "dump.sql");
        runPsql("DROP SCHEMA clinic, ledger CASCADE");
        runScript("dump.sql");

        assertThat(program.run(query)).isEqualTo(expected);
        assertThat(runPsql("SELECT ledger.transfer(gen_random_uuid(), 'bank', 'customer 1', 5)"))
                .isEqualTo("done");
    }
}
