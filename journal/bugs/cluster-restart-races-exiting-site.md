# `ordo cluster restart` failed while the killed site was still exiting

Status: fixed

Found by the run of all reproductions at 6384a625. The launcher of 13a8d40 has the same code.

Symptom: a site on a saturated core got SIGKILL, and the restart that followed ended with "the data directory is in use by another process".
`ordo cluster stop` returned while the site's port was still bound, which it stayed for over 10 s. `k37_restarted_bridge` and
`k38_restarted_site_loses_lease` failed in their setup, and so did five scripts that reused the ports.

Cause: the launcher recognizes its processes by their command line. Linux drops that when the main thread exits, but closes the files with the last thread.

Fix: starting, stopping and killing wait while the process of the pid file has no command line, but a second thread or open files.

Failed attempts: 73c0806e waited only for open files, and `k38_restarted_site_loses_lease` failed once more in its setup. A trace showed that the last thread
still runs after its descriptors have left `/proc`. `ProcessHandle.isAlive` is no criterion, because it holds for a zombie that nothing reaps.

Cost: these commands can wait up to 60 s for such a process, and then fail.

Test: `ManagedProcessTest`.
