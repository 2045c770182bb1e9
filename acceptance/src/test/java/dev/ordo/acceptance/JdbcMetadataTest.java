package dev.ordo.acceptance;

import static dev.ordo.acceptance.Jdbc.execute;
import static dev.ordo.acceptance.Jdbc.readColumns;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.Statement;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** pgjdbc's DatabaseMetaData, which ORMs and migration tools rely on. */
class JdbcMetadataTest {
    private static TestCluster cluster;
    private static Connection connection;
    private static DatabaseMetaData metadata;

    @BeforeAll
    static void createSchema() throws Exception {
        cluster = TestCluster.start(1);
        connection = cluster.connect(1);
        try (Statement statement = connection.createStatement()) {
            statement.execute(Files.readString(Path.of("../examples/clinic/schema.sql")));
        }
        execute(connection, "COMMENT ON TABLE clinic.doctors IS 'Staff'");
        metadata = connection.getMetaData();
    }

    @AfterAll
    static void stopCluster() throws Exception {
        connection.close();
        cluster.close();
    }

    @Test
    void listsSchemasAndTables() throws Exception {
        assertThat(readColumns(metadata.getCatalogs(), "TABLE_CAT")).containsExactly("ordo");
        assertThat(readColumns(metadata.getSchemas(), "TABLE_SCHEM"))
                .containsExactly("clinic", "information_schema", "pg_catalog", "public");
        assertThat(readColumns(
                        metadata.getTables(null, "clinic", "%", new String[] {"TABLE", "VIEW"}),
                        "TABLE_NAME",
                        "TABLE_TYPE",
                        "REMARKS"))
                .containsExactly(
                        "appointments TABLE null",
                        "doctors TABLE Staff",
                        "patients TABLE null",
                        "violations VIEW null");
        assertThat(readColumns(metadata.getTablePrivileges(null, "clinic", "doctors"), "GRANTEE", "PRIVILEGE"))
                .contains("ordo SELECT");
    }

    @Test
    void listsColumns() throws Exception {
        assertThat(readColumns(
                        metadata.getColumns(null, "clinic", "doctors", "%"),
                        "COLUMN_NAME",
                        "TYPE_NAME",
                        "COLUMN_SIZE",
                        "IS_NULLABLE",
                        "IS_AUTOINCREMENT"))
                .containsExactly("id smallserial 5 NO YES", "name varchar 80 NO NO");
        assertThat(readColumns(
                        metadata.getColumns(null, "clinic", "appointments", "status"), "TYPE_NAME", "COLUMN_DEF"))
                .containsExactly("\"clinic\".\"appointment_status\" 'booked'::clinic.appointment_status");
        try (Statement statement = connection.createStatement();
                var rows = statement.executeQuery("SELECT id FROM clinic.patients")) {
            assertThat(rows.getMetaData().isAutoIncrement(1)).isTrue();
            assertThat(rows.getMetaData().getTableName(1)).isEqualTo("patients");
        }
    }

    @Test
    void listsKeysAndIndexes() throws Exception {
        assertThat(readColumns(
                        metadata.getPrimaryKeys(null, "clinic", "appointments"), "PK_NAME", "COLUMN_NAME", "KEY_SEQ"))
                .containsExactly("appointments_pkey ticket 1");
        assertThat(readColumns(metadata.getBestRowIdentifier(null, "clinic", "doctors", 0, false), "COLUMN_NAME"))
                .containsExactly("id");
        assertThat(readColumns(
                        metadata.getImportedKeys(null, "clinic", "appointments"),
                        "FKCOLUMN_NAME",
                        "PKTABLE_NAME",
                        "DELETE_RULE"))
                .containsExactly("doctor_id doctors 3", "patient_id patients 0");
        assertThat(readColumns(metadata.getExportedKeys(null, "clinic", "doctors"), "FK_NAME"))
                .containsExactly("appointments_doctor_id_fkey");
        assertThat(readColumns(
                        metadata.getIndexInfo(null, "clinic", "patients", false, true),
                        "INDEX_NAME",
                        "COLUMN_NAME",
                        "ASC_OR_DESC"))
                .containsExactly("patients_email lower(email) A", "patients_pkey id A");
    }

    @Test
    void listsFunctionsAndTypes() throws Exception {
        assertThat(readColumns(metadata.getFunctions(null, "clinic", "%"), "FUNCTION_NAME"))
                .containsExactly("book", "cancel_earliest");
        assertThat(readColumns(
                        metadata.getFunctionColumns(null, "clinic", "cancel_earliest", "%"),
                        "COLUMN_NAME",
                        "TYPE_NAME"))
                .containsExactly("returnValue int8", "patient_email text");
        assertThat(readColumns(metadata.getProcedures(null, "clinic", "%"), "PROCEDURE_NAME"))
                .isEmpty();
        assertThat(readColumns(metadata.getUDTs(null, "clinic", "%", null), "TYPE_NAME"))
                .isEmpty();
        assertThat(readColumns(metadata.getTypeInfo(), "TYPE_NAME", "DATA_TYPE"))
                .contains("int4 4", "_int4 2003");
        assertThat(metadata.getSQLKeywords()).contains("ilike");
        assertThat(metadata.getMaxColumnsInIndex()).isEqualTo(32);
        assertThat(metadata.getMaxTableNameLength()).isEqualTo(63);
        assertThat(metadata.getDefaultTransactionIsolation()).isEqualTo(Connection.TRANSACTION_SERIALIZABLE);
    }
}
