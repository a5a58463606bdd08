# Thirty nodes to a core

*[A later entry](a-thousand-local-nodes.md) has newer rules and figures.*

**The problem.** On 1,000 local nodes and 32 cores, at `43035d1`, the vortices took 124 s, 2.64 times the yardstick, and loaded the field 42 times.
The jet did not finish in 150 s. Three rules took a node's idle time for free, and its clock for a measure of work. Neither holds on a shared core.

**The choice.** Where there are over two threads to a core, and the field is generated:

- A node makes no brick beyond its room. With a core of its own it still does.
- A load is priced as steps are timed, with the wait for a core. Steps seemed five times dearer than they were, so particles stayed for too little company.
- The balancer does not time the node. The system lets a node that has slept go first, so we suppose that idle nodes seem fast and busy ones slow.

Jobs on files are as they were, since we did not measure the last two rules on them.

**Options.** Single runs, one after another on one cluster for each block of rows, to time 6 unless said. Differences under a tenth mean little.
The later blocks have the full job's legs, and the last has newer rules for cuts.

| Seconds (times the field was loaded) | Vortices | Jet |
|---|---|---|
| As it was | over 40 (140) | over 40 (89) |
| Loads priced with the wait | over 40 (30) | 30 (18) |
| The same, with no stealing; for the vortices no staying for a busy owner either | 30 (8.1) | 28.5 (19) |
| Priced, and cuts twenty times cheaper | | over 30 (27) |
| Priced, with margins for staying and stealing a fifth as wide | | 29 (22) |
| Only no bricks beyond the room | 29.3 (8.9) | 24.4 (6.6) |
| | | |
| No bricks beyond the room, and priced | 25.3 (7.0) | 23.4 (6.1) |
| A task counts as at least its processor time, times the threads to a core | 29.7 (8.0) | 25.2 (7.2) |
| As exactly that, and 64 bricks in a report, not 16 | 26.0 (7.3) | 20.7 (6.6) |
| The same, with no stealing and margins four times as wide | 23.5 (7.0) | 19.5 (6.3) |
| Or with stealing while a cut settles | | 19.9 (6.7) |
| Or with loads of 20% of the work allowed, not 5% | | 20.0 (8.0) |
| Or with naps half as long | 27.0 (7.9) | 25.5 (7.6) |
| Or with bricks of 32 × 16 × 16 cells | 21.7 (7.2) | 19.1 (6.9) |
| | | **To time 12** |
| Only no bricks beyond the room | 23.2 (8.8) | 88% of the steps in 45 |
| And 64 bricks in a report | | 86% |
| The same, with naps 1.6 times as long | 22.9 (7.6) | 78% |
| Or with cuts thirty times dearer; 212 sockets | | 78% |
| Or priced, with processor time and wide margins | | 78% |
| **Or priced, and not timed** | 21.9 (7.0) | 40.8 (6.4) |

We kept 16 bricks in a report, since 64 alone changed nothing. Larger bricks look better, but would change small fields on few nodes too.

**At full length** the vortices take 113 s, 2.28 times the yardstick. **The jet still does not finish in 135 s.** It stalled at 59%, and twice no coordinator
could be reached. We do not know why. No short run showed it, and tuning on short runs was our mistake.
A second run, of the trial code, did not stall, and had taken 88% of the steps after 120 s. From window 40 on, its fullest node held 30,000 to 80,000 of the
393,216 particles, through 47 cuts. The next things to try are stealing while a cut settles, and spreading a hot brick by backlog, as 0.3.0 did.

**Wrong guesses.** We suspected thieves of opening links and sending tiny messages. There is hardly any stealing: a cut comes every two or three seconds,
and nobody steals until it has settled. Nor do the cuts even out the particles. The median node has about 100, and the fullest 5,000 to 30,000.

A fresh virtual machine spends some 20 s of its first job in loading, probably on the first touch of its memory. So each block began with a job that is not counted.
