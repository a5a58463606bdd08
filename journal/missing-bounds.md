# Bounds that the fault tests could not find

*Seeds are no longer in etcd, so their bound here is gone. [Limits](../docs/limits.md) has today's.*

**The problem.** The simulator and the fault suite vary what goes wrong, but their jobs are small and sane. An independent review
read the code as a newcomer, asked of each queue and count what bounds it, and then tried the largest job that `submit` would take.

A job is durable before any node sees it. So one that crashes a node crashes the next too, and again after each restart.

| Tried | What happened | Now |
|---|---|---|
| 1,900,000 shards on three nodes | The orders outgrew a frame, and one coordinator after another aborted. | A node has 1,024 shards of a job in hand (6724898). |
| Bricks of one cell on a grid of 4,096³ | Their count overflowed, and all three nodes died. | Refused (731dd44). |
| A client that stands still for ten minutes after sending its seeds | The upload was dropped, and the job then **acknowledged**. | `submit` fails (a2dd8f1). |
| Two seed files of 50 million rows (by arithmetic; not run) | 2.8 GB would fill etcd, which then refuses even the write that deletes a job. | 67 million rows in all (a2dd8f1). |
| A changed header, included with a tab or with `<...>` | The cache gave the **old physics**. | The compiler says what it read (514cc23). |
| `--set physics.name=rk4` on a job with its own physics | **Ignored.** | It replaces it (ec6d21f). |
| A `scale_factor` that is text | **Ignored.** | Refused (2cbadac). |
| An axis with no values; a time that was never written | A crash; a hang, or a false snapshot. | Refused (2cbadac). |
| Physics that reads anywhere in 2.4 GB of files, with 64 MiB | A node peaked at 391 MiB, and kept 331 after the job. | 154 and 60 (5ee7a6e). |

**Refuse, or wait?** Too many shards could have been refused at `submit`. But nodes come and go, so no number is safe for good, and
a large ensemble on a small cluster is a fair job. So later shards wait at the coordinator. Bricks are refused, since no waiting makes them fit.

**What the smaller cache costs.** That job took 43 s instead of 17, one run each on a busy machine. It is the only kind that reads files
this way, and we held the promise on memory to matter more.

**What held.** We expected bugs where the quirks of wind files meet. 330 random jobs mixed orders of dimensions, descending and uneven axes, packing,
chunks, fill values, poles, late releases and both forms of `step`. Each gave the same bits from two layouts of its files, and on a cluster.
No crash came from 2,500 job files with extreme numbers.

**Left alone.**
- Five of 2,500 classic files with a damaged header crashed `submit` inside netCDF-C. `ncdump` crashes on them too.
- Each beat walks every shard. With 1,900,000 on a busy machine the coordinator was replaced for being slow, and the job hardly moved.
- A reader keeps a little for each leg, so a job with 500 million legs runs it out of memory.
- The record of a deleted job is kept for good: see [the limits](../docs/limits.md#clusters).

**Names.** Several words had come to mean two things. A *block* was a node's bricks and an export's rows, a *catalog* was three things, and a *round* two.
Each now keeps the meaning in [architecture.md](../docs/architecture.md) in the folders that were changed (9b21796).
Later a *crowd* of lanes became a bunch (263f965), and a *leg* of a route a stop (40b96be). No file needed splitting: the longest has about 330 lines.
