-- Order entry in the style of TPC-C, with stored procedures
CREATE TABLE warehouse (w_id smallint PRIMARY KEY, w_ytd numeric(12,2) NOT NULL, w_tax numeric(4,4), w_name varchar(10), w_state char(2)) WITH (fillfactor = 90)
CREATE TABLE district (d_w_id smallint REFERENCES warehouse, d_id smallint, d_ytd decimal(12,2), d_tax decimal(4,4), d_next_o_id int, CONSTRAINT district_i1 PRIMARY KEY (d_w_id, d_id))
CREATE TABLE customer (c_w_id smallint, c_d_id smallint, c_id int, c_first varchar(16), c_middle char(2), c_last varchar(16), c_credit char(2), c_discount real, c_balance numeric(12,2), c_data varchar(60), c_since timestamp(0) DEFAULT '2027-01-01', PRIMARY KEY (c_w_id, c_d_id, c_id), FOREIGN KEY (c_w_id, c_d_id) REFERENCES district)
CREATE UNIQUE INDEX customer_i2 ON customer USING btree (c_w_id, c_d_id, c_last, c_first, c_id)
CREATE TABLE item (i_id int PRIMARY KEY, i_price numeric(5,2), i_name varchar(24), i_data varchar(50))
CREATE TABLE stock (s_w_id smallint, s_i_id int REFERENCES item, s_quantity smallint, s_dist_01 char(24), s_dist_02 char(24), s_ytd int DEFAULT 0, PRIMARY KEY (s_i_id, s_w_id))
CREATE TABLE orders (o_w_id smallint, o_d_id smallint, o_id int, o_c_id int, o_carrier_id smallint, o_ol_cnt smallint, o_entry_d timestamptz, PRIMARY KEY (o_w_id, o_d_id, o_id))
CREATE TABLE new_order (no_w_id smallint, no_d_id smallint, no_o_id int, PRIMARY KEY (no_w_id, no_d_id, no_o_id))
CREATE TABLE order_line (ol_w_id smallint, ol_d_id smallint, ol_o_id int, ol_number smallint, ol_i_id int, ol_quantity smallint, ol_amount numeric(6,2), ol_dist_info char(24), ol_delivery_d timestamp, PRIMARY KEY (ol_w_id, ol_d_id, ol_o_id, ol_number))
CREATE TABLE history (h_c_id int, h_amount numeric(6,2), h_data varchar(24))
INSERT INTO warehouse SELECT g, 3000, .05 * g, 'w' || g, 'NY' FROM generate_series(1, 2) g
INSERT INTO district SELECT w, d, 1000, .01 * d, 1 FROM generate_series(1, 2) w, generate_series(1, 3) d
INSERT INTO customer SELECT d_w_id, d_id, c, 'f' || (10 - c), 'OE', (ARRAY['BAR','OUGHT','ABLE'])[c % 3 + 1], CASE WHEN c % 4 = 0 THEN 'BC' ELSE 'GC' END, c / 100.0, -10, 'data' FROM district, generate_series(1, 9) c
INSERT INTO item SELECT i, i * 1.37, 'item ' || i, CASE i % 5 WHEN 0 THEN 'xORIGINALx' ELSE md5(i::text) END FROM generate_series(1, 20) i
INSERT INTO stock SELECT w_id, i_id, 10 + i_id, 'a' || i_id, 'b' || i_id FROM warehouse CROSS JOIN item
CREATE OR REPLACE FUNCTION dbms_random(INTEGER, INTEGER) RETURNS INTEGER AS $$ DECLARE start_int ALIAS FOR $1; end_int ALIAS FOR $2; BEGIN RETURN trunc(0.5 * (end_int - start_int + 1) + start_int); END; $$ LANGUAGE 'plpgsql' STRICT
SELECT dbms_random(1, 10), dbms_random(NULL, 1)
CREATE OR REPLACE PROCEDURE neword(no_w_id IN INTEGER, no_d_id IN INTEGER, no_c_id IN INTEGER, no_o_ol_cnt IN INTEGER, no_c_discount INOUT NUMERIC, no_c_last INOUT VARCHAR, no_d_tax INOUT NUMERIC, no_d_next_o_id INOUT INTEGER, tstamp IN TIMESTAMP) AS $$
  DECLARE item_id_array INT[]; quantity_array SMALLINT[]; order_line_array INT[]; price_array NUMERIC(5,2)[]; amount_array NUMERIC(5,2)[]; stock_dist_array CHAR(24)[]; s_quantity_array SMALLINT[];
  BEGIN
    SELECT c_discount, c_last INTO no_c_discount, no_c_last FROM customer, warehouse WHERE warehouse.w_id = no_w_id AND customer.c_w_id = no_w_id AND customer.c_d_id = no_d_id AND customer.c_id = no_c_id;
    FOR loop_counter IN 1 .. no_o_ol_cnt LOOP
      item_id_array[loop_counter] := loop_counter * 3; quantity_array[loop_counter] := round(dbms_random(1, loop_counter)); order_line_array[loop_counter] := loop_counter;
    END LOOP;
    UPDATE district SET d_next_o_id = d_next_o_id + 1 WHERE d_id = no_d_id AND d_w_id = no_w_id RETURNING d_next_o_id - 1, d_tax INTO no_d_next_o_id, no_d_tax;
    INSERT INTO orders (o_id, o_d_id, o_w_id, o_c_id, o_entry_d, o_ol_cnt) VALUES (no_d_next_o_id, no_d_id, no_w_id, no_c_id, tstamp, no_o_ol_cnt);
    INSERT INTO new_order (no_o_id, no_d_id, no_w_id) VALUES (no_d_next_o_id, no_d_id, no_w_id);
    SELECT array_agg(i_price) INTO price_array FROM UNNEST(item_id_array) item_id LEFT JOIN item ON i_id = item_id;
    WITH stock_update AS (
      UPDATE stock SET s_quantity = (CASE WHEN s_quantity < (item_stock.quantity + 10) THEN s_quantity + 91 ELSE s_quantity END) - item_stock.quantity
      FROM UNNEST(item_id_array, quantity_array, price_array) AS item_stock (item_id, quantity, price)
      WHERE stock.s_i_id = item_stock.item_id AND stock.s_w_id = no_w_id AND stock.s_w_id = ANY(ARRAY[no_w_id])
      RETURNING stock.s_i_id, stock.s_dist_01 AS s_dist, stock.s_quantity, (item_stock.quantity + item_stock.price * (1 + no_d_tax) * (1 - no_c_discount)) amount)
    SELECT array_agg(s_dist ORDER BY s_i_id), array_agg(s_quantity ORDER BY s_i_id), array_agg(amount ORDER BY s_i_id) FROM stock_update INTO stock_dist_array, s_quantity_array, amount_array;
    INSERT INTO order_line (ol_o_id, ol_d_id, ol_w_id, ol_number, ol_i_id, ol_quantity, ol_amount, ol_dist_info)
      SELECT no_d_next_o_id, no_d_id, no_w_id, data.line_number, data.item_id, data.quantity, data.amount, data.stock_dist
      FROM UNNEST(order_line_array, item_id_array, quantity_array, amount_array, stock_dist_array) AS data(line_number, item_id, quantity, amount, stock_dist);
  EXCEPTION WHEN serialization_failure OR deadlock_detected OR no_data_found THEN ROLLBACK;
  END; $$ LANGUAGE 'plpgsql'
CALL neword(1, 1, 4, 5, 0.0, '', 0.0, 0, TO_TIMESTAMP('20270102030405', 'YYYYMMDDHH24MISS')::timestamp without time zone)
CALL neword(1, 2, 5, 3, NULL, NULL, NULL, NULL, '2027-01-03')
SELECT * FROM order_line ORDER BY 1, 2, 3, 4
CREATE FUNCTION payment(p_w_id int, p_d_id int, INOUT p_c_id int, byname int, p_h_amount numeric, p_c_last varchar(16), OUT p_balance numeric) AS $$
  DECLARE name_count int; p_c_first varchar(16); p_credit char(2);
    c_byname CURSOR FOR SELECT c_first, c_id, c_credit FROM customer WHERE c_w_id = p_w_id AND c_d_id = p_d_id AND c_last = p_c_last ORDER BY c_first;
  BEGIN
    UPDATE warehouse SET w_ytd = w_ytd + p_h_amount WHERE w_id = p_w_id;
    IF (byname = 1) THEN
      SELECT count(c_last) INTO name_count FROM customer WHERE c_last = p_c_last AND c_d_id = p_d_id AND c_w_id = p_w_id;
      OPEN c_byname;
      FOR loop_counter IN 1 .. cast(name_count / 2 + 1 AS INT) LOOP FETCH c_byname INTO p_c_first, p_c_id, p_credit; END LOOP;
      CLOSE c_byname;
    END IF;
    UPDATE customer SET c_balance = c_balance - p_h_amount, c_data = substr(p_c_id || ' ' || to_char(p_h_amount, '9999.99') || ' | ' || c_data, 1, 60) WHERE c_w_id = p_w_id AND c_d_id = p_d_id AND c_id = p_c_id RETURNING c_balance INTO p_balance;
    INSERT INTO history VALUES (p_c_id, p_h_amount, p_c_first || '    ' || p_credit);
  END $$ LANGUAGE plpgsql
SELECT * FROM payment(1, 1, 0, 1, 12.345, 'BAR')
SELECT payment(1, 1, 2, 0, 7, NULL)
SELECT * FROM history
CREATE FUNCTION delivery(d_w_id int, d_o_carrier_id int) RETURNS int AS $$
  DECLARE d_id_in_array SMALLINT[] := ARRAY[1,2,3]; d_id_array SMALLINT[]; o_id_array INT[]; c_id_array INT[]; sum_amounts NUMERIC[];
  BEGIN
    WITH new_order_delete AS (DELETE FROM new_order AS del_new_order USING UNNEST(d_id_in_array) AS d_ids WHERE no_d_id = d_ids AND no_w_id = d_w_id
      AND del_new_order.no_o_id = (SELECT min(select_new_order.no_o_id) FROM new_order AS select_new_order WHERE no_d_id = d_ids AND no_w_id = d_w_id) RETURNING del_new_order.no_o_id, del_new_order.no_d_id)
    SELECT array_agg(no_o_id), array_agg(no_d_id) FROM new_order_delete INTO o_id_array, d_id_array;
    UPDATE orders SET o_carrier_id = d_o_carrier_id FROM UNNEST(o_id_array, d_id_array) AS ids(o_id, d_id) WHERE orders.o_id = ids.o_id AND o_d_id = ids.d_id AND o_w_id = d_w_id;
    RETURN coalesce(array_length(o_id_array, 1), 0);
  END $$ LANGUAGE plpgsql
SELECT delivery(1, 7)
SELECT COUNT(DISTINCT (s_i_id)) FROM order_line, stock, district WHERE ol_w_id = 1 AND ol_d_id = 1 AND d_w_id = 1 AND d_id = 1 AND (ol_o_id < d_next_o_id) AND ol_o_id >= (d_next_o_id - 20) AND s_w_id = 1 AND s_i_id = ol_i_id AND s_quantity < 25
SELECT s_i_id, s_quantity FROM stock WHERE (s_w_id, s_i_id) IN ((1, 3), (1, 6), (2, 99)) ORDER BY 1 FOR UPDATE
CREATE FUNCTION ostat(w int, d int) RETURNS SETOF record AS $$ DECLARE c_line CURSOR (o int) FOR SELECT ol_i_id, ol_amount FROM order_line WHERE ol_o_id = o AND ol_d_id = d AND ol_w_id = w ORDER BY ol_number; BEGIN FOR l IN c_line(1) LOOP RETURN NEXT l; END LOOP; END $$ LANGUAGE plpgsql
SELECT * FROM ostat(1, 1) AS (i int, amount numeric(6,2))
CREATE FUNCTION total_lines(w int) RETURNS numeric AS $$ DECLARE c refcursor; r record; total numeric := 0; BEGIN OPEN c FOR SELECT * FROM order_line WHERE ol_w_id = w; LOOP FETCH NEXT FROM c INTO r; EXIT WHEN NOT FOUND; total := total + r.ol_amount; END LOOP; CLOSE c; RETURN total; END $$ LANGUAGE plpgsql
SELECT total_lines(1)
CREATE TABLE sbtest1 (id SERIAL, k INTEGER DEFAULT '0' NOT NULL, c CHAR(20) DEFAULT '' NOT NULL, pad CHAR(10) DEFAULT '' NOT NULL, PRIMARY KEY (id))
INSERT INTO sbtest1 (k, c, pad) SELECT i * 7 % 10, i % 4 || '-x', 'p' FROM generate_series(1, 30) i
CREATE INDEX k_1 ON sbtest1(k)
SELECT DISTINCT c FROM sbtest1 WHERE id BETWEEN 3 AND 20 ORDER BY c
SELECT SUM(k), avg(k) FROM sbtest1 WHERE id BETWEEN 3 AND 20
SELECT count(k) FROM sbtest1 WHERE k BETWEEN 1 AND 2 OR k BETWEEN 2 AND 5 OR k BETWEEN SYMMETRIC 9 AND 8
UPDATE sbtest1 SET k = k + 1 WHERE k >= 5
