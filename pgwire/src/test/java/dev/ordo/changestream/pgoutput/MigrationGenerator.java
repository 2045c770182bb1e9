package dev.ordo.changestream.pgoutput;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Generates random DDL and DML on few names, so that names are often reused, and many statements fail. Each statement changes
 * rows in a defined order, and a table without a primary key has REPLICA IDENTITY FULL, as PostgreSQL demands.
 */
final class MigrationGenerator {
    static final List<String> TABLE_NAMES = List.of("seats", "fares", "scans", "holds");

    static final String SCHEMA = """
            CREATE TYPE grade AS ENUM ('1', '2', '3'); CREATE SEQUENCE tickets; CREATE TABLE progress (id int PRIMARY KEY);
            CREATE TABLE seats (id int PRIMARY KEY, a int, b text);
            CREATE TABLE fares (id int PRIMARY KEY, a grade, c numeric(6, 1));
            CREATE TABLE scans (id int, b int, c grade); ALTER TABLE scans REPLICA IDENTITY FULL""";

    private static final String INSERTION = "INSERT INTO $t (id, $c) VALUES ($id, '$v'), ($id, '$v')";

    private static final List<String> DML = List.of(
            INSERTION,
            INSERTION,
            "INSERT INTO $t (id, $c) SELECT $row, '$v' FROM $t LIMIT 1 ON CONFLICT (id) DO UPDATE SET $c = excluded.$c",
            "UPDATE $t SET $c = '$v' WHERE id = $row",
            "UPDATE $t SET $c = '$v' WHERE id = $row",
            "UPDATE $t SET id = $id WHERE id = $row",
            "DELETE FROM $t WHERE id = $row");

    private static final List<String> DDL = List.of(
            "TRUNCATE $t",
            "TRUNCATE $t, $u RESTART IDENTITY CASCADE",
            "SELECT setval('tickets', $v)",
            "CREATE TABLE $t (id int PRIMARY KEY, a $type, b $type)",
            "CREATE TABLE $t (id int PRIMARY KEY, b $type, c $type)",
            "CREATE TABLE $t AS SELECT * FROM $u ORDER BY id; ALTER TABLE $t REPLICA IDENTITY FULL",
            "DROP TABLE $t",
            "ALTER TABLE $t RENAME TO $u",
            "ALTER TABLE $t RENAME TO swapped; ALTER TABLE $u RENAME TO $t; ALTER TABLE swapped RENAME TO $u",
            "ALTER TABLE $t ADD $c $type",
            "ALTER TABLE $t ADD $c $type DEFAULT '$v'",
            "ALTER TABLE $t ADD doubled int GENERATED ALWAYS AS (id * 2) STORED",
            "ALTER TABLE $t DROP doubled",
            "ALTER TABLE $t DROP $c",
            "ALTER TABLE $t RENAME $c TO $d",
            "ALTER TABLE $t ALTER $c DROP DEFAULT",
            "ALTER TABLE $t ALTER $c DROP DEFAULT, ALTER $c TYPE $type USING $c::text::$type",
            "ALTER TABLE $t ALTER $c DROP DEFAULT, ALTER $c TYPE int USING length($c::text)",
            "ALTER TABLE $t ALTER id TYPE bigint USING -id",
            "ALTER TABLE $t ALTER id TYPE numeric",
            "ALTER TABLE $t REPLICA IDENTITY FULL",
            "ALTER TABLE $t DROP CONSTRAINT $t_pkey, REPLICA IDENTITY FULL",
            "ALTER TABLE $t ADD PRIMARY KEY (id), REPLICA IDENTITY DEFAULT",
            "CREATE INDEX ON $t ($c)",
            "ALTER TYPE grade RENAME VALUE '$v' TO '$v'");

    private static final List<String> PUBLICATION_DDL = List.of(
            "ALTER PUBLICATION listed ADD TABLE $t",
            "ALTER PUBLICATION listed ADD TABLE $t",
            "ALTER PUBLICATION listed DROP TABLE $t",
            "ALTER PUBLICATION listed SET (publish = 'insert, truncate')",
            "ALTER PUBLICATION listed SET (publish = 'insert, update')",
            "ALTER PUBLICATION listed SET (publish = 'insert, update, delete, truncate')");

    private static final List<String> COLUMN_NAMES = List.of("a", "b", "c");
    private static final List<String> TYPES = List.of("int", "bigint", "text", "varchar(9)", "numeric(6, 1)", "grade");
    private static final Pattern PLACEHOLDER = Pattern.compile("\\$([a-z]+)");

    private final SplittableRandom random;
    private final List<String> ddl = new ArrayList<>(DDL);
    private int lastId;

    /** With altersPublication, it also alters the publication {@code listed}. */
    MigrationGenerator(SplittableRandom random, boolean altersPublication) {
        this.random = random;
        if (altersPublication) {
            ddl.addAll(PUBLICATION_DDL);
        }
    }

    /** Returns the seeds of a test. The properties {@code ordo.firstSeed} and {@code ordo.seedCount} select others. */
    static LongStream listSeeds(int defaultCount) {
        long firstSeed = Long.getLong("ordo.firstSeed", 1);
        return LongStream.range(firstSeed, firstSeed + Integer.getInteger("ordo.seedCount", defaultCount));
    }

    static boolean isSchemaChange(String statement) {
        return statement.matches("(CREATE|ALTER|DROP) .*");
    }

    /** Returns the statements of one transaction, most of which concern one table. */
    List<String> generateTransaction() {
        String mainTable = selectElement(TABLE_NAMES);
        return Stream.generate(() -> generateStatement(random.nextInt(3) > 0 ? mainTable : selectElement(TABLE_NAMES)))
                .limit(random.nextInt(1, 12))
                .toList();
    }

    private String generateStatement(String tableName) {
        Map<String, String> names = Map.of(
                "t",
                tableName,
                "u",
                selectElement(TABLE_NAMES),
                "c",
                selectElement(COLUMN_NAMES),
                "d",
                selectElement(COLUMN_NAMES),
                "type",
                selectElement(TYPES));
        return PLACEHOLDER
                .matcher(selectElement(random.nextBoolean() ? DML : ddl))
                .replaceAll(match -> switch (match.group(1)) {
                    case "id" -> String.valueOf(++lastId);
                    case "v" -> String.valueOf(random.nextInt(1, 5));
                    case "row" -> "(SELECT %s(id) FROM %s)".formatted(random.nextBoolean() ? "min" : "max", tableName);
                    default -> names.get(match.group(1));
                });
    }

    private String selectElement(List<String> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
