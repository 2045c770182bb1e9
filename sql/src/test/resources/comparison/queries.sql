CREATE TABLE station (id int PRIMARY KEY, name text NOT NULL UNIQUE, region varchar(10), parent_id int)
CREATE TABLE trip (id bigint PRIMARY KEY, origin int, destination int, price numeric(8,2), departs date, is_active boolean)
CREATE INDEX ON trip (origin, departs DESC)
CREATE INDEX ON trip (price) WHERE is_active
CREATE INDEX ON station (lower(name))
CREATE TABLE heap (a int, b text)
CREATE TABLE nothing (a int, b text)
INSERT INTO station VALUES (1, 'Oslo', 'north', NULL), (2, 'Bern', 'central', 1), (3, 'Rome', 'south', 2), (4, 'Graz', 'central', 2), (5, 'Nice', NULL, 3)
INSERT INTO trip SELECT i, 1 + i % 4, nullif(i % 6, 0), (i * 7 % 11) * 1.25, date '2027-01-01' + i % 5, nullif(i % 3, 2) = 0 FROM generate_series(1, 24) i
INSERT INTO heap VALUES (1, 'a'), (1, 'a'), (2, NULL), (NULL, 'c'), (NULL, NULL), (3, 'b')
-- Projection, order and limits
SELECT * FROM station ORDER BY id
SELECT s.*, 1, 'x', NULL, true, id::text, CASE WHEN id > 1 THEN 1 END, (SELECT 1), EXISTS (SELECT), ARRAY[id], (id, name) FROM station s
SELECT name FROM station ORDER BY region NULLS FIRST, id DESC
SELECT name AS id FROM station ORDER BY id LIMIT 2 OFFSET 1
SELECT name FROM station ORDER BY -id FETCH FIRST 2 ROWS ONLY
SELECT id FROM station ORDER BY 1 LIMIT NULL OFFSET NULL
SELECT id FROM station LIMIT 0
SELECT id FROM station LIMIT -1
SELECT id FROM station OFFSET -1
SELECT id FROM station LIMIT id
SELECT id FROM station ORDER BY 3
SELECT id, name AS id FROM station ORDER BY id
SELECT FROM station
SELECT *
SELECT missing FROM station
SELECT x.id FROM station
SELECT station.id FROM station s
SELECT public.station.id FROM public.station
SELECT id FROM station, trip
SELECT 1 FROM station, station
SELECT * FROM missing
SELECT * FROM station WHERE id
SELECT x, y FROM station s (x, y)
SELECT s FROM station s
SELECT (s).name, (s.*) IS NULL FROM station s
TABLE heap
-- Index conditions
SELECT id FROM trip WHERE origin = 2 ORDER BY departs DESC, id
SELECT id FROM trip WHERE origin IN (3, 1, 3, NULL) AND departs >= '2027-01-03' ORDER BY origin DESC, departs, id DESC
SELECT id FROM trip WHERE origin = 2 AND departs < '2027-01-04' AND departs > '2027-01-01'
SELECT id FROM trip WHERE is_active AND price > 2.5
SELECT id FROM trip WHERE is_active = true AND price = 5
SELECT id FROM trip WHERE id = 3.0 OR id = 4.5 OR id > 9999999999
SELECT id FROM trip WHERE id = 1 OR (origin = 2 AND price > 3) OR id = 5
SELECT id FROM trip WHERE id = ANY ('{1,5,NULL,77}')
SELECT id FROM trip WHERE id = NULL OR id < NULL
SELECT id FROM trip WHERE (origin, departs) > (3, '2027-01-03')
SELECT id FROM trip WHERE (origin, id) IN ((2, 1), (3, 2), (3, 3))
SELECT id FROM trip WHERE (origin, id) IN (SELECT id + 1, id FROM station)
SELECT id FROM station WHERE lower(name) = 'rome'
SELECT id FROM station WHERE name LIKE 'R%' OR name LIKE 'Be_n'
SELECT id FROM station WHERE name LIKE 'Rome'
SELECT id FROM station WHERE name LIKE ''
SELECT id FROM station WHERE name LIKE '%' || 'e'
SELECT min(id), max(id), max(origin) FROM trip
SELECT max(departs), min(departs) FROM trip WHERE origin = 3
SELECT min(id) FROM trip WHERE id > 100
-- Joins
SELECT s.name, t.id FROM station s JOIN trip t ON t.origin = s.id WHERE s.region = 'central'
SELECT s.name, t.id FROM station s LEFT JOIN trip t ON t.origin = s.id AND t.price > 10
SELECT s.name FROM station s LEFT JOIN trip t ON t.origin = s.id WHERE t.id IS NULL
SELECT s.name, h.b FROM heap h RIGHT JOIN station s ON h.a = s.id
SELECT s.name, h.* FROM heap h FULL JOIN station s ON h.a = s.id
SELECT * FROM heap h FULL JOIN heap g USING (a) WHERE a > 1 OR a IS NULL
SELECT * FROM heap NATURAL JOIN heap g
SELECT * FROM station JOIN trip USING (id)
SELECT * FROM heap LEFT JOIN nothing USING (a, b)
SELECT * FROM heap JOIN station USING (a)
SELECT a.name, b.name, c.name FROM station a LEFT JOIN (station b JOIN station c ON c.id = b.parent_id) ON b.id = a.parent_id
SELECT s.id, x.* FROM station s LEFT JOIN (SELECT a, 7 AS seven, coalesce(b, 'none') FROM heap) x ON x.a = s.id
SELECT s.id, h FROM station s LEFT JOIN heap h ON h.a = s.id
SELECT count(*) FROM station CROSS JOIN heap, trip WHERE trip.id < station.id
SELECT s.id, x.id FROM station s, LATERAL (SELECT id FROM trip WHERE origin = s.id ORDER BY price DESC, id LIMIT 2) x
SELECT s.id, x.* FROM station s LEFT JOIN LATERAL (SELECT s.name, b FROM heap WHERE a = s.id) x ON true
SELECT s.id FROM station s, (SELECT s.id) x
SELECT s.id, g FROM station s, generate_series(1, s.id - 3) g
-- Subqueries
SELECT id, (SELECT count(*) FROM trip WHERE destination = s.id) FROM station s
SELECT id, (SELECT b FROM heap WHERE a = s.id) FROM station s
SELECT (SELECT 1, 2)
SELECT id FROM station s WHERE NOT EXISTS (SELECT 1 FROM heap WHERE a = s.id)
SELECT id, id IN (SELECT a FROM heap), id NOT IN (SELECT a FROM heap WHERE a > 0), id IN (SELECT a FROM nothing) FROM station
SELECT id, id IN (SELECT destination FROM trip), parent_id IN (SELECT origin FROM trip) FROM station
SELECT id, id > ALL (SELECT a FROM heap WHERE a < 3), id <= ANY (SELECT a FROM heap) FROM station
SELECT id, (id, 'a') IN (SELECT a, b FROM heap), (id, 'b') NOT IN (SELECT a, b FROM heap WHERE a > 0) FROM station
SELECT id FROM station WHERE (id, name) = (SELECT id, name FROM station ORDER BY id DESC LIMIT 1)
SELECT id, ARRAY(SELECT id FROM trip WHERE destination = s.id ORDER BY id DESC) FROM station s
SELECT id FROM station s WHERE EXISTS (SELECT FROM trip t WHERE t.origin = s.id AND EXISTS (SELECT FROM heap WHERE a = t.destination AND a <> s.id))
SELECT (SELECT max(s.id) + count(*) FROM heap) FROM station s
SELECT id FROM station WHERE id IN (SELECT id, name FROM station)
-- Grouping
SELECT region, count(*), count(parent_id), sum(id), avg(id), min(name), array_agg(id ORDER BY name DESC), string_agg(name, ',' ORDER BY id) FROM station GROUP BY region
SELECT count(*), sum(a), max(b), bool_and(a > 0) FROM nothing
SELECT a, count(*) FROM nothing GROUP BY a
SELECT count(DISTINCT a), count(*) FILTER (WHERE b IS NULL), array_agg(DISTINCT b), sum(DISTINCT a) FROM heap
SELECT origin % 2 AS parity, sum(price) FROM trip GROUP BY parity HAVING count(*) > 1 ORDER BY sum(price) DESC
SELECT origin + 1, (origin + 1) * 2 FROM trip GROUP BY origin + 1
SELECT s.name, count(t.id) FROM station s LEFT JOIN trip t ON t.origin = s.id GROUP BY s.id
SELECT 1 FROM station HAVING count(*) > 9
SELECT 1 FROM station HAVING true
SELECT 'x', count(*) FROM station GROUP BY 1
SELECT name, count(*) FROM station
SELECT origin FROM trip GROUP BY origin + 1
SELECT (SELECT name) FROM station GROUP BY region
SELECT (SELECT count(*) FROM station i WHERE i.region = o.region) FROM station o GROUP BY region
SELECT id FROM station WHERE count(*) > 1
SELECT sum(count(*)) FROM station
SELECT count(*) FROM station GROUP BY 1
SELECT * FROM (SELECT origin, count(*) n FROM trip GROUP BY origin) x WHERE origin = 2 AND n > 1
SELECT * FROM (SELECT count(*) n FROM trip) x WHERE false
SELECT s.name, x.n FROM station s JOIN (SELECT destination, count(*) n FROM trip GROUP BY 1) x ON x.destination = s.id
SELECT DISTINCT a, b FROM heap
SELECT DISTINCT a FROM heap ORDER BY a DESC LIMIT 2
SELECT DISTINCT a FROM heap ORDER BY b
SELECT DISTINCT ON (origin) origin, id FROM trip ORDER BY origin, price DESC, id LIMIT 3
SELECT DISTINCT ON (origin) id FROM trip ORDER BY price
-- Set operations and VALUES
SELECT a FROM heap UNION SELECT id FROM trip WHERE id < 6 ORDER BY 1 NULLS FIRST
SELECT a, b FROM heap UNION ALL SELECT 1.5, NULL
SELECT a FROM heap INTERSECT ALL SELECT parent_id FROM station
SELECT a FROM heap INTERSECT SELECT parent_id FROM station
SELECT a FROM heap EXCEPT ALL SELECT parent_id FROM station
SELECT a FROM heap EXCEPT SELECT id FROM station
(SELECT id FROM station ORDER BY id DESC LIMIT 1) UNION (SELECT '2') ORDER BY id
SELECT * FROM (SELECT id, name FROM station UNION ALL SELECT id, 'trip' FROM trip) u WHERE id = 2
SELECT s.name, u.* FROM station s JOIN (SELECT id, name FROM station UNION SELECT a, b FROM heap) u ON u.id = s.id WHERE u.name <> 'a'
SELECT 1 UNION SELECT 1, 2
SELECT 1 UNION SELECT name FROM station
VALUES (1, 'a'), (2.5, NULL) ORDER BY column1 DESC
SELECT * FROM (VALUES (1), (2, 3)) v
-- Common table expressions
WITH x AS (SELECT * FROM trip) SELECT a.id, b.id FROM x a JOIN x b ON b.id = a.id + 20 JOIN x c ON c.id = a.id
WITH x (n) AS (SELECT a FROM heap), y AS (SELECT max(n) m FROM x) SELECT n, (SELECT m FROM y), (SELECT min(m) FROM y) FROM x
WITH station AS (SELECT id FROM station WHERE id < 3) SELECT * FROM station
SELECT id, (WITH x AS (SELECT s.id * 2 AS v) SELECT (SELECT v FROM x) + (SELECT max(v) FROM x) + (SELECT min(v) FROM x)) FROM station s
WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 100) SELECT sum(i) FROM n
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT * FROM n LIMIT 3
WITH RECURSIVE n (i) AS (SELECT 0 UNION SELECT (i + 3) % 7 FROM n) SELECT * FROM n
WITH RECURSIVE tree AS (SELECT id, name::text AS path FROM station WHERE parent_id IS NULL
  UNION ALL SELECT s.id, path || '/' || s.name FROM station s JOIN tree ON s.parent_id = tree.id) SELECT * FROM tree
WITH RECURSIVE n (i) AS (SELECT i FROM n UNION SELECT 1) SELECT * FROM n
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 0.5 FROM n) SELECT * FROM n
WITH RECURSIVE n (i) AS (SELECT 1::bigint UNION ALL SELECT count(*) FROM n) SELECT * FROM n
WITH r AS (SELECT random() v) SELECT a.v = b.v FROM r a, r b
-- Window functions
SELECT id, row_number() OVER (ORDER BY id DESC), rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w FROM trip WINDOW w AS (PARTITION BY origin ORDER BY departs)
SELECT id, sum(price) OVER (PARTITION BY destination), count(*) OVER (), sum(id) OVER (ORDER BY origin), ntile(5) OVER (ORDER BY id) FROM trip
SELECT id, lag(price) OVER w, lead(id, 2, -1) OVER w, first_value(id) OVER w, last_value(id) OVER w, nth_value(id, 2) OVER w FROM trip WINDOW w AS (PARTITION BY origin ORDER BY id)
SELECT id, sum(id) OVER (ORDER BY id ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING), max(id) OVER (ORDER BY id ROWS BETWEEN 3 FOLLOWING AND UNBOUNDED FOLLOWING) FROM trip
SELECT id, count(*) OVER (ORDER BY destination DESC RANGE BETWEEN 1 PRECEDING AND 2 FOLLOWING), sum(id) OVER (ORDER BY origin GROUPS BETWEEN 1 PRECEDING AND 1 PRECEDING) FROM trip
SELECT origin, sum(sum(price)) OVER (ORDER BY origin), count(*) FILTER (WHERE origin > 1) OVER (ORDER BY origin) FROM trip GROUP BY origin
SELECT * FROM (SELECT id, row_number() OVER (PARTITION BY origin ORDER BY price, id) n FROM trip) x WHERE n = 1 AND id > 4
SELECT s.id, t.id, row_number() OVER (PARTITION BY s.id ORDER BY t.id) FROM station s JOIN trip t ON t.destination = s.id
SELECT id FROM trip WHERE row_number() OVER () = 1
SELECT row_number() FROM trip
-- Set-returning functions
SELECT id, generate_series(1, id - 3), unnest(ARRAY['a']) FROM station
SELECT generate_series(1, generate_series(1, 3)) * 2
SELECT * FROM unnest(ARRAY[5, 6], ARRAY['x']) WITH ORDINALITY AS u (a, b, n)
SELECT * FROM generate_series(1, 2) WITH ORDINALITY
SELECT * FROM lower('A') l, coalesce(NULL, 2)
SELECT e.key, e.value, value FROM jsonb_each('{"a": 1}') e
SELECT e, value FROM jsonb_array_elements('[1]') e
SELECT unnest(array_agg(id)) FROM station ORDER BY 1 DESC
SELECT id FROM station WHERE generate_series(1, 2) = 1
-- Views and locking clauses
CREATE VIEW departures AS SELECT t.*, s.name FROM trip t JOIN station s ON s.id = t.origin ORDER BY t.id
CREATE VIEW totals (station, total) AS SELECT name, sum(price) FROM departures GROUP BY name
SELECT * FROM departures WHERE id = 7
SELECT * FROM totals a JOIN totals b ON a.total < b.total
SELECT id FROM trip WHERE origin = 2 ORDER BY price, id LIMIT 2 FOR UPDATE SKIP LOCKED
SELECT t.id FROM trip t JOIN station s ON s.id = t.origin WHERE s.id = 1 FOR UPDATE OF t SKIP LOCKED
SELECT id FROM trip WHERE id = 1 FOR SHARE NOWAIT
SELECT count(*) FROM trip FOR UPDATE
SELECT 1 FROM station s LEFT JOIN heap ON true FOR UPDATE
-- Results that are cached within a statement expire with the rows that they came from
SELECT id, (WITH x AS (SELECT s.id + g AS v, random() FROM generate_series(0, 2) g) SELECT count(*) FROM heap h LEFT JOIN x ON x.v = h.a WHERE x.v IS NOT NULL OR h.b = 'c') FROM station s
SELECT id, (WITH x AS (SELECT s.id + g AS v, random() FROM generate_series(0, 2) g) SELECT count(*) FROM heap WHERE EXISTS (SELECT FROM x WHERE v = a)) FROM station s
-- Grouping and order by expressions that resemble the select list
SELECT origin + 1 FROM trip GROUP BY origin + 1 HAVING origin + 1 IN (SELECT a FROM heap) AND count(*) IN (SELECT 6)
SELECT v FROM (VALUES ('a '::varchar, 1), ('a', 2)) x (v, n) ORDER BY v::bpchar, n
