# Journal

The journal records why Ordo is built as it is. Each entry describes the code of its time, so class names may have changed since.

| Directory | One entry for each |
| --- | --- |
| [Decisions](decisions/README.md) | Design decision: the problem, the options with their numbers, and what failed |
| [Measurements](measurements/README.md) | Series of benchmark runs or independent checks, with the failed runs |
| [Bugs](bugs/README.md) | Bug, with its cause and the attempts to fix it. The [open ones](bugs/README.md#open) come first |

Start with [certification-based replication](decisions/certification-based-replication.md), then
[the broadcast protocol](decisions/broadcast-protocol.md) and [replay](decisions/replay.md).
