# A regclass parameter named a former object

Status: fixed

Found by the independent test of the core at 98b4f529.

Symptom: after an acknowledged RENAME and CREATE at another site, a prepared `nextval($1)` in `strict` mode drew from the renamed sequence.

Cause: Bind resolved the name in the site's catalog before the wait that precedes a read. It waited only for enum parameters.

Fix: Bind also waits for a parameter of any reg type, or an array of one.

Failed attempts: none.

Cost: in `strict` mode, one more barrier if Bind and Execute arrive apart.

Test: `ReadFreshnessTest.strictBindOfAnObjectNamePassesABarrier`.
