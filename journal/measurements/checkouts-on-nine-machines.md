# Checkouts and the peak on nine machines

## The question

Nine sites and their generator saturate one machine of 32 cores at the peak, and take 16 to 22 of its cores for 4,000 checkouts a second.
It therefore cannot show what limits a site that has 8 cores to itself at 20,000 checkouts a second, or at three times the peak, or whether
the sequencer's timeout of 100 ms causes needless view changes on shared hosts. Nine machines of 8 cores are the smallest cluster that can.
Small data suffices for these questions.
