package dev.ordo.acceptance.serial.features;

import static dev.ordo.acceptance.serial.features.Statement.Kind.COMMAND;

import java.util.List;
import java.util.regex.Pattern;

/**
 * Random PL/pgSQL functions on the tables of {@link Checkouts}. Values from hot rows reach keys, branches, loop bounds,
 * handlers and results, so a replay that omits a dependent statement gives another result than PostgreSQL.
 */
final class GeneratedRoutines implements Feature {
    private static final int ROUTINE_COUNT = 12;
    private static final int MAX_DEPTH = 2;
    private static final Pattern PLACEHOLDER = Pattern.compile("<([a-z]+)>");

    private static final List<String> SIMPLE_STATEMENTS = List.of(
            "UPDATE stock SET sold = sold + amount WHERE id = item AND sold + amount <= capacity;",
            "UPDATE stock SET sold = sold + 1 WHERE id = <item> AND sold < capacity RETURNING <column> INTO <variable>;",
            "UPDATE stock SET sold = sold + amount WHERE id = <item>;",
            "UPDATE stock SET sold = sold - amount WHERE id = <item> AND sold >= amount RETURNING sold, price INTO a, b;",
            "UPDATE stock SET sold = coalesce(<value>, 0) % 30 WHERE id = <item>;",
            "UPDATE stock SET revision = revision + 1 WHERE sold % 2 = 0; GET DIAGNOSTICS <variable> = ROW_COUNT;",
            "SELECT <column> INTO <variable> FROM stock WHERE id = <item>;",
            "SELECT <column> INTO <variable> FROM stock WHERE id = <item> FOR UPDATE;",
            "SELECT id INTO <variable> FROM stock WHERE sold < 20 ORDER BY sold, id LIMIT 1;",
            "SELECT sum(sold) INTO <variable> FROM stock;",
            "SELECT sold, price INTO entry FROM stock WHERE id = <item>; <variable> := entry.price; list[2] := entry.sold;",
            "PERFORM 1 FROM stock WHERE id = <item> AND sold % 3 > 0;",
            "SELECT points INTO <variable> FROM customers WHERE id = <buyer>;",
            "UPDATE customers SET points = (points + coalesce(<value>, 1)) % 1000 WHERE id = <buyer>;",
            "INSERT INTO customers VALUES (<buyer>, 1) ON CONFLICT (id) DO UPDATE SET points = customers.points + 1 RETURNING points INTO <variable>;",
            "INSERT INTO orders VALUES (marker, <buyer>, <value>) ON CONFLICT (id) DO UPDATE SET total = orders.total + 1;",
            "INSERT INTO order_lines SELECT id, <item>, <value> FROM orders WHERE id = marker ON CONFLICT DO NOTHING;",
            "UPDATE orders SET total = <value> WHERE id = marker;",
            "SELECT total % 1000 INTO <variable> FROM orders WHERE id = marker;",
            "SELECT sum(quantity) % 1000 INTO <variable> FROM order_lines WHERE order_id = marker;",
            "DELETE FROM orders WHERE id = marker AND <condition>;",
            "INSERT INTO audit VALUES (marker, <value>);",
            "<variable> := <value>;",
            "RAISE NOTICE 'value=%', <value>;",
            "<variable> := take_stock(<item>, amount);",
            "list[1 + coalesce(<variable>, 0) % 2] := <value>;");

    private static final List<String> COMPOUND_STATEMENTS = List.of(
            "IF <condition> THEN <block> END IF;",
            "IF <condition> THEN <block> ELSE <block> END IF;",
            "CASE <variable> % 3 WHEN 0 THEN <block> WHEN 1 THEN <block> ELSE NULL; END CASE;",
            "IF <condition> THEN <return> END IF;",
            "IF <variable> % 7 = 3 THEN RAISE EXCEPTION 'refused'; END IF;",
            "FOR step IN 1..coalesce(<value>, 0) % 3 LOOP <block> END LOOP;",
            "FOR entry IN SELECT sold, price FROM stock ORDER BY id LOOP <variable> := entry.sold; EXIT WHEN <condition>; <block> END LOOP;",
            "FOREACH c IN ARRAY list LOOP CONTINUE WHEN <condition>; <block> END LOOP;",
            "BEGIN <block> UPDATE stock SET sold = sold + 15 WHERE id = <item>; EXCEPTION WHEN check_violation THEN <block> END;",
            "BEGIN <block> IF <condition> THEN RAISE EXCEPTION 'undone'; END IF; EXCEPTION WHEN raise_exception OR foreign_key_violation THEN <block> END;",
            "BEGIN <block> PERFORM 1 / (<variable> % 3); EXCEPTION WHEN division_by_zero THEN <block> END;",
            "BEGIN SELECT id INTO STRICT b FROM stock WHERE id = <item> AND sold % 2 = 0; EXCEPTION WHEN no_data_found THEN b := 0; <block> END;");

    @Override
    public String createSchema(Choices choices) {
        var schema = new StringBuilder();
        for (int number = 1; number <= ROUTINE_COUNT; number++) {
            schema.append(createDefinition(choices, number)).append(";\n");
        }
        return schema.toString();
    }

    @Override
    public List<Statement> createStep(Choices choices) {
        int number = choices.chooseNumber(ROUTINE_COUNT);
        return List.of(
                choices.chooseNumber(300) == 1
                        ? COMMAND.createStatement(createDefinition(choices, number))
                        : Checkouts.createCall(choices, "run_routine_" + number));
    }

    @Override
    public int getWeight() {
        return 80;
    }

    private static String createDefinition(Choices choices, int number) {
        String opening = choices.chooseOne("", "INSERT INTO orders VALUES (marker, buyer);");
        String template = """
                CREATE OR REPLACE FUNCTION run_routine_%d(marker int, item int, buyer int, amount int) RETURNS int LANGUAGE plpgsql AS $$
                DECLARE a int := 1; b int := amount; c int := buyer; list int[] := ARRAY[1, item]; entry record;
                BEGIN %s <block> <block> <return> END $$""".formatted(number, opening);
        return expandTemplate(choices, template, 0);
    }

    private static String expandTemplate(Choices choices, String template, int depth) {
        return PLACEHOLDER.matcher(template).replaceAll(match -> {
            String name = match.group(1);
            return expandTemplate(
                    choices, chooseExpansion(choices, name, depth), name.equals("block") ? depth + 1 : depth);
        });
    }

    private static String chooseExpansion(Choices choices, String placeholder, int depth) {
        return switch (placeholder) {
            case "block" -> {
                var block = new StringBuilder();
                for (int count = choices.chooseNumber(MAX_DEPTH + 2 - depth); count > 0; count--) {
                    boolean isCompound = depth < MAX_DEPTH && choices.isChosen(25);
                    block.append("\n    ")
                            .append(choices.chooseFrom(isCompound ? COMPOUND_STATEMENTS : SIMPLE_STATEMENTS));
                }
                yield block.toString();
            }
            case "return" -> "INSERT INTO markers VALUES (marker); RETURN <value>;";
            case "variable" -> choices.chooseOne("a", "b", "c");
            case "column" -> choices.chooseOne("sold", "sold", "remaining", "price", "capacity", "revision % 1000");
            case "item" -> choices.isChosen(70) ? "item" : "1 + coalesce(<variable>, 0) % " + Checkouts.STOCK_COUNT;
            case "buyer" ->
                choices.isChosen(60) ? "buyer" : "1 + coalesce(<variable>, 0) % " + Checkouts.CUSTOMER_COUNT;
            case "value" ->
                choices.chooseOne(
                        "<variable>",
                        "<variable>",
                        "amount",
                        "(<variable> * 3 + <variable>) % 1000",
                        "<variable> / 10",
                        "(list[1] + list[2]) % 1000",
                        "get_price(<item>)",
                        "(SELECT <column> FROM stock WHERE id = <item>)",
                        "(CASE WHEN <condition> THEN <variable> ELSE amount END)");
            case "condition" ->
                choices.chooseOne(
                        "FOUND",
                        "NOT FOUND",
                        "<variable> % 2 = 0",
                        "<variable> > 20",
                        "<variable> IS NULL",
                        "amount > 2",
                        "EXISTS (SELECT 1 FROM stock WHERE id = <item> AND remaining > 15)");
            default -> throw new IllegalArgumentException("unknown placeholder=" + placeholder);
        };
    }
}
