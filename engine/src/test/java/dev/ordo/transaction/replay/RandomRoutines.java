package dev.ordo.transaction.replay;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates a schema with constraints, triggers and routines, through which the values of a few contended rows flow. */
final class RandomRoutines {
    private static final int ROUTINE_COUNT = 10;
    private static final Pattern PLACEHOLDER = Pattern.compile("<([a-z]+)(?: ([\\w. ]+))?>");
    private static final String VARIABLES = "x y x y n r.a r.b";

    private static final List<String> TABLES = List.of(
            "CREATE TYPE grade AS ENUM ('low', 'high')",
            """
            CREATE TABLE hot (id int PRIMARY KEY, code int UNIQUE, a int NOT NULL, b int, bound int NOT NULL DEFAULT 230,
                price numeric(5,2) DEFAULT 2.5, note text DEFAULT 'a note that is longer than a digest', tags int[] DEFAULT '{}',
                doc jsonb DEFAULT '{"n": 0}')""",
            "CREATE TABLE totals (id int PRIMARY KEY, a bigint NOT NULL DEFAULT 0, b smallint DEFAULT 0)",
            "CREATE TABLE orders (k int, no int, a int, note text, PRIMARY KEY (k, no))",
            "CREATE TABLE lines (k int, no int, u bigint, a numeric, PRIMARY KEY (k, no, u))",
            "CREATE TABLE tickets (u bigint PRIMARY KEY, k int, a int, note varchar(5), doc jsonb)",
            "INSERT INTO hot (id, code, a, b) SELECT i, 100 + i, 190 + 5 * i, i FROM generate_series(1, 4) i",
            "INSERT INTO totals (id) VALUES (1), (2)",
            """
            CREATE FUNCTION take(k int, n int) RETURNS int LANGUAGE sql
                AS 'UPDATE hot SET a = a + n WHERE id = k RETURNING a'""",
            "CREATE FUNCTION peek(k int) RETURNS int STABLE LANGUAGE sql AS 'SELECT b FROM hot WHERE id = k'",
            """
            CREATE FUNCTION split(v int, OUT low int, OUT high bigint) STRICT LANGUAGE plpgsql
                AS 'BEGIN low = v % 10; high = v / 10; END'""",
            """
            CREATE FUNCTION list_values(k int) RETURNS TABLE (v int, w int) LANGUAGE plpgsql
                AS 'BEGIN RETURN QUERY SELECT a, b FROM hot WHERE id = k; END'""");

    /** A schema has each of these with some probability. */
    private static final List<String> FEATURES = List.of(
            "ALTER TABLE hot ADD CHECK (a <= bound + 40)",
            "ALTER TABLE hot ADD CHECK ((a + b) % 11 <> 1) NOT VALID",
            "ALTER TABLE hot ADD COLUMN free int GENERATED ALWAYS AS (bound - a) STORED",
            "ALTER TABLE hot ADD COLUMN extra int DEFAULT 7",
            "ALTER TABLE hot ADD COLUMN rank grade DEFAULT 'low'",
            "ALTER TABLE tickets ALTER a SET NOT NULL",
            "ALTER TABLE tickets ADD CHECK (a % 13 <> 0)",
            "ALTER TABLE tickets ADD UNIQUE (k, a) <deferral>",
            "ALTER TABLE tickets ADD FOREIGN KEY (k) REFERENCES hot ON DELETE SET NULL ON UPDATE CASCADE <deferral>",
            "ALTER TABLE lines ADD FOREIGN KEY (k, no) REFERENCES orders ON DELETE CASCADE <deferral>",
            "CREATE INDEX ON hot (a DESC)",
            "CREATE UNIQUE INDEX ON hot (b)",
            "CREATE INDEX ON hot ((a / 4))",
            "CREATE INDEX ON hot (code) WHERE a < bound",
            "CREATE INDEX ON orders (a)",
            "CREATE UNIQUE INDEX ON orders (note)",
            "CREATE INDEX ON tickets (note, a)",
            "<trigger BEFORE UPDATE ON hot> NEW.price = 3; RETURN NEW;",
            "<trigger BEFORE UPDATE ON hot> NEW.b = <int OLD.b NEW.a>; RETURN NEW;",
            "<trigger BEFORE UPDATE ON hot> IF <rare NEW.a> THEN RETURN NULL; ELSIF <rare OLD.b> THEN RETURN OLD; END IF; RETURN NEW;",
            "<trigger BEFORE UPDATE ON hot> IF NEW.a IS DISTINCT FROM OLD.a THEN NEW.note = 'v' || OLD.a; END IF; RETURN NEW;",
            "<trigger AFTER UPDATE ON hot> UPDATE totals SET a = a + NEW.a - OLD.a WHERE id = 1; RETURN NEW;",
            "<trigger AFTER UPDATE ON hot> INSERT INTO tickets (u, a, doc) VALUES (-NEW.id, 1, to_jsonb(NEW))"
                    + " ON CONFLICT (u) DO UPDATE SET doc = excluded.doc; RETURN NULL;",
            "<trigger BEFORE INSERT ON tickets> NEW.a = coalesce(NEW.a, 0) + peek(NEW.k); RETURN NEW;",
            "<trigger AFTER INSERT ON tickets> UPDATE totals SET a = a + coalesce(NEW.a, 1) WHERE id = 2; RETURN NULL;");

    /** Statements without a result. They use the row id k, the quantity n and the unique number u. */
    private static final List<String> MODIFICATIONS = List.of(
            "UPDATE hot SET a = a + n WHERE <row> AND a < bound",
            "UPDATE hot SET a = a + n WHERE <row> AND a < bound",
            "UPDATE hot SET a = a - 2 * n WHERE <row>",
            "UPDATE hot SET b = <int a b n> WHERE <row>",
            "UPDATE hot SET a = coalesce(<int a b n>, 0) % 300, b = a WHERE <row> AND <bool a b>",
            "UPDATE hot SET a = a + 1 WHERE id IN (k, 1)",
            "UPDATE hot SET price = price * 1.01 + a / 100.0, note = left(b || note, 20) WHERE <row>",
            "UPDATE hot SET bound = 225 + n, price = 2.5 WHERE <row>",
            "UPDATE hot SET tags = CASE WHEN cardinality(tags) > 3 THEN ARRAY[b] ELSE array_append(tags, a) END WHERE <row>",
            "UPDATE hot SET doc = jsonb_set(doc, '{n}', to_jsonb((doc->>'n')::int + n)) WHERE <row>",
            "UPDATE hot SET id = 11 - id WHERE code = 104 AND <rare a>",
            "UPDATE hot SET b = b + 1 WHERE id > 2 AND <rare a>",
            "UPDATE hot SET a = a + 1 WHERE id BETWEEN n AND k + 1 AND a < bound",
            "UPDATE totals SET a = a + take(k, 1) WHERE id > 1",
            "UPDATE tickets SET a = a + 1",
            "INSERT INTO tickets SELECT u + 500 + g, NULL, 1 FROM generate_series(1, 15) g WHERE peek(k) % 3 = 0",
            "UPDATE totals t SET a = t.a + h.a, b = h.b FROM hot h WHERE h.id = k AND t.id = n",
            "INSERT INTO totals VALUES (n, k) ON CONFLICT (id) DO UPDATE SET a = totals.a + excluded.a WHERE <bool totals.a>",
            "INSERT INTO tickets SELECT <unique>, id, <int a b>, b, jsonb_build_object('a', a) FROM hot WHERE <row>",
            "INSERT INTO tickets VALUES (<unique>, k, (SELECT <int a b> FROM hot WHERE <row>))",
            "INSERT INTO tickets VALUES (<unique>, k, take(k, n))",
            "WITH sale AS (UPDATE hot SET a = a + 1 WHERE <row> RETURNING *) INSERT INTO orders SELECT id, a, b, id || '-' || a FROM sale",
            "INSERT INTO orders SELECT id, a, 0 FROM hot WHERE <row> ON CONFLICT DO NOTHING",
            "INSERT INTO lines SELECT id, a, <unique>, price FROM hot WHERE <row>",
            "DELETE FROM totals WHERE id = 3 AND <bool a>");

    /** Queries of two integers. */
    private static final List<String> QUERIES = List.of(
            "SELECT <int a b>, <int a b> FROM hot WHERE <row>",
            "SELECT a, b FROM hot WHERE <row> FOR UPDATE",
            "SELECT bound, length(note) FROM hot WHERE <row>",
            "UPDATE hot SET a = a + n WHERE <row> RETURNING a, <int a b>",
            "UPDATE hot SET a = a + 1 WHERE <row> AND a < bound RETURNING bound, id",
            "SELECT sum(a)::int, count(DISTINCT b % 2)::int FROM hot WHERE id IN (k, 2)",
            "SELECT a, id FROM hot WHERE id IN (1, 2, 3) ORDER BY a % 5, id LIMIT 1",
            "SELECT a % 2, count(*)::int FROM hot WHERE id IN (1, 2) GROUP BY 1 ORDER BY 1",
            "SELECT h.a, o.a FROM hot h LEFT JOIN orders o ON o.k = h.id AND o.no = h.a WHERE h.id = n",
            "SELECT tags[1], (a = ANY (tags))::int FROM hot WHERE <row>",
            "SELECT max(no), sum(a)::int FROM orders o WHERE o.k = n",
            "WITH RECURSIVE t(v) AS (SELECT b FROM hot WHERE id IN (1, 2) UNION SELECT v / 2 FROM t) SELECT count(*)::int, n FROM t",
            "SELECT low, high::int FROM split(take(k, 1))",
            "SELECT * FROM list_values(k)",
            "SELECT min(bound - a), sum(b)::int FROM hot WHERE id >= n",
            "SELECT a::int, id FROM totals WHERE id >= n AND <bool a> ORDER BY id DESC LIMIT 1",
            "SELECT max(a), count(a)::int FROM tickets");

    private static final List<String> COMMANDS = List.of(
            "<modification>;",
            "<modification>;",
            "<modification>;",
            "<query> INTO x, y;",
            "<query> INTO x, y;",
            "x = take(k, n);",
            "x = take(k, 1); BEGIN y = 6 / (x % 2); EXCEPTION WHEN division_by_zero THEN <block> END;",
            "y = <int>;",
            "SELECT * INTO r FROM hot WHERE <row>;",
            "r.b = <int>;",
            "UPDATE hot SET a = a + 1 WHERE <row> RETURNING * INTO d; x = d.a;",
            "SELECT a INTO x FROM hot WHERE id = k; IF x < 235 THEN UPDATE hot SET a = x + n WHERE id = k; END IF;",
            "UPDATE hot SET b = <int> WHERE <row>;",
            "UPDATE totals SET b = <int> WHERE id = abs(<int>) % 3;",
            "m = <int> / 3.0; y = m;",
            "INSERT INTO tickets VALUES (<unique>, k, <int>, 's' || <int>);",
            "INSERT INTO tickets VALUES (u + 99, k, <int>) ON CONFLICT ON CONSTRAINT tickets_pkey DO UPDATE SET a = tickets.a + 1;",
            "x = take(k, 1); INSERT INTO orders VALUES (k, x, <int>, u); INSERT INTO lines VALUES (k, x, 1, y), (k, x, 2, m);",
            "INSERT INTO orders VALUES (k, take(1, 1), 1), (k, take(2, 1), 2);",
            "UPDATE orders o SET a = y WHERE o.k = n AND no = x;",
            "IF <bool> THEN <block> ELSE <block> END IF;",
            "IF NOT FOUND OR <rare> THEN RETURN -1; END IF;",
            "IF <rare> THEN RAISE 'refused %', x; END IF;",
            "IF <bool> THEN RAISE NOTICE 'value %', <int>; END IF;",
            "FOR i IN 1..coalesce(abs(<int>) % 3, 1) LOOP k = k % 3 + 1; u = u + 100; <block> END LOOP;",
            "FOR d IN SELECT a, b FROM hot WHERE id IN (k, 3) LOOP y = y + d.a; <block> END LOOP;",
            "BEGIN <block> IF <bool> THEN y = 1 / (x % 3); RAISE 'undo'; END IF;"
                    + " EXCEPTION WHEN OTHERS THEN y = y + length(SQLERRM); END;");

    private final Random random;
    private int nameCount;
    private int depth;

    RandomRoutines(Random random) {
        this.random = random;
    }

    List<String> drawSchema() {
        List<String> statements = new ArrayList<>(TABLES);
        for (String feature : FEATURES) {
            Matcher trigger = PLACEHOLDER.matcher(feature);
            if (random.nextInt(5) > 0) {
                continue;
            }
            if (!trigger.lookingAt()) {
                statements.add(expandTemplate(feature));
                continue;
            }
            String name = "trigger_" + nameCount++;
            statements.add("CREATE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s END $$"
                    .formatted(name, expandTemplate(feature.substring(trigger.end()))));
            statements.add(
                    "CREATE TRIGGER %s %s FOR EACH ROW EXECUTE FUNCTION %s()".formatted(name, trigger.group(2), name));
        }
        for (int index = 0; index < ROUTINE_COUNT; index++) {
            statements.add(expandTemplate("CREATE FUNCTION routine_" + index
                    + "(k int, n int, u bigint) RETURNS int LANGUAGE plpgsql AS $$"
                    + " DECLARE x int = 1; y int = 2; m numeric(4,1) NOT NULL = 0; r hot%ROWTYPE; d record;"
                    + " BEGIN r.a = 3; r.b = 4; PERFORM 1; <block> <block> RETURN <int>; END $$"));
        }
        return statements;
    }

    /** Returns a client's statement. */
    String drawStatement() {
        if (random.nextInt(25) == 0) {
            return drawElement(List.of(
                    "DELETE FROM orders",
                    "DELETE FROM lines",
                    "DELETE FROM tickets",
                    "UPDATE hot SET a = 205, b = id"));
        }
        String template = switch (random.nextInt(6)) {
            case 0 -> "<modification>";
            case 1 -> "<query>";
            default -> "SELECT routine_" + random.nextInt(ROUTINE_COUNT) + "(k, n, u)";
        };
        return expandTemplate(template)
                .replaceAll("(?<![.\\w'{])k\\b", String.valueOf(1 + random.nextInt(4)))
                .replaceAll("(?<![.\\w'{])n\\b", String.valueOf(1 + random.nextInt(3)))
                .replaceAll("\\bu\\b", String.valueOf(10_000L * ++nameCount));
    }

    private String expandTemplate(String template) {
        depth++;
        String text = PLACEHOLDER
                .matcher(template)
                .replaceAll(match -> Matcher.quoteReplacement(expandTemplate(
                        drawTemplate(match.group(1), match.group(2) == null ? VARIABLES : match.group(2)))));
        depth--;
        return text;
    }

    private String drawTemplate(String kind, String names) {
        Supplier<String> name = () -> drawElement(List.of(names.split(" ", -1)));
        String template = switch (kind) {
            case "deferral" -> drawElement(List.of("", "", "DEFERRABLE", "DEFERRABLE INITIALLY DEFERRED"));
            case "row" -> drawElement(List.of("id = k", "id = k", "id = 1", "code = 100 + k"));
            case "unique" -> "u + " + nameCount++ % 99;
            case "modification" -> drawElement(MODIFICATIONS);
            case "query" -> drawElement(QUERIES);
            case "block" ->
                Stream.generate(() -> depth > 2 ? "<modification>;" : drawElement(COMMANDS))
                        .limit(1 + random.nextInt(2))
                        .collect(Collectors.joining(" "));
            case "rare" -> name.get() + " % 7 = 0";
            case "bool" ->
                drawElement(List.of(
                        "@ > @",
                        "@ < 220",
                        "@ % 5 <> 0",
                        "@ IS NOT NULL",
                        "(@ > 3 OR @ = 2)",
                        "@ IS DISTINCT FROM @",
                        "@ BETWEEN 2 AND 225"));
            case "int" ->
                depth > 5 || random.nextBoolean()
                        ? name.get()
                        : drawElement(List.of(
                                "(@ + 1)",
                                "(@ - @)",
                                "(@ * 3 % 250)",
                                "(100 / (@ % 9))",
                                "(@ | 5)",
                                "nullif(@ % 6, 0)",
                                "coalesce(@, @, 0)",
                                "greatest(@, @, 2)",
                                "length(@::text)",
                                "(@ * 150)::smallint",
                                "array_position(ARRAY[0, 1, 2, 3], @::int % 5)",
                                "CASE WHEN @ > 210 THEN @ ELSE 4 END"));
            default -> throw new IllegalArgumentException("unknown placeholder kind=" + kind);
        };
        return template.replace("@", "<int " + names + ">");
    }

    private String drawElement(List<String> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
