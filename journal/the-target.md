# The target job takes about 21 minutes, which is the time to read its files

**No longer holds.** On 102 real machines a true member was five times slower than these simulations say, once the files were not the limit: see [the target](../docs/performance.md#the-target).

[the-target-as-simulated.md](the-target-as-simulated.md) has the figures. This is how we got them, and what we changed. All times are simulated.

## On 0.4.0

**We feared that a repeat would miss the disk caches,** since its cuts differ. It does not: with a cache, readers depend only on the view. A test now holds that.

**The first runs were wrong in three ways,** each because shipped code counted the miniature's bytes. With cells 16 times too wide, a member ran at half the speed of its files.
- A frame of wind stood for 50 MB, so nodes were called slow, and there were 39 cuts in 22 s.
- Loading a brick looked 200 times too cheap, so no particle hopped. The simulator now gives the router the true cost. The even fleet job fell from 125 GB to 92; the real one sends 87.
- Small slabs are grouped, so a snapshot had about 55 readers for 102 nodes. A repeat then looked like 10 minutes. That is why the member's is run with `--cell-weight 2`.

**A node's callbacks used to overlap in the simulator.** No matter while reading is the whole time, but it would have hidden what bounds a repeat.

**That showed a real weakness.** A brick has 72 parts, one for each level and variable, at nearly as many readers, and each turn of the loop asked for a few bricks.
A node sent 8,400 frames of wind a second, which cost as much as their bytes.

| Option | |
|---|---|
| Give neighbouring levels to one reader | Eight levels of all variables are 100 MB, and a snapshot has 42 such runs for 102 nodes. Not tried. |
| A fixed delay for all requests | It would slow two nodes, whose windows take 40 ms. Not tried. |
| **Requests for later windows gather, for 0.5 ms for each that went last time, up to 50 ms** | 4,400 frames; 70% done after 10 s, where it was 56%. The fleet job is unchanged, at 8.9 and 9.9 s. The two builds differed in other things too. The delays were not tuned. |

What is left is mostly bytes: halos add half to each brick, and TLS runs on the loop. The aim of 4 minutes needs one of those to go.

## On 0.3.0

**Problem.** The first estimate, 22 minutes at 5900e22, had each node wait for its bricks at its share of the files' rate. The supply of files did not run.
Reading is the whole time, so that assumed the answer: a supply that read each slab twice would double it.

**Options for files that do not exist.**

- *Write small real files.* Every slab would cost an open and a read on our machine, and the simulator would not know how many bytes to charge. We did not try it.
- *Stand in for the one function that reads a slab* (chosen). The linker does it, so shipped code has no switch. The values are the synthetic flow's, so the results
  can be checked against the single-machine run that uses no files at all. Every run that finished matched.

**The whole job cannot be simulated.** A virtual second of 4,096 nodes takes nearly three minutes, spread over cache misses in all the protocols; another allocator with huge pages saved a fifth.
So we ran one leg on all nodes, and one member for as long as we could. `--legs` keeps the whole job's plan. Without it, a short slice was planned with other shards and legs, and we threw that run away.

**What changed in the design: the default for `--particle-memory`.** With 256 MiB, homes released their shards in three waves, and each wave read the whole field. A day took 288 s for 42,
so the job would have taken 2.4 hours. The default is now 256 MiB a thread, and the new runs confirm that this is one wave.

**Wrong guess: that the default for `--field-memory` must rise too.** With 256 MiB one member was only 8% done after 500 s, and had read its files five times over. We were about to change the default.
But the miniature's bricks were mostly halo, so the supply reckoned that it had eleven times the room, and let nodes run far ahead of each other. With cells only twice as wide as the real ones,
and after a change in the bricks' shape, the same memory read the files 1.04 times. So the default stays. That failure does show how little it has to spare.

**A loss is dear when memory is short.** After a loss, the legs that were out start again, and their winds are gone from a small cache. With 256 MiB one loss repeated a whole leg of its member and read
its files again: about 12 s. With 2 GiB each of two losses repeated about a leg too, but from memory, and after 770 s the member was within 10 s of the reading time.
At one loss in ten minutes neither matters, so we left it.

**The coordinator** took 0.80 of a core in the first estimate, when each client's question walked every shard. It now takes 0.24.

**Not explained.** The 4,096 nodes took 3.8 s longer than reading. One member with no loss took 0.4 to 1.5 s longer. We did not separate the loss, the readers and the slower beat.
