# A starting site ended the quarantine of its unreadable store

Status: fixed

Found by a failure of `SiteFaultTest.quarantinesStoreAtSecondReadError` in CI at e323263d.

Symptom: After its second read error, a site sometimes returned to its store instead of copying the rows, although a majority worked.

Cause: "No majority works" was one sample of "this site knows no sequencer", which is also true just after each start. The check and the restart both wait 2 s, so they often coincided.

Fix: The same run of the site must know no sequencer in three consecutive checks. `keepsQuarantineWhileSiteConnectsToWorkingMajority` fails without that.
