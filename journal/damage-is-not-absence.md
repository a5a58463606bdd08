# Damage is not absence

**The problem.** Eight bugs took an error or damage for "there is none". We searched `src/backup`, `src/store` and `src/deploy` for dropped errors, about 120 places, and asked of each what the wrong "none" would do.

## The rules

| File | Under a running node | For a new etcd | For `move` |
|---|---|---|---|
| Disk list | Reread from the device, and replaced | A lost list's name gives its serial. If that is later than any sound one, jobs wait. | Refused in that case |
| `deleted.jobs` | Reread, and appended to | No job is restored while two disks' notes are unreadable or forgotten, or one of two | Refused if two are unreadable |
| A note's line | One damaged byte is corrected | The same | The same |
| A deed's page | Its head is ignored | The same | The same |

`forget --absent` gives up what cannot be read. A torn list beside a sound one confirmed nothing, and is passed over.
A list with a bad sector cannot be mended by appending. It is first written under serial 0, so that the folder never passes for one of 0.13.0.

**What failed.**

- Our first rule had a new etcd wait whenever notes were unreadable. `Deeds.ABadSectorAmongTheDeletionsBringsNoJobBack` failed, since there the readable part deletes the only job. It now waits only if some job is about to be restored.
- `move` at first refused any unreadable `deleted.jobs`. An existing test rightly has it do without one of two.
- XXH3 of eight bytes only XORs its seed into the input. So near seals are like near ids, and correcting a byte made one cluster's note another's, in a test with the ids 3 and 4. Real seals are random. The seal of a pardon is a hash for that reason, and not a complement.

**What stays.** A deletion that a single disk noted, among three or more, is missed while that one file is unreadable.
The other dropped errors in `src/deploy/etcd` already count as damage, or only size reserves. Those in `src/store` concern files that may be removed, or are tried again.

## Reading back every chunk

[Earlier](ends-without-guesses.md) this was judged too dear, and never measured. Three nodes shared four cores of a machine with a load of 130, so differences under a third are noise.

| Seconds | 270 MB in large chunks | 48 MB in 16,000 small ones |
|---|---|---|
| 0.16.0 | 1.0, 1.6, 1.9, 1.9 | 1.0, 1.3, 1.3, 1.5 |
| Read back only while the first scan runs, or after damage | 1.3, 1.3, 1.6, 1.6 | 0.9, 1.3, 1.6, 2.1 |
| Always, chunk by chunk | 1.3, 2.2, 2.9 | **20, 25, 35** |
| Always, with one read for chunks that lie together. Chosen. | 1.4, 1.6, 2.2, 2.5 | 1.3, 1.3, 1.5, 1.7 |

The read follows the sync at once, so a device's own cache may serve it. After any damage it waits 250 ms, as before. It was not measured on a disk that is the limit, where it may halve the rate.
