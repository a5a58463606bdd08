# What the two tiers buy

*The third stop was removed in 0.4.0, and gateways now begin above 128 nodes: see [blocks-follow-the-work](blocks-follow-the-work.md).*

**Problem.** Hops go to a few neighbours, but records, arrivals and releases pass between every node and every home. Direct, that is a million
connections at 1,000 nodes.

**Options.** All four can be chosen from the environment at 62bb30a; 55e7c2f removed the losers.

- *Unbatched*: every letter leaves at once, straight to its node (`TW_DIRECT=5000 TW_UNBATCHED=1`).
- *Direct*: letters wait for company, on a link to every node (`TW_DIRECT=5000`).
- *Two tiers*: only to the node's group and rank, with one gateway between (`TW_DIRECT=0 TW_STREAMS=0`).
- *Two tiers with streams*: the same, but a node's 24 largest streams of particles go direct (`TW_DIRECT=0`).

`bench/run vortices --set time.end=2 --set tuning.leg_steps=800`, on 32 Intel cores that other work was also using. One run each, so
trust only the large differences. The runs are short, and include making the connections.

| Nodes (field memory) | Routes | Seconds | Messages | Most sockets | Peak MiB |
|---|---|---|---|---|---|
| 32 (64 MiB) | unbatched | 4.0 | 1,534,000 | 34 | 90 |
| | **direct** | 2.7 | 122,000 | 34 | 89 |
| | two tiers | 3.2 | 67,000 | 14 | 91 |
| | two tiers with streams | 2.8 | 109,000 | 32 | 88 |
| 256 (16 MiB) | unbatched | 14.2 | 12,770,000 | 258 | 45 |
| | direct | 9.5 | 3,707,000 | 258 | 45 |
| | two tiers | 4.9 | 701,000 | 33 | 34 |
| | **two tiers with streams** | 6.7 | 1,148,000 | 82 | 34 |
| 1,000 (8 MiB) | unbatched | not done in 45 | | | |
| | direct | not done in 45 | | | |
| | two tiers | 11.8 | 2,229,000 | 96 | 26 |
| | **two tiers with streams** | 11.5 | 2,283,000 | 107 | 27 |

**Choice** (in bold). Batching is worth having at any size. Gateways buy nothing at 32 nodes, so up to 48 nodes everything is direct (64, since 6500d8b). At 256
they halve the time, and at 1,000 nothing else finishes.

**Wrong guess.** We expected direct streams to win clearly, since they spare most hops a stop. They tied at 1,000 and lost at 256. We kept them
because a direct link is also how a sender learns an owner's backlog, and the vortices do not test that. It deserves a run on the jet.

**Results can wait.** At first records left after two batch delays, like everything else. That alone allowed 8,000 frames a second from each of
32 nodes. Now particles wait one or two delays, arrivals five, and records 24.

## Two stops or three

**Problem.** On real machines each of 1,000 nodes sent 2.7 times as many messages as each of 256. Nearly every link carries a frame every batch delay or two,
whatever is in it, so messages follow the number of links. At first we had dismissed a third stop without building it, since it copies every byte once more.

**Options.** `TW_THREE_LEGS` chooses them at 251f8d7; e8f273a removed the loser. Links are counted at 1,000 nodes, and all three keep the 24 direct streams.

- *Two stops*: the group, and the same rank in every other group. 62 links.
- *Cube*: an id is three equal digits, and each stop puts one right. 27 links, but a group's members are no longer neighbours.
- *Rows*: the groups stay, and stand in rows. A letter crosses along a row and then a column. 41 links.

| Seconds (millions of messages; most sockets) | Two stops | Cube | Rows |
|---|---|---|---|
| **Measured** on a busy machine, to time 2 with `leg_steps=800` | | | |
| Vortices, 256 processes, median of 3 | 5.5 (0.87; 69) | 6.2 (0.99; 76) | 5.9 (0.86; 63) |
| Jet to time 4, 256, one run | 9.1 (1.35; 75) | 9.2 (1.32; 81) | 7.7 (0.96; 62) |
| Vortices, 1,000, one run | 11.4 (2.14; 108) | 10.7 (1.49; 71) | 8.8 (1.40; 82) |
| **Measured** on a quiet one, to time 4, median of 3 | | | |
| Vortices, 1,000 | 18.8 (5.2; 111) | | 17.7 (4.1; 82) |
| Jet, 1,000 | 17.2 (3.6; 108) | | 15.9 (2.9; 80) |
| **Simulated** vortices, a core and 12,288 particles for each node, no crews | | | |
| 256, to time 4.5 | 3.4 (0.6; 52) | 3.5 (0.5; 43) | 3.8 (0.6; 43) |
| 1,000, to time 3 | 3.1 (2.8; 103) | 3.1 (2.4; 70) | 3.6 (2.5; 82) |
| 1,000, to time 4.5, five times the sample | 4.3 (5.2; 103) | 4.1 (4.1; 70) | |
| 4,096, to time 1 | 2.5 (7.1; 191) | 2.5 (5.2; 116) | |

On the quiet machine the ranges did not overlap, and rows used 12% less processor time. The simulated times come in steps of the coordinator's beat, a quarter to a whole second,
and rows lost by about one beat. Those runs also had the first, wrong model of the tunnel. So the simulator shows fewer messages and no gain in time: a third stop pays where
processor time is short, and a core for each node may hide it. We did not compare the routes on many real machines.

**Choice: rows, beyond 16 groups** (272 nodes). At 256 nothing wins. The cube lost to rows in two of the three measured cases, and loaded the jet's field 10.5 times against 4.7, probably because
a node learns its replicas' backlogs only over direct links. The final code took 14.8 and 17.5 s against 17.0 and 19.7, in two pairs of runs on the busy machine.

**What the trial version lacked.**

- With one lane for all relayed letters, the first gateway took in whatever it was sent, and dropped letters once the far end was slow. A test shows it. There are now three lanes.
- Records waited 24 batch delays on each stop, which on three stops is longer than a home waits before it resends. Now they wait 48 in all.
- Groups up to two apart are always neighbours, so that one member's team does not send through another's.

Crews came at the same time, and send directly. So the third stop matters only where a team is large and cannot be split.
