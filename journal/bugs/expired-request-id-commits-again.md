# A text request id commits again after its retention

Status: open

Found by the review of the project's records at e16199f4.

Symptom: a request with the id `order-1` commits, is retried 48 hours later, and commits a second time.

Cause: its row has expired. Only a resolution consulted the Bloom filter of all committed ids.

Fix: from cluster version 6, each of the filter's 2^22 blocks also holds the 64-bit fingerprints of its latest 32 ids. A commit whose id has one gets OD003. The block is read and written
for each such commit anyway.

Still open: an id commits again once 32 later ones have fallen into its block. By calculation, that takes 134 million ids on average, and affects one id in 100,000 after 57 million. A client
chooses the text, so it has no order, and refusing every repetition takes either storage without a bound or refusals of new ids. A UUIDv7 carries its time, and needs neither.

Rejected: refusing whatever the Bloom filter may contain. After 100 million ids, one new id in 100 could never commit.

Cost: 8 bytes for each text id, up to 1 GiB in all, and the rewrite of a block of up to 288 bytes instead of 32. A program that reuses its ids after the retention now gets OD003.

Test: `ExpiredRequestIdTest`. `commitsAgainOnceLaterIdsHaveFilledItsBlock` is expected to fail.
