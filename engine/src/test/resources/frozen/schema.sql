CREATE TYPE seat_class AS ENUM ('first', 'second')

CREATE TABLE probe (id int PRIMARY KEY, is_replay bool, result text)

INSERT INTO probe VALUES (1, false)

CREATE TABLE inventory (id int PRIMARY KEY, sold int NOT NULL CHECK (sold <= 9), price numeric(8, 2), class seat_class)

CREATE INDEX ON inventory (class, price DESC) WHERE sold < 9

INSERT INTO inventory VALUES (1, 0, 10.5, 'first'), (2, 3, NULL, 'second'), (3, 8, 7, 'second'), (4, 1, 7, NULL)

CREATE TABLE bookings (id int PRIMARY KEY, inventory_id int REFERENCES inventory ON DELETE CASCADE, email varchar(40) UNIQUE CHECK (email ~* '^[a-z.]+@[a-z.]+$'), created timestamptz DEFAULT now(), doubled int GENERATED ALWAYS AS (id * 2) STORED)

CREATE INDEX ON bookings (lower(email))

INSERT INTO bookings VALUES (1, 1, 'A@rail.example'), (2, 1, NULL), (3, 4, NULL), (4, 2, NULL)

CREATE VIEW open_inventory AS SELECT id, 9 - sold AS free FROM inventory WHERE sold < 9

CREATE FUNCTION get_step() RETURNS int LANGUAGE sql STABLE AS 'SELECT 1 + is_replay::int FROM probe'

CREATE FUNCTION sell(item int, booking int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE r inventory;
    n int;
    BEGIN SELECT * INTO STRICT r FROM inventory WHERE id = item FOR UPDATE;
    IF r.sold + get_step() > 9 THEN RAISE EXCEPTION 'sold out: %', item;
    END IF;
    UPDATE inventory SET sold = sold + get_step() WHERE id = item RETURNING sold INTO n;
    BEGIN INSERT INTO bookings VALUES (booking, item);
    EXCEPTION WHEN unique_violation THEN UPDATE probe SET result = SQLSTATE || SQLERRM;
    END;
    RETURN n;
    END $$

CREATE PROCEDURE summarize() LANGUAGE plpgsql AS $$ DECLARE r record;
    parts text[] := '{}';
    part text;
    total text := '';
    BEGIN FOR r IN SELECT * FROM open_inventory ORDER BY id LOOP CONTINUE WHEN r.id = 2;
    parts := parts || format('%s=%L', r.id, r.free);
    END LOOP;
    parts[1] := 'x';
    FOREACH part IN ARRAY parts LOOP total := total || part;
    END LOOP;
    WHILE length(total) < 20 LOOP total := total || get_step();
    END LOOP;
    UPDATE probe SET result = total;
    END $$
