# Bugs that the simulator found

Each was fixed in the system, and the seed that found it then passed. Each is now a story in
`tests/sim/stories/regression_test.cpp`. We ran each story but the first with its fix taken out, and saw it fail.
Four of our first stories passed without their fixes, and had to be told again.

None of these lost data or gave a wrong answer. All but the first were waits that never ended.

| What happened | Why | The fix |
|---|---|---|
| 188 of the first 200 seeds failed, most as "not deterministic" or stuck. | The ledger's flags on a particle shared bits with the stepper's, and the stepper dropped them. | Bits of their own, carried through a visit. |
| A job stalled for good after a few lost frames. | The coordinator missed its own first pulse. It never started tracing, but was never absent either, so it was given homes. | It reports to itself before it is introduced. |
| Two deaf nodes passed the lead between them, and three healthy ones never got it. | A deaf coordinator finds everyone absent. The healthy heard that view, and took their side to be one node. | Only a coordinator that counts a node in tells it the size of its side. |
| The same, once the healthy nodes had each been alone for a while. | All waited 30 s for a turn, and the deaf always began waiting first. | Whoever led longest ago goes first. |
| The larger side of a partition kept the lead, though all its disks had failed. | Sides were compared by living nodes. | They are compared by working disks. |
| One cut link to the coordinator kept a node absent for good, in a cluster of three. | The only relay was absent in that node's old view, so it was never tried. | A detour may try a node that the view calls absent. |
| One cut link paused a job for good, where a host had a single node. | A home behind the cut could put no copy on another host. | It uses two disks of its own host, and the chunk is passed on from there. "Done" still needs two hosts. |
| The same, for a chunk whose only copy was behind the cut. | Repair never chose a target on the same host. | It does, after the other hosts have had their turn. |
| A home with a full disk and one cut link paused its job, while others could have stored it. | Nothing moved shards away from a home that answered. | A node that cannot store for 3 s is `slow`, and so loses its homes. Found while writing another story. |
| A client that could reach both sides of a partition never heard that its job was done. | The old coordinator and its followers went on naming it. And a client that had just fallen back gave up before its turn to ask etcd. | A client follows the highest epoch, and asks etcd at once after a fallback. |
| A read over a 2 MB/s link never finished. | Answers queued, so the reader asked again, and again. In the story it drew 2,862 answers where 192 were needed. | Its patience grows with the time that answers take. |
| A job lay in etcd, and was never traced. | Its commit failed, the coordinator looked and found nothing, the client died, and then the commit landed. One seed in 60,000. | After a doubtful write the record is rewritten as it is, which makes the late write fail. |

**A wrong guess.** We took the client's bug for fixed once it followed epochs, since its three seeds passed. The story for it would not fail
without the fix. Finding out why showed the second half, which the seeds had hidden by luck.

## Found by the independent review's fresh seeds

**A silent hole** (seed 1085222627 at a817450). A coordinator that had been cut off trusted its lease for a second. Its successor finished the job 25 ms
after taking over, so a reader was told "paused" after "done", and took prefixes for a success. We had reasoned that no successor could be that quick.
A reader's question is now answered only after a read of who leads (ca469c1).

**Still open: slow reads on slow links** (seeds 1085307782 and 1085312643). With 24 KiB of State and links of 2 MB/s, a reader of a done job has not finished
180 s after healing. Nothing false is read. In the first seed, 48% of what readers received was asked for twice. Opening the reader's window gradually left 39%, and was kept.
Closing it again when answers are slow left 34%, and not counting silence while other answers flow left 45%; neither made the seed pass. The second seed
wastes only a tenth, so its links may simply be too slow for the limit. The limit is unchanged.

## Where the check was wrong

Four times the fault was the simulator's. Each change is as narrow as we could make it.

- A bit flipped in a chunk that was written but not yet synced was held against the node. It now counts as damage that nobody has noticed.
- So does damage to the good copy of a chunk, while a failed sync leaves a second copy in the cache.
- A partition that never heals sometimes cut users off from the side that finished the job. No protocol could tell them. Users now reach both sides of such a partition.
  They are still cut off by partitions that heal.
- A deleted job was demanded gone from nodes that were cut off from the coordinator for good. Those nodes are now excused.
