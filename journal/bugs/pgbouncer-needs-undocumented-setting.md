# The packaged PgBouncer configuration needed a driver setting that only its test had

Status: fixed

Found by the independent code review at e16199f4.

Symptom: with default settings, psycopg got 42P05 at the sixth execution of a statement.

Cause: transaction pooling moves a client between connections, and PgBouncer 1.18 does not track named prepared statements.

Fix: the file and the guide name the setting of each driver.

Failed attempts: none.

Cost: none.

Test: `ShopFailoverTest` runs pgjdbc with that setting.
