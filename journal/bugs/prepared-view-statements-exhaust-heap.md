# Prepared statements on a view exhausted the heap

Status: fixed

Found by the independent test of access control at 13a8d40.

Symptom: 683 short prepared statements ended a site.

Cause: sessions counted only their text.

Fix: statements, cursors and captured steps count their plan. A statement does not retain a later plan of over twice the size of
its first.

Cost: sessions reach their limit of 54000 sooner.

Test: `WorkingMemoryTest.preparedStatementCountsTheViewsOfItsPlan`.
