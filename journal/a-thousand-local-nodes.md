# A thousand local nodes are still far from twice the yardstick

**The aim.** The jet on 1,000 local nodes in twice the yardstick's time, with 200 sockets and 64 MiB a node. **The time is missed, the sockets are at the limit, and the memory is met.**

All runs had 22 cores, of which other work took a tenth to a third. So they are compared in processor time, and none was of full length. The yardstick took 67.5 ns a step there.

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

## Leads

- Results could wait seconds while no leg's end is near. That needs frames that do not start the watch on their addressee, or each is followed by a ping.
- Nothing bounds how many nodes send directly to one. A node could say in its load that it has links enough.
- `small-uneven` sends half as much again as in 0.8.0, also on 8 nodes with 250,000 parcels, where it takes half the time. It made 11 cuts for 2 there, and 5.8 hops a parcel for 2.4.
  Those hops are only an eighth of the extra bytes, so the rest is probably the wind of shed bricks.
- On two nodes with AVX-512 the jet took 5.2 to 6.5 s of processor time, and 6.1 to 8.5 with 0.8.0, in three pairs. The 5% loss that was seen without AVX-512 was not looked into.
