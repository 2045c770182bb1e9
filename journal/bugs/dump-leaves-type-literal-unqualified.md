# A view with a regtype literal was not restored

Status: fixed

Found by: the independent test of operations at 784a217.

Symptom: `'fare'::regtype` failed under the empty search path of a restore.

Cause: only `regclass` literals were qualified.

Fix: `NameRewriter` qualifies and renames an enum in a `regtype` literal too.

Cost: none known.

Test: `RestoreOrderTest.dumpedTypeLiteralNamesItsSchema`.
