-- Each statement is followed by the rows or the SQLSTATE that PostgreSQL 15 returns for it.
CREATE TYPE mood AS ENUM ('sad', 'happy');
CREATE TABLE parent (a int, b varchar(5), PRIMARY KEY (a, b));
CREATE TABLE "Child" (id bigserial PRIMARY KEY, a int NOT NULL, b varchar(5) DEFAULT 'x', price numeric(8, 2) CHECK (price > a), at timestamptz(3) DEFAULT now(), tags text[], m mood DEFAULT 'sad', code char(2) UNIQUE, FOREIGN KEY (b, a) REFERENCES parent (b, a) ON DELETE CASCADE DEFERRABLE);
CREATE INDEX child_sorted ON "Child" (a DESC, upper(tags[1]) NULLS FIRST) WHERE a > 0;
CREATE FUNCTION f(n int, OUT r text, m mood DEFAULT NULL::mood) LANGUAGE sql STABLE AS 'SELECT ''x''';
CREATE FUNCTION g() RETURNS TABLE (x int, y text) LANGUAGE sql AS 'SELECT 1, ''x''';
SELECT relname, relkind, relnatts, relhasindex, relchecks FROM pg_class WHERE relnamespace = 'public'::regnamespace ORDER BY relname;
-- Child|r|8|t|1
-- Child_code_key|i|1|f|0
-- Child_id_seq|S|3|f|0
-- Child_pkey|i|1|f|0
-- child_sorted|i|2|f|0
-- parent|r|2|t|0
-- parent_pkey|i|2|f|0
SELECT attname, attnum, format_type(atttypid, atttypmod), attnotnull, pg_get_expr(adbin, adrelid) FROM pg_attribute LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum WHERE attrelid = '"Child"'::regclass AND attnum > 0 ORDER BY attnum;
-- id|1|bigint|t|nextval('"Child_id_seq"'::regclass)
-- a|2|integer|t|null
-- b|3|character varying(5)|f|'x'::character varying
-- price|4|numeric(8,2)|f|null
-- at|5|timestamp(3) with time zone|f|now()
-- tags|6|text[]|f|null
-- m|7|mood|f|'sad'::mood
-- code|8|character(2)|f|null
SELECT conname, contype, conkey, confkey, confrelid::regclass, confdeltype, condeferrable FROM pg_constraint WHERE connamespace = 'public'::regnamespace ORDER BY 1;
-- Child_b_a_fkey|f|{3,2}|{2,1}|parent|c|t
-- Child_check|c|{4,2}|null|-| |f
-- Child_code_key|u|{8}|null|-| |f
-- Child_pkey|p|{1}|null|-| |f
-- parent_pkey|p|{1,2}|null|-| |f
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = '"Child"'::regclass AND contype <> 'c' ORDER BY 1;
-- FOREIGN KEY (b, a) REFERENCES parent(b, a) ON DELETE CASCADE DEFERRABLE
-- PRIMARY KEY (id)
-- UNIQUE (code)
SELECT indexrelid::regclass::text, indkey, indoption, indisunique, pg_get_indexdef(indexrelid), pg_get_expr(indpred, indrelid) FROM pg_index WHERE indrelid = '"Child"'::regclass ORDER BY 1;
-- "Child_code_key"|8|0|t|CREATE UNIQUE INDEX "Child_code_key" ON public."Child" USING btree (code)|null
-- "Child_pkey"|1|0|t|CREATE UNIQUE INDEX "Child_pkey" ON public."Child" USING btree (id)|null
-- child_sorted|2 0|3 2|f|CREATE INDEX child_sorted ON public."Child" USING btree (a DESC, upper(tags[1]) NULLS FIRST) WHERE (a > 0)|(a > 0)
SELECT column_name, is_nullable, data_type, character_maximum_length, numeric_precision, numeric_scale, datetime_precision, udt_name, column_default FROM information_schema.columns WHERE table_name = 'Child' ORDER BY ordinal_position;
-- id|NO|bigint|null|64|0|null|int8|nextval('"Child_id_seq"'::regclass)
-- a|NO|integer|null|32|0|null|int4|null
-- b|YES|character varying|5|null|null|null|varchar|'x'::character varying
-- price|YES|numeric|null|8|2|null|numeric|null
-- at|YES|timestamp with time zone|null|null|null|3|timestamptz|now()
-- tags|YES|ARRAY|null|null|null|null|_text|null
-- m|YES|USER-DEFINED|null|null|null|null|mood|'sad'::mood
-- code|YES|character|2|null|null|null|bpchar|null
SELECT table_name, table_type FROM information_schema.tables WHERE table_schema = 'public' ORDER BY 1;
-- Child|BASE TABLE
-- parent|BASE TABLE
SELECT constraint_name, column_name, ordinal_position, position_in_unique_constraint FROM information_schema.key_column_usage WHERE table_schema = 'public' ORDER BY 1, 3;
-- Child_b_a_fkey|b|1|2
-- Child_b_a_fkey|a|2|1
-- Child_code_key|code|1|null
-- Child_pkey|id|1|null
-- parent_pkey|a|1|null
-- parent_pkey|b|2|null
SELECT constraint_name, unique_constraint_name, update_rule, delete_rule FROM information_schema.referential_constraints;
-- Child_b_a_fkey|parent_pkey|NO ACTION|CASCADE
SELECT sequence_name, data_type, start_value, maximum_value, increment FROM information_schema.sequences;
-- Child_id_seq|bigint|1|9223372036854775807|1
SELECT proname, provolatile, proargnames, proargmodes, pg_get_function_arguments(oid), pg_get_function_result(oid), oid::regprocedure FROM pg_proc WHERE pronamespace = 'public'::regnamespace ORDER BY 1;
-- f|s|{n,r,m}|{i,o,i}|n integer, OUT r text, m mood DEFAULT NULL::mood|text|f(integer,mood)
-- g|v|{x,y}|{t,t}||TABLE(x integer, y text)|g()
SELECT typname, typtype, typcategory, typelem::regtype, typinput = 'pg_catalog.array_in'::regproc FROM pg_type WHERE typname IN ('int4', '_int4', 'mood', '_mood') ORDER BY 1;
-- _int4|b|A|integer|t
-- _mood|b|A|mood|t
-- int4|b|N|-|f
-- mood|e|E|-|f
SELECT 'character varying'::regtype::oid, 'pg_class'::regclass::oid, to_regclass('missing'), pg_get_userbyid(10), current_database();
-- 1043|1259|null|ordo|ordo
SELECT 'missing'::regclass;
-- ERROR 42P01
GRANT SELECT ON parent TO PUBLIC;
SELECT relacl FROM pg_class WHERE relname = 'parent';
-- {ordo=arwdDxt/ordo,=r/ordo}
CREATE TABLE defaults (a int DEFAULT (1 + 2), b boolean DEFAULT (false), c timestamp DEFAULT (now() AT TIME ZONE 'UTC'::text));
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'defaults'::regclass ORDER BY adnum;
-- (1 + 2)
-- false
-- (now() AT TIME ZONE 'UTC'::text)
