# `keep-store` does not start the site

Status: fixed

Found by the independent test of operations at 13a8d40.

Symptom: A site whose copy had begun stayed in `state_transfer`.

Cause: Its log continued the donor's checkpoint, which the kept store does not reach.

Fix: `keep-store` moves such a log to `data/discarded`. The site starts on its rows, as suspect.

Failed attempts: none.

Cost: none.

Test: `SiteFaultTest.keptStoreStartsAlthoughCopyHadResetTheLog`.
