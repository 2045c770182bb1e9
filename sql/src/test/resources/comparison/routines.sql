CREATE TABLE stock (id int PRIMARY KEY, sold int NOT NULL, capacity int NOT NULL, CHECK (sold <= capacity))
CREATE TABLE sale (id serial PRIMARY KEY, stock_id int REFERENCES stock, note text UNIQUE)
INSERT INTO stock VALUES (1, 0, 2), (2, 0, 0), (3, 1, 5)
-- SQL functions
CREATE FUNCTION add(a int, b int DEFAULT 10) RETURNS int LANGUAGE sql IMMUTABLE STRICT AS 'SELECT a + $2'
CREATE FUNCTION add(a text, b text) RETURNS text LANGUAGE sql AS $$ SELECT a || b $$
SELECT add(1, 2), add(1), add(b => 1, a => 5), add(NULL::int, 1), add('x', 'y'), public.add(1, b := 2)
SELECT add(true)
CREATE FUNCTION remaining(id int) RETURNS bigint LANGUAGE sql STABLE AS $$ SELECT capacity - sold FROM stock WHERE id = remaining.id $$
SELECT remaining(3), remaining(9)
CREATE FUNCTION open_stock() RETURNS SETOF stock LANGUAGE sql STABLE AS $$ SELECT * FROM stock WHERE sold < capacity $$
SELECT * FROM open_stock()
SELECT (open_stock()).id, open_stock()
CREATE FUNCTION pairs(n int) RETURNS TABLE (i int, square bigint) LANGUAGE sql AS $$ SELECT g, g * g FROM generate_series(1, n) g $$
SELECT s.id, p.* FROM stock s, pairs(s.id) p
CREATE FUNCTION log_sale(stock_id int) RETURNS int LANGUAGE sql AS $$ UPDATE stock SET sold = sold WHERE id = $1; INSERT INTO sale (stock_id) VALUES (stock_id) RETURNING id $$
SELECT log_sale(3)
CREATE FUNCTION not_stable() RETURNS void LANGUAGE sql STABLE AS $$ DELETE FROM sale $$
SELECT not_stable()
CREATE FUNCTION doubled(x int) RETURNS int LANGUAGE sql IMMUTABLE RETURN x * 2
CREATE INDEX ON stock (doubled(capacity))
SELECT id FROM stock WHERE doubled(capacity) = 10
-- PL/pgSQL
CREATE FUNCTION sell(p_id int, p_note text) RETURNS int LANGUAGE plpgsql AS $$
  DECLARE
    item stock%ROWTYPE;
    sale_id sale.id%TYPE;
  BEGIN
    SELECT * INTO item FROM stock WHERE id = p_id FOR UPDATE;
    IF NOT FOUND THEN
      RAISE EXCEPTION 'no stock %, 100%%', p_id USING ERRCODE = 'RA001', HINT = 'check the id';
    ELSIF item.sold >= item.capacity THEN
      RETURN NULL;
    END IF;
    UPDATE stock SET sold = item.sold + 1 WHERE id = p_id;
    INSERT INTO sale (stock_id, note) VALUES (p_id, p_note) RETURNING id INTO sale_id;
    RETURN sale_id;
  EXCEPTION WHEN unique_violation THEN
    RETURN -1;
  END $$
SELECT sell(1, 'a'), sell(1, 'a'), sell(1, 'b'), sell(1, 'c'), sell(2, 'd')
SELECT sell(9, 'x')
SELECT id, sell(3, 'row' || id), sold FROM stock ORDER BY id
SELECT * FROM stock
SELECT * FROM sale
UPDATE stock SET capacity = capacity + sell(id, 'conflict') WHERE id = 3
CREATE FUNCTION loops(n int) RETURNS text LANGUAGE plpgsql AS $$
  <<main>>
  DECLARE result text := ''; k int = 0; r record; item int; limit_value CONSTANT int NOT NULL DEFAULT 3;
  BEGIN
    FOR i IN 1..n LOOP CONTINUE WHEN i = 2; result := result || i; END LOOP;
    FOR i IN REVERSE 9..1 BY 4 LOOP result := result || i; END LOOP;
    WHILE k < limit_value LOOP k := k + 1; END LOOP;
    <<outer_loop>> LOOP LOOP k = k * 2; EXIT outer_loop WHEN k > 20; END LOOP; END LOOP outer_loop;
    FOR r IN SELECT id, sold FROM stock ORDER BY id LOOP result := result || ' ' || r.id || ':' || r.sold; END LOOP;
    FOR r IN EXECUTE 'SELECT $1 AS word' USING 'dynamic'::text LOOP result := result || r.word; END LOOP;
    FOREACH item IN ARRAY ARRAY[7, 8] LOOP result := result || item; END LOOP;
    DECLARE k text := 'inner'; BEGIN result := result || k || main.k; END;
    CASE n WHEN 1, 2 THEN result := result || 'small'; WHEN 3 THEN NULL; END CASE;
    CASE WHEN (CASE WHEN found THEN true END) THEN RETURN result; ELSE RETURN 'not found'; END CASE;
  END $$
SELECT loops(1), loops(3)
SELECT loops(4)
CREATE FUNCTION split(total numeric, OUT whole int, INOUT fraction numeric DEFAULT 0) LANGUAGE plpgsql AS $$
  BEGIN whole := floor(total); fraction := fraction + total - whole; END $$
SELECT * FROM split(2.5)
SELECT split(2.5, 1), (split(1.25)).*
CREATE FUNCTION report() RETURNS TABLE (stock_id int, label text) LANGUAGE plpgsql AS $$
  BEGIN
    stock_id := 0; label := 'header'; RETURN NEXT;
    RETURN QUERY SELECT s.id, 'stock'::text FROM stock s;
    RETURN QUERY EXECUTE format('SELECT id, note FROM %I WHERE id < $1', 'sale') USING 3;
    RETURN;
  END $$
SELECT * FROM report()
CREATE FUNCTION evens(n int) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN FOR i IN 0..$1 BY 2 LOOP RETURN NEXT i; END LOOP; END $$
SELECT evens(5)
CREATE FUNCTION factorial_of(n int) RETURNS numeric LANGUAGE plpgsql AS $$ BEGIN IF n < 2 THEN RETURN 1; END IF; RETURN n * factorial_of(n - 1); END $$
SELECT factorial_of(50)
SELECT factorial_of(1000000)
CREATE FUNCTION anonymous() RETURNS record LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN SELECT 1 AS a, 'x'::text AS b INTO r; r.a := 5; RETURN r; END $$
SELECT * FROM anonymous() AS t (a int, b text)
CREATE FUNCTION diagnose() RETURNS text LANGUAGE plpgsql AS $$
  DECLARE n int; name text; cells int[];
  BEGIN
    UPDATE stock SET sold = sold; GET DIAGNOSTICS n = ROW_COUNT;
    PERFORM 1 FROM stock WHERE false;
    cells[1] := n; cells[3] := '7';
    BEGIN
      UPDATE stock SET sold = 99 WHERE id = 1;
    EXCEPTION WHEN integrity_constraint_violation OR SQLSTATE '22012' THEN
      GET STACKED DIAGNOSTICS name = CONSTRAINT_NAME;
      RETURN concat_ws(' ', n, found, name, SQLSTATE, SQLERRM, cells);
    END;
  END $$
SELECT diagnose()
CREATE FUNCTION ambiguous(id int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT sold FROM stock WHERE id = 1); END $$
SELECT ambiguous(1)
CREATE FUNCTION by_column(id int) RETURNS int LANGUAGE plpgsql AS $$
  #variable_conflict use_column
  BEGIN RETURN (SELECT count(*) FROM stock WHERE id = 1); END $$
SELECT by_column(5)
CREATE FUNCTION no_return() RETURNS int LANGUAGE plpgsql AS $$ BEGIN END $$
SELECT no_return()
CREATE FUNCTION broken() RETURNS int LANGUAGE plpgsql AS $$ BEGIN IF true THEN RETURN 1; END $$
CREATE FUNCTION broken() RETURNS int LANGUAGE plpgsql AS $$ BEGIN missing := 1; END $$
CREATE PROCEDURE restock(p_id int, INOUT amount int) LANGUAGE plpgsql AS $$ BEGIN UPDATE stock SET capacity = capacity + amount WHERE id = p_id RETURNING capacity INTO amount; END $$
CALL restock(2, 4)
SELECT restock(2, 4)
CALL add(1, 2)
DO $$ DECLARE n int := 1; BEGIN CALL restock(2, n); ASSERT n = 5, 'unexpected'; END $$
DO $$ BEGIN ASSERT false; EXCEPTION WHEN others THEN NULL; END $$
DO $$ DECLARE n int; BEGIN SELECT id INTO STRICT n FROM stock; END $$
DO $$ DECLARE n int; BEGIN SELECT id INTO STRICT n FROM stock WHERE false; END $$
DO $$ DECLARE n int; BEGIN UPDATE stock SET sold = sold RETURNING id INTO n; END $$
DO $$ DECLARE n int; BEGIN n := 'abc'; END $$
DO $$ BEGIN SELECT 1; END $$
DO $$ BEGIN RAISE division_by_zero; EXCEPTION WHEN data_exception THEN RAISE; END $$
DO $$ BEGIN RAISE NOTICE 'value %', 1; RAISE 'failure'; END $$
DO $$ BEGIN
  IF NOT EXISTS (SELECT FROM pg_class WHERE relname = 'made') THEN CREATE TABLE made (a int); END IF;
  INSERT INTO made VALUES (1);
  EXECUTE 'ALTER TABLE made ADD b int DEFAULT 2; INSERT INTO made VALUES (3, 4)';
  BEGIN DROP TABLE made; CREATE TABLE stock (a int); EXCEPTION WHEN duplicate_table THEN NULL; END;
  INSERT INTO made VALUES (5);
  END $$
SELECT * FROM made
CREATE FUNCTION add_index() RETURNS int LANGUAGE plpgsql AS $$ BEGIN CREATE INDEX ON made (a); RETURN 1; END $$
INSERT INTO made VALUES (add_index())
SELECT pg_advisory_xact_lock(1), pg_try_advisory_xact_lock(1, 2), pg_advisory_xact_lock_shared(3)
-- Security definer
CREATE ROLE seller
CREATE FUNCTION stock_count() RETURNS text LANGUAGE sql SECURITY DEFINER AS $$ SELECT current_user || count(*) FROM stock $$
SET ROLE seller
SELECT stock_count(), current_user
SELECT remaining(1)
SET ROLE ordo
REVOKE EXECUTE ON FUNCTION stock_count FROM PUBLIC
SET ROLE seller
SELECT stock_count()
SET ROLE ordo
CREATE SCHEMA staging
CREATE TABLE staging.sales (id int)
CREATE PROCEDURE staging.add_sale() LANGUAGE sql BEGIN ATOMIC INSERT INTO staging.sales VALUES (1); END
CREATE FUNCTION staging.count_sales() RETURNS bigint RETURN (SELECT count(sales.id) FROM staging.sales)
CREATE FUNCTION double_sales() RETURNS bigint RETURN 2 * staging.count_sales()
ALTER SCHEMA staging RENAME TO live
ALTER TABLE live.sales RENAME TO live_sales
CREATE SCHEMA staging
CREATE TABLE staging.sales (id int)
CALL live.add_sale()
SELECT double_sales(), (SELECT count(*) FROM staging.sales)
