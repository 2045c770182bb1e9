# Warnings, and the settings of a new site

## Problem

A replaced site silently stopped archiving, a failing archive showed only in the log, and a rotation of the certificates omitted an added site.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| A new site's settings | Those of `--member-config`, without that machine's own; all are printed. An alert fires if fewer sites archive than a day before | Replicating each site's settings: they are local, and a machine that is replaced often differs |
| The exit code of `ordo status` | Unchanged by warnings | A nonzero code: the loop of a rolling restart would wait for a backup |
| The latest backup | A record in the data directory, passed on in the sites' reports | Listing `backup.directory`: operators move backups away |
| The members at a rotation | Asked of the cluster | A list beside the authority: it lacks the sites that earlier releases added. The HTTP port: it listens on loopback |
