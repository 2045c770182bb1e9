# `ordo cluster start` missed sites whose status port has TLS

Status: fixed

Found by the independent review at e16199f4.

Symptom: with `admin.listen_address=0.0.0.0` it failed after 300 s, although the sites were active.

Cause: `LocalCluster` had its own client for plain HTTP.

Fix: it uses `AdminClient`.

Failed attempts: none.

Cost: none.

Test: `SecureAdminPortTest`.
