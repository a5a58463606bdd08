# sim-06: in a large cluster that is split three ways, the only side with room never leads

- Class: other promise
- State: fixed
- Test: `tests/sim/stories/minority_test.cpp`, a story for each cause
- Found by: the simulator, seed 1200019713

**How it showed.** Of 122 nodes, 120 have full disks and cannot hear the other two. One of the 120 hears nobody. None of this heals. The two could finish the job, but it stayed paused. Nothing was lost. It has not been tried on real processes.

**Causes and fixes.** There were three, each hidden by the one before.

| Cause | Fix | The seed's job was then done at |
|---|---|---|
| A node takes a turn once it has seen the same coordinator for a term. An absent node looks at etcd only once a minute here, and by then the other two sides had swapped the lead. | It looks again as the term ends, but never twice running. | never |
| Full disks are tried again now and then, and show no fault meanwhile. So the 120 always counted about ten sound disks, and took the lead back in 2 s. | A disk that is marked useless gives its side no strength. | 109 s |
| The neighbour had missed the turn's first pulse, could not read the later ones, and sent its reports to the old coordinator. A turn of 18 s was wasted. | A node that cannot read a new coordinator's news answers whoever sent the pulse. | 68 s |

Looking early only if the node's own side is stronger passed the first story, but not the seed.

**Cost.** While a minority leads, the nodes outside it look at etcd at most twice as often. That bound is by reading: the load on thousands of nodes was not measured.
