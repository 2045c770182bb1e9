package dev.ordo.testkit;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;

/** Draws statements that conflict often. In a template, {@code #n} stands for a random integer below n. */
public final class RandomStatements {
    public static final List<String> SCHEMA = splitLines("""
            CREATE TABLE parents (id int PRIMARY KEY, value int)
            CREATE TABLE items (id int PRIMARY KEY, code int, parent_id int, amount int)
            CREATE TABLE notes (id int PRIMARY KEY, item_id int REFERENCES items DEFERRABLE INITIALLY DEFERRED)
            CREATE TABLE carts (id int PRIMARY KEY, price int, is_expired boolean)
            CREATE VIEW large_items AS SELECT id, amount FROM items WHERE amount > 5
            CREATE FUNCTION get_step() RETURNS int LANGUAGE sql AS 'SELECT 1'
            CREATE FUNCTION get_value(int) RETURNS int LANGUAGE sql AS 'SELECT value FROM parents WHERE id = $1'
            CREATE PROCEDURE expire_carts(bound int) LANGUAGE sql AS 'UPDATE carts SET is_expired = true WHERE price > bound'
            CREATE TABLE seats (id int PRIMARY KEY, number int UNIQUE INITIALLY DEFERRED)
            CREATE FUNCTION cap_amount() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.amount := least(NEW.amount, get_value(0)); RETURN NEW; END'
            CREATE FUNCTION count_call() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE parents SET value = (value + 1) % 10 WHERE id = 2; RETURN NULL; END'
            INSERT INTO parents SELECT i, i FROM generate_series(0, 7) i
            INSERT INTO items SELECT i, i, i % 8, i % 10 FROM generate_series(0, 29) i
            INSERT INTO carts SELECT 2 * i, 0, false FROM generate_series(0, 5200) i
            """);

    private static final List<String> DML = splitLines("""
            SELECT * FROM items WHERE id = #40
            SELECT id FROM items WHERE code = #60 ORDER BY id
            SELECT code FROM items WHERE code > #60 ORDER BY code LIMIT 2
            SELECT id FROM items WHERE id < #40 ORDER BY id DESC LIMIT 2
            SELECT count(*) > #20 FROM large_items
            SELECT p.id, count(i.id) > 3 FROM parents p LEFT JOIN items i ON i.parent_id = p.id WHERE p.id = #10 GROUP BY p.id
            SELECT initcap(to_char(value, '9999')) FROM parents WHERE id = #10
            SELECT count(*) FROM pg_indexes WHERE tablename = 'items'
            INSERT INTO items VALUES (#40, #200, #9, #10)
            INSERT INTO items VALUES (#40, #200, #8, #10) ON CONFLICT DO NOTHING
            INSERT INTO items VALUES (#40, #200, #8, #10) ON CONFLICT (id) DO UPDATE SET amount = items.amount + 1
            UPDATE items SET code = #200 WHERE id = #40
            UPDATE items SET code = power(#14, 2) WHERE id = #40
            UPDATE items SET id = #40 WHERE id = #40
            UPDATE items SET amount = amount + get_step() WHERE parent_id = #10
            UPDATE items SET amount = nullif(amount - 1, -2) WHERE id = #40 RETURNING amount
            UPDATE items SET parent_id = #10 WHERE id = #40
            UPDATE items SET extra = #10 WHERE id = #40
            DELETE FROM items WHERE id = #40
            DELETE FROM items WHERE code = #60 RETURNING id
            DELETE FROM items WHERE coalesce(amount, -1) < 0 OR NOT EXISTS (SELECT FROM parents p WHERE p.id = parent_id)
            WITH moved AS (DELETE FROM items WHERE id = #40 RETURNING code) INSERT INTO items SELECT #40, code, #8, 0 FROM moved
            INSERT INTO parents VALUES (#10, #10) ON CONFLICT DO NOTHING
            UPDATE parents SET value = #10 WHERE id = #3
            UPDATE parents SET id = #10 WHERE id = #10
            DELETE FROM parents WHERE id = #20
            DELETE FROM parents WHERE id = power(#20, 1)::int
            INSERT INTO notes VALUES (#5, #40) ON CONFLICT (id) DO UPDATE SET item_id = excluded.item_id
            DELETE FROM notes WHERE id = #5
            INSERT INTO scratch VALUES (#10)
            INSERT INTO seats VALUES (#5, #6) ON CONFLICT (id) DO UPDATE SET number = excluded.number
            UPDATE seats SET number = (number + get_value(#3)) % 6 WHERE id < #5
            DO $$ BEGIN INSERT INTO items VALUES (#40, #60, #10, 1); EXCEPTION WHEN OTHERS THEN UPDATE parents SET value = #10 WHERE id = 1; END $$
            UPDATE carts SET price = #10, is_expired = #2 = 0 WHERE id = #30
            INSERT INTO carts VALUES (#30, #10, #2 = 0) ON CONFLICT (id) DO UPDATE SET price = excluded.price
            UPDATE carts SET price = (SELECT value FROM parents WHERE id = #3), is_expired = false WHERE id = #30
            DELETE FROM carts WHERE is_expired
            UPDATE carts SET price = price - 1 WHERE price > #10
            UPDATE carts SET is_expired = true FROM parents p WHERE p.id = #3 AND price > p.value
            UPDATE parents p SET value = value + 1 WHERE id IN (SELECT price FROM carts WHERE price > #10)
            UPDATE parents SET value = (SELECT count(*) FROM carts WHERE price > #10) WHERE id = #3
            SELECT count(*) > #5 FROM carts WHERE price > #10
            SELECT initcap(to_char(count(*), '9999')) FROM carts WHERE price > #10
            UPDATE parents SET value = s.total FROM (SELECT sum(price) total FROM carts WHERE price < #10 AND NOT is_expired) s WHERE id = #3
            SELECT sum(id) FROM carts, generate_series(1, 6000) WHERE price = 1 + #9
            UPDATE items SET amount = 0 WHERE amount IS NULL
            DELETE FROM items WHERE code > #100 AND amount = #10
            DO $$ BEGIN SET CONSTRAINTS ALL DEFERRED; UPDATE items SET code = #30 WHERE id = #30; END $$
            DELETE FROM seats WHERE number = #6
            DELETE FROM carts WHERE id = #30
            UPDATE parents SET value = power(c.total, 1) FROM (SELECT count(*) AS total FROM carts WHERE price + 0 > #10) c WHERE id = #3
            SELECT initcap(to_char(count(*), '9999')) FROM carts WHERE price >= 0 AND is_expired
            SELECT id, rank() OVER (ORDER BY id) FROM carts WHERE id > #20 AND price + 0 = #9 + 1
            DELETE FROM carts WHERE price > #10 AND NOT EXISTS (SELECT FROM parents WHERE value = price)
            WITH old AS (DELETE FROM carts WHERE is_expired RETURNING price) UPDATE parents SET value = (SELECT sum(price) FROM old) WHERE id = #3
            WITH old AS (UPDATE carts SET price = 0 WHERE price > #10 RETURNING id) UPDATE carts SET is_expired = true WHERE id = #30
            CALL expire_carts(get_value(#3))
            DO $$ DECLARE bound int := (SELECT value FROM parents WHERE id = #3); BEGIN UPDATE carts SET price = 0 WHERE price > bound; END $$
            DO $$ DECLARE bound int; BEGIN SELECT value INTO bound FROM parents WHERE id = #3; DELETE FROM carts WHERE price > bound; END $$
            """);

    private static final List<String> ONLINE_DDL = splitLines("""
            CREATE INDEX index_#3 ON items (code)
            CREATE INDEX index_#3 ON items (parent_id, amount DESC)
            CREATE INDEX index_#3 ON items (code) WHERE amount > 3
            CREATE INDEX index_#3 ON items (extra, id)
            CREATE UNIQUE INDEX index_#3 ON items (code)
            CREATE UNIQUE INDEX index_#3 ON items ((code % 100)) WHERE amount > 0
            ALTER TABLE items ADD CONSTRAINT constraint_#3 UNIQUE (code)
            ALTER TABLE items ADD CONSTRAINT constraint_#3 UNIQUE (code) DEFERRABLE
            ALTER TABLE items ADD CONSTRAINT constraint_#3 CHECK (amount >= 0)
            ALTER TABLE items ADD CONSTRAINT constraint_#3 FOREIGN KEY (parent_id) REFERENCES parents
            ALTER TABLE items ADD CONSTRAINT constraint_#3 FOREIGN KEY (parent_id) REFERENCES parents ON DELETE CASCADE ON UPDATE CASCADE
            ALTER TABLE items VALIDATE CONSTRAINT constraint_#3
            ALTER TABLE items ALTER amount SET NOT NULL
            """);

    private static final List<String> OTHER_DDL = splitLines("""
            DROP INDEX IF EXISTS index_#3
            DROP INDEX IF EXISTS index_#3, index_#3
            CREATE INDEX index_#3 ON carts (price)
            ALTER TABLE items DROP CONSTRAINT IF EXISTS constraint_#3
            ALTER TABLE items DROP CONSTRAINT IF EXISTS constraint_#3, ALTER amount DROP NOT NULL
            ALTER TABLE items ADD CONSTRAINT constraint_#3 FOREIGN KEY (parent_id) REFERENCES parents ON DELETE SET NULL NOT VALID
            ALTER TABLE items ADD IF NOT EXISTS extra int DEFAULT #10
            ALTER TABLE items ADD extra int REFERENCES parents
            ALTER TABLE items ADD extra int GENERATED ALWAYS AS (amount + 1) STORED
            ALTER TABLE items DROP IF EXISTS extra
            ALTER TABLE items ALTER code TYPE bigint
            ALTER TABLE items ALTER code TYPE int
            CREATE OR REPLACE VIEW large_items AS SELECT id, amount FROM items WHERE amount > #10
            CREATE OR REPLACE FUNCTION get_step() RETURNS int LANGUAGE sql AS 'SELECT #3'
            CREATE TABLE IF NOT EXISTS scratch (id int PRIMARY KEY)
            DROP TABLE IF EXISTS scratch
            TRUNCATE notes
            ALTER TABLE carts DROP CONSTRAINT IF EXISTS bound, ADD CONSTRAINT bound CHECK (price < #5 + 6)
            CREATE OR REPLACE TRIGGER trigger_#2 BEFORE INSERT OR UPDATE ON items FOR EACH ROW EXECUTE FUNCTION cap_amount()
            CREATE OR REPLACE TRIGGER trigger_#2 AFTER UPDATE OR DELETE ON items FOR EACH ROW WHEN (OLD.amount > #5) EXECUTE FUNCTION count_call()
            CREATE OR REPLACE TRIGGER trigger_#2 AFTER INSERT OR DELETE ON items EXECUTE FUNCTION count_call()
            DROP TRIGGER IF EXISTS trigger_#2 ON items
            """);

    private static final Pattern PLACEHOLDER = Pattern.compile("#(\\d+)");

    private final Random random;

    public RandomStatements(Random random) {
        this.random = random;
    }

    public String drawDml() {
        return drawFrom(DML);
    }

    public String drawOnlineDdl() {
        return drawFrom(ONLINE_DDL);
    }

    public String drawDdl() {
        return drawFrom(random.nextInt(3) == 0 ? ONLINE_DDL : OTHER_DDL);
    }

    private String drawFrom(List<String> templates) {
        return PLACEHOLDER
                .matcher(templates.get(random.nextInt(templates.size())))
                .replaceAll(match -> String.valueOf(random.nextInt(Integer.parseInt(match.group(1)))));
    }

    private static List<String> splitLines(String text) {
        return Splitter.on('\n').omitEmptyStrings().splitToList(text);
    }
}
