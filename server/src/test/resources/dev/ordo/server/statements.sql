-- What the sites in format-1.zip, format-2.zip (commit 13a8d40) and format-3.zip (commit ad6e011f) ran. Each was restarted cleanly between the two parts, and killed after the second.
CREATE TABLE trip (
    id int PRIMARY KEY, code text UNIQUE, sold bigint NOT NULL DEFAULT 0 CHECK (sold >= 0), price numeric(8, 2),
    departure timestamptz, is_night boolean, stops text[], details jsonb);
CREATE TABLE booking (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, trip int REFERENCES trip, passenger text);
CREATE INDEX ON booking (trip);
CREATE VIEW trip_text AS SELECT id, concat_ws('|', code, sold, price, departure AT TIME ZONE 'UTC', is_night, stops, details) AS line FROM trip;
CREATE FUNCTION sell_seat(trip_id int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN UPDATE trip SET sold = sold + 1 WHERE id = trip_id; END $$;
CREATE ROLE clerk;
GRANT INSERT ON booking TO clerk;
INSERT INTO trip VALUES (1, 'A', 5, 19.90, '2030-01-02 03:04:05+00', true, '{x,y}', '{"cars": 3}'), (2, 'B', 0, NULL, NULL, false, NULL, NULL), (3, 'C', 0, 1, NULL, NULL, NULL, NULL);
INSERT INTO booking (trip, passenger) VALUES (1, 'Ann'), (2, 'Zoë');
-- Second part
ALTER TABLE booking ADD COLUMN note text;
DELETE FROM trip WHERE id = 3;
SELECT sell_seat(2);
SET ordo.request_id = 'logged-request';
INSERT INTO booking (trip, passenger) VALUES (2, 'logged');
