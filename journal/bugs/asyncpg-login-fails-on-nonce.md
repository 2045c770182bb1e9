# About one in 400 asyncpg logins failed

Status: fixed

Found by the independent test of SQL after the fixes.

Symptom: a correct password got 28P01, or an error inside the driver.

Cause: the server's SCRAM nonce could contain "s=", which asyncpg takes for the salt.

Fix: the nonce is the Base64 of 18 random bytes, as in PostgreSQL.

Cost: none.

Test: `StartupTest.serverNonceHasOnlyTheCharactersThatPostgresUses`.
