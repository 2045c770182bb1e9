second> DROP PUBLICATION everything
second> CREATE TYPE fare AS ENUM ('full', 'reduced')
second> CREATE TABLE trips (id int PRIMARY KEY, day date, departure timestamp, name text DEFAULT upper('night ' || 'train'),
  details jsonb, duration interval, fares fare[], CHECK (nullif(day, departure) IS NULL OR id > 0))
second> CREATE FUNCTION find_other_day(day date, departure timestamp) RETURNS text IMMUTABLE LANGUAGE sql
  AS 'SELECT nullif(day, departure)::text'
second> CREATE FUNCTION count_trips(minimum int DEFAULT 1 + 1) RETURNS bigint
  BEGIN ATOMIC SELECT count(*) FROM trips WHERE id >= minimum; END
second> CREATE INDEX ON trips (find_other_day(day, departure)) WHERE id <> 0
second> CREATE INDEX ON trips (nullif(day, departure), details)
second> CREATE VIEW all_trips AS SELECT * FROM trips
second> CREATE TABLE audit (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  trip_id int REFERENCES trips ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED, entry text)
second> CREATE FUNCTION record_trip() RETURNS trigger LANGUAGE plpgsql
  AS $$ BEGIN INSERT INTO audit (trip_id, entry) VALUES (NEW.id, NEW::text); RETURN NEW; END $$
second> CREATE TRIGGER record_trip BEFORE INSERT ON trips FOR EACH ROW WHEN (NEW.id > 1) EXECUTE FUNCTION record_trip()
second> INSERT INTO trips (id, day, departure, details, duration, fares)
  SELECT i, date '2027-01-01' + i, '2027-01-03', jsonb_build_object('cars', i * 1.50), i * interval '1 mon 2 min', '{reduced}'
  FROM generate_series(1, 5) i
second> UPDATE trips SET name = find_other_day(day, departure), id = id + 10 WHERE id < count_trips()
second> ALTER TABLE trips RENAME day TO travel_day
second> ALTER TYPE fare RENAME VALUE 'reduced' TO 'discounted'
second> ALTER TABLE audit ALTER entry TYPE varchar(20) USING left(entry, 20), ADD position serial
second> SELECT setval('audit_id_seq', 1000)
second> CREATE ROLE clerk
second> GRANT SELECT ON all_trips TO clerk
second> COMMENT ON VIEW all_trips IS 'Every trip'
second> DO $$ BEGIN EXECUTE 'CREATE VIEW late_trips AS SELECT id FROM trips WHERE travel_day > ''2027-01-03'''; END $$
