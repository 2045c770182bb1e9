# One query over wide rows ended a site with a small heap

Status: fixed

Found by the independent test of the fixes at 13e4a294.

Symptom: with a heap of 200 MB, a materialized WITH query, a hash join or `array_agg` over 120 rows of 540 KB ended the site with `OutOfMemoryError`.

Cause: the executor charged each value its length, but [each takes a page of 2 MiB](published-wide-rows-exhaust-small-heap.md) on such a heap.

Fix: at the origin, held rows and the blocks of spilled ones reserve their padding. Replays and builds count none, so all sites decide alike.

Cost: such a query gets 53200 or 54000 at the size that it really takes. The values of PL/pgSQL variables, and the elements of an array or a JSON value, are not counted singly.

Test: `PaddedValueTest`.
