# A subscriber's former type rounded the values of a widened column

Status: fixed

Found by the independent test of the change stream at bd2f8cfb.

**Symptom.** After a change from `numeric(8, 2)` to `numeric(10, 4)`, a PostgreSQL subscriber stored 2.35 for a new 2.3456, without an error.

**Cause.** The stream stopped only if a type change altered stored values. A subscriber parses new values as the old type until it has run the DDL.
A cast to a third type inside `USING` had the same gap, since a subscriber also applies it to those newer rows.

**Fix.** `SubscriberTypes` lists the pairs in which the old type stores or refuses each new value. Every other pair stops the stream, with or without a rewrite.

**Rejected.** Three pairs seemed safe. `varchar(3)` drops a longer value's trailing spaces. `bigint` accepts the binary form of a numeric zero as another number.
`numeric` to `int` is exact alone, but after a second change back, the subscriber's first DDL rounds the newer rows.

**Cost.** A longer `varchar` now needs `ordo_resume_slot`, and is refused beside a slot until an upgrade is finalized.

**Test.** `StreamStopTest.stopsIfTheFormerTypeCanAlterNewValues`.
