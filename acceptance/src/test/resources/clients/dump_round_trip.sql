CREATE TABLE trips (id int PRIMARY KEY, name text, currency char(3) DEFAULT 'EUR', countries char(2)[] DEFAULT '{DE,FR}');
CREATE TABLE bookings (id serial PRIMARY KEY, trip_id int REFERENCES trips, root_id bigint);
ALTER TABLE bookings ALTER root_id SET DEFAULT currval('bookings_id_seq');
INSERT INTO trips VALUES (1, 'north');
CREATE VIEW occupancy AS SELECT t.id, t.name, count(b.id) FROM trips t LEFT JOIN bookings b ON b.trip_id = t.id GROUP BY t.id;
CREATE VIEW empty_trips AS SELECT name FROM occupancy WHERE count = 0;

CREATE FUNCTION trim_email(t text) RETURNS text LANGUAGE sql IMMUTABLE RETURN lower(t);
CREATE FUNCTION is_email(t text) RETURNS bool LANGUAGE sql IMMUTABLE RETURN trim_email(t) LIKE '%@%';
CREATE TABLE customers (id int PRIMARY KEY, email text CHECK (is_email(email)));
CREATE INDEX ON customers (is_email(email));
INSERT INTO customers VALUES (1, 'a@example.com');
CREATE FUNCTION book_trip(trip_name text) RETURNS bigint LANGUAGE sql BEGIN ATOMIC
    UPDATE trips SET name = trips.name WHERE name = trip_name;
    WITH customers AS (SELECT id FROM trips WHERE name = trip_name)
    INSERT INTO bookings (trip_id) SELECT id FROM customers RETURNING root_id;
END;

CREATE FUNCTION get_base_fare() RETURNS int LANGUAGE sql AS 'SELECT 100';
CREATE FUNCTION compute_fare(base int DEFAULT get_base_fare()) RETURNS int LANGUAGE sql AS 'SELECT base';

CREATE FUNCTION get_trip(trip_id int) RETURNS trips LANGUAGE sql STABLE AS 'SELECT * FROM public.trips WHERE id = trip_id';
CREATE TABLE alerts (trip_id int CHECK ((get_trip(trip_id)).name <> 'closed'));

CREATE VIEW currencies AS SELECT id, name, array_agg(currency) FROM trips GROUP BY id;
CREATE FUNCTION count_trips() RETURNS bigint IMMUTABLE
    RETURN (WITH trips AS (SELECT * FROM trips) SELECT count(*) FROM trips) + (jsonb_populate_record(NULL::trips, '{"id": 1}')).id;
CREATE TABLE reports (id int CHECK (count_trips() > 0));
INSERT INTO reports VALUES (1);

CREATE TABLE staged_reports (LIKE reports INCLUDING ALL, price int DEFAULT 1);
CREATE VIEW report_totals AS SELECT id, grouping(id), percentile_cont(0.5) WITHIN GROUP (ORDER BY price) FROM staged_reports GROUP BY ROLLUP (id);
CREATE PROCEDURE merge_reports() BEGIN ATOMIC
    MERGE INTO staged_reports s USING reports r ON s.id = r.id WHEN MATCHED THEN UPDATE SET price = 2 WHEN NOT MATCHED THEN INSERT VALUES (r.id);
END;
ALTER PROCEDURE merge_reports SECURITY DEFINER SET search_path = public;

CREATE VIEW own_reports WITH (security_invoker, security_barrier) AS SELECT * FROM reports;
ALTER TABLE reports ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY staged ON reports AS RESTRICTIVE FOR UPDATE USING (EXISTS (SELECT FROM staged_reports s WHERE s.id = reports.id)) WITH CHECK (id > 0);
CREATE MATERIALIZED VIEW report_count AS SELECT count(*) FROM reports;
CREATE UNIQUE INDEX ON report_count (count);
CREATE MATERIALIZED VIEW doubled_count AS SELECT 2 * count AS total FROM report_count;
