-- Cursors whose functions write. psql's output must be the same on Ordo and on PostgreSQL.
CREATE TABLE items (id int PRIMARY KEY, quantity int);
CREATE TABLE visits (id int);
CREATE SEQUENCE numbers;
INSERT INTO items SELECT id, 0 FROM generate_series(1, 9) id;
CREATE FUNCTION visit(item int) RETURNS int LANGUAGE sql
AS 'INSERT INTO visits VALUES (item); UPDATE items SET quantity = quantity + 1 RETURNING quantity';
CREATE FUNCTION count_visits() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM visits';

BEGIN;
UPDATE items SET quantity = 10;
DECLARE c CURSOR FOR SELECT *, visit(id), count_visits(), nextval('numbers') FROM items WHERE id < 8;
TABLE visits;
FETCH 2 c;
DELETE FROM items WHERE id = 3;
CREATE UNIQUE INDEX ON visits (id);
FETCH c;
SAVEPOINT kept;
MOVE c;
ROLLBACK TO kept;
FETCH c;
INSERT INTO visits VALUES (7);
SAVEPOINT failing;
FETCH ALL c;
ROLLBACK TO failing;
FETCH c;
ROLLBACK TO failing;
COMMIT;
SELECT * FROM visits WHERE id > 0 ORDER BY id;
SELECT * FROM items ORDER BY id;

BEGIN;
DELETE FROM visits;
DECLARE unused CURSOR FOR SELECT visit(1);
DECLARE sorted CURSOR FOR SELECT id, visit(id) FROM items ORDER BY -id;
FETCH 2 sorted;
COMMIT;
SELECT * FROM visits ORDER BY id;

BEGIN;
DECLARE c CURSOR FOR WITH deleted AS (DELETE FROM visits RETURNING id) TABLE deleted;
ROLLBACK;
