# An ensemble that does not fit is taken in waves

*Teams as sets of nodes were removed in 0.4.0: see [members-share-the-nodes](members-share-the-nodes.md). Members that do not fit still wait their turn.*

**The problem.** All members were traced at once, each by its own team. If a team's field memory cannot hold its member's window, particles that hop
keep asking for bricks that have just been evicted. [A survey of other workloads](hunting-for-cliffs.md) found 16 members on 16 nodes loading their field 4 to 6 times.
The cluster had room for several whole members, but gave each a sliver.

## The options

1. **Let each node favour one of its members** for some windows at a time. That helps only a node that has several, and not a member too large for its team. Not built.
2. **Fewer and larger teams, which take the members in turn.** The coordinator gives a member homes once its team has reached the end of the one before.
   Nodes need to know nothing but the number of teams.

One run each on a quiet machine, with 64 MiB a node. Room is the snapshots that a team's field memory would hold. The choice that is now made is in bold.

| | Teams | Room | Seconds | Field loaded, times | Files read, times |
|---|---|---|---|---|---|
| Vortices at 256³ to time 5; 16 members of 24,576 on 32 nodes | 16 | 0.7 | 18.9 | 15.2 | |
| | 4 | 2.7 | 9.2 | 3.1 | |
| | **2** | 5.3 | 9.7 | 1.6 | |
| | 1 | 11 | 16.0 | 1.4 | |
| The same, with 1,000 particles each | 16, 4, **2** | | 12.5, 3.5, 4.0 | 10.9, 2.3, 1.4 | |
| 4 members of 98,304 | 4, **2**, 1 | | 5.2, 5.4, 6.8 | 3.2, 1.5, 1.6 | |
| A day of `marrowfield`'s winds; 16 members of 100,000 on 32 nodes | 16 | 5.4 | 5.8 | 4.0 | 3.2 |
| | **8** | 11 | 4.9 | 1.9 | 1.05 |
| | 4 | 21 | 5.3 | 1.8 | 1.04 |
| The same on 16 nodes | 16 | 2.7 | 7.1 | 3.7 | 3.9 |
| | 8 | 5.4 | 8.5 | 4.0 | 3.2 |
| | **4** | 11 | 8.7 | 1.9 | 1.04 |

**Chosen** (bc57e6f): as many teams as have room for 4 snapshots, or for 8 of files, and a number that leaves few of them idle in the last wave. `tuning.teams` overrules it.

## What it costs

- **The last case is a fifth slower.** Its files were in the page cache and half the cores were spare, so reading them four times was nearly free. On a shared file system reading is the floor.
- Each wave ends with a pause, while its last chunks are written and the next member is seeded. Too few teams also leave each node few particles. That is why one team loses.
- A member of a later wave has no prefix until its turn, and `stored_until` stays at the start until the last wave.
- The choice counts the whole field. An ensemble of small plumes would have fitted without waves.

## On the way

- **Waves made room for whole levels, and so turned [bands of rows](hunting-for-cliffs.md) off.** A narrow release in a test then read all of its files, and not under 0.6 of them.
  We first changed the test, and an independent review found that it had been right. Bands again count the whole ensemble. The rows for 16 nodes above were taken before that.
- **A finished member's last bricks never fell behind a frontier**, so they would have stayed in the cache for good. They are dropped when the next member arrives.
- **A unit test found the next wave's homes dealt 5 to 7**, most likely because one node still reported the homes of the wave before. They are now dealt by place, not by load.
- **The new field would have made stored jobs unreadable.** Our first cure let any job end four bytes early, and the test that refuses every truncation caught it.
  Now only what comes from etcd is tried a second time. An independent review read, verified and repaired jobs that the last version had stored.
