# A large team splits into crews, where the field is cheap to load again

*Crews were removed in 0.4.0: see [blocks-follow-the-work](blocks-follow-the-work.md).*

**The problem.** On 1,000 real nodes the jet took 72 s, 5.8 times the ideal, with nodes idle for three quarters of it. On 16 it took 17 to 20 s.
The work for each node was the same. What had grown was the number of peers: smaller bricks, 1,050 hops a particle, batches that waited 15 ms, and
backlogs known only inside a group. Meanwhile a node owned 4 bricks, and its cache had room for hundreds.

So the memory that 1,000 nodes have to spare can buy back what 25 nodes had. A *crew* is a part of a team that cuts the whole field among itself.
A home sends its particles to its own crew, and they never leave it. Homes are spread by id, so every crew gets a fair sample of the flow, skew and all.
No particle needs a mark, and no message is new.

**When.** The planner makes crews as small as three limits allow:

- A crew's field memory must hold 8 snapshots.
- All the crews' copies must cost at most 2% of the stepping, before halos and replicas. A byte from a file is priced at seven times one from a formula.
- A crew has at least 25 nodes, so a team of under 50 never splits.

So 12 million particles on 1,000 nodes make 40 crews. 393,216 particles make one, on any cluster, and so does the target job, which is bound by reading.
The prices in that rule are round guesses from profiles; we did not search them.

**Measured** on cloud machines of 8 nodes. The jet to time 15, one run each; a block of rows ran on the same machines.

| Nodes | Crews | Seconds | Field loaded |
|---|---|---|---|
| 64 | One team, with gateways | 16.5 | 2.2 |
| | Two of 32 neighbours | 13.4 | 4.0 |
| | Four of 16 neighbours | 12.9 | 6.3 |
| 64, later | One team, all direct | 12.9 | 2.1 |
| | Two of 32 neighbours | 11.8 | 4.0 |
| | **Two of 32, dealt in turn** | **11.2** | 4.0 |
| 256 | One team, with [crowds kept in groups](crowds-stay-in-groups.md) | 18.4 | 19.6 |
| | Four of 64 | 20.3 | 17.6 |
| | **Ten of 25** | **12.8** | 19.7 |

The whole jet now takes 20.8 s on 928 nodes, 1.6 times the ideal, and took 31.4 to 31.7 s on 976 slower ones. [scaling-of-0.1.0.md](scaling-of-0.1.0.md) has the rest.

**Dealt in turn.** Node *i* is in crew *i* mod *crews*. Neighbours would share machines, and so save messages. But machines differ twofold in speed,
nothing balances one crew against another, and the slowest decides. Dealt in turn, each crew has a node of many machines, and a lost machine takes one node from each of a few crews.
Crews of over 64 need gateways, and are made of neighbours.

**What it costs.** Every crew loads the field: 72 to 89 times over in all at about 1,000 nodes, where it was 4 for the vortices and 53 for the jet.
That is half a second of each node's time, and no node holds more than it did. Even flow gains nothing. On 64 nodes the vortices took 11.8 s in two crews against 10.6 in one team,
and later 12.8 against 11.9: a brick has half the particles to share its cache misses. The planner cannot tell even flow from uneven, and takes that loss.
`tuning.crew_size` overrules it.

**Wrong guesses.** We expected the gain to grow smoothly as crews shrink. But crews of 64 were no better than none at 256 nodes, and we do not know why one team of 64 did so much
better than four. We also tried cheaper replicas, and batch delays of half and twice the length: none made a difference that stood out from the machines' drift.
We lost most rows of one 256-node sweep by giving the machines back before the results were copied.

**Not built.** Lending legs from a slow crew to a fast one. Crews on wind files are tested for their bits, but have not been timed.
