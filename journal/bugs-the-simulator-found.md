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

Seven more seeds were waits that did not end. They had four causes, and our first guess was wrong for three.
Each is a story, which we saw fail with its fix taken out.

| What happened | We guessed | Why | The fix |
|---|---|---|---|
| With two links cut for good, a job stayed `running` and gave no reason (3607281483 at 4b30377). | The supply of wind files, since the job used them. | Every leg was traced. Some lay on two disks of one host. The holder and the target both changed with each turn, in step, so only two of the four pairs were ever tried. Those were the two cut links. | Every holder tries a target before the next is taken. The job's `reason` now tells of a copy that is overdue. |
| A node never erased a deleted job (3607805839, 7378508883). | Nothing. | It had started while cut off from its gatherer. Detours are made by the node, from its view, and it had never had one. The coordinator let it in again and again, and always called it through the gatherer. So it never did any work either. | A node that asks to join again is known to live, and is called through one node after another. Nodes that are merely dead are not, which would cost sockets. |
| A client never reached the coordinator after a power cut (3608098268). | A stale connection in the client. | The simulator was wrong: see below. | |
| A reader on a 2 MB/s link had not finished after 180 s (1085307782, 1085312643, 7378663572). | Its patience. | It was sent every leg's State, and used none. | States lie outside the slices. |

**The slow reads.** In the first seed 48% of what readers received had been asked for twice, and we spent three remedies on that.
Nobody asked what the other half was. The job has 296 particles, 15 legs and 24,584 bytes of State: 109 MB, or 55 s, for each read of some 150 kB of records.

| Remedy | Asked for twice | Seeds that pass |
|---|---|---|
| Open the window gradually (kept) | 39% | |
| Close it again when answers are slow | 34% | not the first |
| Count no silence while other answers flow | 45% | not the first |
| A holder is not silent while its bytes arrive (kept) | not counted | 0 of 3 |
| Keep States out of the slices (kept) | not counted | 3 of 3, within 56 s of healing |

The fourth remedy does not rescue the seeds, but large records would meet the same repeats. Timing whole answers cannot tell a slow link from a
dead holder, and the socket can. In a story where every sixth answer takes 4 s, the reader drew 53 answers before, and now the 24 that it needs.

## Found by making lasting faults commoner

Those failures were all behind links cut for good, which few seeds have. So for a while we ran a copy of the simulator in which every seed may have
lasting faults, and one chosen kind is drawn more often. It is two lines in `Saboteur::plan_storm`, and was not kept. In 63,000 seeds it found two more waits, where 90,000 ordinary seeds had found none.

| What happened | Why | The fix |
|---|---|---|
| A job stayed `repairing`. The only copy of a leg was on a node that was cut off from both disks that had room. | The node was heard through a relay, so its copy counted, and nothing was traced again. But chunks do not travel through relays. | When no copy has been made for 45 s, the shards that wait for one are traced from their seeds. The coordinator could have forgotten the copy, which is less code; but readers can still reach it, and it may be all there is. |
| Four mute nodes passed the lead among them, and the two healthy ones never got it. | Those two had never joined, so they looked at etcd only every 4 to 20 s. They saw each new lead late, and so their 18 s of waiting ended last. | After 30 s under a coordinator with a minority, such a node looks as often as the last in the succession would. |
| A job ran for ever, and it took no fault. One node at a time did all the work, in long tasks. | Its alarms rang later than those of the idle nodes, so it was `slow`. Its shard moved, the leg in hand was lost, and the next home became slow. Found in a second round of such seeds. | A shard that leaves a slow home soon after it came stays twice as long with the next, slow or not. A home that cannot store gets no such grace. |

The last fix was not enough. The grace lives in the coordinator, and a slow coordinator hands over and forgets it.
[The third review](the-promise-check.md#the-third-review) showed that on real processes.

## What has been run since

| Seeds | Commits | Failed |
|---|---|---|
| 670,000 ordinary, from 9200000000 | Thirteen, from 9d9bad5 to 4da4092, as changes for speed came in | 1, on 2d250cb; none of the 115,000 since its fix |
| 120,000 with commoner lasting faults | 3ecfb5b | 2, both the shard that moved for ever |
| 16,000 of those | 2937090 | 0 |

**The one** (9200394856) read "done with a chunk on one host, though several were always in view". The promise had been kept: the other host was dead.
But the new coordinator's last report had gone by a detour, so it sent its own first pulses through that relay. The judge learns views from the pulses
that a coordinator sends itself, and could follow none of that epoch's 164. A coordinator now always pulses itself directly. The judge is unchanged.

## Where the check was wrong

Six times the fault was the simulator's. Each change is as narrow as we could make it.

- A bit flipped in a chunk that was written but not yet synced was held against the node. It now counts as damage that nobody has noticed.
- So does damage to the good copy of a chunk, while a failed sync leaves a second copy in the cache.
- A partition that never heals sometimes cut users off from the side that finished the job. No protocol could tell them. Users now reach both sides of such a partition.
  They are still cut off by partitions that heal.
- A deleted job was demanded gone from nodes that were cut off from the coordinator for good. Those nodes are now excused.
- A submission lay unread at a coordinator that lost power. The client's queue stayed full, so it sent nothing more, and nothing reset the connection.
  A real kernel probes a closed window: with our socket options, a full socket to a machine that had vanished failed after 4.5 s. A simulated one with a queue now probes too.
- The real disk's sync fails if a file's size has changed behind its back, and the simulated one did not. The rule is now in `platform/disk.hpp`.
  Stating it showed that the real disk forgot sizes once 32 files were open, which is mended. The planted stale disk was then noticed by the node,
  and so was no defect any more. Its files now keep their sizes.

An independent review found those last two changes as strict as what they replaced.

**A deaf node held the others back (seed 8000882).** It had been called absent, but could still speak, and kept telling its neighbours of an old window.
One of them, short of field memory, would not run ahead of that window, and the job hung. Absent nodes' windows are now ignored. An independent review found it.
