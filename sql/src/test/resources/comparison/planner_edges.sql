-- Whole-row values, index bounds across types, outer joins, pushed-down conditions, precedence and modifications
CREATE TABLE a (id int PRIMARY KEY, x int, s text, n numeric, f float8, c char(3), v varchar(5), b bool, d date, ts timestamp, tz timestamptz, j jsonb, arr int[])
CREATE TABLE b (id int PRIMARY KEY, a_id int, y int, t text)
CREATE INDEX ON b (a_id)
CREATE INDEX ON a (n)
CREATE INDEX ON a (f DESC)
CREATE INDEX ON a (c)
CREATE INDEX ON a (v)
CREATE INDEX ON a (d)
CREATE INDEX ON a (ts)
CREATE INDEX ON a (x DESC NULLS LAST, s)
INSERT INTO a VALUES (1,10,'a',1.0,'NaN','a','a ',true,'2020-01-31','2020-01-31 12:00','2020-01-31 12:00+02','{"a":1}','{1,2}'),(2,NULL,NULL,1.00,'-0','a  ','a',NULL,NULL,NULL,NULL,NULL,NULL),(3,10,'B',2.5,0,'b','ab',false,'2020-02-29','2020-02-29','2020-02-29','[1,null]','{NULL,3}'),(4,-5,'',-1,'Infinity','','',true,'infinity','infinity','-infinity','null','{}')
INSERT INTO b VALUES (1,1,1,'p'),(2,1,NULL,NULL),(3,3,3,'q'),(4,NULL,NULL,NULL),(5,9,5,'r')
SELECT a.id, count(b.*) FROM a LEFT JOIN b ON b.a_id=a.id GROUP BY 1 ORDER BY 1
SELECT a.id, count(b) FROM a LEFT JOIN b ON b.a_id=a.id GROUP BY 1 ORDER BY 1
SELECT a.id, json_agg(b.* ORDER BY b.id) FROM a LEFT JOIN b ON b.a_id=a.id GROUP BY 1 ORDER BY 1
SELECT a.id, to_jsonb(b.*), row_to_json(b.*) FROM a LEFT JOIN b ON b.a_id=a.id
SELECT a.id, count(q), count(q.*), json_agg(q) FROM a LEFT JOIN (SELECT y FROM b WHERE id=2) q ON a.id=1 GROUP BY 1
SELECT a.id, count(DISTINCT b.*) FROM a LEFT JOIN b ON b.a_id=a.id GROUP BY 1
SELECT a.id, b.* IS NULL, b IS NULL, b IS NOT NULL, b IS DISTINCT FROM NULL FROM a LEFT JOIN b ON b.a_id=a.id
SELECT ROW(NULL,NULL) IS DISTINCT FROM NULL, ROW(NULL) IS NOT DISTINCT FROM NULL
SELECT q IS DISTINCT FROM NULL FROM (SELECT y, t FROM b) q
SELECT a.id, json_agg(b) FILTER (WHERE b IS NOT NULL), coalesce(json_agg(b.id) FILTER (WHERE b.id IS NOT NULL),'[]') FROM a LEFT JOIN b ON b.a_id=a.id GROUP BY 1
SELECT p.* IS DISTINCT FROM q.*, p.* = q.*, p = q, p < q, p.* <> q.* FROM b p, b q WHERE p.id=q.id
SELECT (p.y,p.t) = (q.y,q.t), ROW(p.*) = ROW(q.*) FROM b p, b q WHERE p.id=q.id
SELECT id FROM a WHERE (x, s) IN ((10,'a'),(NULL,NULL)) OR (x,s) NOT IN ((10,'a'),(10,'B'))
SELECT id, (x,id) NOT IN (SELECT y, a_id FROM b), (x,id) IN (SELECT y, a_id FROM b) FROM a
SELECT id FROM a WHERE x NOT IN (SELECT y FROM b WHERE false)
SELECT id FROM a WHERE id = 1.5 OR id = 2.0
SELECT id FROM a WHERE id > 1.5 AND id <= 3.5::float8
SELECT id FROM a WHERE id IN (1.5, 2.0, 3)
SELECT id FROM a WHERE id = 4294967297
SELECT id FROM a WHERE id < 9223372036854775807 AND id > -9223372036854775808
SELECT id FROM a WHERE f = 0 OR f = 'NaN'
SELECT id FROM a WHERE f > 1e308
SELECT id, f FROM a WHERE f <= '-0'
SELECT id, n FROM a WHERE n = 1 ORDER BY n, id
SELECT n FROM a WHERE n >= 1 ORDER BY n::text
SELECT id FROM a WHERE c = 'a '
SELECT id FROM a WHERE c = 'a '::text
SELECT id FROM a WHERE v = 'a '::char(3)
SELECT id FROM a WHERE c = 'a '::varchar
SELECT id FROM a WHERE c = v
SELECT id FROM a WHERE c LIKE 'a'
SELECT id FROM a WHERE c LIKE 'a %'
SELECT id FROM a WHERE v LIKE 'a_'
SELECT id FROM a WHERE v LIKE 'a\ '
SELECT id FROM a WHERE v LIKE ''
SELECT id FROM a WHERE c IN ('a','b    ')
SELECT id FROM a WHERE v = 'abcdefg'::varchar(2)
SELECT id FROM a WHERE d = '2020-01-31 12:00'::timestamp
SELECT id FROM a WHERE d < '2020-01-31 12:00'::timestamp
SELECT id FROM a WHERE d >= '2020-01-31 12:00'
SELECT id FROM a WHERE ts <= '2020-01-31'::date OR ts = '2020-02-29'::date
SELECT id FROM a WHERE tz = ts
SELECT id FROM a WHERE (x, s) > (10, 'B') ORDER BY x DESC NULLS LAST, s
SELECT id FROM a WHERE (x, s) < (10, NULL)
SELECT id FROM a WHERE (x, s) >= (-5, NULL)
SELECT min(x), max(x), min(f), max(f), max(c), min(d), max(ts) FROM a
SELECT max(x) FROM a WHERE x < 0 HAVING max(x) > 0
SELECT max(id), count(*) FROM a WHERE false
SELECT 1 FROM a HAVING 1 < 2
SELECT (SELECT max(a.x)) FROM a
SELECT (SELECT max(a.x + b.y) FROM b) FROM a
SELECT x, (SELECT count(a.id) FROM b LIMIT 1) FROM a GROUP BY x
SELECT DISTINCT ON (x) x, id FROM a ORDER BY x, id DESC
SELECT DISTINCT ON (x, b) id FROM a ORDER BY b, x, id DESC
SELECT x AS id FROM a ORDER BY id, a.id
SELECT x AS id FROM a ORDER BY id + 0
SELECT x AS id, count(*) FROM a GROUP BY id
SELECT -x AS x FROM a ORDER BY x
SELECT -x AS x FROM a ORDER BY (x)
SELECT id FROM a ORDER BY +1 DESC
SELECT id FROM a ORDER BY 1::int DESC, id
SELECT id FROM a ORDER BY id LIMIT NULL OFFSET NULL
SELECT id FROM a ORDER BY id LIMIT 1.5 OFFSET 0.5
SELECT id FROM a ORDER BY id LIMIT 9223372036854775807 OFFSET 2
SELECT id FROM a ORDER BY s LIMIT 9223372036854775807 OFFSET 2
SELECT * FROM (SELECT id FROM a ORDER BY id DESC LIMIT 2) q WHERE id < 4
SELECT * FROM (SELECT id, row_number() OVER (ORDER BY id) r FROM a) q WHERE id > 2
SELECT * FROM (SELECT DISTINCT ON (x) x, id FROM a ORDER BY x, id) q WHERE id = 3
SELECT array_agg(id) FROM (SELECT id FROM a ORDER BY s DESC) q
SELECT array_agg(id) FROM (SELECT id, x FROM a ORDER BY id DESC) q GROUP BY x
SELECT array_agg(id) FROM (SELECT id FROM a ORDER BY id DESC) q WHERE id IN (1,3,4)
SELECT * FROM a FULL JOIN b USING (id) WHERE id > 3
SELECT id, y FROM a RIGHT JOIN b USING (id) WHERE id > 3
SELECT a.id, b.id FROM a FULL JOIN b ON false
SELECT a.id, b.id FROM a FULL JOIN b ON a.id = b.a_id AND b.y > 1 WHERE coalesce(a.id, 0) < 2
SELECT a.id, q.k FROM a LEFT JOIN (SELECT a_id, 7 k FROM b) q ON q.a_id = a.id WHERE q.k IS NULL
SELECT a.id, q.k FROM a LEFT JOIN (SELECT a_id, coalesce(y, 0) k FROM b) q ON q.a_id = a.id WHERE q.k = 0
SELECT a.id, q.k FROM a LEFT JOIN LATERAL (SELECT a.id k WHERE a.b) q ON true
SELECT a.id, q.* FROM a LEFT JOIN LATERAL (SELECT a.x, count(*) FROM b WHERE a_id = a.id HAVING count(*) > 0) q ON true
SELECT a.id, q.* FROM a LEFT JOIN LATERAL (SELECT a.x) q ON a.b
SELECT a.id, q.* FROM a LEFT JOIN LATERAL (VALUES (a.x)) q(v) ON a.b
SELECT a.id, u FROM a LEFT JOIN unnest(arr) WITH ORDINALITY u ON true
SELECT a.id FROM a LEFT JOIN b ON b.a_id = a.id WHERE b.y = ALL ('{}')
SELECT a.id FROM a LEFT JOIN b ON b.a_id = a.id WHERE (b.t || 'x') IS NULL
SELECT a.id FROM a LEFT JOIN b ON b.a_id = a.id WHERE concat(b.t, 'x') = 'x'
SELECT a.id FROM a LEFT JOIN b ON b.a_id = a.id WHERE (arr || b.y) IS NOT NULL
SELECT a.id FROM a LEFT JOIN b ON b.a_id = a.id WHERE NOT (b.y IS NOT NULL)
SELECT a.id, b.id, c.id FROM a LEFT JOIN b JOIN b c ON c.id = b.y ON b.a_id = a.id
SELECT a.id, b.id, c.id FROM a LEFT JOIN b ON b.a_id = a.id LEFT JOIN b c ON c.id = coalesce(b.y, 4)
SELECT a.id, b.id, c.id FROM a, b RIGHT JOIN b c ON c.id = b.y WHERE a.id = 1
SELECT a.id, b.id, c.id FROM a CROSS JOIN b RIGHT JOIN b c ON c.id = b.y AND a.id = 1
SELECT a.id, b.id, c.id FROM a JOIN b ON a.id = b.id RIGHT JOIN b c ON false ORDER BY a.id, c.id
SELECT a.id, q.a_id FROM a LEFT JOIN (SELECT a_id FROM b GROUP BY a_id) q ON q.a_id = a.id ORDER BY q.a_id, a.id
SELECT a.id, b.id FROM (SELECT 1 id) a LEFT JOIN b ON b.a_id = a.id ORDER BY b.id DESC
SELECT id FROM a WHERE EXISTS (SELECT count(*) FROM b WHERE a_id = a.id)
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE a_id = a.id HAVING count(*) = 0)
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE a_id = a.id OFFSET 1)
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE a_id = a.id LIMIT 0)
SELECT id FROM a WHERE EXISTS (SELECT unnest(arr) FROM b WHERE a_id = a.id)
SELECT id FROM a WHERE EXISTS (SELECT 1/0 FROM b WHERE a_id = a.id)
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b GROUP BY a_id HAVING count(*) = a.id)
SELECT id FROM a WHERE id IN (SELECT count(*) FROM b WHERE a_id = a.id - 1 OR a.id = 2)
SELECT id FROM a WHERE id IN (SELECT a.id FROM b WHERE a_id = a.id)
SELECT id FROM a WHERE id IN (SELECT row_number() OVER () FROM b WHERE y > 0)
SELECT id FROM a WHERE id IN (SELECT generate_series(1, y) FROM b WHERE id < 4)
SELECT id FROM a WHERE id IN (SELECT max(a_id) FROM b GROUP BY y)
SELECT id FROM a WHERE id IN (SELECT a_id FROM b ORDER BY id LIMIT 2)
SELECT id FROM a WHERE id IN ((SELECT 1), 2)
SELECT id FROM a WHERE id IN ((SELECT a_id FROM b))
SELECT id FROM a WHERE id = ANY ((SELECT arr FROM a WHERE id = 1)::int[])
SELECT id FROM a WHERE id <> ALL (SELECT a_id FROM b)
SELECT id, x > ALL (SELECT y FROM b WHERE y > 0), x < ANY (SELECT y FROM b) FROM a
SELECT x FROM a INTERSECT ALL SELECT 10 FROM b EXCEPT ALL SELECT 10
SELECT 1 UNION SELECT 2 INTERSECT SELECT 3 EXCEPT SELECT 4
SELECT NULL UNION SELECT NULL UNION SELECT 1
SELECT '1' UNION SELECT 1.5 UNION ALL SELECT 2::float4
SELECT c FROM a UNION SELECT v FROM a
SELECT v FROM a UNION SELECT c FROM a
SELECT count(*) FROM (SELECT f FROM a UNION SELECT f FROM a) q
SELECT * FROM (SELECT id, x FROM a UNION ALL SELECT id, y FROM b ORDER BY 2, 1 LIMIT 3) q WHERE id > 1
WITH q AS (SELECT random() r) SELECT (SELECT r FROM q) = (SELECT r FROM q)
SELECT count(DISTINCT r) > 1 FROM (SELECT (SELECT random() WHERE a.id > 0) r FROM a) q
SELECT count(DISTINCT r) FROM (SELECT (SELECT random()) r FROM a) q
SELECT bool_and(r = r) FROM (SELECT random() r FROM a) q
SELECT count(DISTINCT r) FROM a, (SELECT random() r) q
SELECT count(DISTINCT r) FROM a, random() r
SELECT count(DISTINCT r) FROM a, LATERAL (SELECT random() + a.id * 0 r) q
SELECT count(DISTINCT r) FROM a JOIN (SELECT id, random() r FROM b) q ON q.id = a.id / 10 + 1
SELECT count(DISTINCT r) FROM a LEFT JOIN (SELECT id, gen_random_uuid() r FROM b) q ON q.id = a.id / 10 + 1
SELECT count(DISTINCT r) FROM a, LATERAL (SELECT random() r) q
SELECT count(DISTINCT r) FROM (SELECT (SELECT random() FROM b WHERE b.id = a.x / 100 + 1) r FROM a) q
SELECT sum(random()) = sum(random()) FROM a
SELECT id, (WITH q AS MATERIALIZED (SELECT a.id * 2 k) SELECT p.k + r.k FROM q p, q r) FROM a
SELECT id, (WITH RECURSIVE q(k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM q WHERE k < a.id) SELECT (SELECT sum(k) FROM q)) FROM a
WITH RECURSIVE q(k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM q) SELECT * FROM q LIMIT 3
WITH RECURSIVE q(k) AS (SELECT 1 UNION SELECT a_id + b.id FROM b JOIN q ON k = a_id) SELECT * FROM q
WITH RECURSIVE q(k) AS (SELECT 1 UNION ALL SELECT b.id FROM b JOIN q ON b.id + 0 = k + 1) SELECT * FROM q
WITH RECURSIVE q(k) AS (SELECT 1 UNION ALL (SELECT DISTINCT k + 1 FROM q, b WHERE k < 3)) SELECT * FROM q
WITH a AS (SELECT id + 1 id FROM a) SELECT * FROM a
WITH RECURSIVE q(k) AS (VALUES (1) UNION ALL SELECT k + 1 FROM q WHERE k < 3), p(k) AS (SELECT k FROM q UNION ALL SELECT k * 10 FROM p WHERE k < 10) SELECT * FROM p
SELECT id, sum(x) OVER (ORDER BY x), sum(id) OVER (ORDER BY x DESC RANGE BETWEEN 15 PRECEDING AND 0 FOLLOWING) FROM a
SELECT id, count(*) OVER (ORDER BY x RANGE BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING), count(*) OVER (ORDER BY x NULLS FIRST RANGE BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) FROM a
SELECT id, count(*) OVER (ORDER BY d RANGE BETWEEN '1 month' PRECEDING AND CURRENT ROW) FROM a
SELECT id, lag(x, -1, 0) OVER (ORDER BY id), lead(x, id) OVER (ORDER BY id), ntile(3) OVER (ORDER BY id), nth_value(id, 2) OVER (ORDER BY id) FROM a
SELECT x, sum(count(*)) OVER (ORDER BY x), rank() OVER (ORDER BY count(*)) FROM a GROUP BY x
SELECT DISTINCT x, count(*) OVER (PARTITION BY x) FROM a
SELECT id, count(*) OVER () FROM a ORDER BY id LIMIT 1
SELECT generate_series(1,2), generate_series(1,3) ORDER BY 2 DESC LIMIT 2
SELECT id, unnest(arr), count(*) OVER () FROM a
SELECT count(*) FROM (SELECT unnest(arr) FROM a) q
SELECT - 2 ^ 2, 2 ^ 3 ^ 2, -5 % 3, 5 / -2, 1 + 2 || 'a', 1 << 2 + 1, ~1 + 1, @ -5 + 1, 2 * - 3, 1 & 3 | 4 # 1
SELECT NOT true = false, NOT NULL IS NULL, 1 = 1 IS TRUE, 1 IS NULL IS NULL, 1 BETWEEN 0 AND 2 = true, true = 1 IN (1), 'a' || 'b' LIKE 'ab' = true
SELECT true = NOT false AND false, 1 < 2 IS DISTINCT FROM false, NOT 1 BETWEEN 2 AND 3 AND false, 2 BETWEEN SYMMETRIC 3 AND 1, 2 NOT BETWEEN NULL AND 1
SELECT -2147483648, pg_typeof(-2147483648)::text, pg_typeof(- -2147483648)::text, pg_typeof(-9223372036854775808)::text, -0.0, -1e2, .5, 5., 1e-2
SELECT (-2147483648)::int / -1
SELECT -2147483648::int
SELECT '1'::int + '2', '1.5' + 1.0, '1 day' + date '2020-01-01'
SELECT date '2020-01-31' + interval '1' month, interval '1' year, interval '90' second, interval '2' minute * 1.5
SELECT interval(0) '1.6 seconds', '1.26 s'::interval(1), '12:00:00.6'::time(0), '2020-01-01 23:59:59.6'::timestamp(0)
SELECT 'a' 'b'
SELECT 'a'
  'b', E'a\'b\\', $x$a$$b$x$, "s" FROM a WHERE id = 1
SELECT 1 /* a /* b */ c */ +/**/2 --x
SELECT 1 a, 2 "B", 3 value, 4 name, 5 AS select, 6 text, 7 type
SELECT (arr)[1], arr[1:1], arr[:1], arr[2:], arr[0], arr[5:6], arr[1.6] FROM a
SELECT (arr[2:2])[1] FROM a
SELECT j['a'], j[0], j[-1], j['0'], j -> 0, j -> '0' FROM a
SELECT CASE x WHEN NULL THEN 1 WHEN 10 THEN 2 END, CASE WHEN b THEN 1 ELSE 2.5 END, nullif(x, 10.0), nullif(1, 1.5), greatest(x, n, NULL), coalesce(c, v), coalesce(v, c) || '|' FROM a
SELECT CASE WHEN x > 0 THEN 100 / x ELSE 0 END, CASE WHEN id > 0 THEN 1 ELSE 1 / (id - id) END FROM a
SELECT substring('hello' FROM 0 FOR 3), substring('hello' FOR 2), substring('hello' FROM '..$'), substring('hello' FROM '2'), position('' IN 'a'), trim(BOTH 'xy' FROM 'xyaxy'), trim('  a '), trim(FROM ' a'), overlay('hello' PLACING 'XX' FROM 2)
SELECT 'a' SIMILAR TO 'a|b', 'ab' SIMILAR TO 'a|b', 'a.c' SIMILAR TO 'a.c', 'abc' SIMILAR TO 'a.c', 'a%' LIKE 'a#%' ESCAPE '#', 'a\' LIKE 'a\' ESCAPE '', 'A' ILIKE ANY (ARRAY['a']), 'a' NOT LIKE ALL (ARRAY['b', NULL])
SELECT ts AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Berlin', tz AT TIME ZONE '+02', tz AT TIME ZONE 'UTC+2', tz AT TIME ZONE INTERVAL '2 hours', d AT TIME ZONE 'Asia/Tokyo', ts + '1 hour' AT TIME ZONE 'UTC' FROM a
SELECT ts AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Berlin', tz AT TIME ZONE '+02', tz AT TIME ZONE 'UTC+2', tz AT TIME ZONE 'CET', d AT TIME ZONE 'Asia/Tokyo' FROM a
SELECT id FROM a WHERE '1' = 1 AND 'a' < 'b' AND x = '10' AND b = 't' AND n = '1'
SELECT id, 1 + 1 FROM a GROUP BY id, 1 + 1
SELECT x + 1, count(*) FROM a GROUP BY x + 1 HAVING x + 1 > 0
SELECT x / 3, count(*) FROM a WHERE id > 0 GROUP BY x / 4
SELECT round(1.5), round(2.5::float8), round(1234, -2), 5 / 2.0, 1 / 3.0, 10 % 3.3, 2 ^ 0.5, 1e2 / 3, 7::int2 * 5000::int2
SELECT sum(x), avg(x), sum(n), avg(n), sum(id::int8), string_agg(s, ',' ORDER BY id DESC), array_agg(DISTINCT x ORDER BY x DESC), count(DISTINCT n), count(DISTINCT (x, b)), count((x, s)) FROM a
SELECT * FROM (VALUES (1, 'a'), (2.5, NULL)) v ORDER BY 1 DESC
SELECT * FROM a NATURAL JOIN (SELECT 1 zz) q WHERE id = 1
SELECT * FROM ONLY a WHERE id = 1
CREATE TABLE u (id int PRIMARY KEY, k int UNIQUE, z int DEFAULT 7)
INSERT INTO u VALUES (1,1,1),(2,2,2),(3,3,3)
UPDATE u SET k = z, z = k + 10 RETURNING *
UPDATE u SET id = id + 10 WHERE id > 0 RETURNING *
UPDATE u SET z = (SELECT sum(z) FROM u) RETURNING *
UPDATE u SET (k, z) = (SELECT y, id FROM b WHERE b.id = u.k + 2) RETURNING *
UPDATE u SET (z) = ROW(DEFAULT) RETURNING *
UPDATE u SET (k, z) = (id, DEFAULT) RETURNING *
UPDATE u SET z = z + 1 FROM b WHERE b.a_id = 1 RETURNING u.*
UPDATE u SET z = p.z + p.id FROM u p WHERE p.id = u.id - 1 RETURNING u.*, p.z
INSERT INTO u SELECT id + 10, k + 10 FROM u RETURNING *
INSERT INTO u VALUES (40, (SELECT max(k) + 1 FROM u)), (41, (SELECT max(k) + 2 FROM u)) RETURNING *, (SELECT count(*) FROM u)
INSERT INTO u VALUES (50, NULL), (51, NULL), (50, 1) ON CONFLICT DO NOTHING RETURNING *
INSERT INTO u AS w VALUES (50, 5, 5) ON CONFLICT (id) DO UPDATE SET (k, z) = (SELECT excluded.k, w.z + 1) WHERE w.* IS DISTINCT FROM excluded.* RETURNING *
INSERT INTO u VALUES (51, NULL, 7) ON CONFLICT (id) DO UPDATE SET z = 8 WHERE u.* IS DISTINCT FROM excluded.* RETURNING *
INSERT INTO u VALUES (51, NULL, 9) ON CONFLICT (id) DO UPDATE SET z = 8 WHERE u.* <> excluded.* RETURNING *
INSERT INTO u VALUES (51, 99, 8) ON CONFLICT (id) DO UPDATE SET z = 9 WHERE u <> excluded RETURNING *
WITH d AS (DELETE FROM u WHERE id > 40 RETURNING *) SELECT (SELECT count(*) FROM u), count(*) FROM d
WITH d AS (UPDATE u SET z = 0 RETURNING id) SELECT * FROM d ORDER BY 1 LIMIT 0
DELETE FROM u USING u p WHERE p.id = u.id - 1 RETURNING u.id, p.id
DELETE FROM u WHERE id = (SELECT min(id) FROM u) RETURNING u
SELECT * FROM u
INSERT INTO u (id, k) VALUES (1.5, '3'), (2.5::float8 + 10, 4.5) RETURNING *
INSERT INTO u SELECT '77', NULL RETURNING *
