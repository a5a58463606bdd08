# Chunks leave out what repeats, and are not compressed

**The problem.** All nodes of the main benchmark share one disk of about 430 MB/s. The jet's records are 575 MB, and each is
written twice. That is 2.7 s of a job that should take 10, before any checkpoint or framing.

**Options**, for one leg of the jet: 3,072 particles with three records each, taken from the yardstick at times 5, 5.5 and 6.
The records alone are 221,184 bytes. Times are the best of 200, on a machine that others were using.

| | Bytes | ns for each byte |
|---|---|---|
| Whole particles, and a step with each record (calculated) | 380,928 | |
| The same as chosen, but always storing the position (calculated) | 299,346 | |
| **Chosen:** a tag byte for each trajectory; step, ending and record steps only where they change; no position if the last record has it | 225,618 | 0.69 to build, 0.07 to check |
| The records alone, by zstd 1 in 8 KiB slices | 208,662 | 2.7 more |
| The same after a byte shuffle | 195,070 | 3.5 more |

**Why.** Leaving out what repeats gets within 2% of the records, and needs no knowledge of the physics: the builder compares
bytes, and stores what differs. Compression would save another 12%, for about 2 s of processor time in each job. That time
is taken from stepping, while writing overlaps with it. The jet's records are far apart, so they are nearly noise.
Smoother records shrink much more (`journal/research/dependencies.md`); a tag bit is free if that comes to matter.

**Slices** are about 8 KiB and are cut by trajectory number, not by size. So they fall in the same places in every leg, and a
client can ask for them knowing only the job. The size rests on reasoning: two pages, for 12 bytes of checksum and index.

**States** lie after the slices. At first each lay in its row, and every reader was sent all of them:
[109 MB for 150 kB of records](bugs-the-simulator-found.md#found-by-the-independent-reviews-fresh-seeds), in one seed. A holder could have stripped them, but then
the checksums would not cover the whole way. A chunk with no State has the same bytes as before.

**What it does not do.** A particle that has ended still has its position and state in every later chunk.
