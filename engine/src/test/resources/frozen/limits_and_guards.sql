CREATE TABLE tickets (id int PRIMARY KEY, price numeric(8, 2), owner text, details jsonb, validity interval)
second> INSERT INTO tickets SELECT i, i % 97, 'owner ' || i FROM generate_series(1, 11000) i
limit> SELECT count(md5(i::text) || upper(repeat('x', 300))) FROM generate_series(1, %d) i
limit> SELECT count(jsonb_build_object('seat', i, 'day', date '2027-01-01' + i) -> 'day') FROM generate_series(1, %d) i
limit> SELECT sum((SELECT price FROM tickets WHERE id = i + 5000 * (SELECT is_replay::int FROM probe))) FROM generate_series(1, %d) i
limit> SELECT sum(round(price * price / 7 / 3 / 11 / 13 / 17 / 19, 30)) FROM tickets WHERE id <= %d
CREATE TABLE payments (id serial PRIMARY KEY, ticket_id int REFERENCES tickets DEFERRABLE INITIALLY DEFERRED)
first> UPDATE tickets SET owner = initcap(owner) WHERE owner = 'owner 5'
second> UPDATE tickets SET price = 1 WHERE id = 9000
first> COMMIT
first> UPDATE tickets SET owner = initcap(owner) WHERE owner = 'owner 6'
racing> UPDATE tickets SET price = 2 WHERE id = 9000
first> UPDATE tickets SET owner = initcap(owner) WHERE owner = 'owner 7'
racing> UPDATE tickets SET owner = 'owner 7' WHERE id = 9001
first> CREATE INDEX ON tickets (lower(owner))
racing> UPDATE tickets SET owner = 'Owner 9001' WHERE id = 9001
first> CREATE UNIQUE INDEX ON tickets (owner)
racing> UPDATE tickets SET owner = 'owner 8' WHERE id = 9002
first> ALTER TABLE tickets ADD CHECK (price >= 0)
racing> UPDATE tickets SET price = -1 WHERE id = 9003
first> SELECT pg_advisory_xact_lock(7)
first> UPDATE tickets SET price = price + 1 WHERE id = 1
racing> UPDATE tickets SET price = price + 10 WHERE id = 1
first> UPDATE tickets SET price = price + 1 WHERE id = 2 AND pg_try_advisory_xact_lock(price::int)
racing> UPDATE tickets SET price = price + 10 WHERE id = 2
request> replayed
first> UPDATE tickets SET details = '{"seat": [1, 2.50]}', validity = '1 mon 2 days' WHERE id = 3 RETURNING details, validity
racing> UPDATE tickets SET price = 0 WHERE id = 3
request> fewer-writes
first> UPDATE tickets SET owner = 'buyer' WHERE id = 4
first> DO $$ BEGIN DELETE FROM tickets WHERE id = 10 AND price > 0; END $$
racing> UPDATE tickets SET price = 0 WHERE id = 10
request> left-unused
first> DO $$ BEGIN IF (SELECT price > 0 FROM tickets WHERE id = 11) THEN DELETE FROM tickets WHERE id = 11; END IF; END $$
racing> UPDATE tickets SET price = 0 WHERE id = 11
request> left-unused
first> INSERT INTO payments (ticket_id) VALUES (20000)
first> INSERT INTO tickets SELECT 20000, price FROM tickets WHERE id = 12
racing> UPDATE tickets SET price = 0 WHERE id = 12
first> INSERT INTO payments (ticket_id) VALUES (13)
racing> DELETE FROM tickets WHERE id = 13
