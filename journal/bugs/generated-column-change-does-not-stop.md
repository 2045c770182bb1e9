# A changed generated column did not stop the stream

Status: fixed

Found by the independent test of the change stream at e16199f4.

Symptom: after `SET EXPRESSION` on a generated column, or a higher scale of one, a subscriber computed other values than the publisher.

Cause: only the columns that are sent were compared.

Fix: any change of an unsent column's expression or type stops the stream, and so does new code of a routine that the expression may call. A new
column whose default is a literal such as `'now'` had no stop either, and has one now.

Failed attempts: none.

Cost: a generated column that changes between integer types stops the stream too.

Test: `PublicationChangeTest.streamStops`.
