# One fast clock ended a point-in-time restore early

Status: fixed

Found by: the independent review of the records at 13a8d40, which suspected it.

Symptom: with one of three clocks an hour ahead, `restore --to-time` lacked the 25 commits of the last 2.5 s before its target.

Cause: the search passed over that clock's entries only while the others were over 3 s before the target.

Fix: `TimeSearch` compares each origin's clock with the others', and passes over its entries if it stays ahead of half of them.

Cost: beside a clock that is under 3 s ahead, the archive must extend 5 s past the target. A lead of under 0.4 s cannot be told from the
links' delays and the interval of the leases, nor one of under 3 s from a view change if its site sends nothing more.

Test: `TimeSearchTest.oneFastClockOmitsNoEarlierEntry`.
