# Who holds the others back?

**The problem.** On 102 machines, threads idled for a third of `member` at the bound on their lead, and the even day missed its aim. [The earlier entry](a-hundred-machines.md) blamed the slowest machines.
One machine cannot tell, since it lends idle nodes' cores to busy ones. Its logs, sorted by who was never idle in each half second, showed three more causes:

- The same ten *fast* machines stepped twice the mean. A cut counted a crowd at its owner, but the router let it stay where it was if that owner shed any brick.
- An even day fills only part of the tiles. Fixed owners then had two to four large ones, and read 520 to 1,246 MB.
- After a fault, homes found their lost particles in seven to ten waves, since one home's copies occupied the steps that the next was watching. Each wave held everybody.

Three clusters followed, each for the question in its heading. Their builds logged why threads were idle, and checked no answers. **The hosts are shared, and the noise is large:** one setting took 16.4 and 29.2 s. The clusters had different processors, so compare only within a table.

## 1. Do threads idle less if crowds go where the cut counted them, and even tiles are dealt in runs?

| Seconds, without AVX-512 | The even day | `member --hours 72` |
|---|---|---|
| 0.10.0's placement | 15.4 | 20.0 |
| One run of tiles for each node | 11.2 | |
| And sparse bricks are hardly shed | 11.0 | |
| Runs, and slow owners give up whole tiles | 9.2 | |
| All crowds are recalled | | 19.2 |
| And a node's oldest tenth holds nobody | 9.6 | 16.4, 29.2 |
| And tiles of 32×12 | 8.7 | |
| Crowds away from their owners are all shed | | 19.0 |

Runs halved the hops, and took the wind sent from 458 to 287 MB a node. To shed a sparse brick gains nothing, since its owner still reads and sends it.
Ignoring the oldest tenth was wrong. Particles that passed through a starved machine fell ever further behind, and ended the even day a second late. Now only those behind a place that the rear has left are ignored.

Three or four machines got a quarter of their processors. As homes they sent 20 to 40 MB/s, and jobs ended with up to 8 s of one of them sending its chunks.

## 2. Should those who wait take crowds from the laggard, and starved machines step nothing?

| Seconds, with starved machines passed over | The even day | `member --hours 72` |
|---|---|---|
| As above | 9.9 | 14.1 |
| Sparse bricks are hardly shed | 9.7 | |
| And tiles move at 1.1 times a share, for 1.2 | 8.1 | |
| Or tiles of 32×12; or a lead of 6 | 8.6; 8.8 | |
| Or waiting for wind lowers a node's share | 8.1 | |
| The laggard gives away 8% of its particles, twice a window | | 14.1 |
| And tiles of 32×12; or waiting for wind lowers the share | | 12.7; 13.7 |
| And cuts are a third as frequent; and four gifts a window | | 13.5; 11.9 |

A machine that is passed over soon seems sound, so it came and went, and each change took a cut: 32 in `member`. It now stays out for sixty reviews. Gifts waited for each cut to settle, and so seldom happened; they no longer wait.
`member` took 27.5 s, 26.0 with a pause, and 35.1 with the loss of a zone. We did not keep the share by waiting, whose gain was within the noise.

## 3. Should a cut leave most crowds in place, and smaller groups stay with their crowd?

This build gave starved machines fewer homes, and second copies avoided a partner that was far behind. Neither was timed alone. The long ends were gone.

| `member --hours 72` | Seconds | Millions of hops | Wind sent by a node, MB |
|---|---|---|---|
| Every cut deals all crowds | 9.2, 8.9 | 520 | 230 |
| Only overloaded or scattered nodes give theirs up (7645338c) | 10.0, 10.2 | 540 | 250 |
| Groups worth one fetch stay, for three; rarer cuts | 9.3, 8.7 | 320 | 290 |
| Groups worth 0.4 of a fetch stay | 8.8, 9.3 | 380 | 350 |
| That, and most crowds stay at a cut | 11.1, 10.8 | 380 | 370 |

Leaving crowds in place lost, against our guess. Their bricks are then not shed, so all that leaks from them lands on a few owners.
The third row took 42.5 s for 300 hours, and the first 41.2. We kept settings between the two, for the fewer hops. The even day took 8.7 s as the cluster's first job, then 6.9 and 5.7; with a lead of 5, 5.4 and 9.3.
`member` took 19.7 s, in which a machine fell silent by itself, and 27.3 with the loss of a zone. Both include a second that `submit` then wasted.

## 4. What are the figures of c99a0038, beside 0.8.0?

[The figures of 0.11.0](figures-of-0.11.0-to-0.15.0.md) have them, with checked answers. A pause added 3.3 s to the median of 16.6, a power loss 4.8, and a lost zone a fifth. Each is one run, and runs with no fault differ by 4.4 s.

| `member`, a mean node | Used in 16.6 s | It would allow, at the rates of earlier clusters |
|---|---|---|
| Processor | 54 s of threads' time in steps, and about 35 besides | 11 s |
| Link | 2.0 GB sent | 7 s at 290 MB/s; 15 s at 130 |
| Disk | 2.2 GB | 7.4 s at 300 MB/s |

On one quiet machine, `eighth` took 7.0 s with a lead of two, 7.9 with six and 8.2 with one. A lead of two for heavy wind, reading one window ahead, took the unequal ensemble from 11.4 to 10.7 s and did nothing for `slice --even`. We did not keep that, since real stores answer later.

## Waves of lost particles

Surveys now tell originals from copies, and a home judges an original only by other originals. On 30 local nodes, of which three were killed, homes had found their losses over 14 s, in about ten waves. They now take 5 s, one leg after another.
That job took 36 s either way, since its processors were full. Two lost readers also made every node stop asking for 3 s, in case a file was crashing them. Two of one zone no longer do.

## Choices

- **Tiles are dealt only while no node has a disk cache or a second job,** since those need the fixed readers. An even job with a disk cache is therefore slower than it could be.
- **Tiles move at 1.2 times a share, and not in the last ten windows.** Sixteen hours of the local unequal ensemble read 12.4 GB with no moves, and 14.1 with moves at 1.1, since all members gave their odd tiles to the same nodes. With that mended they read 12.9, and 12.3 at 1.3.
- **Moves have a budget:** 8% of the wind, and 0.2% more with each window. Without it a sparse plume on eight nodes read 94 and 101 GB, for 72.
- **Nodes that share cores keep a lead of two.** On 26 of them that took visits from 1,500 to 900 a node, with no change in time beyond the noise.
- **A starved machine is not called slow.** That would move its homes at once, and their particles would fetch all the wind again, which costs a short job more than it saves. It gets fewer homes in later jobs, and gives some up in a long job if it is two legs behind.
- **Requests to a machine are withdrawn when it is passed over.** One that was starved from the first moment had kept its askers waiting for 3 s, in the even day of 9.3.
- **On a hundred nodes a stall must last 200 ms,** for 70, before a node is slow. The earlier verdicts were on stalls of 33 to 252 ms, mostly while a fresh machine touched its memory.

## Leads

- On a slower machine, two of three runs of `eighth --even` with c99a0038 read 12.4 and 14.2 GB, for 10.5, and took half as much processor time again. We could not repeat that.
  Our guess is a first cut among the few nodes that had reported, which then kept all the tiles. Tiles are now dealt only if nine tenths of the nodes can step. That has not been timed.
- A node of 16 threads keeps its loop 90% busy, and nine threads stepping.
- A cluster's first job knows nothing of its starved machines.
- A cut still costs a plume about half a second, while takers wait for wind. The owners of its middle send 250 to 400 MB/s.

## Finer rules, as of 0.11.0

- A node that holds over 64 MiB of wind stays within six snapshots of the oldest particles that its neighbours have just told of, or within three above 256 MiB. Nodes that share cores stay within two. A few particles that are being redone hold nobody.
- A node that waits for a laggard takes a little of its crowds in each window.
- Evenly filled tiles are dealt in runs. A node with a third of the usual pace gives up all its tiles.
- A machine whose tasks lately got far less of a processor than the others' gets fewer homes, and gives some up if it falls behind in a long job.
