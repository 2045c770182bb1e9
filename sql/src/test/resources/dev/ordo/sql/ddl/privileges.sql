-- Each statement is followed by the rows or the SQLSTATE that PostgreSQL 15 returns for it.
CREATE ROLE catalog_reader;
CREATE ROLE catalog_clerk LOGIN PASSWORD 'secret' IN ROLE catalog_reader;
CREATE ROLE catalog_reader;
-- ERROR 42710
GRANT catalog_clerk TO catalog_reader;
-- ERROR 0LP01
CREATE TABLE account (id serial PRIMARY KEY, balance int);
INSERT INTO account (balance) VALUES (10);
CREATE VIEW total AS SELECT sum(balance) FROM account;
CREATE FUNCTION get_balance() RETURNS int LANGUAGE sql SECURITY DEFINER AS 'SELECT balance FROM account WHERE id = 1';
CREATE SCHEMA vault;
CREATE TABLE vault.gold (weight int);
GRANT ALL ON vault.gold TO catalog_clerk;
GRANT SELECT ON total TO catalog_reader;
GRANT EXECUTE ON account TO catalog_reader;
-- ERROR 0LP01
GRANT SELECT ON account TO nosuchrole;
-- ERROR 42704
SET ROLE catalog_clerk;
SELECT * FROM account;
-- ERROR 42501
SELECT * FROM total;
-- 10
SELECT get_balance();
-- 10
SELECT * FROM vault.gold;
-- ERROR 42501
CREATE TABLE mine (a int);
-- ERROR 42501
CREATE SCHEMA mine;
-- ERROR 42501
DROP TABLE account;
-- ERROR 42501
TRUNCATE account;
-- ERROR 42501
ALTER TABLE account ADD x int;
-- ERROR 42501
CREATE INDEX ON account (balance);
-- ERROR 42501
COMMENT ON TABLE account IS 'x';
-- ERROR 42501
GRANT SELECT ON account TO catalog_clerk;
-- ERROR 42501
CREATE ROLE catalog_other;
-- ERROR 42501
ALTER ROLE catalog_clerk SUPERUSER;
-- ERROR 42501
ALTER ROLE catalog_reader PASSWORD 'x';
-- ERROR 42501
ALTER ROLE catalog_clerk PASSWORD 'changed';
SELECT nextval('account_id_seq');
-- ERROR 42501
SELECT setval('account_id_seq', 1);
-- ERROR 42501
SET ROLE ordo;
GRANT SELECT, INSERT ON ALL TABLES IN SCHEMA public TO catalog_reader;
GRANT USAGE, CREATE ON SCHEMA vault TO catalog_clerk;
REVOKE EXECUTE ON FUNCTION get_balance() FROM PUBLIC;
SELECT has_table_privilege('catalog_clerk', 'account', 'select'), has_table_privilege('catalog_clerk', 'account', 'delete'), pg_has_role('catalog_clerk', 'catalog_reader', 'member');
-- t|f|t
SELECT privilege_type FROM information_schema.table_privileges WHERE table_name = 'account' AND grantee = 'catalog_reader' ORDER BY 1;
-- INSERT
-- SELECT
SET ROLE catalog_clerk;
SELECT * FROM account;
-- 1|10
SELECT get_balance();
-- ERROR 42501
UPDATE account SET balance = 0;
-- ERROR 42501
INSERT INTO account (balance) VALUES (1);
-- ERROR 42501
INSERT INTO account VALUES (7, 1);
CREATE TABLE vault.mine (id int REFERENCES account);
-- ERROR 42501
CREATE TABLE vault.mine (id serial);
INSERT INTO vault.mine DEFAULT VALUES;
ALTER TABLE vault.mine OWNER TO catalog_reader;
-- ERROR 42501
SET ROLE ordo;
SELECT tableowner FROM pg_tables WHERE tablename = 'mine';
-- catalog_clerk
REVOKE catalog_reader FROM catalog_clerk;
SET ROLE catalog_clerk;
SELECT * FROM account;
-- ERROR 42501
SET ROLE ordo;
DROP ROLE catalog_clerk;
-- ERROR 2BP01
DROP SCHEMA vault CASCADE;
DROP TABLE account CASCADE;
DROP FUNCTION get_balance;
DROP ROLE catalog_clerk, catalog_reader;
DROP ROLE catalog_clerk;
-- ERROR 42704
