package dev.ordo.sql;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates a schema and random statements on it, whose results do not depend on the plan. */
final class StatementGenerator {
    private static final int TABLE_COUNT = 4;
    private static final List<String> INTEGER_COLUMNS = List.of("a", "b", "c");
    private static final String[] OPERATORS = {"=", "=", "=", "<", "<=", ">", ">=", "<>"};

    private record IndexedColumns(String table, List<String> columns) {}

    private final Random random;
    private final List<IndexedColumns> indexes = new ArrayList<>(List.of(new IndexedColumns("t0", List.of("id"))));
    private int aliasCount;
    private int lastId;

    StatementGenerator(long seed) {
        this.random = new Random(seed);
    }

    /** Returns the statements that create and fill the tables. Each has the columns id, a, b, c and s. */
    List<String> generateSchema() {
        List<String> statements = new ArrayList<>();
        for (int i = 0; i < TABLE_COUNT; i++) {
            String key = choose(
                    "", ", PRIMARY KEY (id)", ", PRIMARY KEY (a, id)", ", PRIMARY KEY (a, b, id)", ", UNIQUE (b, id)");
            statements.add("CREATE TABLE t%d (id int NOT NULL, a int NOT NULL, b bigint %s, c smallint, s text%s)"
                    .formatted(i, key.contains("a, b") ? "NOT NULL" : "", key));
            for (int j = random.nextInt(4); j > 0; j--) {
                List<String> columns = new ArrayList<>(List.of("a", "b", "c", "s", "(a + c)"));
                Collections.shuffle(columns, random);
                boolean isUnique = random.nextInt(4) == 0;
                List<String> keys = columns.subList(0, 1 + random.nextInt(3));
                indexes.add(new IndexedColumns("t" + i, keys));
                statements.add("CREATE %s INDEX ON t%d (%s%s) %s"
                        .formatted(
                                isUnique ? "UNIQUE" : "",
                                i,
                                keys.stream()
                                        .map(column -> column + generateDirection())
                                        .collect(Collectors.joining(", ")),
                                isUnique ? ", id" : "",
                                choose(
                                        "",
                                        "",
                                        "",
                                        "WHERE c IS NULL",
                                        "WHERE b > 2",
                                        "WHERE c IS NOT NULL",
                                        "WHERE a IN (1, 2) AND s <= 'b'")));
            }
            for (int j = random.nextInt(25); j > 0; j--) {
                statements.add(generateInsert("t" + i));
            }
        }
        return statements;
    }

    String generateModification() {
        String table = "t" + random.nextInt(TABLE_COUNT);
        List<String> scope = List.of(table);
        return switch (random.nextInt(9)) {
            case 0 ->
                "DELETE FROM %s WHERE a = %d AND %s RETURNING *"
                        .formatted(table, random.nextInt(6), generateCondition(scope, 2));
            case 1 ->
                "UPDATE %s SET a = (a + 1) %% 6, s = %s WHERE %s RETURNING *"
                        .formatted(table, generateText(), generateCondition(scope, 2));
            case 2 ->
                "UPDATE %s SET c = (%s) %% 6 WHERE %s"
                        .formatted(table, generateValue(scope, 2), generateCondition(scope, 1));
            case 3 ->
                "UPDATE %s SET b = coalesce((%s.b + 1) %% 6, 0) FROM t%d o WHERE o.a = %s.c AND %s"
                        .formatted(
                                table,
                                table,
                                random.nextInt(TABLE_COUNT),
                                table,
                                generateCondition(List.of(table, "o"), 1));
            case 4, 5 ->
                "UPDATE %s SET %s WHERE id %% 8 = %d"
                        .formatted(
                                table, choose("c = " + generateConstant(), "s = " + generateText()), random.nextInt(8));
            default -> generateInsert(table);
        };
    }

    private String generateInsert(String table) {
        return "INSERT INTO %s VALUES (%d, %d, %s, %s, %s)"
                .formatted(table, ++lastId, random.nextInt(6), generateConstant(), generateConstant(), generateText());
    }

    String generateQuery() {
        if (random.nextInt(2) == 0) {
            return random.nextInt(3) == 0 ? generateIndexOrderedQuery() : generateIndexScan();
        }
        String query = generateSelect(List.of(), 3);
        if (random.nextInt(8) == 0) {
            String alias = createAlias();
            return "WITH w AS (%s) SELECT count(*), sum(w.a), max(%s.s) FROM w JOIN w %s ON %s"
                    .formatted(query, alias, alias, generateCondition(List.of("w", alias), 1));
        }
        return query;
    }

    /** Returns a query whose conditions and order follow the columns of one index. */
    private String generateIndexScan() {
        IndexedColumns index = indexes.get(random.nextInt(indexes.size()));
        int equalityCount = random.nextInt(index.columns.size());
        StringBuilder body = new StringBuilder(
                " FROM " + index.table + " WHERE " + choose("true", "true", "c IS NULL", "b > 3", "c < 4"));
        for (int i = 0; i < equalityCount + random.nextInt(2); i++) {
            String column = index.columns.get(i);
            Supplier<String> value = () -> column.equals("s") ? generateText() : generateConstant();
            body.append(" AND ")
                    .append(column)
                    .append(
                            i < equalityCount
                                    ? choose(
                                            " = " + value.get(),
                                            " = " + value.get(),
                                            " IS NULL",
                                            " IN (" + value.get() + ", " + value.get() + ")")
                                    : " " + choose(OPERATORS) + " " + value.get());
        }
        if (random.nextBoolean()) {
            return "SELECT *" + body;
        }
        List<String> keys = index.columns.subList(random.nextInt(equalityCount + 1), equalityCount + 1);
        return "SELECT " + String.join(", ", keys) + body
                + keys.stream()
                        .map(key -> key + generateDirection())
                        .collect(Collectors.joining(", ", " ORDER BY ", ""))
                + choose("", " LIMIT 3");
    }

    /** Returns a query that selects only its few sort keys, so that an index often has its order. */
    private String generateIndexOrderedQuery() {
        List<String> aliases = new ArrayList<>();
        String from = generateFrom(List.of(), aliases, 1);
        List<String> columns = new ArrayList<>(List.of("id", "a", "b", "c", "s"));
        if (random.nextInt(3) > 0) {
            Collections.shuffle(columns, random);
        }
        List<String> keys = columns.stream()
                .limit(1 + random.nextInt(2))
                .map(column -> aliases.getFirst() + "." + column)
                .toList();
        String list = String.join(", ", keys);
        String body = " FROM " + from + " WHERE " + generateCondition(List.of(aliases.getFirst()), 0);
        String commonDirection = generateDirection();
        return choose(
                        "SELECT " + list + body,
                        "SELECT DISTINCT " + list + body,
                        "SELECT " + list + ", count(*)" + body + " GROUP BY " + list)
                + keys.stream()
                        .map(key -> key + (random.nextInt(4) == 0 ? generateDirection() : commonDirection))
                        .collect(Collectors.joining(", ", " ORDER BY ", ""))
                + choose("", " LIMIT 4");
    }

    /** Returns a query with the columns id, a, b, c and s that may refer to the aliases of outerScope. */
    private String generateSelect(List<String> outerScope, int depth) {
        if (depth > 1 && random.nextInt(10) == 0) {
            return "(%s) %s %s (%s)"
                    .formatted(
                            generateSelect(outerScope, depth - 1),
                            choose("UNION", "UNION", "INTERSECT", "EXCEPT"),
                            choose("", "ALL"),
                            generateSelect(outerScope, depth - 1));
        }
        List<String> aliases = new ArrayList<>();
        String from = generateFrom(outerScope, aliases, depth);
        List<String> scope =
                Stream.concat(aliases.stream(), outerScope.stream()).toList();
        List<String> conditions = new ArrayList<>(List.of("true"));
        for (int i = random.nextInt(4); i > 0; i--) {
            conditions.add(generateCondition(random.nextBoolean() ? aliases : scope, depth - 1));
        }
        if (!outerScope.isEmpty() && random.nextBoolean()) {
            conditions.add(generateColumn(aliases) + " = " + generateColumn(outerScope));
        }
        String body = " FROM " + from + " WHERE " + String.join(" AND ", conditions);
        String alias = choose(aliases);
        String select = switch (random.nextInt(14)) {
            case 0 ->
                "SELECT count(*) id, %s a, sum(%s.c) b, min(%s) c, max(%s.s) s%s GROUP BY 2%s"
                        .formatted(
                                generateColumn(aliases),
                                alias,
                                generateColumn(aliases),
                                alias,
                                body,
                                choose("", " HAVING count(*) > 1"));
            case 1 ->
                "SELECT 0 id, min(%1$s) a, max(%1$s) b, 1 c, 'a'::text s%2$s".formatted(generateColumn(aliases), body);
            case 2 ->
                "SELECT DISTINCT 1 id, %s a, %s b, 2 c, %s.s%s"
                        .formatted(generateColumn(aliases), generateValue(scope, 0), alias, body);
            case 3 ->
                "SELECT %1$s.id, rank() OVER (PARTITION BY %2$s ORDER BY %3$s) a, count(*) OVER (ORDER BY %3$s) b, %1$s.c, %1$s.s%4$s"
                        .formatted(alias, generateColumn(aliases), generateColumn(aliases), body);
            case 7 ->
                "SELECT %1$s.id, %1$s.a, count(*) b, min(%2$s) c, max(%1$s.s) s%3$s GROUP BY %4$s"
                        .formatted(alias, generateColumn(aliases), body, choose("1, 2", "2, 1"));
            case 8 -> "SELECT DISTINCT %s.*%s".formatted(alias, body);
            case 4, 5, 6 ->
                "SELECT %s.id, %s a, %s b, %s c, %s.s%s"
                        .formatted(
                                alias,
                                generateValue(scope, depth - 1),
                                generateValue(scope, 0),
                                generateColumn(scope),
                                choose(aliases),
                                body);
            default -> "SELECT %s.*%s".formatted(alias, body);
        };
        return random.nextInt(3) == 0 ? select + generateOrder() : select;
    }

    /** Orders by all columns, so that a limit selects the same rows everywhere. */
    private String generateOrder() {
        List<String> positions = new ArrayList<>(List.of("1", "2", "3", "4", "5"));
        Collections.shuffle(positions, random);
        if (random.nextBoolean()) {
            positions.remove("1");
            positions.add(random.nextInt(3), "1");
        }
        String commonDirection = choose("", " DESC");
        return positions.stream()
                        .map(position -> position + (random.nextInt(4) == 0 ? generateDirection() : commonDirection))
                        .collect(Collectors.joining(", ", " ORDER BY ", ""))
                + choose("", " LIMIT 1", " LIMIT 3", " LIMIT 4 OFFSET 2");
    }

    private String generateDirection() {
        return choose("", "", " DESC", " NULLS FIRST", " DESC NULLS LAST");
    }

    private String generateFrom(List<String> outerScope, List<String> aliases, int depth) {
        StringBuilder from = new StringBuilder(generateRelation(outerScope, aliases, depth));
        for (int i = random.nextInt(Math.max(depth, 1) + 1) - random.nextInt(2); i > 0; i--) {
            String type = choose("INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL");
            boolean isLateral = (type.equals("INNER") || type.equals("LEFT")) && random.nextInt(4) == 0;
            List<String> leftAliases = List.copyOf(aliases);
            String relation = generateRelation(isLateral ? leftAliases : List.of(), aliases, depth);
            from.append(" %s JOIN %s%s ON %s = %s"
                    .formatted(
                            type,
                            isLateral && relation.startsWith("(") ? "LATERAL " : "",
                            relation,
                            generateColumn(leftAliases),
                            generateColumn(List.of(aliases.getLast()))));
            if (random.nextInt(3) == 0) {
                from.append(" AND ").append(generateCondition(aliases, 1));
            }
        }
        return from.toString();
    }

    private String generateRelation(List<String> outerScope, List<String> aliases, int depth) {
        String relation = depth > 1 && random.nextInt(4) == 0
                ? "(" + generateSelect(outerScope, depth - 1) + ")"
                : "t" + random.nextInt(TABLE_COUNT);
        aliases.add(createAlias());
        return relation + " " + aliases.getLast();
    }

    private String createAlias() {
        return "r" + aliasCount++;
    }

    private String generateCondition(List<String> scope, int depth) {
        String column = generateColumn(scope);
        String alias = choose(scope);
        return switch (random.nextInt(depth > 0 ? 20 : 13)) {
            case 0, 1, 2, 3 -> column + " " + choose(OPERATORS) + " " + generateConstant();
            case 4 -> generateValue(scope, 0) + " " + choose(OPERATORS) + " " + column;
            case 5 -> column + choose(" IS NULL", " IS NOT NULL");
            case 6 ->
                "%s %s IN (%s, %s, %s)"
                        .formatted(
                                column,
                                choose("", "", "NOT"),
                                generateConstant(),
                                generateConstant(),
                                generateConstant());
            case 7 -> "%s BETWEEN %s AND %d".formatted(column, generateConstant(), 2 + random.nextInt(4));
            case 8 -> alias + ".s " + choose(OPERATORS) + " " + generateText();
            case 9 -> alias + ".s LIKE " + choose("'a%'", "'ab'", "'_b%'", "'b_'");
            case 10 ->
                "(%s, %s) %s (%s, %s)"
                        .formatted(
                                alias + "." + choose(INTEGER_COLUMNS),
                                alias + "." + choose("b", "c", "id"),
                                choose(OPERATORS),
                                generateConstant(),
                                generateConstant());
            case 11 -> "%1$s.a + %1$s.c %2$s %3$s".formatted(alias, choose(OPERATORS), generateConstant());
            case 12 ->
                random.nextInt(3) == 0
                        ? "((SELECT %s) IS NULL OR %s = %s)".formatted(generateConstant(), column, generateConstant())
                        : alias + ".id " + choose(OPERATORS) + " " + random.nextInt(lastId + 1);
            case 13, 14 ->
                "(%s OR %s)".formatted(generateCondition(scope, depth - 1), generateCondition(scope, depth - 1));
            case 15 ->
                "NOT (%s AND %s)".formatted(generateCondition(scope, depth - 1), generateCondition(scope, depth - 1));
            case 16, 17 -> "%s EXISTS (%s)".formatted(choose("", "", "NOT"), generateSelect(scope, depth));
            case 18 ->
                "%s %s (SELECT %s FROM (%s) q)"
                        .formatted(
                                column,
                                choose("IN", "IN", "IN", "NOT IN", "> ALL", "< ANY"),
                                choose(INTEGER_COLUMNS),
                                generateSelect(random.nextBoolean() ? scope : List.of(), depth));
            default ->
                "(%s.a, %s) %s (SELECT a, c FROM (%s) q)"
                        .formatted(
                                alias,
                                alias + "." + choose("b", "c"),
                                choose("IN", "IN", "NOT IN"),
                                generateSelect(List.of(), depth));
        };
    }

    private String generateValue(List<String> scope, int depth) {
        return switch (random.nextInt(depth > 0 ? 8 : 6)) {
            case 0 -> generateConstant();
            case 1 -> generateColumn(scope) + " + " + generateColumn(scope);
            case 2 -> "coalesce(" + generateColumn(scope) + ", 1)";
            case 3, 4, 5 -> generateColumn(scope);
            case 6 ->
                "CASE WHEN %s THEN 1 ELSE %s END".formatted(generateCondition(scope, depth - 1), generateColumn(scope));
            default ->
                "(SELECT %s FROM (%s) q)".formatted(choose("count(*)", "max(q.c)"), generateSelect(scope, depth));
        };
    }

    private String generateColumn(List<String> scope) {
        return choose(scope) + "." + choose(INTEGER_COLUMNS);
    }

    private String generateConstant() {
        return random.nextInt(8) == 0 ? "NULL::int" : Integer.toString(random.nextInt(6));
    }

    private String generateText() {
        return choose("'a'", "'ab'", "'b'", "'bb'", "''", "NULL");
    }

    private String choose(String... options) {
        return choose(List.of(options));
    }

    private String choose(List<String> options) {
        return options.get(random.nextInt(options.size()));
    }
}
