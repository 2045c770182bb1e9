package dev.ordo.pgwire.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Only a restore may give a generated column a value that its expression does not. */
class GeneratedValuesTest extends ServerFixture {
    private static final String INSERT = "INSERT INTO public.orders VALUES (10, 999)";
    private static final String COPY = "COPY public.orders (price, total) FROM stdin";

    private void createOrders() throws IOException {
        client.queryRows("CREATE TABLE orders (price int, total int GENERATED ALWAYS AS (price * 2) STORED)");
        client.queryRows("SET search_path = ''");
    }

    @Test
    void emptySearchPathAloneIsNoRestore() throws IOException {
        createOrders();
        assertThat(client.query(INSERT)).contains("E:428C9");
        assertThat(client.query(COPY)).contains("E:42P10");
    }

    @Test
    void dataOnlyDumpIsRestoredIntoANewTable() throws IOException {
        createOrders();
        client.queryRows("SET check_function_bodies = false");
        client.queryRows(INSERT);
        assertThat(client.add('Q', COPY).copyData("1\t7\n").add('c').readUntilReady())
                .contains("C:COPY 1");
        assertThat(client.queryRows("SELECT total FROM public.orders ORDER BY 1"))
                .containsExactly("7", "999");
        client.queryRows("RESET check_function_bodies");
        assertThat(client.query(INSERT)).contains("E:428C9");
    }

    @Test
    void dumpHidesAnExpressionInAllPartitionsOrInNone() throws IOException {
        client.queryRows("""
                CREATE TABLE sales (net numeric, gross numeric(10, 2) GENERATED ALWAYS AS (net * 1.19) STORED) PARTITION BY LIST (net);
                CREATE TABLE sales_1 PARTITION OF sales FOR VALUES IN (1.01);
                CREATE TABLE sales_2 PARTITION OF sales DEFAULT;
                INSERT INTO sales VALUES (1.01), (100);
                ALTER TABLE sales ALTER gross TYPE numeric(12, 4)""");
        assertThat(client.query("ALTER TABLE sales_1 ALTER gross SET EXPRESSION AS (net) NOT VALID"))
                .contains("E:42P16");
        client.queryRows("SET synchronize_seqscans TO off; BEGIN READ ONLY");
        assertThat(client.queryRows("SELECT count(*) FROM pg_attribute WHERE attname = 'gross' AND attgenerated = ''"))
                .containsExactly("3");
        assertThat(client.queryRows("SELECT pg_get_triggerdef(oid) FROM pg_trigger"))
                .anyMatch(definition -> definition.startsWith("ALTER TABLE sales ALTER COLUMN gross SET EXPRESSION"));
    }

    @Test
    void columnOfAPartitionKeyCannotBecomeGenerated() throws IOException {
        client.queryRows("""
                CREATE TABLE sales (id int, region int, day int, total int) PARTITION BY LIST (region);
                CREATE TABLE sales_1 PARTITION OF sales FOR VALUES IN (1) PARTITION BY RANGE ((day + 1));
                CREATE TABLE sales_1_all PARTITION OF sales_1 DEFAULT""");
        String statement = "ALTER TABLE sales ALTER %s SET EXPRESSION AS (id + 1) NOT VALID";
        assertThat(client.query(statement.formatted("region"))).contains("E:42P17");
        assertThat(client.query(statement.formatted("day"))).contains("E:42P17");
        client.queryRows(statement.formatted("total"));
        assertThat(client.queryRows("INSERT INTO sales VALUES (5, 1, 2) RETURNING total"))
                .containsExactly("6");
    }
}
