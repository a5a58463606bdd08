# Back-ups, presumptions and packing: an independent review

A tester who wrote none of it tried `backup`, `restore`, exports to buckets, what `submit` now skips, and the packing of results. Each fault was first suspected from the code, and then shown by a test. The fault injection found nothing.

## Found and fixed

| Fault | Cause | Fix |
|---|---|---|
| **Wrong rain with `cut_to_run`:** 4 mm in an hour for 3 | The snapshots were cut, but not their periods. The two features were written at the same time. | Both are cut. |
| **A wrong scalar with `cut_to_run`,** if it is a mean whose times lie more than a snapshot from the wind's | It was read beyond the cut, and so held at the edge. | The cut allows for each lag. |
| **Wrong rain from a large GRIB archive, by default,** if a sum lies on two levels and its periods vary | Such a sum is presumed. It took its period from the model, and the roll did not cover that. | The period is part of the occasion, and so of the roll. |
| **`export --overwrite` replaced inputs in a bucket:** flux maps, and winds that a short run had not opened | Jobs left URLs out of their inputs, since no export could write there. | Maps are listed. Winds are known by their series. |
| `backup` exited 0 with an unfinished job in its place, if that had been deleted meanwhile | It checked only the jobs that it copied. | It checks every folder. |
| `backup` exited 0 without naming a job that etcd had lost | The cluster reports that as a warning, and only its trouble was read. | It names the job, and exits 1. |

Listing the unopened winds would have been exact, but a definition holds 6 MiB and they are not compressed, so long archives would have been refused. An excerpt keeps three files of each series. So an existing object is spared if its name differs from three winds' only in numbers. That also covers the jobs of 0.15.0.

**Whatever is added to a GRIB `Label` must go into the roll, and whatever is kept for each snapshot must be cut.** Nothing enforces either.

## Tried, and sound

- **Back-ups:** four at once from two clusters into one folder; a full disk; a store that errs after it has written, or accepts chunks and keeps none; both copies rotten in the cluster; 30,000 tiny chunks; 60 KB States; an ensemble with a grid; 22 pieces of seeds.
- **Restores:** three at once; into a full disk; racing a repair; with the wind changed; twelve left unfinished, beside a new job and a drain; `--partial` of a half-restored job, and etcd lost then; tracing again from restored seeds and physics; folders of 0.13.0, then backed up, and used to mend.
- **Five rounds of both commands** with one, two or all of four nodes killed, and one or two disks wiped. Digests and grids were right.
- **Zarr in a bucket:** at each of the 88 requests of an overwrite, it was the old store, the new one, or did not open. Of two exports that overlapped, both failed and left none. Keys with `+ % # ? *` and accents work.
- **GRIB indexes:** eleven kinds of damage, among them offsets of 2^64 - 1, on a tenth to all of 256 files, in both formats, on a disk and from a server. No bit changed.
- **`cut_to_run`** on 24 random archives, with chunks along time, descending times, Zarr, members and both directions, alone and on a cluster.
- **Seeds:** a million rows, from one or three clients, with the coordinator or another node killed and wiped, or the coordinator paused.
- **Packing:** records of one byte and of odd sizes, NaNs with payloads, extreme integers and 60 KB States on 11 nodes, and an ensemble on 12 that lost one. All had the bits of `reference`.

Shared coordinates were only read, not attacked. Buckets were mocks, but for SeaweedFS in one test.

## Open

The first and third are [fixed since](one-id-for-each-life.md).

- **[An old note can erase a restored job.](bugs/bug-backup-01-an-old-note-erases-a-restored-job.md)** Delete a job; lose etcd and all disks but one, which is away; `begin`; restore it. It gets its old id, and is done. When that disk returns, its note deletes the job. The back-up is untouched. To prevent it, a job restored into the cluster that made it would always need a new id, or notes would need serials.
- Only `restore` finds a changed byte in a back-up. No command checks one in place.
- `restore` says "already there" of a job whose copies are all damaged, until a read or `verify` has found that out.
- A physics that reads beyond a cut field silently gets the wind at its edge, as it does beyond any field.
