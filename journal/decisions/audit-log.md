# The audit log

An operator's review found that creating a superuser or dropping a table logged nothing, and that a failed login omitted the user.

A site now logs each login, and each DDL statement at its start, to its ordinary log. Only the origin knows the client's address, so the state machine is the wrong place.
Logging at the start also records attempts that fail, and needs no state across retries. The price is that a line does not say whether the statement committed.
DDL inside a routine was missing at first, and [is now reported by its executor](../bugs/audit-log-omits-routine-ddl.md).

The lines pass through the queue that keeps a blocked reader from stalling the site, so they can be dropped, with a count. A queue that blocks would let a log
collector stop sales. The cost was not measured; a plain query pays one more branch.
