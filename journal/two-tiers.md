# What the two tiers buy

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

**Choice** (in bold). Batching is worth having at any size. Gateways buy nothing at 32 nodes, so up to 48 nodes everything is direct. At 256
they halve the time, and at 1,000 nothing else finishes.

**Wrong guess.** We expected direct streams to win clearly, since they spare most hops a leg. They tied at 1,000 and lost at 256. We kept them
because a direct link is also how a sender learns an owner's backlog, and the vortices do not test that. It deserves a run on the jet.

**Two legs, not three.** A third leg would cut a node's links from 62 to 27, and copy every byte once more. We did not build it.

**Results can wait.** At first records left after two batch delays, like everything else. That alone allowed 8,000 frames a second from each of
32 nodes. Now particles wait one or two delays, arrivals five, and records 24.
