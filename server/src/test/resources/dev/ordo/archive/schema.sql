CREATE TYPE fare_class AS ENUM ('first', 'second');
CREATE TABLE trips (id int PRIMARY KEY, name text NOT NULL, sold int NOT NULL DEFAULT 0, capacity int NOT NULL, CHECK (sold <= capacity));
CREATE TABLE bookings (
    id bigserial PRIMARY KEY,
    trip_id int NOT NULL REFERENCES trips ON DELETE CASCADE,
    passenger text NOT NULL,
    class fare_class NOT NULL DEFAULT 'second',
    price numeric(8, 2) CHECK (price > 0),
    tax numeric GENERATED ALWAYS AS (price * 0.07) STORED,
    created_at timestamptz NOT NULL DEFAULT now());
CREATE INDEX bookings_passenger ON bookings (lower(passenger));
CREATE INDEX bookings_expensive ON bookings (trip_id, nullif(price, 20)) WHERE price >= 20;
CREATE TABLE revenue (trip_id int PRIMARY KEY REFERENCES trips ON DELETE CASCADE, total numeric NOT NULL);
CREATE TABLE events (id int PRIMARY KEY, sold int NOT NULL, capacity int NOT NULL, CHECK (sold <= capacity));
ALTER TABLE events ALTER COLUMN sold SET (escrow = true);
CREATE TABLE counters (id int PRIMARY KEY, value bigint NOT NULL);
CREATE TABLE computations (id serial PRIMARY KEY, iteration_count int NOT NULL, result bigint NOT NULL);

CREATE VIEW trip_sales AS
    SELECT t.id, t.name, count(b.id) AS booking_count, sum(b.price) AS total
    FROM trips t LEFT JOIN bookings b ON b.trip_id = t.id GROUP BY t.id, t.name;

CREATE FUNCTION update_revenue() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF TG_OP = 'INSERT' THEN
        INSERT INTO revenue VALUES (NEW.trip_id, NEW.price) ON CONFLICT (trip_id) DO UPDATE SET total = revenue.total + excluded.total;
    ELSE
        UPDATE revenue SET total = total - OLD.price WHERE trip_id = OLD.trip_id;
    END IF;
    RETURN NULL;
END $$;
CREATE TRIGGER update_revenue AFTER INSERT OR DELETE ON bookings FOR EACH ROW EXECUTE FUNCTION update_revenue();

CREATE FUNCTION compute_price(sold_count int) RETURNS numeric LANGUAGE sql IMMUTABLE RETURN 15 + sold_count % 10;

CREATE FUNCTION sell_seat(trip int, passenger_name text) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    sold_count int;
BEGIN
    UPDATE trips SET sold = sold + 1 WHERE id = trip AND sold < capacity RETURNING sold INTO sold_count;
    IF NOT FOUND THEN
        RETURN false;
    END IF;
    INSERT INTO bookings (trip_id, passenger, price) VALUES (trip, passenger_name, compute_price(sold_count));
    RETURN true;
END $$;

CREATE FUNCTION run_computation(iteration_count int, repeat_count int) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    hash bigint;
BEGIN
    SELECT value INTO hash FROM counters WHERE id = 1;
    FOR i IN 1..iteration_count LOOP
        hash := (hash * 31 + i + ascii(md5(repeat(hash::text, repeat_count)))) % 900000 + 100000;
    END LOOP;
    INSERT INTO computations (iteration_count, result) VALUES (iteration_count, hash);
END $$;

INSERT INTO trips VALUES (1, 'north', 0, 10000), (2, 'south', 0, 150), (3, 'west', 0, 10000);
INSERT INTO events VALUES (1, 0, 200);
INSERT INTO counters VALUES (1, 0);
CREATE ROLE clerk;
GRANT SELECT ON trip_sales TO clerk;
CREATE PUBLICATION sales FOR TABLE trips, bookings, events;
