# Regional standbys

**Problem.** A region had one machine with a log. Its loss cost a vote until 40 GB had crossed the wide-area network.

| Option | Verdict |
| --- | --- |
| Two machines share one site id | The second lacks the first one's last acks and votes, which is a silent rollback |
| Give replicas a log and a promotion | It duplicates the broadcast's repair and rejoin |
| A site that is not promoted by itself | Chosen. A takeover is two single changes of the configuration, so the invariant's argument is unchanged |

The region, the role and the intent are flags in the byte that held `isVoter`. A configuration without regions keeps its encoding.

## A wrong guess: demote an absent voter first

I first demoted an absent voter before the promotion, so that no majority depended on the standby. The 340 seeds of the test passed, but 5 of 5,000 did not
recover. In four of them, one of the two remaining voters had lost its disk between the changes, which needs a forced recovery. Promoting first has no such state.
Its cost is that a bare majority needs the standby for the two commit latencies of the takeover.

## Measurements

On three local sites, the standby voted 10.5 s after its voter's death, and the longest stall at a connected site was 438 ms, with a second voter killed afterwards.
A standby copied a wrong row from its region's voter, and one verification repaired both. A copy of 40 GB within a region was not timed.

A standby receives all payloads and acks from each site. Feeding it through its voter would halve the region's inbound traffic, and was not built.
