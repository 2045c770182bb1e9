# DDL at an upgraded site crashed the sites of 0.1.0

Status: fixed

Found by the independent test of operations at 13a8d40.

Symptom: a CHECK with `SUBSTRING ... SIMILAR` made each old site exit when it loaded the catalog.

Cause: expressions were stored without a check of the cluster version.

Fix: below cluster version 3, `ExpressionVersions` refuses the syntax and the calls that 0.1.0 lacks. The list is the difference between both releases' expression parsers and function registries. Views and routine bodies are parsed only on use, so they fail with an error at an old site.

Failed attempts: none. Refusing every stored expression was rejected, since that includes each `serial` column.

Cost: until the last site leaves 0.1.0, a stored expression cannot use `SIMILAR TO` or `regexp_replace` with flags either.

Test: `UpgradeTest.storesNewSqlOnlyOnceAllSitesKnowIt`.
