# A thousand local nodes, against twice the yardstick

**The aim.** The jet on 1,000 local nodes in twice the yardstick's time, with 200 sockets and 64 MiB a node. **Sockets and memory are met, and so is processor time. Elapsed time is probably still missed.** [Hops in stages](#hops-in-stages) has the present design; what comes before it is the first attempt.

Its runs had 22 cores, of which other work took a tenth to a third. So they are compared in processor time, and none was of full length. The yardstick took 67.5 ns a step there.

| Single runs | Seconds | Processor, s | Of the yardstick's | Frames, millions | Sockets | MiB |
|---|---|---|---|---|---|---|
| To time 9, before | 58.9 | 978 | 5.1 | 7.2 | 193 | 30 |
| To time 9, after, with more other work | 61.8 | 971 | 5.1 | 6.3 | 182 | 29 |
| To time 18, after, with the full job's legs | 109.6 | 1,891 | 5.0 | 14.5 | 200 | 39 |

Sockets are sampled. In the last run a second sampler saw one node with 262 descriptors of all kinds, for some ten seconds.

## Where the time goes

In the first run: the kernel 155 s, stepping 155, the heap 74, sockets and Asio 65, TLS records 61, handshakes 60, the exchange 48, locks and clocks 38, the overlay 29.
No function but the step has 3%. A node wakes some twenty times a second with cold caches, and a frame then costs about 70 µs where a warm one costs 10.
Stepping alone is 0.8 of the yardstick, since a visit has about a dozen particles. Twice the yardstick would need all the rest to shrink to a third.

Of the second run's frames, 3.0 million had particles, 2.2 only results, 0.8 nothing, and 0.3 were pings. A letter of results holds one record.

## Options

The jet to time 6, or 4.5 in the second block, on 144 nodes and 3 cores, with as many particles and cells for each node. Equal runs differed by a quarter in processor time, so go by the counts.

| | Processor, s | Frames, thousands | Visits, thousands | Field loaded |
|---|---|---|---|---|
| As it was | 45 | 204 | 798 | 4.1 |
| *Quiet*: no stealing, no news of load, results never hurried. And naps twice as long | 44 | 196 | 686 | 4.7 |
| Quiet, and a lead of one window | 35 | 170 | 397 | 3.1 |
| Quiet, and no lead at all | 42 | 193 | 310 | 3.1 |
| Quiet, a lead of one, and loads priced at a sixth | 46 | 196 | 611 | 7.6 |
| | | | | |
| As it was | 49, 41 | 285 | 827 | 4.8 |
| Quiet | 47 | 252 | | 4.5 |
| Quiet, and bricks twice as long | 43 | 239 | | 4.7 |
| Quiet, and loads priced at a twentieth, whatever the room | 62 | 320 | | 14 |
| The same at a two-hundredth | 60 | 254 | | 26 |

**Kept:** the lead of one window, where over 128 nodes share cores and make their own wind. Marks of the oldest window lie in one short list, and links are walked less often when batches are slow.
On 1,000 nodes these took an eighth off the frames and a sixth off the stepping, and nothing that we could measure off the whole.
On 132 nodes and 2 cores, against 0.9.0, the vortices took 26.5 s for 32.8 and the plume 16.8 for 21.3. That includes [knowing their cores](defaults-by-the-machine.md).

**Not kept:** *quiet*, since every job would end seconds later.

**Wrong guesses.** A generated brick costs less than a frame, so we expected particles that stay to win. Hops fell fivefold, but frames did not, and loads rose as much. Huge pages for the heap gained nothing.

**Not tried.** Letting only as many nodes step as there are cores might meet the figure, but it would no longer show what a thousand nodes cost.

## Hops in stages

**The cause.** The jet's fastest particles cross fourteen bricks in a window, and hop at most of them. So every node must wake often, and sends a frame on each busy link whenever it does.
That is why particles that stayed gained nothing above: while any hop within a window, nodes keep that pace.

**The choice,** where over 256 nodes share cores and generate small bricks:

- Particles stay for a whole *stage* of about sixteen crossings, which is two of the jet's windows, and then hop to their block. Every node still steps.
- No frame is sent for a load or a prompt echo, a slow echo causes no ping, nobody steals, and only bulk gets a connection of its own. Results are hurried only when stepping is about to wait for them.
- A node's cloud is swept from its rear. Taken fullest first, it had 15 particles to a visit, and swept it had 24.
- Naps are twice as long, so that more of a stage's particles have come before it is swept.
- The least brick is 32 × 16 × 16 cells. The plan knows nothing of cores, so this holds for any generated field on so many nodes. We did not measure it on separate machines.

Trials on 144 nodes and 4 cores, with 56,000 particles and 128³ cells. They are single runs on a machine with three times as much work as cores, so a tenth means little.

| To time 30 | Processor, s | Frames, thousands | Field loaded |
|---|---|---|---|
| As it was | 110 | 1,127, of which 228 were pings | 5 |
| Never hopping, and never cutting again | 155 | 247 | 249 |
| Batches of eight stay, with the pings as they were | 164 | 1,361 | 23 |
| Stages of one window; with no lead | 95; 83, in nearly twice the time | 263; 300 | 48; 38 |
| **Of two** | 79 | 170 | 76 |
| Of four | 92 | 131 | 101 |
| **To time 20** | | | |
| Stages of two | 67 | 135 | 81 |
| With longer bricks: 32 cells; 64 | 57; 59 | 164; 161 | 90; 92 |
| Or swept | 58 | 149 | 83 |
| Swept, after waiting 0.2 s for company | 54 | 99 | 72 |
| **Swept, with bricks of 32** | 51 | 135 | 81 |
| Swept by only a fifth of the nodes, which was not kept | 40 | 64 | 44 |

| 1,000 nodes on 20 cores, shared with other work | Seconds | Processor, s | The same, ns a step | Frames, millions | Sockets | MiB |
|---|---|---|---|---|---|---|
| The first attempt, to time 18, on 22 cores | 110 | 1,891 | 334 | 14.5 | 200 | 39 |
| Stages and fewer frames, to time 18 | 76 | 1,178 | 208 | 3.6 | 83 | 33 |
| The whole jet, swept, with longer bricks and jemalloc | 90 | 1,458 | 154 | 5.2 | 77 | 37 |
| **With longer naps** | 76 | 1,050 | **111** | 3.4 | 134 | 45 |

The last run also had other changes, and alone of the three no profiler. The yardstick took 57 to 68 ns a step, so it is 1.6 to 2.0 times that in processor time.
In elapsed time it is 2.4 to 2.8 times, if all 20 cores are counted, though the nodes used 14.

**Other flows.** On 144 nodes the plume took 18 s of processor time for 27. The vortices tear clouds apart: on 360 nodes they took 128 s for 154, but on 144, with windows twice as long, **55 for 44.** Hence the bound of 256.

**Wrong guess.** Tasks sized by processor time were longer, and gained nothing.

## Leads

- Elapsed time is now probably bound by naps: each of 60 stages waits for several. A gateway could pass particles on without one.
- Making bricks took a fifth of the time, and the system as much.
- Nothing bounds how many nodes send directly to one. A node could say in its load that it has links enough.
- `small-uneven` sends half as much again as in 0.8.0, also on 8 nodes with 250,000 parcels, where it takes half the time. It made 11 cuts for 2 there, and 5.8 hops a parcel for 2.4.
  Those hops are only an eighth of the extra bytes, so the rest is probably the wind of shed bricks.
- On two nodes with AVX-512 the jet took 5.2 to 6.5 s of processor time, and 6.1 to 8.5 with 0.8.0, in three pairs. The 5% loss that was seen without AVX-512 was not looked into.
