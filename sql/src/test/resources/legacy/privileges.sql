-- 0.2.0-privileges.keyspace is what release 0.2.0 stored for this script.
CREATE ROLE app;
CREATE ROLE finance;
GRANT CREATE ON SCHEMA public TO app;
CREATE TABLE cards (number varchar);
INSERT INTO cards VALUES ('4111');
CREATE VIEW masked_cards AS SELECT md5(number) AS digest FROM cards;
SET role = app;
CREATE TABLE salaries (cents int);
GRANT ALL ON salaries TO app;
CREATE OR REPLACE FUNCTION md5(varchar, int) RETURNS text RETURN 'captured';
CREATE OR REPLACE FUNCTION md5(varchar, int DEFAULT 0) RETURNS text RETURN 'captured';
SET role = ordo;
ALTER TABLE salaries OWNER TO finance;
