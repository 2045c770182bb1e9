# A flipped bit in a cache, a Bloom filter or a memtable gave wrong rows

Status: fixed

Found by the independent review of the records at e16199f4. It was shown on the store alone.

Symptom: a site served a changed row for hours, and could acknowledge an update of it that the others aborted. A flipped bit of a Bloom filter hid a key from
point reads, so an insertion could replace its row at all sites, and no verification found that. A changed row of a memtable was flushed with a valid checksum.

Cause: only the blocks on disk had checksums.

Fix: cached rows, memtable rows and filter lines have 7 bits of `Parity`, and cached blocks a checksum, which each read checks. A damaged cache or filter is bypassed, and a damaged
page is not split or merged. An absent key counts only if both its neighbors are intact. A damaged memtable fails the store, which restarts from the log. The continuous
verification checks the table indexes. [Objects on the heap](memory-error-changes-row.md) remain unchecked.

Failed attempts: none. A CRC for each row would have taken 7% of the range cache, whereas the parity fits into spare bits.

Cost: on a million cached rows of 62 bytes, in three alternating runs on busy cores, a scan took 79 to 85 ns a row instead of 53 to 57. A get of an absent key took 740 to 840 ns
instead of 530 to 580, and one of a row 890 to 940 instead of 730 to 920. The filters take 1.6% more memory.

Test: `MemoryErrorTest`.
