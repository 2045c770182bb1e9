-- Records, referential actions, partial indexes, views after DDL, routines and the number of volatile calls
CREATE TABLE p (id int PRIMARY KEY, code text UNIQUE, n numeric(5,2) DEFAULT 1.005, v varchar(3), g int GENERATED ALWAYS AS (id * 2) STORED, CHECK (n > 0))
CREATE TABLE c (id serial PRIMARY KEY, p_id int DEFAULT 1 REFERENCES p ON DELETE SET DEFAULT ON UPDATE CASCADE, code text REFERENCES p (code) ON DELETE CASCADE ON UPDATE SET NULL)
INSERT INTO p (id, code, v) VALUES (1,'a','ab   '),(2,'b',NULL),(3,NULL,'x') RETURNING *
INSERT INTO c (p_id, code) VALUES (2,'a'),(3,'b'),(1,NULL),(NULL,'b')
UPDATE p SET id = id + 10, code = code WHERE id > 1 RETURNING *
SELECT * FROM c
DELETE FROM p WHERE id = 13
UPDATE p SET code = 'z' WHERE code = 'a'
SELECT * FROM c
DELETE FROM p
SELECT * FROM c
CREATE TABLE tree (id int PRIMARY KEY, parent int REFERENCES tree ON DELETE CASCADE ON UPDATE CASCADE)
INSERT INTO tree VALUES (2,1),(1,NULL),(3,2),(4,4)
UPDATE tree SET id = id + 10 RETURNING *
SELECT * FROM tree
DELETE FROM tree WHERE id < 13 RETURNING id
SELECT * FROM tree
CREATE TABLE k (n numeric PRIMARY KEY, f float8 UNIQUE, i interval UNIQUE, c char(2) UNIQUE, j jsonb)
INSERT INTO k VALUES (1.0, 0, '1 day', 'a', '{"a":1.0}')
INSERT INTO k (n) VALUES (1.00)
INSERT INTO k (n, f) VALUES (2, '-0')
INSERT INTO k (n, i) VALUES (2, '24 hours')
INSERT INTO k (n, c) VALUES (2, 'a ')
UPDATE k SET n = 1.000, i = '24 hours' RETURNING *
SELECT n, i FROM k WHERE i = '1 day'
UPDATE k SET n = 1.0
CREATE TABLE e (id int PRIMARY KEY, email text, deleted bool DEFAULT false, st text, at timestamptz)
CREATE UNIQUE INDEX ON e (lower(email)) WHERE NOT deleted
CREATE INDEX ON e (id) WHERE st <> 'done'
CREATE INDEX ON e (email) WHERE st IN ('a','b') OR id > 5
INSERT INTO e VALUES (1,'A',false,'a'),(2,'a',true,'done'),(3,'a',NULL,NULL),(7,'b',false,'c')
SELECT id FROM e WHERE lower(email) = 'a'
SELECT id FROM e WHERE lower(email) = 'a' AND deleted IS NOT TRUE
SELECT id FROM e WHERE lower(email) = 'a' AND deleted = false
SELECT id FROM e WHERE email = 'b' AND id >= 5
SELECT id FROM e WHERE email = 'a' AND st = 'done'
UPDATE e SET deleted = false WHERE id = 3
INSERT INTO e VALUES (9,'a') ON CONFLICT (lower(email)) WHERE NOT deleted DO UPDATE SET id = excluded.id RETURNING *
ALTER TABLE e ADD z int DEFAULT 5 NOT NULL
ALTER TABLE e ALTER z SET DEFAULT 6
INSERT INTO e (id) VALUES (20)
ALTER TABLE e DROP st
ALTER TABLE e ADD st text
ALTER TABLE e ADD w timestamptz DEFAULT '2020-01-01', ADD r serial
ALTER TABLE e ALTER z TYPE numeric(4,1) USING z / 2.0
SELECT id, z, st, w FROM e
CREATE VIEW v AS SELECT e.*, z + 1 AS z1 FROM e WHERE id > 2
ALTER TABLE e ADD q int
ALTER TABLE e RENAME z TO zz
SELECT id, z, z1 FROM v
CREATE VIEW w AS SELECT e.id, count(p.*) k, to_jsonb(p.*) IS NULL m FROM e LEFT JOIN p ON p.id = e.id GROUP BY e.id, p.id
SELECT * FROM w
ALTER TABLE tree ADD q int DEFAULT 1
INSERT INTO e (id) VALUES (14)
CREATE TYPE mood AS ENUM ('z', 'a')
CREATE TABLE m (id int PRIMARY KEY, x mood, y mood[])
CREATE INDEX ON m (x)
INSERT INTO m VALUES (1,'z','{a,z}'),(2,'a',NULL)
ALTER TYPE mood ADD VALUE 'mid' BEFORE 'a'
INSERT INTO m VALUES (3,'mid')
SELECT id, x::text, x > 'mid' FROM m ORDER BY x
SELECT id, x::text FROM m ORDER BY m.x
SELECT max(x), min(x::text), array_agg(x ORDER BY x), to_jsonb(array_agg(x ORDER BY id)) FROM m WHERE x >= 'mid'
CREATE FUNCTION f1(a int, OUT x int, OUT y text) LANGUAGE plpgsql AS $$ BEGIN x := a * 1.5; y := a; END $$
SELECT *, f1(3), (f1(1)).y FROM f1(1)
CREATE FUNCTION f2(n int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE s text := ''; r record; i int := 100; BEGIN
  FOR i IN REVERSE n..1 BY 2 LOOP s := s || i; i := 0; END LOOP; s := s || i || FOUND;
  SELECT id INTO i FROM e WHERE false; s := s || coalesce(i, -1) || FOUND;
  FOR r IN SELECT id FROM e WHERE id < 4 ORDER BY 1 LOOP CONTINUE WHEN r.id = 2; s := s || r.id; END LOOP; s := s || r.id || FOUND;
  BEGIN UPDATE m SET id = id + 10; i := 5; PERFORM 1 / 0; EXCEPTION WHEN data_exception THEN s := s || SQLSTATE || i || (SELECT max(id) FROM m); END;
  IF NULL THEN s := s || 't'; ELSE s := s || 'e'; END IF;
  EXECUTE 'SELECT $1 + 1' INTO i USING n; s := s || i || FOUND;
  RETURN s; END $$
SELECT f2(5), f2(0)
CREATE FUNCTION f3() RETURNS text LANGUAGE plpgsql AS $$ DECLARE r e; q e; x record; y record; v varchar(2); n numeric(3,1); BEGIN
  SELECT * INTO r FROM e WHERE id = 20; q := r; SELECT 1 a, NULL::int b INTO x; y := x; n := 1.26;
  RETURN concat(r = q, r <> q, r IS NULL, r IS NOT NULL, r IS DISTINCT FROM q, r.* = q.*, x = y, x IS DISTINCT FROM NULL, n); END $$
SELECT f3()
CREATE FUNCTION f4(id int) RETURNS bigint LANGUAGE sql AS $$ SELECT count(*) FROM e WHERE e.id = id $$
SELECT f4(2)
CREATE FUNCTION f5() RETURNS int LANGUAGE sql AS $$ UPDATE m SET id = id + 100 RETURNING 1; $$
SELECT f5(), (SELECT max(id) FROM m)
SELECT max(id), min(id) FROM m
CREATE FUNCTION f6(x int) RETURNS SETOF int LANGUAGE plpgsql STRICT AS $$ BEGIN RETURN NEXT x; RETURN QUERY SELECT 1 WHERE false; IF NOT FOUND THEN RETURN NEXT -1; END IF; RETURN; END $$
SELECT f6(NULL) UNION ALL SELECT * FROM f6(2)
CREATE FUNCTION f7(x int) RETURNS e LANGUAGE sql AS $$ SELECT * FROM e WHERE id = x $$
SELECT f7(-1) IS NULL, (f7(-1)).id, to_jsonb(f7(-1)), (SELECT count(*) FROM f7(-1)), f7(20) = f7(20)
SELECT count(x), count(x.*) FROM f7(-1) x
SELECT count(g), count(g.*), max(to_jsonb(g.*)::text) FROM generate_series(1, 2) g
SELECT e.id, g IS NULL, to_jsonb(g) FROM e LEFT JOIN f1(e.id) g ON e.id = 2 WHERE e.id < 4
SELECT e IN (SELECT e FROM e), e = ANY (SELECT e FROM e), e IN (e, e), nullif(e, e) IS NULL, CASE e WHEN e THEN 1 END, e BETWEEN e AND e FROM e WHERE id = 20
SELECT count(*) FROM e x JOIN e y ON x = y
SELECT count(*) FROM e x JOIN e y ON x.* = y.*
SELECT count(*) FROM (SELECT DISTINCT e FROM e) x
SELECT count(*) FROM m x WHERE x = (SELECT y FROM m y WHERE y.id = x.id)
SELECT count(*) FROM tree x WHERE x = (SELECT * FROM tree y WHERE y.id = x.id)
SELECT count(*) FROM tree x WHERE x = (14, 14, 1)
SELECT count(*) FROM tree x WHERE x <> (14, NULL::int, 1)
SELECT ROW(1, ROW(NULL::int)) = ROW(1, ROW(NULL::int)), ROW(ROW(NULL::int)) IS NULL, ARRAY[NULL::int] = ARRAY[NULL::int], ROW(1,NULL::int)::record = ROW(1,NULL::int)::record
SELECT x = y FROM (SELECT ROW(1, NULL::int) x, ROW(1, NULL::int) y) q
SELECT coalesce(ROW(1, NULL::int)) = ROW(1, NULL::int), (ROW(1, NULL::int)) = ROW(1, NULL::int), ROW(NULL::int, 2)::tree
SELECT ROW(1, NULL::int, 1)::tree = ROW(1, NULL::int, 1)::tree
CREATE SEQUENCE s
SELECT sum(nextval('s')) < sum(nextval('s')) FROM e
SELECT sum(nextval('s')) OVER () = sum(nextval('s')) OVER () FROM e
SELECT nextval('s') = nextval('s')
SELECT count(DISTINCT a) FROM (SELECT nextval('s') a FROM e ORDER BY id LIMIT 2) q
SELECT setval('s', 100)
SELECT nextval('s') FROM e ORDER BY -id LIMIT 2
SELECT nextval('s'), id FROM e ORDER BY -id
SELECT count(*) FROM (SELECT nextval('s') FROM e) q
SELECT nextval('s')
SELECT (SELECT nextval('s')) - (SELECT nextval('s'))
SELECT 1 FROM e WHERE nextval('s') < 0
SELECT nextval('s')
WITH x AS (SELECT nextval('s')) SELECT 1
SELECT nextval('s')
INSERT INTO c (id) SELECT nextval('s') FROM generate_series(1, 2) ORDER BY 1 DESC RETURNING id
CREATE TABLE ord (id serial PRIMARY KEY, x int)
INSERT INTO ord (x) SELECT id FROM e ORDER BY -id RETURNING *
INSERT INTO ord (x) SELECT DISTINCT 1 FROM e RETURNING *
UPDATE ord SET x = nextval('s') FROM (VALUES (1),(1)) d(k) WHERE id = k RETURNING id
SELECT string_agg(id::text, ',') FROM (SELECT id FROM e ORDER BY id DESC) q JOIN (SELECT 1) r ON true
SELECT json_agg(q) FROM (SELECT id FROM e ORDER BY id DESC) q
SELECT ARRAY(SELECT id FROM e ORDER BY id DESC), ARRAY(SELECT id FROM e WHERE false)
SELECT id, row_number() OVER () FROM (SELECT id FROM e ORDER BY id DESC) q
WITH q AS (SELECT id FROM e ORDER BY id DESC) SELECT * FROM q LIMIT 1
SELECT * FROM (SELECT id FROM e ORDER BY id DESC) q WHERE id IN (SELECT id FROM e) LIMIT 1
SELECT * FROM (SELECT id FROM e ORDER BY id DESC) q WHERE id = 2 OR id = 20 LIMIT 1
SELECT DISTINCT ON (1) 1, id FROM (SELECT id FROM e ORDER BY id DESC) q
SELECT id, id AS id FROM e ORDER BY id LIMIT 1
SELECT e.id FROM e GROUP BY e ORDER BY 1
SELECT 1 FROM e WHERE 1 = 1 GROUP BY 1
SELECT 'a' = 'a ', 'a'::char(2) = 'a '::text, length('a '::char(3)), 'a '::char(3) || 'b', concat('a '::char(3), 'b'), upper('a '::char(3)) || '|', 'a'::char(3)::varchar || '|', to_jsonb('a'::char(2)), 'a '::char(2) IN ('a'), ARRAY['a '::char(2)] @> ARRAY['a'::char(1)]
SELECT 0.1::float4 = 0.1, 0.1::float4 = '0.1', 0.1::float4 IN (0.1, 0.2), 0.1::float4::float8, 16777217 = 16777216::float4, 9007199254740993 = 9007199254740992::float8, 1::float4 / 3, 1::float4 * 3::int, 1::float4 + 1.0
SELECT date '2020-01-01' - '2019-01-01', timestamp '2020-01-01' - '1 day'::interval, date '2020-01-01' + 1 * 2, now() - now(), '2020-03-31'::date - interval '1 month', time '23:00' + '2 hours', age('2020-03-01'::timestamp, '2019-01-31')
SELECT '{"a":{"b":2}}'::jsonb -> 'a' ->> 'b' = '2', '{"a":1}'::jsonb - 'a' || '{"b":1}', '[1,2]'::jsonb @> '1', '{"a":null}'::jsonb ->> 'a' IS NULL, 'null'::jsonb IS NULL, '{"a":1}'::jsonb ? 'a' AND true, jsonb_set('{}', '{a}', NULL), '{"a":1}'::jsonb || NULL
SELECT ARRAY[1] || NULL, ARRAY[1] || NULL::int, NULL::int[] || 1, ARRAY['a'] || 'b'::text, 1 = ANY ('{}'), NULL = ALL ('{}'::int[]), NULL::int = ANY ('{1,2,3,4,5,6,7,8,9}'), array_length('{}'::int[], 1), 1 <> ALL ('{2,NULL}')
SELECT id, id NOT IN (1,2,3,4,5,6,7,8,9,NULL), id = ANY ('{1,2,3,4,5,6,7,8,9,NULL}') FROM e
