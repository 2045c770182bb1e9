-- A database that is loaded into PostgreSQL, dumped there and restored into Ordo.
CREATE SCHEMA rail;
CREATE TYPE rail.travel_class AS ENUM ('first', 'second');
CREATE SEQUENCE rail.invoice_numbers START 1000 INCREMENT 10;

CREATE TABLE rail.customers (
    id          serial PRIMARY KEY,
    email       varchar(80) NOT NULL UNIQUE,
    referrer_id int REFERENCES rail.customers ON DELETE SET NULL,
    profile     jsonb NOT NULL DEFAULT '{}',
    tags        text[],
    photo       bytea,
    created_at  timestamptz NOT NULL DEFAULT now()
);
COMMENT ON TABLE rail.customers IS 'People who book';
CREATE INDEX customers_by_email ON rail.customers (lower(email));

CREATE TABLE rail.bookings (
    id           bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    customer_id  int NOT NULL REFERENCES rail.customers DEFERRABLE INITIALLY DEFERRED,
    travel_class rail.travel_class NOT NULL DEFAULT 'second',
    state        varchar(10) NOT NULL DEFAULT 'open' CHECK (state IN ('open', 'paid')),
    price        numeric(8, 2) CHECK (price >= 0),
    tax          numeric GENERATED ALWAYS AS (price * 0.07) STORED,
    travel_date  date,
    duration     interval,
    code         uuid,
    note         text
);
CREATE INDEX open_bookings ON rail.bookings (customer_id, travel_date DESC) WHERE state = 'open';

CREATE VIEW rail.revenue AS
SELECT c.email, count(b.id) AS booking_count, coalesce(sum(b.price), 0) AS total
FROM rail.customers c LEFT JOIN rail.bookings b ON b.customer_id = c.id
GROUP BY c.email;

CREATE FUNCTION rail.count_bookings(customer int) RETURNS bigint LANGUAGE sql STABLE
AS 'SELECT count(*) FROM rail.bookings WHERE customer_id = customer';

CREATE TABLE rail.seats (
    passenger text PRIMARY KEY,
    number    int UNIQUE DEFERRABLE INITIALLY DEFERRED
);
CREATE TABLE rail.changes (id serial PRIMARY KEY, description text);

CREATE FUNCTION rail.record_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO rail.changes (description) VALUES (concat_ws(' ', TG_ARGV[0], OLD, NEW));
    RETURN NULL;
END $$;
CREATE TRIGGER taken AFTER INSERT ON rail.seats FOR EACH ROW EXECUTE FUNCTION rail.record_change('taken');
CREATE TRIGGER moved AFTER UPDATE OF number ON rail.seats
FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.* AND NEW.number > 0) EXECUTE FUNCTION rail.record_change('moved');
CREATE TRIGGER unused AFTER UPDATE ON rail.seats EXECUTE FUNCTION rail.record_change();
ALTER TABLE rail.seats DISABLE TRIGGER unused;
COMMENT ON TRIGGER unused ON rail.seats IS 'Disabled';

INSERT INTO rail.seats VALUES ('Ada', 1), ('Grace', 2);

INSERT INTO rail.customers (email, referrer_id, profile, tags, photo)
SELECT 'customer' || n || '@example.com', nullif(n / 2, 0), jsonb_build_object('n', n), ARRAY['a b', NULL], '\x00ff'
FROM generate_series(1, 100) n;

INSERT INTO rail.bookings (customer_id, price, travel_date, duration, code, note)
SELECT 1 + n % 90, n / 7.0, date '2030-01-01' + n, n * interval '1 minute', gen_random_uuid(), E'tab\t, line\n, \\ é'
FROM generate_series(1, 2000) n;

SELECT nextval('rail.invoice_numbers');
