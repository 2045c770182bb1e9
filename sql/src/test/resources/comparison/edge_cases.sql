-- Edge cases of cursors, row types, VARIADIC, subscripted assignment, OVERLAPS and JSON conversion
CREATE TABLE t (id int PRIMARY KEY, name varchar(5), price numeric(6,2), tags varchar(3)[], doc jsonb)
INSERT INTO t VALUES (1, 'a', 1.5, '{x,y}', '{"a":{"b":[1]},"s":1}'), (2, 'b', NULL, NULL, NULL), (3, NULL, 3, '{}', '[1]')
UPDATE t SET tags[1] = 'new' RETURNING id, tags
UPDATE t SET tags[1] = 'long text'
UPDATE t SET tags[NULL] = 'x'
UPDATE t SET tags[2] = tags[1], tags[1] = tags[2], tags[4] = id RETURNING id, tags
UPDATE t SET tags[1] = 'x', tags = '{}'
UPDATE t SET tags = '{}', tags[1] = 'x'
UPDATE t SET name[1] = 'x'
INSERT INTO t (id, tags) VALUES (1, '{q}') ON CONFLICT (id) DO UPDATE SET tags[2] = excluded.tags[1] RETURNING tags
UPDATE t SET doc['a']['b'][3] = '4', doc['n'][1]['m'] = NULL WHERE id < 3 RETURNING id, doc
UPDATE t SET doc[-1] = to_jsonb(id) WHERE id = 3 RETURNING doc
UPDATE t SET doc[-5] = '1' WHERE id = 3
UPDATE t SET doc['k'] = '1' WHERE id = 3
UPDATE t SET doc['s']['k'] = '1' WHERE id = 1
UPDATE t SET doc['s'] = 1 WHERE id = 1
UPDATE t SET doc[1.5] = '1' WHERE id = 1
UPDATE t SET doc[0] = '1', doc['p']['2'] = '2' WHERE id = 1 RETURNING doc
SELECT id, jsonb_pretty(doc), jsonb_pretty('{"a":[],"b":{}}'), jsonb_pretty('1') FROM t
SELECT json_strip_nulls(' {"z": null, "b" : [1.50, null, {"c": null, "d": "\u0041\n"}], "a": {}} '), json_strip_nulls('null')
SELECT a, b, c, d, (a, b) OVERLAPS (c, d) FROM (SELECT ARRAY[NULL, '2027-01-01', '2027-01-02', '2027-01-03']::date[] v) s, unnest(v) a, unnest(v) b, unnest(v) c, unnest(v) d
SELECT (timestamptz '2027-01-01', interval '1 day') OVERLAPS (timestamptz '2027-01-02', interval '-1 s'), NOT (time '10:00', interval '1 h') OVERLAPS (time '11:00', time '12:00'), (date '2027-01-01', date '2027-01-05') OVERLAPS ('2027-01-04', '2027-01-09') AND true
SELECT (1, 2, 3) OVERLAPS (1, 2)
SELECT (ROW(1, 'abcdefg', 1.234, '{a}', '{}')::t).*
SELECT ROW(1, 'a')::t
SELECT 1::t
SELECT (NULL::t).name, NULL::t IS NULL
SELECT p.* FROM t, jsonb_populate_record(t, '{"name":null,"price":2.345,"other":1}') p
SELECT (jsonb_populate_record(t, NULL)).name FROM t
SELECT * FROM jsonb_populate_record(NULL::t, '{"name":"too long"}')
SELECT * FROM jsonb_populate_recordset(NULL::t, '{}')
SELECT * FROM json_populate_recordset(NULL::t, NULL)
SELECT * FROM jsonb_to_recordset('[{"a":1}]') AS (a int, b text)
CREATE FUNCTION describe(r t, prefix t.name%TYPE DEFAULT '#') RETURNS public.t.name%TYPE LANGUAGE sql AS 'SELECT prefix || r.id || coalesce($1.name, ''-'')'
SELECT describe(t), describe(prefix => '>', r => t), describe(NULL), describe(ROW(9, 'z', 1, NULL, NULL)) FROM t
SELECT describe(ROW(1, 2))
CREATE FUNCTION raise_price(INOUT r t, amount numeric) LANGUAGE plpgsql AS $$ BEGIN r.price := coalesce(r.price, 0) + amount; END $$
SELECT p.id, p.price FROM t, raise_price(t, 0.005) p
CREATE FUNCTION find(k int, OUT is_found boolean, OUT r t) LANGUAGE plpgsql AS $$ BEGIN SELECT * INTO r FROM t WHERE id = k; is_found := FOUND; END $$
SELECT is_found, (r).name FROM find(2)
CREATE PROCEDURE save(r t) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO t VALUES (r.*); END $$
CALL save(jsonb_populate_record(NULL::t, '{"id":4}'))
SELECT pg_get_function_arguments(oid), pg_get_function_result(oid) FROM pg_proc WHERE proname = 'raise_price'
ALTER TABLE t ADD COLUMN extra int DEFAULT 7
SELECT (raise_price(t, 1)).extra FROM t
DROP TABLE t
DROP FUNCTION raise_price(t, numeric)
CREATE FUNCTION bad(t.missing%TYPE) RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION total(label text, VARIADIC n numeric[] DEFAULT '{}') RETURNS text LANGUAGE sql AS 'SELECT label || n::text'
CREATE FUNCTION total(label text, a numeric, b numeric) RETURNS text LANGUAGE sql AS 'SELECT ''fixed'''
SELECT total('a'), total('a', 1), total('a', 1, 2), total('a', 1, NULL, '2.5'), total('a', VARIADIC ARRAY[1, 2]), total('a', id, price, 1) FROM t
SELECT total('a', ARRAY[1, 2])
CREATE FUNCTION bad(VARIADIC n int) RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION bad(VARIADIC n int[], m int) RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION walk() RETURNS text LANGUAGE plpgsql AS $$
  DECLARE low int := 0; c CURSOR (high int, skipped int) FOR SELECT id FROM t WHERE id > low AND id <= high AND id <> skipped ORDER BY id; d refcursor; n int; out text := '';
  BEGIN
    low := 1; OPEN c(skipped := 3, high := 9); low := 0; DELETE FROM t WHERE id = 4;
    LOOP FETCH c INTO n; out := concat(out, n, FOUND); EXIT WHEN NOT FOUND; END LOOP;
    BEGIN OPEN c(1, 1); EXCEPTION WHEN duplicate_cursor THEN out := out || ' duplicate'; END;
    CLOSE c;
    BEGIN OPEN c(2, 0); PERFORM 1 / 0; EXCEPTION WHEN division_by_zero THEN NULL; END;
    BEGIN FETCH c INTO n; EXCEPTION WHEN invalid_cursor_name THEN out := out || ' closed'; END;
    FOR r IN c(3, 2) LOOP out := out || r.id; END LOOP;
    OPEN d FOR EXECUTE 'SELECT id FROM t WHERE id > $1 ORDER BY id' USING 1; MOVE d; FETCH FORWARD FROM d INTO n;
    RETURN out || n;
  END $$
SELECT walk()
SELECT to_char(n, 'FM$999,990.00'), to_char(n, '$9999.99'), to_char(n, '"INV-"FM000000'), to_char(n, 'FM9990.00" EUR"'), to_char(n, '9990.0 %') FROM unnest(ARRAY[0, -1.5, 1234.567]) n
CREATE TABLE counter (id int PRIMARY KEY, n int)
CREATE TABLE tick (counter_id int REFERENCES counter DEFERRABLE)
DO $$ BEGIN SET CONSTRAINTS ALL DEFERRED; INSERT INTO tick VALUES (1); INSERT INTO counter VALUES (1, 0); END $$
DO $$ BEGIN SET CONSTRAINTS ALL DEFERRED; INSERT INTO tick VALUES (2); SET CONSTRAINTS ALL IMMEDIATE; INSERT INTO counter VALUES (2, 0); END $$
DO $$ BEGIN SET CONSTRAINTS ALL DEFERRED; INSERT INTO tick VALUES (3); END $$
CREATE FUNCTION increment() RETURNS int LANGUAGE sql AS 'UPDATE counter SET n = n + 1 RETURNING n'
DO $$ DECLARE n int; BEGIN SELECT increment() INTO n FROM t ORDER BY price; END $$
SELECT * FROM counter
CREATE FUNCTION add_counter(int) RETURNS int BEGIN ATOMIC INSERT INTO counter VALUES ($1, 0); RETURN CASE WHEN $1 > 0 THEN 1 END; END
CREATE FUNCTION get_successor(int) RETURNS int RETURN $1 + 1
SELECT add_counter(5), get_successor(2)
CREATE FUNCTION get_total() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) + sum(n) FROM counter'
CREATE FUNCTION list_counters() RETURNS SETOF int STABLE LANGUAGE plpgsql AS $$ BEGIN PERFORM 1 / 0; EXCEPTION WHEN OTHERS THEN RETURN QUERY SELECT n FROM counter; END $$
INSERT INTO counter SELECT i + 10 + increment() * 0, get_total() FROM generate_series(1, 3) i RETURNING *
SELECT increment() * 0, get_total()
UPDATE counter SET n = n + 1 RETURNING id, get_total(), (SELECT sum(c) FROM list_counters() c)
INSERT INTO counter VALUES (1, 0), (5, 0) ON CONFLICT (id) DO UPDATE SET n = get_total() RETURNING *
WITH d AS (DELETE FROM counter WHERE id > 10 RETURNING id) SELECT id, get_total() FROM d
CREATE PROCEDURE add_to(amount int, INOUT total int) LANGUAGE plpgsql AS $$ BEGIN total := total + amount; END $$
DO $$ DECLARE v int := 1; BEGIN CALL add_to(total => v, amount => 2); ASSERT v = 3; END $$
