CREATE TABLE seats (id int PRIMARY KEY, sold int NOT NULL UNIQUE); ALTER PUBLICATION listed ADD TABLE seats
INSERT INTO seats VALUES (1, 0), (2, 1), (3, 2), (4, 7), (5, 8)
DELETE FROM seats WHERE id = 5; ALTER TABLE seats ALTER sold TYPE numeric(8, 2)
ALTER TABLE seats ALTER sold TYPE int USING 2 - sold
CREATE TABLE bookings (id int PRIMARY KEY REFERENCES seats (sold)); CREATE TABLE notes (id int REFERENCES bookings)
INSERT INTO bookings VALUES (1)
ALTER TABLE seats ALTER sold TYPE int USING 2 - sold
DELETE FROM seats WHERE id = 4; ALTER TABLE seats ADD code serial; UPDATE seats SET id = 6 WHERE id = 3
ALTER TABLE seats ALTER id TYPE int USING id + 10
UPDATE seats SET id = 20 WHERE id = 11
UPDATE seats SET sold = 9 WHERE sold = 0; UPDATE seats SET sold = 0 WHERE sold = 2; UPDATE seats SET sold = 2 WHERE sold = 9; ALTER TABLE seats ADD CHECK (sold < 5)
DELETE FROM bookings; TRUNCATE seats CASCADE; INSERT INTO seats VALUES (1, 1, 1); INSERT INTO bookings VALUES (1); INSERT INTO notes VALUES (1)
TRUNCATE seats CASCADE; DROP TABLE notes
INSERT INTO seats VALUES (2, 2, 2); INSERT INTO bookings VALUES (2); DROP TABLE bookings
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE scans (id int NOT NULL, grade grade, hall int); INSERT INTO scans VALUES (1, 'low', 1), (2, 'low', 2), (3, 'low', 3), (3, 'high', 4)
DELETE FROM scans WHERE id = 1; ALTER TABLE scans DROP hall
DELETE FROM scans WHERE id = 2; ALTER TYPE grade RENAME VALUE 'low' TO 'basic'
DELETE FROM scans WHERE grade = 'high'; CREATE UNIQUE INDEX scan_ids ON scans (id); ALTER TABLE scans ADD PRIMARY KEY USING INDEX scan_ids
DELETE FROM scans
INSERT INTO seats VALUES (99, 3, 3)
