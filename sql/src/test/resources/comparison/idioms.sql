-- Statements in the style of applications and their libraries
CREATE TABLE t (id int PRIMARY KEY, g int, s text, d date, ts timestamp, tags int[], j jsonb, p numeric(10,2))
INSERT INTO t SELECT i, i % 3, 'v' || i, '2027-01-01'::date + i, '2027-01-01'::timestamp + i * interval '5 hours', ARRAY[i, i+1], jsonb_build_object('k', i), i * 1.5 FROM generate_series(1, 6) i
SELECT (unnest(array_agg(t))).s FROM t
SELECT * FROM unnest(ARRAY[ROW(1,'a'::text), ROW(2,'b'::text)]) AS x(a int, b text)
SELECT jsonb_agg(to_jsonb(x) ORDER BY id) FROM (SELECT id, s FROM t) x
SELECT coalesce(json_agg(u) FILTER (WHERE u.id IS NOT NULL), '[]') FROM t LEFT JOIN t u ON u.id = t.id + 5
SELECT count(t.*), count(DISTINCT (g, s)), count(DISTINCT t.*) FROM t
SELECT count(u) FROM t LEFT JOIN (SELECT id FROM t WHERE id = 1) u USING (id)
SELECT d::text, count(id) FROM generate_series('2027-01-01'::date, '2027-01-03', '1 day') d(d) LEFT JOIN t USING (d) GROUP BY d
SELECT date_trunc('day', ts) AS day, sum(p) FROM t GROUP BY date_trunc('day', ts) ORDER BY 1
SELECT unnest(tags) AS tag, count(*) FROM t GROUP BY tag
SELECT DISTINCT unnest(tags) FROM t ORDER BY 1
UPDATE t SET j = jsonb_set(j, '{k}', to_jsonb((j->>'k')::int + 1)) WHERE id = 2 RETURNING j
INSERT INTO t (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET g = 5 RETURNING (xmax = 0) AS inserted
WITH x AS MATERIALIZED (SELECT s FROM t WHERE false) SELECT * FROM x WHERE s::int = 1
WITH next AS (SELECT id FROM t WHERE g = 1 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) UPDATE t SET g = 7 FROM next WHERE t.id = next.id RETURNING t.id
SELECT id FROM t WHERE s IN (VALUES ('v1'), ('v2'))
SELECT id FROM t WHERE tags && ARRAY[3] OR tags @> '{6}'
SELECT id FROM t WHERE s COLLATE "C" > 'v4' AND s ILIKE 'V%' ESCAPE '!' AND s SIMILAR TO 'v(5|6)'
SELECT interval '1' day, interval '90' minute, '1 day'::interval(0), ts + 2 * interval '1' hour FROM t WHERE id = 1
SELECT t.id, t.* FROM t WHERE t IS NOT NULL AND t.id = 1
SELECT s.length FROM (SELECT length('a')) s
SELECT sum(p) / nullif(count(*), 0), round(avg(p), 2), sum(id)::float / 3, bool_or(g = 1), max(tags), min(d) FROM t
SELECT id, sum(p) OVER (ORDER BY d RANGE BETWEEN interval '1 day' PRECEDING AND CURRENT ROW) FROM t
SELECT id, sum(p) OVER (ORDER BY ts RANGE '6 hours' PRECEDING) FROM t
SELECT 1 WHERE (1, 2) IN (VALUES (1, 2)) AND 1 IN (SELECT NULL UNION SELECT 1)
SELECT NULL UNION ALL SELECT NULL UNION ALL SELECT 1
SELECT x FROM (SELECT NULL AS x) q WHERE x = 1
SELECT (SELECT t FROM t WHERE id = 1), (SELECT ROW(1,2)) = ROW(1,2), ROW(1,NULL::int) = (SELECT ROW(1,NULL::int))
SELECT id FROM t WHERE ROW(t.*) IS DISTINCT FROM ROW(t.*)
INSERT INTO t AS o (id, g) VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET g = excluded.g WHERE o IS DISTINCT FROM excluded RETURNING g
INSERT INTO t (id, g) VALUES (1, 2) ON CONFLICT (id) DO UPDATE SET (g, s) = ROW(excluded.g, excluded.s) WHERE (t.g, t.s) IS DISTINCT FROM (excluded.g, excluded.s) RETURNING g
INSERT INTO t (id, d) (SELECT 20, '2027-01-01' UNION ALL SELECT 21, '2027-01-01')
INSERT INTO t (id, d) SELECT * FROM unnest('{30,31}'::int[], '{2027-01-01,NULL}'::date[]) RETURNING id, d
INSERT INTO t (id, d) SELECT 40, '2027-01-01' FROM t ORDER BY id LIMIT 1
INSERT INTO t (id, d) SELECT DISTINCT 41, '2027-01-01' FROM t
INSERT INTO t (id, d) SELECT 42, NULL FROM t GROUP BY 1
UPDATE ONLY t SET g = 1 WHERE id = 42
UPDATE t SET g = CASE id WHEN 1 THEN 5 WHEN 2 THEN 6 END WHERE id IN (1, 2)
CREATE FUNCTION one(p int) RETURNS t LANGUAGE plpgsql AS $$ DECLARE r t; BEGIN UPDATE t SET g = 3 WHERE id = p RETURNING * INTO r; RETURN r; END $$
SELECT * FROM one(1)
SELECT id FROM one(999)
CREATE FUNCTION rec() RETURNS text LANGUAGE plpgsql AS $$ DECLARE r record; a int; b text; BEGIN SELECT INTO a, b id, s FROM t WHERE id = 3; SELECT * INTO r FROM t WHERE false; IF r IS NULL THEN RETURN a || b; END IF; RETURN r.s; END $$
SELECT rec()
CREATE FUNCTION cte(x int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE n int; "end" int := 1; BEGIN WITH u AS (INSERT INTO t (id) VALUES (x) RETURNING id) SELECT id INTO n FROM u; n = count(*) + n FROM t; RETURN n + "end"; END $$
SELECT cte(50)
CREATE FUNCTION lim(lim int, g int) RETURNS SETOF t LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN QUERY SELECT * FROM t WHERE t.g = lim.g ORDER BY id LIMIT lim; END $$
SELECT id FROM lim(1, 0)
SELECT lim(1, 0)
DO LANGUAGE plpgsql $$ BEGIN CREATE TYPE e AS ENUM ('a'); EXCEPTION WHEN duplicate_object THEN null; END $$
DO $$ BEGIN CREATE TABLE z (id int, e e); INSERT INTO z SELECT 1, 'a'; CREATE TABLE z2 AS SELECT * FROM z; END $$
DO $$ DECLARE r record; BEGIN FOR r IN (SELECT tablename FROM pg_tables WHERE schemaname = current_schema() AND tablename LIKE 'z%') LOOP EXECUTE 'DROP TABLE ' || quote_ident(r.tablename) || ' CASCADE'; END LOOP; END $$
DO $$ BEGIN RAISE EXCEPTION USING MESSAGE = 'x', ERRCODE = 'check_violation'; END $$
DO $$ BEGIN RAISE SQLSTATE '40001'; EXCEPTION WHEN serialization_failure THEN NULL; END $$
SELECT CAST(1 AS boolean), 'a'::bytea || 'b', 10 % 3, 1::text || 1, '1' + '1'
SELECT 1 = ANY (SELECT 1), 'a' = ANY ('{a}'), ARRAY[1] IN (ARRAY[1], ARRAY[2]), ARRAY[1] = ANY (SELECT ARRAY[1])
SELECT upper(unnest(ARRAY[s, 'x'])), count(*), generate_series(1, 2) FROM t GROUP BY upper(unnest(ARRAY[s, 'x']))
SELECT regexp_substr('ab12c', '[a-z](\d)+'), trim_array(ARRAY[1, 2], 1)
INSERT INTO t (id) VALUES (1), (99) ON CONFLICT (id) DO UPDATE SET g = 5 RETURNING id, xmax = 0 AS is_inserted
CREATE FUNCTION fork() RETURNS text LANGUAGE plpgsql AS $$ DECLARE a int[]; b int[]; c int[]; BEGIN a := a || 1; a := a || 2; b := a || 3; c := a || 4; b[1] := 9; c[6] := 6; RETURN concat(a, b, c, a || 5); END $$
SELECT fork()
WITH RECURSIVE p (path) AS (SELECT ARRAY[0] UNION ALL SELECT path || g FROM p, generate_series(1, 2) g WHERE cardinality(path) < 4) SELECT * FROM p
