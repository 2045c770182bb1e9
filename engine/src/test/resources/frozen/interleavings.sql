CREATE TABLE legs (trip_id int, leg int, sold int, capacity int, PRIMARY KEY (trip_id, leg), CHECK (sold <= capacity))
ALTER TABLE legs ALTER sold SET (escrow = true)
ALTER TABLE legs REPLICA IDENTITY FULL
CREATE TYPE hold_state AS ENUM ('held', 'sold', 'expired')
CREATE TABLE holds (id serial PRIMARY KEY, expiry int, state hold_state DEFAULT 'held')
CREATE PUBLICATION changes FOR TABLE legs, holds
second> INSERT INTO legs VALUES (1, 1, 0, 6), (1, 2, 0, 6)
second> INSERT INTO holds SELECT i, i FROM generate_series(1, 11000) i
first> SELECT * FROM legs WHERE trip_id = 1 AND leg = 1
first> UPDATE legs SET sold = 1 WHERE trip_id = 1 AND leg = 1
second> UPDATE legs SET sold = sold + 1 WHERE trip_id = 1 AND leg = 1
first> COMMIT
first> SELECT * FROM legs WHERE trip_id = 1 AND leg IN (1, 2)
first> UPDATE legs SET sold = sold + 1 WHERE trip_id = 1 AND leg IN (1, 2) AND sold < capacity
second> UPDATE legs SET sold = sold + 1 WHERE trip_id = 1 AND leg = 1
first> COMMIT
first> SELECT * FROM legs WHERE trip_id = 1 AND leg = 2 FOR UPDATE SKIP LOCKED
first> UPDATE legs SET sold = 0 WHERE trip_id = 1 AND leg = 1
second> UPDATE legs SET sold = sold + 1 WHERE trip_id = 1 AND leg = 1
first> COMMIT
first> SELECT * FROM legs WHERE trip_id = 1 AND leg = 2
first> UPDATE legs SET sold = 4 WHERE trip_id = 1 AND leg = 2
second> UPDATE legs SET sold = sold + 4 WHERE trip_id = 1 AND leg = 2
first> COMMIT
first> UPDATE holds SET state = 'expired' WHERE expiry < 5
second> UPDATE holds SET state = 'sold' WHERE id = 9000
first> COMMIT
first> UPDATE holds SET state = 'expired' WHERE expiry < 9
second> UPDATE holds SET expiry = 1 WHERE id = 9001
first> COMMIT
first> ALTER TABLE holds ADD CHECK (expiry > 0)
second> UPDATE holds SET expiry = 2 WHERE id = 9002
first> COMMIT
first> CREATE INDEX ON legs (capacity)
second> INSERT INTO legs VALUES (2, 1, 0, 8)
first> COMMIT
UPDATE holds SET state = 'sold' WHERE id = (SELECT id FROM holds WHERE id > 20 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)
first> SELECT setval('holds_id_seq', 20000)
first> UPDATE legs SET leg = -leg
first> COMMIT
ALTER PUBLICATION changes RENAME TO renamed_changes
ALTER TABLE legs ALTER capacity TYPE numeric
first> DELETE FROM legs
first> TRUNCATE legs, holds
first> COMMIT
