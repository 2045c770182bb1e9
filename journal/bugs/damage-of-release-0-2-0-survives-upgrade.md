# A former owner's grants and a captured call survive an upgrade from 0.2.0

Status: open; no automatic repair is possible

Found by the review of the project's records at e16199f4, and reproduced with a backup of 13a8d40.

Symptom: after the restore and the finalization, [the former owner](former-owner-keeps-privileges.md) still read the table, and
[the captured view](replaced-function-captures-stored-call.md) still called the other role's `md5`.

Cause: an upgrade keeps what the catalog means, and release 0.2.0 had already changed that.

No fix: the leftover grant is stored exactly as a deliberate one. In the reproduction, both tables had
`{finance=arwdDxt/finance,app=arwdDxt/finance}`. Likewise, a definition of 0.2.0 is a text without its original binding, so a captured call
equals a deliberate call of that function. Revoking or rebinding would break the deliberate ones. Neither can arise in a later release.

Repair: review `\dp` and `\dn+`, and the functions of other owners that `pg_depend` lists for views and tables.

Test: `EarlierDefinitionsTest.formerOwnerOfRelease020KeepsNoPrivilege` and `viewOfRelease020CallsItsOriginalFunction`, which are expected to fail.
