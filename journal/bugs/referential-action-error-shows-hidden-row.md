# A constraint error in a referential action showed a hidden row

Status: fixed

Found by the independent test of access control at e16199f4.

Symptom: a tenant deleted a shared parent row, and the CHECK violation of another tenant's child row showed it all values. So did an error in a
`SECURITY DEFINER` function. The owner of an enum saw duplicate keys of any table by renaming a label.

Cause: the detail depended only on the current role, which was the table's owner.

Fix: `Execution.mayShowRows` also requires that no calling role is under a policy of the table or of its ancestors. An index that is rebuilt
for another owner gives no detail to a role that cannot read the table.

Cost: a handler in such a function gets no detail either. Until cluster version 6, an error that only a replay raises keeps its detail.

Test: `CodeAuthorsTest.errorShowsNoRowToCallerUnderPolicy` and `renamedLabelShowsNoKeyOfAnotherOwner`.
