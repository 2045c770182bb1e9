-- addedColumnWithAFormerNameGetsNoEarlierValue sales 0
CREATE TABLE staging (id int PRIMARY KEY, sold int); INSERT INTO staging VALUES (7, 7)
UPDATE seats SET sold = 7; DELETE FROM staging; DROP TABLE staging; ALTER TABLE seats RENAME sold TO old_sold; ALTER TABLE seats ADD sold int DEFAULT 5

-- addedColumnWithAFormerNameGetsNoEarlierValue sales 0
CREATE TABLE staging (id int PRIMARY KEY, sold int); INSERT INTO staging VALUES (7, 7)
UPDATE seats SET sold = 7; DELETE FROM staging; DROP TABLE staging; ALTER TABLE seats DROP sold; ALTER TABLE seats ADD sold int DEFAULT 5

-- addedLabelWithAFormerNameGetsNoEarlierValue sales 0
CREATE TABLE staging (id int PRIMARY KEY, sold int); INSERT INTO staging VALUES (7, 7)
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD PRIMARY KEY (id); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
UPDATE fares SET grade = 'high'; DELETE FROM staging; DROP TABLE staging; ALTER TYPE grade RENAME VALUE 'high' TO 'top'; ALTER TYPE grade ADD VALUE 'high'

-- alteredTableIsSentWithoutItsIntermediateRows sales 0
UPDATE seats SET sold = 1; ALTER TABLE seats ADD class int; UPDATE seats SET class = 2

-- changesOfADroppedTablePrecedeThoseOfItsNamesake sales 1
BEGIN; UPDATE seats SET sold = 3; INSERT INTO seats VALUES (2, 0); DELETE FROM seats WHERE id = 2; DROP TABLE seats; CREATE TABLE seats (id int); INSERT INTO seats VALUES (9); COMMIT

-- changesOfADroppedTablePrecedeThoseOfItsNamesake sales 1
BEGIN; DELETE FROM seats; DROP TABLE seats; CREATE TABLE seats (id int); INSERT INTO seats VALUES (9); COMMIT

-- changesOfADroppedTablePrecedeThoseOfItsNamesake sales 1
BEGIN; TRUNCATE seats; INSERT INTO seats VALUES (1, 5); UPDATE seats SET sold = 6; DELETE FROM seats; DROP TABLE seats; CREATE TABLE seats (id int); INSERT INTO seats VALUES (9); COMMIT

-- changesOfADroppedTablePrecedeThoseOfItsNamesake sales 1
BEGIN; UPDATE seats SET sold = 3; TRUNCATE seats; INSERT INTO seats VALUES (1, 5); TRUNCATE seats; DROP TABLE seats; CREATE TABLE seats (id int); INSERT INTO seats VALUES (9); COMMIT

-- changesOfADroppedTablePrecedeThoseOfItsNamesake sales 1
BEGIN; ALTER TABLE seats ALTER sold TYPE text; DELETE FROM seats; INSERT INTO seats VALUES (2, ''); TRUNCATE seats; DROP TABLE seats; CREATE TABLE seats (id int); INSERT INTO seats VALUES (9); COMMIT

-- changesOfADroppedTablePrecedeThoseOfItsNamesake sales 1
BEGIN; CREATE INDEX ON seats (sold); UPDATE seats SET sold = 3; DROP TABLE seats; CREATE TABLE seats (id int); INSERT INTO seats VALUES (9); COMMIT

-- changesOfADroppedTablePrecedeThoseOfItsNamesake sales -
BEGIN; UPDATE seats SET sold = 3; SAVEPOINT s; TRUNCATE seats; ROLLBACK TO s; DROP TABLE seats; CREATE TABLE seats (id int); INSERT INTO seats VALUES (9); COMMIT

-- commitsAnUnpublishedChangeBesideAnAlteredPublication audit -
CREATE PUBLICATION audit FOR TABLE seats
ALTER PUBLICATION audit DROP TABLE seats; DELETE FROM seats; CREATE TABLE holds (id int); ALTER PUBLICATION audit ADD TABLE holds

-- commitsAnUnpublishedChangeBesideAnAlteredPublication audit -
CREATE PUBLICATION audit FOR TABLE seats
CREATE TABLE holds (id int); INSERT INTO holds VALUES (1); ALTER PUBLICATION audit ADD TABLE holds

-- commitsAnUnpublishedChangeBesideAnAlteredPublication audit -
CREATE PUBLICATION audit FOR TABLE seats
ALTER PUBLICATION audit DROP TABLE seats; ALTER TABLE seats ALTER sold TYPE text; ALTER PUBLICATION audit ADD TABLE seats

-- commitsAnUnpublishedChangeBesideAnAlteredPublication sales -
CREATE PUBLICATION audit FOR TABLE seats
DROP PUBLICATION audit; DELETE FROM seats; CREATE PUBLICATION audit FOR TABLE seats

-- deletedRowHasAColumnThatItsTransactionDropsLater sales 0
CREATE TABLE scans (gate int, hall int)
INSERT INTO scans VALUES (42, 4)
DELETE FROM scans; ALTER TABLE scans DROP hall
INSERT INTO scans VALUES (43)

-- deletionsPrecedeTheTruncationOfARewrite sales 1
INSERT INTO seats VALUES (2, 0), (3, 0)
DELETE FROM seats WHERE id = 2; ALTER TABLE seats ALTER sold TYPE text; DELETE FROM seats WHERE id = 3

-- earlierChangeHasThePreviousDefinitionIfTheFinalOneIsUnsafe sales 0
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD PRIMARY KEY (grade); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
DELETE FROM fares; ALTER TYPE grade RENAME VALUE 'low' TO 'basic'

-- earlierChangeHasThePreviousDefinitionIfTheFinalOneIsUnsafe sales 0
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD CHECK (true); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
DELETE FROM fares; ALTER TYPE grade RENAME VALUE 'high' TO 'top'

-- earlierChangeHasThePreviousDefinitionIfTheFinalOneIsUnsafe sales 0
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD PRIMARY KEY (id); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
UPDATE fares SET price = 6; ALTER TYPE grade RENAME VALUE 'low' TO 'basic'

-- earlierChangeHasThePreviousDefinitionIfTheFinalOneIsUnsafe sales 0
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD PRIMARY KEY (id); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
UPDATE fares SET price = 6; ALTER TABLE fares DROP grade

-- earlierChangeHasThePreviousDefinitionIfTheFinalOneIsUnsafe sales 1
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD PRIMARY KEY (id); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
ALTER TABLE fares ADD cents int; UPDATE fares SET cents = price * 100; ALTER TABLE fares DROP price; ALTER TABLE fares RENAME cents TO price

-- earlierChangeHasThePreviousDefinitionIfTheFinalOneIsUnsafe sales 0
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD PRIMARY KEY (id), REPLICA IDENTITY FULL; INSERT INTO fares VALUES (1, 'low', '{high}', 5)
DELETE FROM fares; ALTER TABLE fares DROP price

-- earlierChangeHasThePreviousDefinitionIfTheFinalOneIsUnsafe sales 0
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD PRIMARY KEY (id), REPLICA IDENTITY FULL; INSERT INTO fares VALUES (1, 'low', '{high}', 5)
DELETE FROM fares; ALTER TABLE fares ADD zone int DEFAULT 3

-- earlierChangeHasThePreviousDefinitionIfTheFinalOneIsUnsafe sales 0
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD CHECK (true); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
ALTER TABLE fares ALTER price SET DEFAULT 0; DELETE FROM fares; ALTER TABLE fares DROP price

-- earlierChangeHasThePreviousDefinitionIfTheFinalOneIsUnsafe sales -
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD CHECK (true); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
DELETE FROM fares; ALTER TABLE fares DROP price; ALTER PUBLICATION sales RENAME TO other; CREATE PUBLICATION sales FOR ALL TABLES

-- earlierChangeHasThePreviousDefinitionIfTheFinalOneIsUnsafe sales 0
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD CHECK (true); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
ALTER TABLE fares DROP price; DELETE FROM fares; ALTER TABLE fares ADD zone int

-- earlierChangeHasThePreviousDefinitionIfTheFinalOneIsUnsafe sales 0
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD CHECK (true); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
ALTER TABLE fares ADD zone int DEFAULT 3; DELETE FROM fares

-- earlierChangeHasThePreviousDefinitionIfTheFinalOneIsUnsafe sales 0
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD CHECK (true); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
INSERT INTO fares (id, price) VALUES (2, 7); ALTER TABLE fares DROP price, ADD zone int DEFAULT 3

-- fullIdentityBesideAPrimaryKeyHasAColumnThatIsDroppedBetweenChanges sales 1
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD PRIMARY KEY (id), REPLICA IDENTITY FULL; INSERT INTO fares VALUES (1, 'low', '{high}', 5)
DELETE FROM fares; ALTER TABLE fares DROP price; INSERT INTO fares VALUES (2)

-- migrationSuitsOneSchemaOfASubscriber sales 1
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD CHECK (true); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
DELETE FROM fares; ALTER TABLE fares DROP price; ALTER TABLE seats ADD zone int; INSERT INTO seats VALUES (2, 0, 3)

-- netChangesOfAnAlteredTableAreSentInAnOrderWithoutDuplicates sales 0
ALTER TABLE seats ADD UNIQUE (sold)
INSERT INTO seats VALUES (2, 1), (3, 2), (4, 7), (5, 8)
DELETE FROM seats WHERE id = 3; UPDATE seats SET sold = 2 WHERE id = 2; UPDATE seats SET sold = 1 WHERE id = 1; UPDATE seats SET sold = -sold WHERE id > 3; UPDATE seats SET sold = sold + 15 WHERE id > 3; INSERT INTO seats VALUES (0, 0); ALTER TABLE seats ADD CHECK (sold >= 0)

-- netChangesSatisfyADroppedIndex sales 0
CREATE UNIQUE INDEX by_sold ON seats (abs(sold))
INSERT INTO seats VALUES (2, 1)
UPDATE seats SET sold = 2 WHERE id = 2; UPDATE seats SET sold = -1 WHERE id = 1; DROP INDEX by_sold; CREATE UNIQUE INDEX ON seats (abs(sold))

-- netChangesSatisfyADroppedIndex sales 0
CREATE UNIQUE INDEX by_sold ON seats (abs(sold))
INSERT INTO seats VALUES (2, 1)
UPDATE seats SET sold = 2 WHERE id = 2; UPDATE seats SET sold = -1 WHERE id = 1; DROP INDEX by_sold; ALTER TABLE seats ADD CHECK (id > 0)

-- netChangesSatisfyAPartialIndexThatIsBuiltAgain sales -
ALTER TABLE seats ADD coach int DEFAULT 9; CREATE UNIQUE INDEX by_coach ON seats (coach) WHERE sold > 0
ALTER PUBLICATION sales SET (publish = 'update'); INSERT INTO seats VALUES (2, 1)
UPDATE seats SET sold = 0 WHERE id = 2; UPDATE seats SET sold = 1 WHERE id = 1; ALTER TABLE seats ALTER coach TYPE numeric

-- netChangesSatisfyAPartialIndexThatIsBuiltAgain sales -
ALTER TABLE seats ADD coach int DEFAULT 9; CREATE UNIQUE INDEX by_coach ON seats (coach) WHERE sold > 0
ALTER PUBLICATION sales SET (publish = 'update'); INSERT INTO seats VALUES (2, 1)
UPDATE seats SET sold = 0 WHERE id = 2; UPDATE seats SET sold = 1 WHERE id = 1; DROP INDEX by_coach; CREATE UNIQUE INDEX by_coach ON seats (coach) WHERE sold > 0

-- netChangesSatisfyAPartialOrExpressionIndex sales 0
ALTER TABLE seats ADD coach int DEFAULT 9; CREATE UNIQUE INDEX ON seats (coach) WHERE sold <> 0
INSERT INTO seats VALUES (2, 5)
ALTER TABLE seats ALTER sold DROP NOT NULL; UPDATE seats SET sold = NULL WHERE id = 2; UPDATE seats SET sold = -5 WHERE id = 1

-- netChangesSatisfyAPartialOrExpressionIndex sales 0
ALTER TABLE seats ADD coach int DEFAULT 9; CREATE UNIQUE INDEX ON seats (abs(sold))
INSERT INTO seats VALUES (2, 5)
ALTER TABLE seats ALTER sold DROP NOT NULL; UPDATE seats SET sold = NULL WHERE id = 2; UPDATE seats SET sold = -5 WHERE id = 1

-- newNotNullColumnIsSentWithoutItsIntermediateNull sales 1
CREATE UNIQUE INDEX by_sold ON seats (sold)
DROP INDEX by_sold; ALTER TABLE seats ADD class int DEFAULT 1; UPDATE seats SET class = NULL; UPDATE seats SET class = 2; ALTER TABLE seats ALTER class SET NOT NULL

-- onlyAStatementTruncatesAPartlyPublishedReferencingTable sales,archive -
DROP PUBLICATION sales; CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats, price int)
CREATE PUBLICATION sales FOR TABLE seats
CREATE PUBLICATION archive FOR TABLE bookings WITH (publish = 'insert, truncate')
ALTER TABLE seats ALTER sold TYPE numeric(8, 2)
ALTER TABLE bookings ALTER price TYPE text; TRUNCATE seats, bookings
INSERT INTO seats VALUES (1, 0)
UPDATE seats SET sold = 4; ALTER TABLE seats ALTER id TYPE int USING id + 1

-- refusesAChangeThatTheFinalPublicationFiltersDifferently audit -
CREATE PUBLICATION audit FOR TABLE seats
ALTER PUBLICATION audit DROP TABLE seats; DELETE FROM seats; ALTER PUBLICATION audit ADD TABLE seats

-- refusesAChangeThatTheFinalPublicationFiltersDifferently audit -
CREATE PUBLICATION audit FOR TABLE seats
ALTER PUBLICATION audit SET (publish = 'insert'); TRUNCATE seats; ALTER PUBLICATION audit SET (publish = 'insert, truncate')

-- refusesAChangeThatTheFinalPublicationFiltersDifferently audit -
CREATE PUBLICATION audit FOR TABLE seats
DELETE FROM seats; INSERT INTO seats VALUES (1, 9); ALTER PUBLICATION audit SET (publish = 'update, delete')

-- refusesAChangeThatTheFinalPublicationFiltersDifferently audit -
CREATE PUBLICATION audit FOR TABLE seats
INSERT INTO seats VALUES (2, 0); UPDATE seats SET sold = 1 WHERE id = 2; ALTER PUBLICATION audit SET (publish = 'insert')

-- refusesAChangeThatTheFinalPublicationFiltersDifferently audit -
CREATE PUBLICATION audit FOR TABLE seats
TRUNCATE seats; INSERT INTO seats VALUES (2, 0); ALTER PUBLICATION audit SET (publish = 'truncate')

-- refusesAChangeThatTheFinalPublicationFiltersDifferently audit -
CREATE PUBLICATION audit FOR TABLE seats
ALTER TABLE seats ALTER sold TYPE text; TRUNCATE seats; ALTER PUBLICATION audit SET (publish = 'insert')

-- refusesAChangeThatTheFinalPublicationFiltersDifferently audit -
CREATE PUBLICATION audit FOR TABLE seats
DELETE FROM seats; DROP PUBLICATION audit; CREATE PUBLICATION audit

-- refusesAChangeThatTheFinalPublicationFiltersDifferently audit -
CREATE PUBLICATION audit FOR TABLE seats
CREATE TABLE holds (id int); ALTER PUBLICATION audit ADD TABLE holds; INSERT INTO holds VALUES (1); ALTER PUBLICATION audit DROP TABLE holds

-- refusesAFormerNameBesideATableThatNeedsItsPreviousDefinition sales 0
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD CHECK (true); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
CREATE TYPE side AS ENUM ('left'); ALTER TABLE seats ADD side side
UPDATE seats SET side = 'left'; DELETE FROM fares; ALTER TABLE fares DROP price; ALTER TABLE seats RENAME sold TO old_sold; ALTER TABLE seats ADD sold int

-- refusesAFormerNameBesideATableThatNeedsItsPreviousDefinition sales 0
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD CHECK (true); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
CREATE TYPE side AS ENUM ('left'); ALTER TABLE seats ADD side side
UPDATE seats SET side = 'left'; DELETE FROM fares; ALTER TABLE fares DROP price
ALTER TABLE seats RENAME sold TO old_sold; ALTER TABLE seats ADD sold int

-- refusesAFormerNameBesideATableThatNeedsItsPreviousDefinition sales 0
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD CHECK (true); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
CREATE TYPE side AS ENUM ('left'); ALTER TABLE seats ADD side side
UPDATE seats SET side = 'left'; DELETE FROM fares; ALTER TABLE fares DROP price; ALTER TABLE seats DROP sold; ALTER TABLE seats ADD sold int

-- refusesAFormerNameBesideATableThatNeedsItsPreviousDefinition sales 0
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD CHECK (true); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
CREATE TYPE side AS ENUM ('left'); ALTER TABLE seats ADD side side
UPDATE seats SET side = 'left'; DELETE FROM fares; ALTER TABLE fares DROP price
ALTER TABLE seats DROP sold; ALTER TABLE seats ADD sold int

-- refusesAFormerNameBesideATableThatNeedsItsPreviousDefinition sales 0
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD CHECK (true); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
CREATE TYPE side AS ENUM ('left'); ALTER TABLE seats ADD side side
UPDATE seats SET side = 'left'; DELETE FROM fares; ALTER TABLE fares DROP price; ALTER TABLE seats RENAME TO old_seats; CREATE TABLE seats (id int)

-- refusesAFormerNameBesideATableThatNeedsItsPreviousDefinition sales 0
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD CHECK (true); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
CREATE TYPE side AS ENUM ('left'); ALTER TABLE seats ADD side side
UPDATE seats SET side = 'left'; DELETE FROM fares; ALTER TABLE fares DROP price
ALTER TABLE seats RENAME TO old_seats; CREATE TABLE seats (id int)

-- refusesAFormerNameBesideATableThatNeedsItsPreviousDefinition sales 0
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD CHECK (true); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
CREATE TYPE side AS ENUM ('left'); ALTER TABLE seats ADD side side
UPDATE seats SET side = 'left'; DELETE FROM fares; ALTER TABLE fares DROP price; ALTER TYPE side RENAME VALUE 'left' TO 'port'; ALTER TYPE side ADD VALUE 'left'

-- refusesAFormerNameBesideATableThatNeedsItsPreviousDefinition sales 0
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD CHECK (true); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
CREATE TYPE side AS ENUM ('left'); ALTER TABLE seats ADD side side
UPDATE seats SET side = 'left'; DELETE FROM fares; ALTER TABLE fares DROP price
ALTER TYPE side RENAME VALUE 'left' TO 'port'; ALTER TYPE side ADD VALUE 'left'

-- refusesAReusedNameThatNoSchemaOfASubscriberResolves sales 0
CREATE TABLE staging (id int PRIMARY KEY, sold int); INSERT INTO staging VALUES (7, 7)
UPDATE staging SET sold = 1; ALTER TABLE seats RENAME TO old; ALTER TABLE staging RENAME TO seats; ALTER TABLE old RENAME TO staging

-- refusesAReusedNameThatNoSchemaOfASubscriberResolves sales 0
CREATE TABLE staging (id int PRIMARY KEY, sold int); INSERT INTO staging VALUES (7, 7)
TRUNCATE staging; INSERT INTO staging VALUES (9, 9); ALTER TABLE seats RENAME TO old; ALTER TABLE staging RENAME TO seats; ALTER TABLE old RENAME TO staging

-- refusesAReusedNameThatNoSchemaOfASubscriberResolves sales 0
CREATE TABLE staging (id int PRIMARY KEY, sold int); INSERT INTO staging VALUES (7, 7)
TRUNCATE staging; DROP TABLE seats; ALTER TABLE staging RENAME TO seats

-- refusesAReusedNameThatNoSchemaOfASubscriberResolves sales 0
CREATE TABLE staging (id int PRIMARY KEY, sold int); INSERT INTO staging VALUES (7, 7)
DELETE FROM seats; DROP TABLE seats; ALTER TABLE staging RENAME TO seats

-- refusesAReusedNameThatNoSchemaOfASubscriberResolves sales 0
CREATE TABLE staging (id int PRIMARY KEY, sold int); INSERT INTO staging VALUES (7, 7)
ALTER TABLE staging ALTER sold TYPE text; ALTER TABLE seats RENAME TO old; ALTER TABLE staging RENAME TO seats; ALTER TABLE old RENAME TO staging

-- refusesAReusedNameThatNoSchemaOfASubscriberResolves sales 1
CREATE TABLE staging (id int PRIMARY KEY, sold int); INSERT INTO staging VALUES (7, 7)
TRUNCATE staging; ALTER TABLE seats RENAME TO old; ALTER TABLE staging RENAME TO seats; ALTER TABLE old RENAME TO staging; INSERT INTO seats VALUES (9, 9)

-- refusesAReusedNameThatNoSchemaOfASubscriberResolves sales 1
CREATE TABLE staging (id int PRIMARY KEY, sold int); INSERT INTO staging VALUES (7, 7)
UPDATE seats SET sold = 1; ALTER TABLE seats RENAME TO old; ALTER TABLE staging RENAME TO seats; ALTER TABLE old RENAME TO staging; UPDATE seats SET sold = 2

-- refusesAReusedNameThatNoSchemaOfASubscriberResolves sales 1
CREATE TABLE staging (id int PRIMARY KEY, sold int); INSERT INTO staging VALUES (7, 7)
DELETE FROM seats; DROP TABLE seats; ALTER TABLE staging RENAME TO seats; UPDATE seats SET sold = 2

-- refusesAnAmbiguousNameOfANewConvertedOrDroppedObject sales 1
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD PRIMARY KEY (id); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
CREATE TABLE holds (grade grade); CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes VALUES (1, 'low')
CREATE TABLE staging (id int PRIMARY KEY, sold int); INSERT INTO staging VALUES (7, 7); ALTER TABLE seats RENAME TO old_seats; ALTER TABLE staging RENAME TO seats

-- refusesAnAmbiguousNameOfANewConvertedOrDroppedObject sales 1
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD PRIMARY KEY (id); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
CREATE TABLE holds (grade grade); CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes VALUES (1, 'low')
ALTER TABLE fares ADD cents int; UPDATE fares SET cents = 500; ALTER TABLE fares DROP price; ALTER TABLE fares RENAME cents TO price

-- refusesAnAmbiguousNameOfANewConvertedOrDroppedObject sales 0
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD PRIMARY KEY (id); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
CREATE TABLE holds (grade grade); CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes VALUES (1, 'low')
ALTER TABLE notes ALTER body TYPE grade USING body::grade; ALTER TYPE grade RENAME VALUE 'high' TO 'x'; ALTER TYPE grade RENAME VALUE 'low' TO 'high'; ALTER TYPE grade RENAME VALUE 'x' TO 'low'

-- refusesAnAmbiguousNameOfANewConvertedOrDroppedObject sales 1
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD PRIMARY KEY (id); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
CREATE TABLE holds (grade grade); CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes VALUES (1, 'low')
INSERT INTO holds VALUES ('high'); DROP TABLE holds; ALTER TYPE grade RENAME VALUE 'high' TO 'top'; INSERT INTO fares VALUES (2, 'top')

-- refusesAnEarlierChangeThatNeitherDefinitionExpresses sales 0
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD CHECK (true); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
DELETE FROM fares; ALTER TABLE fares ADD zone int DEFAULT 3

-- refusesAnEarlierChangeThatNeitherDefinitionExpresses sales 1
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD CHECK (true); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
DELETE FROM fares; ALTER TABLE fares DROP price; INSERT INTO fares VALUES (2)

-- refusesAnEarlierChangeThatNeitherDefinitionExpresses sales 1
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD CHECK (true); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
ALTER TABLE fares ADD cents int; UPDATE fares SET cents = price; ALTER TABLE fares DROP price

-- refusesAnEarlierChangeThatNeitherDefinitionExpresses sales 1
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD PRIMARY KEY (grade); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
DELETE FROM fares; ALTER TYPE grade RENAME VALUE 'low' TO 'basic'; INSERT INTO fares VALUES (2, 'basic')

-- refusesAnEarlierChangeThatNeitherDefinitionExpresses sales 0
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD PRIMARY KEY (id); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
UPDATE fares SET price = 6; ALTER TYPE grade RENAME VALUE 'high' TO 'top'; ALTER TYPE grade RENAME VALUE 'low' TO 'high'

-- refusesAnEarlierChangeThatNeitherDefinitionExpresses - 1
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD PRIMARY KEY (id); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
ALTER TYPE grade ADD VALUE 'x'; UPDATE fares SET grade = 'x', price = 6; ALTER TYPE grade RENAME VALUE 'high' TO 'top'; ALTER TYPE grade RENAME VALUE 'x' TO 'high'

-- refusesAnEarlierChangeThatNeitherDefinitionExpresses sales 0
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD PRIMARY KEY (id); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
UPDATE fares SET price = 6; ALTER TABLE fares DROP grade; ALTER TABLE fares RENAME price TO grade

-- refusesAnEarlierChangeThatNeitherDefinitionExpresses sales 1
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD PRIMARY KEY (id); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
UPDATE fares SET price = 6; DROP TABLE seats; ALTER TABLE fares RENAME TO seats; DELETE FROM seats

-- refusesAnEarlierChangeThatNeitherDefinitionExpresses sales 0
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD PRIMARY KEY (grade); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
DELETE FROM fares; ALTER TYPE grade RENAME VALUE 'low' TO 'basic'; ALTER TABLE fares ALTER price TYPE text; ALTER TABLE seats ADD grade grade REFERENCES fares

-- refusesToReplaceATableAfterAnInsertion sales 0
INSERT INTO seats VALUES (2, 0); DROP TABLE seats; CREATE TABLE seats (id int)

-- refusesToReplaceATableAfterAnInsertion sales 0
DELETE FROM seats; INSERT INTO seats VALUES (1, 5); DROP TABLE seats; CREATE TABLE seats (id int)

-- refusesToReplaceATableAfterAnInsertion sales 0
TRUNCATE seats; INSERT INTO seats VALUES (1, 5); DROP TABLE seats; CREATE TABLE seats (id int)

-- refusesToReplaceATableAfterAnOmittedDeletion sales 1
ALTER TABLE seats ADD class int; DELETE FROM seats; DROP TABLE seats; CREATE TABLE seats (id int)

-- refusesToSendALabelUnderBothNames sales 1
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD PRIMARY KEY (grade); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
CREATE TABLE holds (id int PRIMARY KEY, grade grade)
UPDATE fares SET price = 6; ALTER TYPE grade RENAME VALUE 'low' TO 'basic'; CREATE TABLE refunds (grades grade[]);INSERT INTO holds VALUES (1, 'basic')

-- refusesToSendALabelUnderBothNames sales 0
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD PRIMARY KEY (grade); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
CREATE TABLE holds (id int PRIMARY KEY, grade grade)
UPDATE fares SET price = 6; ALTER TYPE grade RENAME VALUE 'low' TO 'basic'; CREATE TABLE refunds (grades grade[])
INSERT INTO holds VALUES (1, 'basic')

-- refusesToSendALabelUnderBothNames sales 1
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD PRIMARY KEY (grade); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
CREATE TABLE holds (id int PRIMARY KEY, grade grade)
UPDATE fares SET price = 6; ALTER TYPE grade RENAME VALUE 'low' TO 'basic'; CREATE TABLE refunds (grades grade[]);INSERT INTO refunds VALUES ('{basic}')

-- refusesToSendALabelUnderBothNames sales 0
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD PRIMARY KEY (grade); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
CREATE TABLE holds (id int PRIMARY KEY, grade grade)
UPDATE fares SET price = 6; ALTER TYPE grade RENAME VALUE 'low' TO 'basic'; CREATE TABLE refunds (grades grade[])
INSERT INTO refunds VALUES ('{basic}')

-- refusesToSendALabelUnderBothNames sales 1
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD PRIMARY KEY (grade); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
CREATE TABLE holds (id int PRIMARY KEY, grade grade)
UPDATE fares SET price = 6; ALTER TYPE grade RENAME VALUE 'low' TO 'basic'; CREATE TABLE refunds (grades grade[]);ALTER TABLE seats ADD grade grade; UPDATE seats SET grade = 'basic'

-- refusesToSendALabelUnderBothNames sales 0
CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);ALTER TABLE fares ADD PRIMARY KEY (grade); INSERT INTO fares VALUES (1, 'low', '{high}', 5)
CREATE TABLE holds (id int PRIMARY KEY, grade grade)
UPDATE fares SET price = 6; ALTER TYPE grade RENAME VALUE 'low' TO 'basic'; CREATE TABLE refunds (grades grade[])
ALTER TABLE seats ADD grade grade; UPDATE seats SET grade = 'basic'

-- refusesToTruncateAnEmptyReferencingTableUnderAReusedName sales 0
CREATE TABLE holds (id int REFERENCES seats); CREATE TABLE fares (id int)
TRUNCATE seats, holds; ALTER TABLE fares RENAME TO old_fares; ALTER TABLE holds RENAME TO fares

-- refusesToUnpublishAnEarlierChange audit -
CREATE PUBLICATION audit FOR TABLE seats
DELETE FROM seats; ALTER PUBLICATION audit DROP TABLE seats

-- refusesToUnpublishAnEarlierChange audit -
CREATE PUBLICATION audit FOR TABLE seats
ALTER PUBLICATION audit DROP TABLE seats; DELETE FROM seats

-- refusesToUnpublishAnEarlierChange audit -
CREATE PUBLICATION audit FOR TABLE seats
DELETE FROM seats; ALTER PUBLICATION audit SET (publish = 'insert')

-- refusesToUnpublishAnEarlierChange audit -
CREATE PUBLICATION audit FOR TABLE seats
ALTER PUBLICATION audit SET (publish = 'insert'); DELETE FROM seats

-- refusesToUnpublishAnEarlierChange audit -
CREATE PUBLICATION audit FOR TABLE seats
UPDATE seats SET sold = sold + 1; ALTER PUBLICATION audit SET (publish = 'insert, delete')

-- refusesToUnpublishAnEarlierChange audit -
CREATE PUBLICATION audit FOR TABLE seats
ALTER PUBLICATION audit SET (publish = 'insert, delete'); UPDATE seats SET sold = sold + 1

-- refusesToUnpublishAnEarlierChange audit -
CREATE PUBLICATION audit FOR TABLE seats
INSERT INTO seats VALUES (2, 0); ALTER PUBLICATION audit DROP TABLE seats

-- refusesToUnpublishAnEarlierChange audit -
CREATE PUBLICATION audit FOR TABLE seats
ALTER PUBLICATION audit DROP TABLE seats; INSERT INTO seats VALUES (2, 0)

-- refusesToUnpublishAnEarlierChange audit -
CREATE PUBLICATION audit FOR TABLE seats
TRUNCATE seats; ALTER PUBLICATION audit DROP TABLE seats

-- refusesToUnpublishAnEarlierChange audit -
CREATE PUBLICATION audit FOR TABLE seats
ALTER PUBLICATION audit DROP TABLE seats; TRUNCATE seats

-- rewriteOfAReferencedTableBesideAnInsertionIsSentWithoutATruncation sales 0
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
ALTER TABLE seats ALTER sold TYPE numeric(8, 2); INSERT INTO seats VALUES (2, 0)

-- rewriteOfAReferencedTableIsSentAsUpdates sales 0
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
ALTER TABLE seats ALTER sold TYPE numeric(8, 2)

-- rewriteOfAReferencedTableSendsTheDeletionsOfItsTransaction sales 1
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
INSERT INTO seats VALUES (2, 0), (3, 0)
DELETE FROM seats WHERE id = 2; ALTER TABLE seats ALTER sold TYPE text; UPDATE seats SET id = 4 WHERE id = 3

-- rewriteOfAnEmptyReferencedTableIsSentWithoutATruncation sales 0
CREATE TABLE fares (id int PRIMARY KEY, price int); ALTER TABLE seats ADD fare_id int REFERENCES fares
ALTER TABLE fares ALTER price TYPE text; INSERT INTO fares VALUES (7, 'free')

-- rewriteOfAnEmptyTableKeepsTheArchivedRows sales -
ALTER PUBLICATION sales SET (publish = 'insert, truncate'); CREATE TABLE scans (gate int)
ALTER TABLE scans ADD PRIMARY KEY (gate); INSERT INTO scans VALUES ('4')

-- rewriteOfAnEmptyTableKeepsTheArchivedRows sales -
ALTER PUBLICATION sales SET (publish = 'insert, truncate'); CREATE TABLE scans (gate int)
ALTER TABLE scans ALTER gate TYPE text; INSERT INTO scans VALUES ('4')

-- rewriteRepeatsNoRowWithoutATruncation sales -
ALTER PUBLICATION sales SET (publish = 'insert, update, delete')
CREATE TABLE payments (amount int); INSERT INTO payments VALUES (40)
ALTER TABLE payments ALTER amount TYPE numeric(8, 2); ALTER TABLE payments ALTER amount TYPE text
UPDATE seats SET sold = 7; ALTER TABLE seats ALTER sold TYPE numeric(8, 2)
TRUNCATE payments; INSERT INTO payments VALUES ('5'); ALTER TABLE payments ALTER amount TYPE int USING amount::int
DELETE FROM payments; ALTER TABLE payments ADD PRIMARY KEY (amount)
INSERT INTO payments VALUES (6); ALTER TABLE payments ALTER amount TYPE text

-- rewriteThatIsSentAsUpdatesTruncatesNoEmptyTable sales 0
CREATE TABLE holds (id int PRIMARY KEY REFERENCES seats); CREATE TABLE notes (hold_id int REFERENCES holds)
INSERT INTO notes VALUES (NULL)
ALTER TABLE seats ALTER sold TYPE numeric(8, 2)

-- rewriteThatKeepsTheValuesOfAnyPrimaryKeyIsSentAsUpdates sales -
ALTER PUBLICATION sales SET (publish = 'update')
CREATE TABLE fares (id int, price int); CREATE UNIQUE INDEX fare_ids ON fares (id)
ALTER TABLE fares ADD PRIMARY KEY (id)
INSERT INTO fares VALUES (10, 4)
ALTER TABLE fares ALTER id TYPE numeric(9), ALTER price TYPE bigint USING price * 100
UPDATE seats SET sold = 1

-- rewriteThatKeepsTheValuesOfAnyPrimaryKeyIsSentAsUpdates sales -
ALTER PUBLICATION sales SET (publish = 'update')
CREATE TABLE fares (id int, price int); CREATE UNIQUE INDEX fare_ids ON fares (id)
ALTER TABLE fares ADD PRIMARY KEY USING INDEX fare_ids
INSERT INTO fares VALUES (10, 4)
ALTER TABLE fares ALTER id TYPE numeric(9), ALTER price TYPE bigint USING price * 100
UPDATE seats SET sold = 1

-- rewriteThatShiftsAUniqueColumnIsSentInAnOrderWithoutDuplicates sales 0
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
ALTER TABLE seats ADD UNIQUE (sold)
INSERT INTO seats VALUES (2, 1)
ALTER TABLE seats ALTER sold TYPE int USING sold + 1

-- rewriteThatSwapsUniqueValuesDeletesNoRow sales 0
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
ALTER TABLE seats ADD UNIQUE (sold)
INSERT INTO seats VALUES (2, 1), (3, 2)
ALTER TABLE seats ALTER sold TYPE int USING 2 - sold

-- rewriteUnderAPartialPublicationIsSentAsUpdates sales -
ALTER PUBLICATION sales SET (publish = 'update, delete, truncate')
ALTER TABLE seats ALTER sold TYPE numeric(8, 2)
ALTER TABLE seats ALTER id TYPE int USING id + 1
UPDATE seats SET sold = 3
UPDATE seats SET sold = 4; ALTER TABLE seats ALTER id TYPE int USING id + 1

-- rewriteUnderAPartialPublicationIsSentAsUpdates sales -
ALTER PUBLICATION sales SET (publish = 'insert, update, truncate')
ALTER TABLE seats ALTER sold TYPE numeric(8, 2)
ALTER TABLE seats ALTER id TYPE int USING id + 1
UPDATE seats SET sold = 3
UPDATE seats SET sold = 4; ALTER TABLE seats ALTER id TYPE int USING id + 1

-- rewriteWithOtherPrimaryKeysSendsTheReferencingTablesAgain sales 0
ALTER TABLE seats ADD UNIQUE (sold); CREATE TABLE holds (id int PRIMARY KEY REFERENCES seats (sold)); CREATE TABLE notes (hold_id int REFERENCES holds, body text)
INSERT INTO holds VALUES (0); INSERT INTO notes VALUES (0, 'window')
ALTER TABLE seats ALTER id TYPE int USING id + 10

-- rewriteWithOtherPrimaryKeysSendsTheReferencingTablesAgain sales 0
ALTER TABLE seats ADD UNIQUE (sold); CREATE TABLE holds (id int PRIMARY KEY REFERENCES seats (sold)); CREATE TABLE notes (hold_id int REFERENCES holds, body text)
INSERT INTO holds VALUES (0); INSERT INTO notes VALUES (0, 'window')
ALTER TABLE seats DROP CONSTRAINT seats_pkey, ADD PRIMARY KEY (sold, id)

-- sendsAnEarlierChangeThatStaysPublished sales -
DELETE FROM seats; ALTER PUBLICATION sales SET (publish = 'delete')

-- sendsNoUnpublishedChangeOfADroppedTable audit -
CREATE TABLE holds (id int); CREATE PUBLICATION audit FOR TABLE seats, holds
ALTER PUBLICATION audit DROP TABLE seats; UPDATE seats SET sold = 1; TRUNCATE seats; INSERT INTO holds VALUES (7); DROP TABLE seats, holds

-- sendsTheChangesOfADroppedTableAfterAChangeOfItsColumns sales 1
ALTER TABLE seats ADD class int; UPDATE seats SET class = 2; CREATE TABLE copies AS SELECT * FROM seats ORDER BY id; DROP TABLE seats

-- sendsTheChangesOfADroppedTableInALargeTransaction sales 0
INSERT INTO seats SELECT generate_series(2, 50000), 0; DROP TABLE seats

-- sendsTheChangesOfATableThatItsTransactionDrops sales 0
CREATE TABLE holds (id int)
DELETE FROM seats; INSERT INTO holds VALUES (7); DROP TABLE holds

-- shiftIsOrderedByEqualValuesWithOtherTexts sales 0
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
ALTER TABLE seats ADD code interval NOT NULL DEFAULT '1 day' UNIQUE
INSERT INTO seats VALUES (2, 0, '2 days')
ALTER TABLE seats ALTER code TYPE interval USING (CASE id WHEN 1 THEN '48 hours' ELSE '3 days' END)::interval

-- shiftIsOrderedByEqualValuesWithOtherTexts sales 0
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
ALTER TABLE seats ADD code jsonb NOT NULL DEFAULT '{"a": 1}' UNIQUE
INSERT INTO seats VALUES (2, 0, '{"a": 2}')
ALTER TABLE seats ALTER code TYPE jsonb USING (CASE id WHEN 1 THEN '{"a": 2.0}' ELSE '{"a": 3}' END)::jsonb

-- shiftIsOrderedByEqualValuesWithOtherTexts sales 0
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
ALTER TABLE seats ADD code float8 NOT NULL DEFAULT '1' UNIQUE
INSERT INTO seats VALUES (2, 0, '0')
ALTER TABLE seats ALTER code TYPE float8 USING (CASE id WHEN 1 THEN '-0' ELSE '3' END)::float8

-- shiftIsOrderedByEqualValuesWithOtherTexts sales 0
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
ALTER TABLE seats ADD code bpchar NOT NULL DEFAULT 'a' UNIQUE
INSERT INTO seats VALUES (2, 0, 'b')
ALTER TABLE seats ALTER code TYPE bpchar USING (CASE id WHEN 1 THEN 'b ' ELSE 'c' END)::bpchar

-- shiftedValuesAreOrderedAcrossAConversion sales 0
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
ALTER TABLE seats ADD code int UNIQUE
INSERT INTO seats VALUES (2, 0, 2); UPDATE seats SET code = 1 WHERE id = 1
UPDATE seats SET code = 3 WHERE id = 2; UPDATE seats SET code = 2 WHERE id = 1; ALTER TABLE seats ALTER code TYPE int USING code * 100

-- shiftedValuesAreOrderedAcrossATypeChange sales 0
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
CREATE TYPE grade AS ENUM ('1', '2', '3'); ALTER TABLE seats ADD code date UNIQUE
INSERT INTO seats VALUES (2, 0, '2027-01-02');UPDATE seats SET code = '2027-01-01' WHERE id = 1
UPDATE seats SET code = '2027-01-03' WHERE id = 2;UPDATE seats SET code = '2027-01-02' WHERE id = 1;ALTER TABLE seats ALTER code TYPE timestamp

-- shiftedValuesAreOrderedAcrossATypeChange sales 0
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
CREATE TYPE grade AS ENUM ('1', '2', '3'); ALTER TABLE seats ADD code int UNIQUE
INSERT INTO seats VALUES (2, 0, '2');UPDATE seats SET code = '1' WHERE id = 1
UPDATE seats SET code = '3' WHERE id = 2;UPDATE seats SET code = '2' WHERE id = 1;ALTER TABLE seats ALTER code TYPE float8

-- shiftedValuesAreOrderedAcrossATypeChange sales 0
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
CREATE TYPE grade AS ENUM ('1', '2', '3'); ALTER TABLE seats ADD code bytea[] UNIQUE
INSERT INTO seats VALUES (2, 0, '{2}');UPDATE seats SET code = '{1}' WHERE id = 1
UPDATE seats SET code = '{3}' WHERE id = 2;UPDATE seats SET code = '{2}' WHERE id = 1;ALTER TABLE seats ALTER sold TYPE text

-- shiftedValuesAreOrderedAcrossATypeChange sales 0
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
CREATE TYPE grade AS ENUM ('1', '2', '3'); ALTER TABLE seats ADD code grade UNIQUE
INSERT INTO seats VALUES (2, 0, '2');UPDATE seats SET code = '1' WHERE id = 1
UPDATE seats SET code = '3' WHERE id = 2;UPDATE seats SET code = '2' WHERE id = 1;ALTER TABLE seats ALTER code TYPE text; DROP TYPE grade

-- swapAvoidsALabelThatItsTransactionAdds sales 0
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
CREATE TYPE grade AS ENUM ('low', 'high', 'unused')
ALTER TABLE seats ADD code grade NOT NULL DEFAULT 'low' UNIQUE
INSERT INTO seats VALUES (2, 0, 'high')
ALTER TYPE grade ADD VALUE 'added' BEFORE 'low'; ALTER TABLE seats ALTER code TYPE grade USING (CASE id WHEN 1 THEN 'high' ELSE 'low' END)::grade

-- swapBesideANewCheckDeletesARowOnlyIfNoValueIsFree sales 0
ALTER TABLE seats ADD UNIQUE (sold)
INSERT INTO seats VALUES (2, 1)
UPDATE seats SET sold = sold + 10; UPDATE seats SET sold = 11 - sold; ALTER TABLE seats ADD CHECK (sold < 100)

-- swapBesideANewCheckDeletesARowOnlyIfNoValueIsFree sales 0
ALTER TABLE seats ADD UNIQUE (sold)
INSERT INTO seats VALUES (2, 1)
UPDATE seats SET sold = sold + 10; UPDATE seats SET sold = 11 - sold; ALTER TABLE seats ADD CHECK (sold < 2)

-- swapBesideANewCheckDeletesARowOnlyIfNoValueIsFree sales 0
ALTER TABLE seats ADD UNIQUE (sold)
INSERT INTO seats VALUES (2, 1)
UPDATE seats SET sold = sold + 10; UPDATE seats SET sold = 11 - sold; ALTER TABLE seats ADD CHECK (sold IN (0, 1))

-- swapBesideAReplacedIndexAvoidsTheValuesOfUnchangedRows sales -
CREATE UNIQUE INDEX by_sold ON seats (sold); ALTER PUBLICATION sales SET (publish = 'update')
INSERT INTO seats VALUES (2, 1), (3, 2)
DROP INDEX by_sold; UPDATE seats SET sold = 1 - sold WHERE id < 3; CREATE UNIQUE INDEX ON seats (sold, id)

-- swapDerivesATemporaryValue sales 0
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
CREATE TYPE grade AS ENUM ('low', 'high', 'unused')
ALTER TABLE seats ADD code grade NOT NULL DEFAULT 'low' UNIQUE CHECK (true)
INSERT INTO seats VALUES (2, 0, 'high')
ALTER TABLE seats ALTER code TYPE grade USING (CASE id WHEN 1 THEN 'high' ELSE 'low' END)::grade

-- swapDerivesATemporaryValue sales 0
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
CREATE TYPE grade AS ENUM ('low', 'high', 'unused')
ALTER TABLE seats ADD code interval NOT NULL DEFAULT '1 day' UNIQUE CHECK (true)
INSERT INTO seats VALUES (2, 0, '2 days')
ALTER TABLE seats ALTER code TYPE interval USING (CASE id WHEN 1 THEN '2 days' ELSE '1 day' END)::interval

-- swapDerivesATemporaryValue sales 0
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
CREATE TYPE grade AS ENUM ('low', 'high', 'unused')
ALTER TABLE seats ADD code jsonb NOT NULL DEFAULT '1' UNIQUE CHECK (true)
INSERT INTO seats VALUES (2, 0, '2')
ALTER TABLE seats ALTER code TYPE jsonb USING (CASE id WHEN 1 THEN '2' ELSE '1' END)::jsonb

-- swapDerivesATemporaryValue sales 0
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
CREATE TYPE grade AS ENUM ('low', 'high', 'unused')
ALTER TABLE seats ADD code jsonb NOT NULL DEFAULT '[]' UNIQUE CHECK (true)
INSERT INTO seats VALUES (2, 0, '{}')
ALTER TABLE seats ALTER code TYPE jsonb USING (CASE id WHEN 1 THEN '{}' ELSE '[]' END)::jsonb

-- swapDerivesATemporaryValue sales 0
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
CREATE TYPE grade AS ENUM ('low', 'high', 'unused')
ALTER TABLE seats ADD code jsonb NOT NULL DEFAULT '{"key": "a"}' UNIQUE CHECK (code::text LIKE '{"key": "_"}')
INSERT INTO seats VALUES (2, 0, '{"key": "b"}')
ALTER TABLE seats ALTER code TYPE jsonb USING (CASE id WHEN 1 THEN '{"key": "b"}' ELSE '{"key": "a"}' END)::jsonb

-- swapDerivesATemporaryValue sales 0
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
CREATE TYPE grade AS ENUM ('low', 'high', 'unused')
ALTER TABLE seats ADD code "char"[] NOT NULL DEFAULT '{1}' UNIQUE CHECK (true)
INSERT INTO seats VALUES (2, 0, '{0}')
ALTER TABLE seats ALTER code TYPE "char"[] USING (CASE id WHEN 1 THEN '{0}' ELSE '{1}' END)::"char"[]

-- swapDerivesATemporaryValue sales 0
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
CREATE TYPE grade AS ENUM ('low', 'high', 'unused')
ALTER TABLE seats ADD code int2[] NOT NULL DEFAULT '{32767}' UNIQUE CHECK (cardinality(code) = 1)
INSERT INTO seats VALUES (2, 0, '{32766}')
ALTER TABLE seats ALTER code TYPE int2[] USING (CASE id WHEN 1 THEN '{32766}' ELSE '{32767}' END)::int2[]

-- swapDerivesATemporaryValue sales 0
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
CREATE TYPE grade AS ENUM ('low', 'high', 'unused')
ALTER TABLE seats ADD code grade[] NOT NULL DEFAULT '{}' UNIQUE CHECK (true)
INSERT INTO seats VALUES (2, 0, '{NULL}')
ALTER TABLE seats ALTER code TYPE grade[] USING (CASE id WHEN 1 THEN '{NULL}' ELSE '{}' END)::grade[]

-- swapDistinguishesArraysWithSimilarTexts sales 0
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
ALTER TABLE seats ADD code text[] NOT NULL DEFAULT '{}' UNIQUE
INSERT INTO seats VALUES (2, 0, '{""}')
ALTER TABLE seats ALTER code TYPE text[] USING (CASE id WHEN 1 THEN '{""}' ELSE '{}' END)::text[]

-- swapDistinguishesArraysWithSimilarTexts sales 0
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
ALTER TABLE seats ADD code text[] NOT NULL DEFAULT '{NULL}' UNIQUE
INSERT INTO seats VALUES (2, 0, '{"null"}')
ALTER TABLE seats ALTER code TYPE text[] USING (CASE id WHEN 1 THEN '{"null"}' ELSE '{NULL}' END)::text[]

-- swapDistinguishesArraysWithSimilarTexts sales 0
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
ALTER TABLE seats ADD code text[] NOT NULL DEFAULT '{a,b}' UNIQUE
INSERT INTO seats VALUES (2, 0, '{"a, b"}')
ALTER TABLE seats ALTER code TYPE text[] USING (CASE id WHEN 1 THEN '{"a, b"}' ELSE '{a,b}' END)::text[]

-- swapKeepsItsIntermediateRowsIfNoConstraintIsAdded sales -
CREATE UNIQUE INDEX by_sold ON seats (sold); ALTER PUBLICATION sales SET (publish = 'update')
INSERT INTO seats VALUES (2, 1)
UPDATE seats SET sold = sold + 10; UPDATE seats SET sold = 11 - sold; ALTER TABLE seats ALTER sold SET DEFAULT 0

-- swapKeepsItsIntermediateRowsIfNoConstraintIsAdded sales -
CREATE UNIQUE INDEX by_sold ON seats (sold); ALTER PUBLICATION sales SET (publish = 'update')
INSERT INTO seats VALUES (2, 1)
UPDATE seats SET sold = sold + 10; UPDATE seats SET sold = 11 - sold; DROP INDEX by_sold

-- swapWithoutAFreeValueDeletesNoRow sales 0
ALTER TABLE seats ADD UNIQUE (sold)
INSERT INTO seats VALUES (2, 1)
UPDATE seats SET sold = sold + 10; UPDATE seats SET sold = 11 - sold; ALTER TABLE seats ADD CHECK (sold IN (0, 1))

-- temporaryValueSuitsTheExpressionsOfOtherIndexes sales 0
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
ALTER TABLE seats ADD code text NOT NULL DEFAULT 't' UNIQUE
CREATE INDEX ON seats ((code::boolean))
INSERT INTO seats VALUES (2, 0, 'no')
ALTER TABLE seats ALTER code TYPE text USING (CASE id WHEN 1 THEN 'no' ELSE 't' END)::text

-- temporaryValueSuitsTheExpressionsOfOtherIndexes sales 0
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
ALTER TABLE seats ADD code text[] NOT NULL DEFAULT '{t}' UNIQUE
CREATE INDEX ON seats ((code[1]::boolean))
INSERT INTO seats VALUES (2, 0, '{no}')
ALTER TABLE seats ALTER code TYPE text[] USING (CASE id WHEN 1 THEN '{no}' ELSE '{t}' END)::text[]

-- temporaryValueSuitsTheExpressionsOfOtherIndexes sales 0
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
ALTER TABLE seats ADD code jsonb NOT NULL DEFAULT '{"a":"t"}' UNIQUE
CREATE INDEX ON seats (id) WHERE (code ->> 'a')::boolean
INSERT INTO seats VALUES (2, 0, '{"a":"no"}')
ALTER TABLE seats ALTER code TYPE jsonb USING (CASE id WHEN 1 THEN '{"a":"no"}' ELSE '{"a":"t"}' END)::jsonb

-- transactionWithDdlKeepsTheOrderOfItsStatements sales -
INSERT INTO seats VALUES (2, 1); UPDATE seats SET sold = 2 WHERE id = 2; CREATE SEQUENCE tickets; SELECT setval('tickets', 9); UPDATE seats SET sold = 1 WHERE id = 1
BEGIN; SAVEPOINT s; ALTER TABLE seats ADD class int; ROLLBACK TO s; INSERT INTO seats VALUES (3, 0); DELETE FROM seats WHERE id = 3; COMMIT

-- truncatedAndDroppedTablesShareOneSchemaWithTheOthers sales 0
CREATE TABLE staging (id int PRIMARY KEY, sold int); INSERT INTO staging VALUES (7, 7)
DELETE FROM seats; UPDATE staging SET sold = 1; DROP TABLE seats; ALTER TABLE staging RENAME TO fares

-- truncatedAndDroppedTablesShareOneSchemaWithTheOthers sales 0
CREATE TABLE staging (id int PRIMARY KEY, sold int); INSERT INTO staging VALUES (7, 7)
DELETE FROM seats; TRUNCATE staging; INSERT INTO staging VALUES (9, 9); DROP TABLE seats; ALTER TABLE staging DROP sold

-- truncatedAndDroppedTablesShareOneSchemaWithTheOthers sales 0
CREATE TABLE staging (id int PRIMARY KEY, sold int); INSERT INTO staging VALUES (7, 7)
DELETE FROM seats; UPDATE staging SET sold = 1; DROP TABLE seats; ALTER TABLE staging RENAME TO fares; CREATE TABLE staging ()

-- truncatedAndDroppedTablesShareOneSchemaWithTheOthers sales 1
CREATE TABLE staging (id int PRIMARY KEY, sold int); INSERT INTO staging VALUES (7, 7)
UPDATE staging SET sold = 1; ALTER TABLE seats RENAME TO old; ALTER TABLE staging RENAME TO seats; ALTER TABLE old RENAME TO staging; TRUNCATE seats; INSERT INTO seats VALUES (9, 9)

-- truncatedAndDroppedTablesShareOneSchemaWithTheOthers sales 0
CREATE TABLE staging (id int PRIMARY KEY, sold int); INSERT INTO staging VALUES (7, 7)
UPDATE seats SET sold = 1; ALTER TABLE seats RENAME TO fares; ALTER TABLE staging RENAME TO seats

-- truncatedRewriteHasNoTemporaryRow sales -
ALTER TABLE seats ADD UNIQUE (sold); CREATE PUBLICATION audit FOR TABLE seats WITH (publish = 'update')
INSERT INTO seats VALUES (2, 1)
ALTER TABLE seats ALTER sold TYPE int USING 1 - sold

-- truncationNamesADroppedReferencingTable sales 0
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
TRUNCATE seats CASCADE; DROP TABLE bookings

-- truncationNamesADroppedReferencingTableThatIsFilledAgain sales 0
CREATE TABLE holds (id int REFERENCES seats)
TRUNCATE seats, holds; INSERT INTO seats VALUES (2, 0); INSERT INTO holds VALUES (2); DROP TABLE holds

-- truncationNamesAReferencingTableThatItsTransactionHasEmptied sales 0
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
DELETE FROM bookings; TRUNCATE seats, bookings

-- truncationNamesAnEmptiedTableThatIsAlsoPublishedWithoutTruncate sales -
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
CREATE PUBLICATION history FOR TABLE bookings WITH (publish = 'delete')
DELETE FROM bookings; TRUNCATE seats, bookings

-- truncationOfADroppedTableNamesARenamedReferencingTableByItsPreviousName sales 0
CREATE TABLE holds (id int REFERENCES seats)
TRUNCATE seats, holds; DROP TABLE seats CASCADE; ALTER TABLE holds RENAME TO fares

-- truncationOfADroppedTableNamesItsReferencingTables sales 0
CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)
INSERT INTO bookings VALUES (1)
TRUNCATE seats CASCADE; DROP TABLE seats, bookings
