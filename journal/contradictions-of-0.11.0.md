# Where the documents of 0.11.0 contradicted each other

An independent review listed all that 0.11.0 promised, and found 29 places where two statements could not both be true. Each was then tried on 0.13.0, by hand unless a test is named.
Promises from P190 on are that review's numbers for what the other pages said.

A promise that is broken stays as it was worded, and has an open entry, a test that is expected to fail, and a line in the known issues. Where two promises cannot both be kept, [the page of promises](../docs/promises.md#known-to-fail) says which gives way.
The pages were corrected in the commit that added this one.

| | Subject | What was wrong | What is true | How it was checked |
|---|---|---|---|---|
| 1 | Simulator seeds | P118 said that no seed fails, the README one in 20,000, and the page of promises one in 200,000. | Neither rate is given any more. Two stalls under a partition that never heals are open, against P118: [sim-10](bugs/bug-sim-10-a-majority-that-cannot-store-keeps-the-lead.md), [sim-11](bugs/bug-sim-11-seeds-beyond-a-lasting-partition.md). | `test_stalling_seeds.py`: those two fail as expected, and the rest pass. No fresh seeds were run for this page; [these](fresh-seeds-of-0.13.0.md) were. |
| 2 | Seeds | A job survives, but "a loss of stored seeds is not ruled out". | Seeds have their copies when `submit` returns ([lead-01](bugs/bug-lead-01-half-full-disks-keep-seeds-twice.md)), and the README's warning has gone. With every copy gone the job pauses, which `status.md` now says. | Every copy was moved away: `paused`, naming the seed file. They were put back while the nodes ran: the reference's digest. |
| 3 | Room | P181 refuses no job that fits, but one that fitted only when packed was refused. | [room-01](bugs/bug-room-01-a-job-that-fits-when-packed-is-refused.md) is fixed. **Open:** [pages-02](bugs/bug-pages-02-tracks-that-pack-well-only-late-are-refused.md). | Its test fails as expected. |
| 4 | Memory | P55 against "a node can exceed its stated memory". | **Open:** [core-46](bugs/bug-core-46-a-node-beyond-its-overhead.md). | Its test fails as expected. |
| 5 | Reading without etcd | P31 against nodes that start while etcd is down. The entry called that an allowed pause. | **Open:** [durable-41](bugs/bug-durable-41-nodes-that-start-without-etcd.md), whose entry now says so. | Its test fails as expected. |
| 6 | Lost disks of etcd | `cluster.md` said that the latest submissions may be lost. | The page was wrong, and is corrected. No job is lost. **Open:** `status` denies one until a holder has joined ([usher-02](bugs/bug-usher-02-a-new-etcd-denies-jobs-before-the-other-nodes-rejoin.md)). | All processes were killed as `submit` returned, and all of etcd's disks were wiped. The job came back, and had the reference's digest. |
| 7 | Deleted jobs | P45 and P144 against "the job shows until another returns". | **Open:** [pages-03](bugs/bug-pages-03-a-deleted-job-returns-without-etcd-and-its-notes.md), and after a move [left-14](bugs/bug-left-14-a-job-deleted-with-another-cluster-file-is-served-again.md). | Repeated with four nodes. It now has a test. |
| 8 | Reads of a done job | P29 against prefixes with exit 0, if etcd has gone back and the holders are away. | No program can keep P29 there: [durable-69](bugs/bug-durable-69-an-old-etcd-and-no-holder.md). It stays in `on-trust.md`. | Its test reaches the same bytes by both histories, and passes. |
| 9 | Two results for a leg | P36 fails the job, and P152 does not if it was done. | P146 forbids failing a done job. A repair that differs is never stored. The page of promises says which gives way. | `NoticesDifferentTalliesForOneLeg...`, `Repair.ResultsThatComeOutDifferently...` and `test_results_that_are_traced_again_from_changed_wind_are_not_served` pass. |
| 10 | Changed winds | P97 against a change that keeps size and time. | Such a change is now seen in a wind of up to 256 MiB. **Open** beyond: [lead-10](bugs/bug-lead-10-a-job-is-done-on-a-replaced.md). `reading.md` points to it. | In `test_files_cluster.py` the edit of a small file fails the job, and the test of a large one fails as expected. |
| 11 | Stores | P99 against the limit of 64 MiB. P13 and P98 against a restore that fails the job. | **Open:** [pages-04](bugs/bug-pages-04-a-server-that-ignores-ranges.md) and [pages-05](bugs/bug-pages-05-a-restore-that-stalls-fails-the-job.md). The page also hid that a restore may take any time while it grows. | Both repeated, and now have tests. A restore of 40 s that kept growing gave the reference's digest. |
| 12 | Wind files | P93 against input that is taken on trust. | Two rows of `on-trust.md` covered files that do bear a sign. One is **fixed:** [pages-08](bugs/bug-pages-08-wrfs-reversed-grid-without-its-angle.md). One is fixed in part, and **open:** [pages-09](bugs/bug-pages-09-a-ground-that-is-only-described.md). | Each row was read for a sign that its wording allows, and those two were tried. The `test_on_trust_*` pass. Not every row has one. |
| 13 | Waiting for others | P15 against waiting until a node is called absent, and for twenty minutes in a crowd. | The others wait for P117's times, and not for the node. In a lasting crowd a hung coordinator looks like a starved one ([scale-03](bugs/bug-scale-03-a-hung-coordinators-last-words.md)). The page of promises says so. | A job of 1.8 s took 3.8 s with a node paused throughout, and 3.6 s with the coordinator. `Crowd.*` pass. The twenty minutes are arithmetic, and were not run. |
| 14 | Resuming | `status.md` said that every paused job resumes by itself. | The page was wrong: it now names seeds and other versions. Troubles of etcd that need an operator are among the known issues. | 0.11.0's unfinished job was `paused` under 0.13.0, with "submit it again". See also row 2. |
| 15 | etcd on a full disk | P14, P40 and P143 against a member that dies or cannot rejoin. | **Open:** [core-51](bugs/bug-core-51-a-log-file-with-no-room.md) and [pages-01](bugs/bug-pages-01-etcd-cannot-begin-on-a-disk-with-little-room.md). | `test_members_outlive_two_files_of_log_on_a_full_disk` fails as expected, and the script of pages-01 shows it. |
| 16 | How many jobs run | Eight in all, or eight of each priority. | Eight of each, and sixteen in all, as P180 needs. The page of promises says so. | Of 9, 9 and 2 jobs of rising priority, 6, 8 and 2 ran. |
| 17 | Useless disks | P34 passes a full disk over, and P184 waits for a second host. | P3 demands the second host while it lives, so P34 gives way. | With two nodes on one host and a full one on another, `submit` exited 1 and named the disk. With room again, the job was done. |
| 18 | Formats | `storage.md` said that every version reads its successors. | The page was wrong: every version reads its predecessors. | 0.13.0 gave the same bytes for a job of 0.11.0. 0.11.0 read a plain job of 0.13.0, but that is not promised. |
| 19 | Repair after an upgrade | `operating.md` said that a lost chunk is always traced again. | The page was wrong: only by the version that began it (P42). | A job of 0.11.0 without its chunks stayed `repairing` under 0.13.0, and said why. |
| 20 | Moves | P186 against seeds of 0.9.0 that stay in the old etcd. | No later version traces such a job, so nothing that could be used is lost. The page says so. | The kept folder of 0.9.0 got a new etcd by `up --backup`. Its done jobs verified and gave the same bytes, and the cluster was healthy. `move` itself was not run on it. |
| 21 | Fetching twice | P166 against a reader of over 4,000 legs. | **Open:** [pages-06](bugs/bug-pages-06-a-reader-of-many-legs-fetches-slices-again.md). | The bytes that `read` received were counted. It now has a script. |
| 22 | `tidewright_job` | The job file on one page, and the id on another. | Both, of different things: the id in the Dataset that `tw.trace(cluster=)` returns, and the file everywhere else. Both pages say so. | Printed from `tw.trace` with and without a cluster, from its `out`, and from `job.dataset`. |
| 23 | Partial reads of a done job | Whole or an error, against what survives. | `job.dataset` does the first, and `job.export` the second. `python.md` says so. | With the chunks and the wind gone, the one raised `TidewrightError`, and the other wrote `tidewright_complete` 0. |
| 24 | Workers | P112 against `LD_LIBRARY_PATH` and the cache of wind. | **Open:** [pages-07](bugs/bug-pages-07-a-worker-reads-its-nodes-cache.md). | Read from the workers' `environ` and `maps`. It now has a test. |
| 25 | Folders | P113 against sticky folders, and a warning for one further up. | Only a node's data folder may be sticky, which P340 and mounted tmpfs disks rest on. The page said it of `up`'s folder too, and is corrected. The folder further up is **open:** [books-03](bugs/bug-books-03-a-folder-under-an-open-one-is-taken.md). | `up` exited 2 for modes 777 and 1777, and warned of a parent. `node` took a data folder of 1777. |
| 26 | Paused workers | P20 against a call that waits too long. | P20 holds. `job-file.md` now says that a pause does not count. | With `step_seconds_max = 1`, both workers were stopped for 12 s. They were replaced, and the digest was the reference's. |
| 27 | Slurm on one machine | "A machine gets one node". | A lone machine gets two, since a job needs two. The page and the script's comment say so. | The script's own `awk` gave two nodes for one machine, and one each for two. |
| 28 | The headline figures | The README did not say that the runs on 102 machines stored results unpacked. | It does now, and the tables of `performance.md` name their version. | The figures were recorded in 17aeb500, and packing came in bbb3d88a. They were not measured again. |
| 29 | Scale | 4,096 machines were never run, and groups gather only above 128 nodes. | Both are as the README and `architecture.md` say, and break no promise: P10 is of 1,000 nodes, and P8 and P116 are of clusters of that size. The target of 4,096 remains unmet. | The unit tests of gateways pass. No large cluster was run for this page. |

## The examples that no test runs

Those of `cluster.md`, `moving.md` and `operating.md` were run as written, with a network namespace and a host name for each of eleven machines: `up`, `init`, `node`, `drain`, `forget`, `export --partial` and `move`. A signal stood in for `ssh` and `systemctl`.
The job files of `wind-files.md` and `ocean.md` were traced through files made to match their patterns. The profile of `reading.md` was used against SeaweedFS, with a `credential_process` and the disk cache. None needed a change.
A copy of the bundle, `cmake --install` and `pip install ./python` each traced a job. The unit passes `systemd-analyze verify`, but was not started for this page. `test_slurm.py` runs the Slurm script.

The examples of `atmosphere.md`, `grids.md`, `queries.md`, `physics.md` and `job-file.md` were run too, all but the last on the winds of `examples/marrowfield`. That of `queries.md` raises if its scan finds nothing, as it did in 0.11.0, and the page now says so.
In a fresh clone, `make demo` and `make wheel` worked, and so did the tutorial from that wheel in a new virtual environment.
