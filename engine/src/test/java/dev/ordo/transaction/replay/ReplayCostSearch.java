package dev.ordo.transaction.replay;

import com.sun.management.ThreadMXBean;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.function.FunctionDefinition;
import dev.ordo.testkit.GeneratedCalls;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Searches for the statement whose replay takes longest. Each calls one function, cast or kind of statement in a loop
 * that is empty in its first execution. {@link #main} prints the worst times of the apply thread.
 */
final class ReplayCostSearch {
    record Measurement(String statement, int size, String outcome, long cpuNanos, long allocatedBytes) {}

    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    /** By type: an expression whose value grows with n, or is the integer k. */
    private static final Map<String, String> VALUES = new TreeMap<>(Map.ofEntries(
            Map.entry("bool", "true"),
            Map.entry("int2", "k % 32768"),
            Map.entry("int4", "k"),
            Map.entry("int8", "k"),
            Map.entry("float4", "1e-37"),
            Map.entry("float8", "1.1e-150"),
            Map.entry("oid", "n"),
            Map.entry("xid", "'1'"),
            Map.entry("numeric", "'7' || repeat('0', n / 10)"),
            Map.entry("text", "repeat('1', n)"),
            Map.entry("bpchar", "repeat(' ', n)"),
            Map.entry("name", "'UTF8'"),
            Map.entry("char", "'a'"),
            Map.entry("bytea", "repeat('a', n)"),
            Map.entry("date", "'200000-01-01'"),
            Map.entry("time", "'12:00'"),
            Map.entry("timestamp", "'200000-01-01'"),
            Map.entry("timestamptz", "'200000-01-01'"),
            Map.entry("interval", "'1 mon 1 day 1 us'"),
            Map.entry("uuid", "gen_random_uuid()"),
            Map.entry("seat_class", "'first'"),
            Map.entry("json", "(SELECT json_agg(i) FROM generate_series(1, n / 4) i)"),
            Map.entry("jsonb", "(SELECT jsonb_agg(i) FROM generate_series(1, n / 4) i)"),
            Map.entry("_text", "ARRAY(SELECT generate_series(1, n / 4))"),
            Map.entry("_int4", "ARRAY[k]")));

    /** The bodies of PL/pgSQL loops. */
    private static final List<String> STATEMENTS = List.of(
            "NULL;".repeat(2000),
            "EXECUTE 'SELECT ' || i;",
            "PERFORM recurse(i + 5000);",
            "PERFORM recurse(40);",
            "PERFORM scalar ->> 0, scalar #>> '{}', list ->> 0, list -> 'a' FROM exponents;",
            "PERFORM to_jsonb(list) FROM exponents;",
            "PERFORM json_build_array(list) FROM exponents;",
            "PERFORM list -> 9 FROM digits;",
            "UPDATE t__text SET value[v_int4] = 'a';",
            "UPDATE t_jsonb SET value[v_int4] = '1';",
            "PERFORM (repeat('7', 100000) || i)::json -> 0;",
            "PERFORM i + 1" + "0".repeat(50_000) + ";",
            "PERFORM (repeat('7', 40000) || i)::numeric;",
            "PERFORM round(v_numeric, -100000 - i);",
            "PERFORM round(v_numeric, 16000);",
            "PERFORM (repeat('1 ', 2000) || i)::interval;",
            "PERFORM (repeat('1 ', 20000) || i)::timestamp;",
            "PERFORM ('1e' || 100000 + i)::interval;",
            "PERFORM to_jsonb(v_float8), concat(v_float8, v_timestamptz);",
            "PERFORM v_timestamptz AT TIME ZONE 'Europe/Berlin';",
            IntStream.range(0, 12)
                    .mapToObj(" JOIN items t%d USING (id)"::formatted)
                    .collect(Collectors.joining("", "PERFORM FROM items", ";")),
            "PERFORM (SELECT count(*) FROM wide a NATURAL JOIN wide b);".repeat(100),
            "PERFORM c1 FROM wide;".repeat(500),
            "PERFORM " + "(".repeat(100) + "SELECT i" + ")".repeat(100) + ";",
            "PERFORM count(*) FROM pg_class;",
            "PERFORM 'now'::text::regproc;",
            "CREATE TABLE IF NOT EXISTS other (id int);",
            "TRUNCATE items;",
            "PERFORM sum(id) OVER (ROWS 500 PRECEDING) FROM items;",
            "PERFORM FROM items a, items b WHERE a.id < b.id ORDER BY a.id + b.id;",
            "PERFORM FROM items GROUP BY id % 7 INTERSECT SELECT;",
            "PERFORM (WITH RECURSIVE r AS (SELECT 1 UNION ALL SELECT 1 FROM r) SELECT count(*) FROM r);",
            "PERFORM DISTINCT v_numeric, v_jsonb FROM items;",
            "DELETE FROM items;",
            "INSERT INTO items VALUES (-i); DELETE FROM items WHERE id < 0;",
            "INSERT INTO items VALUES (1) ON CONFLICT (id) DO UPDATE SET body = v_text;",
            "UPDATE wide SET c1 = i;",
            "BEGIN INSERT INTO items VALUES (i % 2 * -i); EXCEPTION WHEN OTHERS THEN NULL; END;",
            "RAISE NOTICE '%', v_jsonb;",
            "v__text[i * 100] := 'a';",
            "v_jsonb[i * 100] := '1';",
            "PERFORM v__text::char(100000)[];",
            "PERFORM ('[' || repeat('1e131000,', 50) || i || ']')::jsonb;",
            "PERFORM ('{' || repeat('1e990,', 500) || i || '}')::numeric[];",
            "PERFORM format('%1000000s', i);",
            "PERFORM v_text ~ ('(1?){300}1{300}2' || i);",
            "PERFORM v_text ~* (repeat('[\\w]', 30) || i);",
            "PERFORM v_text ~* (repeat('\\D', 300) || i);",
            "PERFORM v_text ~* '^[a-zÀ-ỹ ]+$';",
            "PERFORM v_text ~ '(a{90})(?i){90}(?i){90}(?i){90}';",
            "PERFORM v_text LIKE '%' || left(v_text, length(v_text) / 2) || '2';",
            "PERFORM strpos(v_text, left(v_text, length(v_text) / 2) || '2');",
            "PERFORM " + "i + ".repeat(150) + "1 IN (" + "i - 1, ".repeat(1000) + "0);",
            "PERFORM concat(i + 1, i + 1.5, now());".repeat(700));

    private final VirtualCluster cluster = new VirtualCluster(1);
    private final TestClient client = cluster.connect(1);
    private final TestClient otherClient = cluster.connect(1);
    private final int size;

    /** Creates a cluster whose values have about size characters, and whose integers equal integer. */
    ReplayCostSearch(int size, int integer) {
        this.size = size;
        client.run("CREATE TYPE seat_class AS ENUM ('first')");
        client.run("CREATE TABLE probe (iteration_count int)");
        client.run("INSERT INTO probe VALUES (0)");
        client.run("CREATE TABLE items (id int PRIMARY KEY, body text)");
        client.run("INSERT INTO items SELECT generate_series(0, 2000)");
        client.run(IntStream.range(0, 500)
                .mapToObj("c%d int"::formatted)
                .collect(Collectors.joining(", ", "CREATE TABLE wide (", ")")));
        client.run("INSERT INTO wide VALUES (1)");
        client.run("CREATE TABLE exponents (scalar json, list json)");
        client.run("INSERT INTO exponents VALUES ('1e131000', '[1e131000]')");
        client.run("CREATE TABLE digits (list jsonb)");
        client.run("INSERT INTO digits VALUES ('[1e131000, 2e131000, 3e131000, 4e131000, 5e131000]')");
        client.run(
                "CREATE FUNCTION recurse(n int) RETURNS int LANGUAGE sql AS 'SELECT CASE WHEN n > 0 THEN recurse(n - 1) END'");
        VALUES.forEach((type, value) -> {
            client.run("CREATE TABLE t_%s (value \"%s\")".formatted(type, type));
            client.run("INSERT INTO t_%s SELECT (%s)::\"%s\" FROM (VALUES (%d, %d)) v(n, k)"
                    .formatted(type, value, type, size, integer));
        });
    }

    public static void main(String[] arguments) {
        List<Measurement> measurements = new ArrayList<>();
        // The first pass lets the JIT compile.
        listStatements().forEach(new ReplayCostSearch(8, 8)::measureReplay);
        for (int size : new int[] {8, 500, 4000, 30_000, 200_000}) {
            for (int integer :
                    size == 8 ? new int[] {size, 100_000, -100_000, 2_000_000_000, -2_000_000_000} : new int[] {size}) {
                ReplayCostSearch search = new ReplayCostSearch(size, integer);
                listStatements().forEach(statement -> measurements.add(search.measureReplay(statement)));
            }
        }
        System.out.println("statementCount=" + measurements.size());
        measurements.stream()
                .sorted(Comparator.comparingLong(Measurement::cpuNanos).reversed())
                .limit(40)
                .forEach(m -> System.out.printf(
                        "%5d ms %5d MB size=%-6d %.70s: %.50s%n",
                        m.cpuNanos / 1_000_000, m.allocatedBytes >> 20, m.size, m.statement, m.outcome));
    }

    static List<String> listStatements() {
        List<String> statements = new ArrayList<>();
        for (FunctionDefinition overload : GeneratedCalls.listOverloads()) {
            List<String> values = GeneratedCalls.listArgumentTypes(overload).stream()
                    .map(type -> type.equals("record")
                            ? "ROW(v_jsonb)"
                            : VALUES.containsKey(type) ? "v_" + type : "NULL::\"" + type + "\"")
                    .toList();
            statements.add(GeneratedCalls.formatQuery(overload, values).replaceFirst("SELECT", "PERFORM") + ";");
        }
        for (String source : VALUES.keySet()) {
            for (String target : List.of("text", "numeric", "float8", "jsonb", "interval")) {
                statements.add("v_%s := v_%s;".formatted(target, source));
            }
            statements.add("v_%s := v_%s::text;".formatted(source, source));
        }
        statements.addAll(STATEMENTS);
        return statements;
    }

    Measurement measureReplay(String statement) {
        List<String> types = VALUES.keySet().stream()
                .filter(type -> statement.matches(".*\\bv_" + type + "\\b.*"))
                .toList();
        client.executeHeld(
                "DO $$ DECLARE n int; %s BEGIN UPDATE probe SET iteration_count = -iteration_count RETURNING iteration_count INTO n; IF n > 0 THEN %s FOR i IN 1..n LOOP %s END LOOP; END IF; END $$"
                        .formatted(
                                types.stream()
                                        .map("v_%1$s \"%1$s\";"::formatted)
                                        .collect(Collectors.joining()),
                                types.stream()
                                        .map("v_%1$s := (SELECT value FROM t_%1$s);"::formatted)
                                        .collect(Collectors.joining()),
                                statement));
        otherClient.run("UPDATE probe SET iteration_count = -100000");
        long startNanos = THREADS.getCurrentThreadCpuTime();
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        SqlException error = TestClient.catchError(client::commit);
        Measurement measurement = new Measurement(
                statement,
                size,
                error.code() + " " + String.valueOf(error.detail()).replace("The transaction is aborted because ", ""),
                THREADS.getCurrentThreadCpuTime() - startNanos,
                THREADS.getCurrentThreadAllocatedBytes() - startBytes);
        otherClient.run("UPDATE probe SET iteration_count = 0");
        return measurement;
    }
}
