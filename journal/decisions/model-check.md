# Making the model check exhaustive

The first model had candidates, votes in flight, a step for learning of a view, and a sequencer that creates entries ahead
of its disk. With three views, three entries and one lost disk it had not finished after 100 s, at about 400,000 states/s.

| reduction | why it is sound | result at those bounds |
| --- | --- | --- |
| An election is one step; stable acks are forgotten | A candidate's log does not change, and lost votes only prevent elections | Not finished after 2 min |
| A site learns of a view only when it acts in it | Learning earlier only prevents steps | Not finished after 2 min |
| Entries are created when first synced; sites are sorted | More behavior, not less; symmetry | 311,364 states without a lost disk. With one, not finished after 60 s |
| A rejoining site catches up and rejoins in one step | Nobody can see what it does before | 1,919,547 states, 6 s |

The guess that views and votes caused the growth was wrong. It was the log of the rejoining site.

The one-step election hid a case: a vote for a candidate that then loses its disk and campaigns in the same view again. It
looked safe on paper. A vote now names the candidate's incarnation, so the case cannot arise and the model is exact.

Acking an entry of an older view in the current one, the mistake in figure 8 of the Raft paper, is found with four views.
That is why the tests also run four views with two entries.
