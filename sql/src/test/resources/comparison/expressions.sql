CREATE TYPE fare AS ENUM ('saver', 'standard', 'first')
CREATE TABLE sample (id int PRIMARY KEY, n smallint, t varchar(8), c char(3), f fare, tags text[], doc jsonb, at timestamptz, day date, u uuid)
CREATE INDEX ON sample (f)
CREATE INDEX ON sample (at)
CREATE INDEX ON sample (day)
CREATE INDEX ON sample (c)
CREATE INDEX ON sample (t)
INSERT INTO sample VALUES (1, 1, 'one', 'a', 'first', '{x,y}', '{"a": {"b": [1, 2]}}', '2027-01-01 10:00', '2027-01-01', '00000000-0000-0000-0000-000000000001'),
  (2, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL), (3, 0, 'a ', 'a ', 'saver', '{}', '[]', '2027-01-02 00:00+00', '2027-01-02', NULL)
SELECT * FROM sample
SELECT id, n > 0 AND t = 'one', n > 0 OR id = 2, NOT n > 0, n IS NULL, (n > 0) IS NOT TRUE, (n > 0) IS FALSE, (n > 0) IS UNKNOWN FROM sample
SELECT id, n IS DISTINCT FROM 1, t IS NOT DISTINCT FROM NULL, (n, t) IS DISTINCT FROM (NULL::int, NULL::text), (n, t) IS NULL, (id, t) IS NOT NULL FROM sample
SELECT id, n BETWEEN 1 AND 2, n NOT BETWEEN SYMMETRIC 2 AND 1, n IN (1, NULL), n NOT IN (1, 2.5), 1 IN (n, id), t IN ('one', 'two') FROM sample
SELECT id, n IN (1, 2, 3, 4, 5, 6, 7, 8, 9), id NOT IN (1, 4, 5, 6, 7, 8, 9, 10, NULL) FROM sample
SELECT id, CASE n WHEN 0 THEN 'zero' WHEN 1 THEN t END, CASE WHEN n = 0 THEN 0 ELSE 1.5 / n END, coalesce(n, id, 2.5), nullif(n, 1), greatest(n, id), least(t, 'b') FROM sample
SELECT coalesce(NULL, NULL), greatest(NULL, 1), nullif('a', 'b'), CASE WHEN false THEN 1 END
SELECT CASE WHEN id > 0 THEN 1 ELSE 'x' END FROM sample
SELECT CASE WHEN id > 0 THEN 1 ELSE t END FROM sample
SELECT CASE WHEN 1 THEN 1 END
SELECT (1, 2) < (1, 3), (1, NULL::int) < (2, 1), (1, NULL::int) <= (1, 1), (1, 2) = (1, 2), (1, NULL::int) <> (2, 2), (2, 'b') >= (2, 'b')
SELECT (1, 2) = (1, 2, 3)
SELECT ROW(1, 'a b', NULL), ROW(), row_to_json(ROW(1, 'x')), (ROW(1, 2)).f2
SELECT to_jsonb(s) - 'at' FROM sample s
SELECT json_agg(x ORDER BY id) FROM (SELECT id, f FROM sample) x
SELECT id, tags[1], tags[0], tags[2:], tags[:1], tags[5:6], 'x' = ANY (tags), 'x' <> ALL (tags), t LIKE ANY (ARRAY['o%', 'z']) FROM sample
SELECT ARRAY[1, 2.5], ARRAY['a', NULL], ARRAY[]::int[], ARRAY['1', '2']::int[], ARRAY[1, 2] || 3, 2 = ANY (ARRAY[1.0, 2.0]), 1 = ANY (NULL::int[])
SELECT ARRAY[]
SELECT 1 = ANY (1)
SELECT id[1] FROM sample
SELECT doc -> 'a' ->> 'b', doc['a']['b'][1], doc @> '{"a": {}}' FROM sample
SELECT id FROM sample WHERE f > 'saver' OR f IS NULL ORDER BY f DESC
SELECT id FROM sample WHERE f IN ('saver', 'standard')
SELECT id FROM sample WHERE f = 'missing'
SELECT max(f), min(f::text) FROM sample
SELECT id FROM sample WHERE at >= date '2027-01-02'
SELECT id FROM sample WHERE at < '2027-01-02' AND at > '2000-01-01 00:00+02'
SELECT id FROM sample WHERE day < timestamp '2027-01-01 12:00'
SELECT id FROM sample WHERE day < 'today'::date + 100000
SELECT id FROM sample WHERE at = 'not a time'
SELECT id FROM sample WHERE c = 'a'
SELECT id FROM sample WHERE c = 'a '::text
SELECT id FROM sample WHERE t = 'a'::char(2)
SELECT a.id, b.id FROM sample a JOIN sample b ON a.c = b.t
SELECT id FROM sample WHERE u = '00000000-0000-0000-0000-000000000001'
SELECT id FROM sample WHERE u = 'x'::text
SELECT id FROM sample WHERE n = 100000
SELECT id FROM sample WHERE id = '1.5'
SELECT n + n, n + id, n::bigint * 2, -n, t || id, 2147483648, -2147483648, 1e3, 9223372036854775808 FROM sample
SELECT id + 2147483647 FROM sample
SELECT 1 / n FROM sample
SELECT 1 / n FROM sample WHERE n <> 0
SELECT int4('12'), text(1), date('2027-01-01'), '1'::varchar(3)::int, 'abcdef'::varchar(3), 1.256::numeric(4, 2), true::int
SELECT 'sample'::regclass, 'int4'::regtype, pg_typeof(t), make_interval(1, days => 2, secs => 1.5), pg_typeof(NULL::int) FROM sample
SELECT 'missing'::regclass
SELECT ARRAY[1]::date
SELECT missing(1)
SELECT lower(DISTINCT t) FROM sample
SELECT DISTINCT doc::json FROM sample
SELECT count(*) FROM (SELECT DISTINCT x FROM (VALUES (1.0), (1.00), (1)) v (x)) d
SELECT count(*) FROM (SELECT random() r FROM generate_series(1, 50) GROUP BY 1) g WHERE r BETWEEN r AND r
SELECT count(DISTINCT v) FROM (SELECT (SELECT random()) v FROM generate_series(1, 9)) x
SELECT count(DISTINCT v) FROM (SELECT random() v) r, generate_series(1, 9)
SELECT count(DISTINCT v) FROM sample, (SELECT random() v FROM sample) r
SELECT * FROM jsonb_to_recordset('[{"a": 1, "b": "x"}, {"a": "2", "c": [1, 2]}]') AS r (a int, b text, c int[])
SELECT * FROM json_to_record('{"a": {"k": 1}, "b": null}') AS r (a jsonb, b date)
SELECT ('abc'::name)[0] = 'a', ('abc'::name)[2]::text
-- Literals that become parameters of a shared plan
SELECT 0, -2147483648, - 2147483647, -2147483649, -32768::smallint, 1 - -1, (2), 007, 1.50, 1e2, 'x', E'a\'b\n', $q$ $1 $q$, 'a'||'b', 'é' AS e
SELECT 0, -2147483647 - 1, -(2147483648), - 0.0, -2 ^ 2, 5 / 2, 5 / 2.0, 3 * '4', ('1'), 'a' < 'b', 't' AND 'f', coalesce('1', 2), greatest('a', 'b')
SELECT 0, 'abcdef'::char(2), CAST('1.26' AS numeric(3, 1)), '{1,2}'::int[], 'first'::fare, 'pg_class'::regclass, date '2027-01-01' + 1, '1 day'::interval * 2
SELECT 0, json_build_object('a', 1, 'b', 'x'), format('%s %L', 1, 'x'), concat('a', 1.0), ROW(1, 'a'), extract('year' FROM day), substring(t, 1, 2) FROM sample
SELECT n + 1, count(*) FROM sample WHERE id > 0 GROUP BY n + 1 ORDER BY 2, 1
SELECT id, 5 FROM sample WHERE c IN ('a  ', 'b') AND t IN ('one', 'a ') AND id BETWEEN 1 AND 2 ORDER BY (1)
SELECT id FROM sample WHERE false AND id = 'x'
SELECT 0, 'a' UNION SELECT 1, 'b'
SELECT pg_typeof('x'), pg_typeof(NULL), pg_typeof('x'::text), pg_typeof('a' || 'b'), pg_typeof(c) FROM (SELECT 'x' AS c) s
SELECT pg_typeof('x')
SELECT t, extract(epoch FROM (t || ' MSK')::timestamptz), extract(epoch FROM t::timestamp AT TIME ZONE 'MSK')
  FROM unnest(ARRAY['2011-03-27 01:59:59', '2011-03-27 02:00', '2011-03-27 02:59:59', '2011-03-27 03:00', '2010-03-28 02:30',
  '2014-10-26 00:59:59', '2014-10-26 01:00', '2014-10-26 02:00']) t
SELECT * FROM json_to_record(' {"a": {"z":1,  "b":[1,2], "z":2}, "b": [1,  2], "c": 1e2, "d": [{"y" :1}, null], "e": {"y" :1e1}, "f": "\u0041", "g": 1, "g": true}')
  AS r (a json, b text, c text, d json[], e jsonb, f json, g bool)
SELECT * FROM json_to_recordset('[{"a": [1,2], "b": 1.50}, {"a": null, "b": "2"}]') AS r (a json, b numeric)
SELECT * FROM json_to_record('{"a": 1e2}') AS r (a int)
