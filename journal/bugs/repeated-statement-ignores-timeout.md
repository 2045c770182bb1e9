# A statement that its site ran again ignored `statement_timeout`

Status: fixed

Found by the independent test of clients and connectors at e16199f4.

Symptom: with a timeout of 1 s, an autocommit UPDATE that met a row lock at its commit succeeded after 6.2 s.

Cause: the deadline ends before the commit, and only the repetition of DDL resumed it.

Fix: each repetition of a statement runs under its original deadline.

Failed attempts: none.

Cost: a statement whose timeout is below two commit latencies can get 57014 after a conflict.

Test: `InterruptedWaitTest.repetitionKeepsTheStatementTimeout`.
