# One failed fsync of the MANIFEST left a store that could not be opened

Status: fixed

Found by the independent test of the order at e16199f4.

Symptom: after one EIO in a flush, each start, `keep-store` and each offline backup failed with a missing table file.

Cause: RocksDB deletes the files of a failed ingestion, but the MANIFEST record that names them stays readable.

Fix: before each open for writing, `FailedIngestion` lists the live files without opening them. If the missing ones were all ingested after the last
complete flush, `ManifestFile` records their deletion, and the site applies their entries from its log. That also repairs a store that 0.4.0 has left,
even if it has rewritten the MANIFEST since. Any other missing file is still damage.

Failed attempts: none was built. RocksDB's best-efforts recovery would also roll back past real damage, as far as an empty store. Cutting off the last
record does not help after a rewrite of the MANIFEST.

Cost: one more read of the MANIFEST at each start, and code that knows its record format.

Test: `FlushFaultTest`, which fails each fsync, rename, link and read of a flush in turn, and `FailedIngestionTest`.
