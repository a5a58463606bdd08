# The promise check

An independent review listed every promise in [docs/promises.md](../docs/promises.md), and checked them from outside,
through the commands alone. It wrote `tests/faults` and none of the system.

## How

Clients' questions and answers go into a history. Afterwards a judge holds it against `reference`.

| Question | Options | Choice |
|---|---|---|
| How does a fault hit a job on any machine? | A large job; or physics that sleeps | Sleep. The test lets the job hurry once its faults are in. Sleep is no load, so the soak also runs jobs flat out. |
| Is done really stored twice? | Trust `verify`; or count | Both. The suite parses the data folders itself, after a power cut and before any node restarts. |
| What is kept of a read? | Every line; or a hash | A length and a hash for each trajectory. 20 million records made a history of 22 MB. |
| How do clocks jump and syncs fail? | libfaketime and a faulty device; or a preloaded library | One small library, which needs no root. A sync that lies, from the same library, shows that the count can fail. |

These choices rest on reasoning. The other options were not built.

## What it found

| | Found by | Outcome |
|---|---|---|
| A new cluster on several machines never formed. One etcd member started first, and the others waited to be filled by it. | Starting the first such test, twice in two tries | Fixed |
| **After done, a read from the small side of a partition printed 6 of 121 records, and exited 0.** | A partition test, and one soak in three | Fixed: such a read now fails |
| Legs lost behind a living home were not traced again until the end. `stored_until` stayed 0, and reads were empty. | Killing the first nodes after others had joined | Fixed |
| After a reset, one link stayed dead for good, and a home's legs crawled. | The reset test: 3 of 8 repeats before the fix, 0 of 14 after | Fixed |
| While the coordinator changes, a paused job may blame etcd, though etcd is well. | Killing three nodes of four: once in four runs | Fixed: etcd is blamed only if it did not answer |
| **A job was called done while 28 of its chunks had one copy on a disk that had died 9 seconds before.** The node knew that it could not write, but its scrub woke only every 5 seconds, and stopped at the end of its list. | The dying-disk test, in a later run of the suite; it had passed before | Fixed: a failed read or write starts the scrub at once |

It also saw poor balance when a step is dear and particles are few: 44% evenness on 9 nodes, early on. And one commit
changed the bits of results without a new version. No test would have noticed; now `test_pinned_bits.py` would.

## The first review's last runs

The machine was shared, at load averages of 30 to 100.

| Where | Faults | Jobs | Reads | Promises broken |
|---|---|---|---|---|
| The suite, 18 tests at a time on 32 cores: 122 passed in 202 s | | | | 0 |
| Three soaks of 6 minutes, on 6, 6 and 9 namespaces with loop disks | 390 | 87 | 3,238 | 0 |
| 16 separate one-core machines, 7 minutes of chosen faults | 19 | 45 | 2,918 | 0 |
| The same, 7.5 minutes of random faults | 40 | 51 | 2,946 | 0 |

On the separate machines there were 24 power cuts, 8 of them of all 16 and 5 followed by empty disks; 22 partitions,
some one-way and some with the client on the small side; 10 pauses of four machines; and packet loss, a slow disk and a
clock jump. Three jobs ran at all times. The judge compared 42 million records. After each round one more job was traced, and
all power was cut within seconds of done. Each of its 1,024 chunks was then on two disks.

The first round came before the last three fixes, and the second before the last one. Those histories hold only the
clients' side, so the judge did not check that each fault hit a job. Without root, on two cores, 13 chosen tests passed
and 15 were skipped. The whole suite has not been run that way.

## The second review

Another reviewer, who wrote none of the system, repeated the check. The soak gained `--uneven`: an ensemble that crowds into one
moving brick where steps are dear, a backward job from a seed file, and nodes of 1 to 3 threads. Real processes shared the machine,
at load averages of 40 to 450. The two long soaks had 9 namespaces each, and for 13 minutes shared the same 8 cores.

| Commit | What ran | Result |
|---|---|---|
| a817450 | Soak, 30 minutes, seed 271292: 584 faults, of which 20 missed; 118 jobs, 4,520 reads, 30.9 million records | **Failed**: 3 counts of copies, which we put down to the rig (below). Every read and digest was right. |
| a817450 | 200,000 seeds from 1085214387 | **3 failed**: a silent hole, and 2 slow reads |
| ca469c1 | Soak, 17 minutes, seed 205108: 257 faults, 33 jobs, 1,616 reads, 9.8 million records | Passed |
| ca469c1 | 1,000,000 seeds from 3607126145, and 50,000 from 3608126145 | **12 failed**: 7 slow reads, 2 torn files, 1 stuck client, 2 with cut links |
| ba3363f | 200,000 seeds from 7378506804 | **2 failed**: a slow read, and one with cut links |
| ba3363f | The fault suite | 122 of 122 passed, in 255 s |

No 30-minute soak has run on ba3363f. All but the first 200,000 and the 50,000 seeds ran on 16 machines of 8 cores, for 12.4 core-hours.

| Found | Seeds | Outcome |
|---|---|---|
| **After done, a read gave prefixes and succeeded.** A coordinator that had just been replaced still trusted its lease. | 1085222627 | Fixed in ca469c1, and not seen in 1,250,000 seeds since |
| A file that was cut short under a living node was still appended to, so every repair was lost again. The real disk's sync notices a changed size, and the simulated one does not. | 3607879065, 3607703624 | Fixed in ba3363f |
| With 24 KiB of State, a reader of a done job has not finished 180 s after healing. In the two seeds that we traced, links were 2 MB/s and it was still advancing. The other eight only look the same. | 1085307782, 1085312643, 7378663572 | Fixed in 205f822 |
| A client whose submission was under way when all power was cut never reaches the coordinator again, though other clients do. | 3608098268 | The simulator's fault; mended in 34cf3a8 |
| With two links cut for good, a job on wind files stays `running`, gives no reason, and does not end. | 3607281483 | Fixed in 28fb46b |
| With links cut for good, a deleted job is not erased everywhere. | 3607805839, 7378508883 | Fixed in 4182793 |

The seeds of the last four rows all fail on ba3363f. None of them showed a false answer. [Their causes](bugs-the-simulator-found.md) were found later.

**The three counts.** Of the soak's 122 counts of copies, three overlapped a power cut, and those were the three that failed. The rig was killing
and remounting the disks, and the count took them for empty. After each restart all nine nodes reported, and the jobs stayed done. That is the
system's own word, so those three jobs have no independent count. A count now waits until the disks are back;
someone else checked that change, and one soak of 90 seconds has passed with it.

## The third review

An independent review checked what had changed since 4b30377, while more changes were landing. It wrote none of the system.
The machine was shared, at load averages of up to 450. It added:

- `soak.py --varied`: States of 2.4 KB, records of 32 columns, a record at every step, late releases, early stops, backward runs, and
  an ensemble from wind files with holes. Each job gets random crews, legs, shards and halos. Nodes have 1 to 6 threads and little memory.
  Running jobs are exported, cancelled and deleted. Machines vanish without a reset, both copies are wiped, and all power is cut at done.
- `odd_jobs.py`: jobs of odd shapes, and one-particle physics drawn as scripts. The reference shares its kernels with the nodes, so the truth
  here was the reference **of 4b30377**.
- `test_crews.py`: crews that are lost for good. The soak always brings its nodes back.

| Commit | What ran | Result |
|---|---|---|
| 771923f | Soak, 5 minutes, seed 8101, 10 nodes, before the new faults: 80 faults, 46 jobs, 7.5 million records | Passed |
| 52631bd | Soak, 16 minutes, seed 8102, 10 nodes: 216 faults, 98 jobs, 2,790 reads, 152 exports, 17.1 million records | **Failed** in its 15th minute: etcd, below. Every answer was right. |
| d20940a | Soak, 15 minutes, seed 8104, 12 nodes: 235 faults, 70 jobs, 1,483 reads, 118 exports, 12.8 million records | Passed. Nothing had been fixed, but no member of etcd ran out of room. |
| 73a55ea | Soak, 2 minutes, seed 8106, 9 nodes: 46 faults, 24 jobs | Passed |
| 771923f to 73a55ea | 746 odd jobs, of which 46 under a sanitizer | All had the bits of 4b30377 |
| 4fabb59 | `test_crews.py` | 9 of 9 passed |
| 52631bd | Soak, 4 minutes, seed 8103, under the address and undefined-behaviour sanitizers: 34 faults, 9 jobs | No report, and no false answer. Its jobs crawled: slowness, below. |
| d20940a | Soak, 3 minutes, seed 8105, under ThreadSanitizer: 44 faults, 5 jobs | **Failed**: a job was still advancing when the time was up. Its history was not judged. |

ThreadSanitizer needs a build without `target_clones`. It found one race of ours: the watchdog read a volatile counter. d0b2640 says that this is now atomic.

| Found | How |
|---|---|
| **An etcd member cannot rejoin on a disk that results have filled.** It keeps its old data while it makes two new log files of 64 MB, and the store leaves only a sixteenth of the disk, or 128 MiB at most. It had no vote for five minutes, and got it back seconds after a job was deleted. `status` said nothing of it. | The soak. Deletes that failed had left jobs behind, which filled the disk. A test with three nodes repeats it. |
| **Slowness that wanders stops a job.** With one node of six slow at a time, in turns of 3 or 6 s, a job with legs of 8 s stored none in 100 s. Without the fault it stored 10. With legs of 2 s it stored 6 of 50. 4b30377 stored none either. By our reading, each verdict moves homes and loses their open legs, and a coordinator that hands over forgets its patience. | The sanitized soak: after its last fault, starved nodes were called slow again and again. Then a directed run. |

[docs/promises.md](../docs/promises.md#known-to-fail) says whether these are still open.
Not tried here: clusters large enough for gateways or three stops, simulator seeds, and the new fences round a physics, beyond running sound physics within them.

**Changes to tests,** from 4b30377 to 73a55ea. No test was removed, and no limit or judge was loosened.

| Change | Verdict |
|---|---|
| 8299958: a count of copies waits while disks are remounted | Right. We counted without rest during power cuts: 123 of 539 counts were short without the wait, and 0 of 606 with it. With the wait and syncs that lie, 187 of 188 were. |
| 34cf3a8: a simulated connection with a full queue finds that its peer died | As strict. It takes up to 30 s, and needs a queue; real sockets also have keepalive. A real `submit` outlived three coordinators that vanished, but its queue was not full. |
| 7515442: the simulated sync notices a changed size; the planted stale disk keeps its sizes | As strict. The real disk has the same rule, and the planted defect must draw the same complaint. |
| 8ee735d: the simulated `heard_from` | A little kinder than TCP, since it is true before the first byte arrives. Only the reader's patience uses it. |
| e9b69c4: a third of the trials' jobs have crews | Wider. It draws no dice, but an old seed may now tell another story. |
| The rest | New tests, new names, and the cost model of `scale`. |

This review made the judge stricter. A destroyed disk used to excuse a whole count; now it excuses one copy. Exports are compared with the reference's.
The fourth review checked that change.

## The fourth review

An independent review repeated the check on the last commits. It wrote none of the system. It added `large_clusters.py`: kills, pauses, partitions and resets
at 72 and 289 nodes, in crews and in one team; and three nodes that are cut for good from two thirds of the cluster, in five ways.
Everything ran side by side on one machine of 32 cores, at load averages of 30 to 450. New seeds came from `/dev/urandom`.

| Commit | What ran | Result |
|---|---|---|
| be5aa15 | Soak, 30 minutes, `--uneven`, seed 176843, 9 nodes: 595 faults, of which 17 missed; 271 jobs, 5,137 reads, 65.7 million records | Passed |
| be5aa15 | The soak that had failed: 16 minutes, seed 8102, 10 nodes: 242 faults, 135 jobs, 214 exports, 18.7 million records | Passed. No status spoke of a full disk, so this alone says little about etcd. |
| be5aa15 | Soak, 14 minutes, `--varied`, seed 976121, 12 nodes: 215 faults, 141 jobs, 230 exports, 25.4 million records | Passed |
| be5aa15 | Soak, 8 minutes, `--varied`, seed 449568, **72 nodes**: 97 faults, 30 jobs, 43.0 million records | Passed |
| be5aa15 | 200,000 seeds from 3310395358 | None failed |
| be5aa15 | The fault suite | **4 of 136 failed**: below |
| be5aa15 | The fault suite again, without the other load | 136 of 136 passed |
| be5aa15 | `large_clusters.py` | 28 of 28 passed |
| be5aa15 | 300 odd jobs from seed 863627 | All had the bits of 4b30377 |
| be5aa15 | 138 overruns of 23 new shapes: in `seed` and `record`, in other containers, over a vector's own pointers, and before a throw | No node died, and a job beside them kept its digest |
| be5aa15 | Five disks that results had filled, and seven power cuts of etcd's members: one, two or all | All voted again each time |
| fae4a13 | The fault suite | 136 of 136 passed |
| fae4a13 | 200,000 seeds from 4251470528 | None failed |
| fae4a13 | Soak, 15 minutes, `--varied`, seed 305999, 10 nodes: 291 faults, 183 jobs, 268 exports, 25.2 million records | Passed |
| fae4a13 | Five of `large_clusters.py`: four at 72 nodes and one at 289, without the lasting cuts | Passed |
| fae4a13 | Soak, 30 minutes, `--uneven`, seed 120396, 9 nodes | Passed: 582 faults, of which 18 missed; 263 jobs, 65.7 million records |

The two commits differ in how long a slow home is borne. fae4a13 was then reverted, so the final source is that of be5aa15. The overruns and the power cuts were run by hand, and are not in the suite.

**The four failures.** Benchmarks of 1,000 nodes ran on the same machine for two and a half minutes. Six times, for 10 to 20 s, the twelve test clusters
together gave fewer than 20 statuses in 5 s, where they had given about 250. In three tests a client found no node or no coordinator; two of those had not yet made
their fault. In the fourth, slowness wandered, and no leg was stored in 120 s. We put them down to that load and changed nothing. No answer was false.

| Found | Outcome |
|---|---|
| **Three nodes of 16, cut from nine others, slowed a job eightfold**, even after the first fix for such cuts. | [Fixed](going-round-a-cut.md) in be5aa15. Four legs then took 1 to 9 s; they had taken 6 to 40, and take 1.4 with no cut. At 72 and 289 nodes they still took up to 47 s. |
| Under such a cut at 72 nodes, the view does not settle. With the coordinator among the few, nodes were called absent 367 times in under three minutes, it never handed over, and the job was called `repairing` 8 times. | [Fixed since](living-with-a-cut.md) |
| A reader that is cut from both holders of a chunk waits a minute, exits 1, and blames a repair. | [Fixed since](living-with-a-cut.md#a-reader-behind-the-cut) |
| Wandering slowness no longer stops a job, but is dear. With turns of 3 s and legs of 8 s, it stored 5 legs in 100 s, against 10 with no fault. With legs of 2 s it stored 21 to 25 at be5aa15, and **10 at fae4a13** (three runs), against 40. | Open. At fae4a13 homes moved 33 times, once a turn, and before it 13 or 14 times. Also, a slow coordinator's successor moves that node's shards before it has reported. |
| `verify` of a job with 254,214 tiny chunks took 155 s. | [Faster since](tiny-chunks.md) |

**Changes to tests,** from 73a55ea to fae4a13, and those that the third review could not judge. None was removed or loosened.

| Change | Verdict |
|---|---|
| 3eeef37: the judge's `copies_due`, and `wrong export` | Stricter, and each has a planted defect. Partial exports are not compared. In the four soaks at be5aa15, no export begun after done was labelled partial. |
| The ledger's tests seal in two steps; the supply's read through a `Source` | As strict: the same assertions, on more cases. |
| The simulator's disk, network and planted stale disk | We agree with the third review. The judge of seeds is unchanged since 4b30377. |
| The soak gives up on a `wait` that was killed | As strict, since the job is then judged `never done`. |
| The tests of the third review's two failures | On main as they were written. |

The rig's machines now have addresses in a larger network, to make room for 289. A later review found that as strict. With 289 namespaces no two addresses
were the same, and among six machines on both sides of the 250th a cut stopped exactly the pairs that it named.

## The fifth review

An independent review attacked what had changed since be759f3, and then repeated the check. It wrote none of the system. The soak gained a job whose particles
stay in part of the domain and whose steps take turns. In two short soaks, a build with counters showed that borders moved, turns began and ended,
slow nodes handed on particles, and reads went through other nodes. New seeds came from `/dev/urandom`. Everything shared one machine of 32 cores.

| Commit | What ran | Result |
|---|---|---|
| 599d2ab | 67 one-particle physics, each on a jet and on a globe with holes: copies of `Random`, caches, thread-local memory, allocation, exceptions, deep and large frames | **One wrong answer**, below |
| 599d2ab | A cluster file with another cluster's key, or with its certificate | The key was refused by the nodes, and the certificate by etcd |
| fc6e053, with counters | Soak, 3 minutes, `--uneven`, seed 24633; and, with two later commits, 4 minutes, `--varied`, seed 10102 | Passed |
| fc6e053 | 15,000 seeds from 2871190466 | None failed |
| f9fbe18 | 17 more ways to change the rounding mode | None reached the next job |
| f3e818a | Soak, 30 minutes, `--uneven`, seed 163224, 9 nodes: 562 faults, of which 31 missed; 329 jobs, 5,347 reads, 85.5 million records | Passed |
| f3e818a | Soak, 15 minutes, `--varied`, seed 754593, 10 nodes: 281 faults, 243 jobs, 399 exports, 42.1 million records | **Failed**: one count of copies, below. Every read, export and digest was right. |
| f3e818a | 200,000 seeds from 3097924035 | None failed |
| f3e818a | The fault suite; `large_clusters.py` | 145 of 145 passed; 30 of 30 |
| f3e818a | 400 odd jobs from seed 879867; 150 wind files with odd axes, seeded on and beside grid points (and 150 at 599d2ab) | All had the bits of be759f3 |
| f3e818a | The 67 physics again | 58 had the bits of be759f3. Three had those of the new reference: one keeps a `Random`, and two change the rounding mode. Five share a global scratch between threads, and failed as not deterministic. One did not compile. |
| 5297dfb | Soak, 30 minutes, `--uneven`, seed 237267, 9 nodes: 599 faults, of which 16 missed; 309 jobs, 5,669 reads, 81.6 million records | Passed |
| 5297dfb | The soak that had failed: 15 minutes, seed 754593: 275 faults, 207 jobs, 341 exports, 33.5 million records | Passed. A seed does not fix what its faults hit, so the proof of the fix is its own test. |
| 5297dfb | 200,000 seeds from 1267595184 | None failed |
| 5297dfb | The fault suite; six of `large_clusters.py`, at 72 nodes | 145 of 145 passed; 6 of 6 |
| 5297dfb | 400 odd jobs from seed 956239 | All had the bits of be759f3 |

5297dfb differs from f3e818a by two lines in `wait`. The review proposed them, and tried them on 20,000 seeds before they were taken, so it is not independent of those two.

| Found | Outcome |
|---|---|
| **One job's physics changed a later job's bits.** It set the rounding mode round `tw::rk4` and put it back. Its lanes took turns, so each saved another's mode, and the node's thread kept it. A built-in job was then done with a wrong digest. be759f3 did the same. | Fixed in f9fbe18 |
| **`wait` exited 0 while 4 of 16 shards had one copy.** The job had been done. A second later a holder's disk was emptied, and then all power was cut. While the next coordinator gathered its reports, `wait` took an ordinary node's word for done. The coordinator said `repairing` a second later, and mended it. be759f3 did the same. | Fixed in 5297dfb: `wait` now needs a coordinator. `status` still repeats what a node remembers. |
| Scratch memory in a section such as `.ldata` is not made read-only, so turns overwrite it, even in the reference. The job fails as not deterministic. | Open |

**Changes to tests,** from be759f3 to f3e818a. None was loosened.

| Change | Verdict |
|---|---|
| The rig notices crashes, and readers and faults that break off; `large_clusters.py` demands that reads behind a cut succeed | Stricter. Its faults and limits are unchanged. |
| `test_a_reader_is_cut_from_most_holders`, whose first form left the client no node that its cluster file names | Right, since a client knows no other address. Both cases fail on be759f3. |
| `AReaderWithNoWayToTheHolders`, also corrected after it failed | It demands a failure that names every holder and no repair. Neither first form was committed, so we judged only the last. |
| `garbage_test.cpp` mangles eight kinds of message, not seven | Wider, with the same assertions. Each kind gets an eighth fewer of its 20,000 frames. |
| The test of steps that were cut short went with that code | `turns_test.cpp` covers each of its cases, and compares results as well. |
| `sim_seeds` left CTest | `make test` runs the same seeds. |

This review added two tests to `test_partitions.py`, which nobody else has read. The one of go-betweens fails on be759f3, and the one of a sleeping coordinator
fails if the coordinator confirms every answer. That a shared check with etcd serves only those who asked before it began, we checked by reading.

## The sixth review

An independent review read and attacked what had changed since 2f88311, and then repeated the check. It wrote none of the system. It added `test_teams.py`, for waves and
shared nodes, and a test of homes that keep two legs open. The varied soak and the odd jobs now draw `tuning.teams`, larger ensembles, and a physics that reads scalars
and keeps `mutable` and `thread_local` scratch. Everything shared one machine of 32 cores, at load averages of 20 to 600. The seeds of the long runs came from `/dev/urandom`.

| Commit | What ran | Result |
|---|---|---|
| Just before bc57e6f | 300 odd jobs; 30 physics that read scalars beside NaN and huge positions; about 480 wind files with odd axes and layouts, on nodes of 8 MiB; a varied soak of 6 minutes | All had the bits of 0.2.0, but for one job that was at 31% after 200 s. Its snapshots did not fit, and 0.2.0 was slower still. |
| b6107be | 120 such wind files, under the address and undefined-behaviour sanitizers | No report |
| 805b3e5 | About 150,000 seeds from 1820474749 | **3 failed**: below |
| 805b3e5 | The fault suite; two soaks, stopped after 11 minutes for the fixes | 157 of 157 passed; nothing false in either history |
| 6695967 | Soak, 30 minutes, `--uneven`, seed 543664, 9 nodes: 561 faults, of which 24 missed; 173 jobs, 4,343 reads, 46.9 million records | Passed |
| 8de3833 | Soak, 30 minutes, `--varied`, seed 214179, 10 nodes: 562 faults, of which 73 missed; 307 jobs, at least 47 of them in waves; 4,513 reads, 482 exports, 39.0 million records | Passed |
| 8de3833 | 200,000 seeds from 138436263 | None failed |
| 8de3833 | The fault suite; `large_clusters.py` | 157 of 157 passed; 30 of 30 |
| 8de3833 | 300 odd jobs from seed 412977; 200 odd wind files; 12 physics with thread-local variables | All had the bits of 0.2.0 |
| 8de3833 | Under ThreadSanitizer: 40 odd jobs, and the four tests of `test_teams.py` that read files | No report |
| 8de3833 | A cluster's folder that 0.2.0 had written | Its four done jobs were read, verified and exported, also after a disk was emptied. Its unfinished one was paused. |

8de3833 differs from 6695967 only in when steps take turns. A varied soak and a sweep of seeds on 6695967 were stopped after five minutes, to start again on it, and that soak was not judged.

One line then changed, so that plain wind files are read in bands also in waves. Another independent review repeated part of the check on e08f9cb, and nothing failed: a soak of 18 minutes,
`--varied`, seed 227082, 10 nodes (336 faults, of which 46 missed; 228 jobs, 3,138 reads, 364 exports, 31.8 million records); 10,000 seeds from 71681739; and four judged jobs in waves,
with too little memory for whole levels, under a pause and then a kill or a wipe (`strace` confirmed the bands in one). It did not repeat the uneven soak, the large clusters or the odd jobs.

| Found | Outcome |
|---|---|
| **A wrong answer, labelled done, from the reference and the cluster alike.** A constructor set a `thread_local`, and once steps took turns no lane saw the value. 0.2.0 was right on one thread, and could fail such a job on several. | Fixed in 805b3e5. A static initialiser, or a member that points to the variable, still did the same. [All are closed](what-users-physics-pays.md) in 8de3833. |
| **A client never left a deposed coordinator.** In a lasting partition it kept a go-between on the small side, though it knew of the successor. Seeds 1820480210, 1820613510 and 1820624780. | Fixed in 6695967. The review proposed that line, so it is not independent of it. |
| A build with ThreadSanitizer crashed as it started. | Fixed in 4a15003 |

**Changes to tests,** from 2f88311 to 8de3833. None was loosened.

| Change | Verdict |
|---|---|
| `EtcdIsNotBlamedWhileItAnswers` drops every question to the coordinator, where it cut one link | As strict. A client now goes round that link; the assertions are the same. |
| Five cases of `AreNotTakenByStepsThatShareScratchMemory` moved to a test that expects turns | As strict. Both compare results, and both check whether turns were taken. |
| `test_many_nodes_leave_room_for_the_session_that_started_them` compares the whole of `/proc/self/autogroup` | A little stricter |
| A third of the simulator's jobs set `tuning.teams` | Wider. It draws no dice, but an old seed may now tell another story. |
| The physics harness lets a lingering particle that is put off depart for the brick that it lingers by | As strict: the old runs do not linger, and keep the old check. |
| The rig notices a member of etcd that crashes | Stricter |
| The rest | New tests, and new signatures with the same assertions. |

Nobody else has read this review's own tests. Its new draws mean that an old seed of the varied soak, or of the odd jobs, now gives other jobs.

## The seventh review

An independent review read the new traversal, placement and ledger, none of which it wrote. The old tests still passed, but those for crews set a key
that no longer meant anything, and nothing aimed at a cut. So it added `test_cuts.py`, `test_workers_and_stores.py` and the simulator's `--unequal` seeds.
The tests strike within milliseconds of a cut, and fail unless the logs show that particles were lost and released again.

| What ran | Result |
|---|---|
| 54,000 seeds, just after the rewrite | **1 failed**: five deaf nodes passed the lead among themselves |
| About 20,000 seeds, at one commit of the tuning | **2% never ended**; none once lending had given way to stealing |
| 50,000 seeds after that, and 15,000 unequal ones in all | None failed. In the first 10,000, 23,438 faults struck during a cut. |
| 20,000 seeds with grids, and 3,000 unequal ones | None failed |
| Two varied soaks of 10 minutes, seed 41, 7 nodes | 327 faults, 242 jobs, 26 million records, none false. **Both ended in a false alarm**: the census and the log, below. |
| 1,800 runs with bits flipped in messages of particles and results | No node crashed |

- **A deaf coordinator says that it reaches one node.** A node that missed the news of its own absence took that for the size of its own side, and lost its right to lead.
  It now believes only a coordinator that has heard it. Four stories passed without the fix before one failed; the missing piece was the lost news.
- **Two coordinators can give two cuts one version.** A node with the other cut would hold a member's particles back, if that cut lacked the member.
  Reading found this, and no seed did. Nodes now say so, and get a new cut.
- **Recounts can run away.** After four faults a job with a grid counted 172 legs again, most of them long after the last fault. The sums were right.
- **The census was wrong twice.** A flipped bit made a chunk's leg 33 million, and it demanded every leg before that. It now checks the header's checksum.
  It also took sums for trajectories, and now demands two copies of those too.
- **A node logged that "process 0" had stopped** when its member of etcd was killed at a certain moment, so the rig took that kill for a crash. It now keeps the number.
- Three tests had become weaker: wandering slowness passed with no node called slow, the chunk fuzzer had lost an equality, and one story no longer put all work on one node. Each has its check back.

Left alone: a home that gives a shard up keeps those of its particles that are not yet released, and steps them for up to eight legs to no purpose.

### The repeat

Another independent review ran the check twice more: at `cf1b2b9`, and at `6508335`, after the last fixes.

| What ran each time | At `cf1b2b9` | At `6508335` |
|---|---|---|
| 20,000 seeds, 3,400 unequal ones, and 5,000 with grids | **1 failed**: [a deaf node held the others back](bugs-the-simulator-found.md) | None failed |
| The varied soak for 8 minutes, seed 41, 7 nodes | 137 faults, 11 million records; no promise broken | 141 faults, 12 million records; no promise broken |
| 29 tests of cuts, workers, stores, members and many nodes; 51 stories | Passed | Passed |
| A Python physics with starting values, and the islands' mesh, each with a grid, while a home and then the coordinator were killed | The reference's bits | The same |

It found the changes to the census, and to the simulator's large clusters, as strict as before. No seed now draws 49 to 72 nodes, and the census does not notice a sum shard that no disk has.

## The eighth review

An independent review checked what came after `4af439d`: the overlay, the new rule for lost particles, the memory bound, meshes that nodes read, and the new inputs.
The judge now compares grids, and the varied soak has jobs with grids and on meshes, so its old seeds give other jobs. All seeds were fresh.

| Commit | What ran | Result |
|---|---|---|
| 4903c45 | From seed 33849391: 10,000 seeds, 3,000 unequal ones, 4,000 with grids and 4,000 on meshes | **3 crashed a node**: below |
| 4903c45 | Eighteen scripts from earlier reviews, each of which once showed a bug | None does |
| With the first fix | 40,000 seeds, 8,000 unequal ones, and 5,000 with grids | **1 did not repeat**: below |
| With the first fix | A varied soak of 3.3 minutes, seed 37830, 7 nodes: 74 faults, of which 12 missed; 74 jobs, 10 grids, 10.6 million records | No promise broken |
| With the first fix | `odd_inputs.py`: Zarr in groups, GRIB by level, a projection, a job that goes on from a deleted one | Passed |
| 03a1bf3 | 20,000 States of 8 KiB that crowd into one place, with a grid, on ten nodes of 16 and of 48 MiB, under a pause and a kill | The reference's bits. A temporary log line showed particles dropped 2,371 and 1,701 times. |
| With both fixes | 10,000 seeds, 4,000 unequal ones, 4,000 with grids and 3,000 on meshes | None failed |
| With both fixes | A varied soak of 3.3 minutes, seed 51415, 8 nodes: 76 faults, of which 9 missed; 90 jobs, 12 grids, 13.2 million records | No promise broken |

- **A coordinator crashed when it checked on a node that had relayed for it.** The overlay took "has a count of arrivals" for "is in the table", but asking whether a relay's bytes
  were arriving also makes that count. Such a peer was never watched, so no way round to it was sought either. Seeds 33849417 and 1000033850982, and 33851762 with `--unequal`.
- **The simulator did not repeat.** A worker's real processor time reached a node's lateness. The trace counts control's frames only by their size, so it showed only when a verdict changed.
  Printing every frame of several runs found the field at once; we had first suspected addresses, and the clock that ends a visit.
- **A forced cut could satisfy its own test.** Pausing the coordinator loses particles. Deleting the lead from etcd harms no node, and brings a cut within a second.
- **A cut alone can have particles released again.** We expected none after such a cut. But on 03a1bf3 eight of them brought six such releases, of 10 to 38 particles in 2,400,
  most within half a second. It costs only time, and we did not find the cause. So the test counts releases only while its victim is away, and even that is evidence and not proof.
- Two tests had lost a check: nothing mangled the envelopes that replaced `Through`, and the ledger's tests no longer said that a particle with no results may be queued.

Neither the simulator nor `make test` is known to reach the dropping of particles under faults, since it begins 8 MiB over the bound. The large clusters were not run.

### The repeat, after the last fixes

Another independent review, which wrote none of the code or tests, ran the check on 1693805. Its seeds began at 50670071, which was fresh. No promise was broken.

| What ran | Result |
|---|---|
| A varied soak of 4.5 minutes, 7 nodes: 105 faults, of which 11 missed; 84 jobs, 811 reads, 130 exports, 12 grids, 10.8 million records | Passed |
| 20,000 seeds, 6,000 unequal ones, 5,000 with grids and 4,000 on meshes; the four seeds above; 52 stories | None failed |
| The fault suite and `odd_inputs.py`, 183 tests; the eighteen scripts | Passed |
| A grid of 1440 × 720 cells with a sum shard for each node: on 10 nodes, with two members on 14, and on 8 nodes of 48 MiB. A home and the coordinator were each killed and paused, and then a home was killed again; in the first two runs its disk was emptied. | The reference's bits, after 23, 34 and 24 recounts. Every sum shard was on two disks. |

The last row was run by hand: no fault test has a grid large enough for the plan to give it a shard on each node. The large clusters were not run.

| Change to tests | Verdict |
|---|---|
| A cut is forced by deleting the lead, and releases count only while a victim is away | Stricter than the pause. Unlike the first form, it does not demand four cuts that come of themselves. With every cut forced, its four cases passed. |
| The ledger's and the overlay's tests; grids in the judge and the soak | Stricter. They only add checks and jobs. |
| The supply's tests take half of the memory for slabs, as the nodes now do | As strict: the room for slabs and the assertions are the same. But with the old figure a node has 3.1 snapshots, not 2.5, and one test reads the files 1.08 times. It does so under the old pacing too, so more memory can mean more reading, and no test says so. `bench/reading once` still gives 1.00. |

## The check of 0.13.0

An independent test ran `tests/promises/check` with fresh seeds, three runs at a time on a shared machine. Each had `--owners 2`, and 8 minutes of faults, but the last had 2.5.
Two runs, marked *, used a separate check that is not in the repository. It also judges Parquet, grids of records and `share_stepped`.
No record was wrong or lost. One promise about status was broken.

| Commit | Seed | Options | Faults | Jobs (done) | Records | Broken |
|---|---|---|---|---|---|---|
| 33454935 | 913001 | `--nodes 7 --zones 3 --copies 3 --rounds moved,backed_up,drained_apart,retired,lost_at_submit,asked_apart,etcd_lost` | 92 | 330 (314) | 142 million | None |
| 33454935 | 913002 | `--nodes 5 --etcd 5 --rounds storm,blackout --faults half_alive,dead_disk,full_disk,slow_disk,frozen_disk,files_away,rot,old_disk,kill,power,split` | 99 | 207 (193) | 96 million | None |
| 33454935 | 913003* | `--nodes 6 --zones 3` | 86 | 489 (448) | 107 million | **P214**: [final-03](bugs/bug-final-03-a-restored-job-is-done-and-99-percent-stepped.md) |
| 33454935 | 913004 | `--nodes 6 --rounds moved,backed_up` | 54 | 447 (436) | 169 million | None |
| 33454935 | 913005 | `--nodes 8 --etcd 5 --zones 2 --copies 3` | 63 | 435 (411) | 158 million | None |
| 33454935 | 913006* | `--nodes 4 --etcd 1` | 73 | 355 (320) | 92 million | None |
| 8774a7c9 | 913007 | `--nodes 7 --zones 3 --rounds moved,backed_up,storm,drained_apart` | 21 | 86 (79) | 33 million | None |

They had 19 faults of half-alive nodes, 22 moves, 16 back-ups and 23 drains. Deeds and seeds were counted on the disks 38 times after a drain, and 93 times in a back-up.
`--plant` on 913001 caught 30 defects, and had no place for four that need a blackout or a lost zone. No run had more than eight nodes, or `--alone`.

**A small main job on real winds.** The physics of `bench/fleet/co2.cpp` ran with a grid on five nodes of `up`, with seed 913010. One node was killed and another paused for 8 s: on 33454935 as the job began, and on 8774a7c9 with a sixth of it stored.
Both times `verify` passed, `read` printed the very bytes of 33454935's plain `reference`, and the grid had the bits of `reference --fast`.

| Wind | Trajectories | Hours | Records |
|---|---|---|---|
| ERA5 on hybrid levels over the Alps, as NetCDF | 200,000 | 12 | 2,552,334 |
| Ten members of ERA5, as GRIB 2 | 80,000 | 36 | 2,960,000 |

**Reading the fixes in 33454935** found [final-01](bugs/bug-final-01-grams-per-kilogram-are-recorded-as-a-fraction.md) and [final-02](bugs/bug-final-02-a-move-overwrites-the-file-of-a-running-back-up.md). 8774a7c9 mends what was new in each.
The scripts of the six bugs that 33454935 mends pass, as do those of sixteenth-03 and eighteenth-01.

**After the last fix,** another independent test ran the check on 8774a7c9. It broke no promise. No run drew `without_etcd` or `cancelled_and_kept`, and none counted copies for P172. Reading that fix found [closing-01](bugs/bug-closing-01-opening-a-back-up-overwrites-a-running-clusters-file.md).

| Seed | Shape | Minutes | Faults | Jobs (done) | Records |
|---|---|---|---|---|---|
| 920211 | 5 nodes | 9 | 55 | 574 (536) | 176 million |
| 920212 | 6 nodes, 3 zones, 5 members of etcd | 9 | 42 | 467 (437) | 160 million |
| 920213 | 4 nodes; `backed_up`, `blackout`, `etcd_lost` | 9 | 39 | 396 (360) | 141 million |
| 920214 | 5 nodes; `moved` | 1.2 | 8 | 136 (135) | 32 million |

## The check of 0.14.0

An independent test ran `tests/promises/check` with fresh seeds, one run at a time, at load averages of 20 to 90. Each had 6 nodes and 7 minutes of faults, but 716874 had half a minute. No promise was broken.

| Commit | Seed | Options | Faults | Jobs (done) | Records | Broken |
|---|---|---|---|---|---|---|
| 9cdde172 | 962018 | `--zones 3` | 11 | 298 (273) | 149 million | None |
| 9cdde172 | 796800 | `--rounds etcd_lost,moved,backed_up,lost_at_submit,wrong_folder,cancelled_and_kept,rot_and_verify,drained_apart` | 42 | 391 (362) | 141 million | None |
| 9cdde172 | 257654 | `--rounds storm,blackout,lasting,without_etcd,cancelled_and_kept,damaged_member` | 30 | 347 (316) | 128 million | None |
| 9cdde172 | 716874 | `--rounds cancelled_and_kept` | 4 | 40 (34) | 11 million | None |
| fdec44b4 | 340187 | `--zones 3` | 28 | 335 (304) | 132 million | None |

962018 had only five rounds: three storms, `files_away` and `zone_lost`. With a zone paused it waited 382 s for one job with legs of three steps, which advanced all the while. 0.13.0 was not timed on that job.
796800 had four moves, four drains, four wrong folders, two losses of etcd, and one each of `backed_up`, `lost_at_submit` and `rot_and_verify`.
257654 had seven storms, three lasting faults, and one each of `blackout`, `without_etcd` and `damaged_member`. Neither drew `cancelled_and_kept`.

**A small main job on real winds.** The physics of `bench/fleet/co2.cpp` ran with a grid on five nodes of `up`, with seed 914010. With a sixth of it done, one node was killed and another paused for 8 s.
On 9cdde172 `verify` passed, `read` printed the very bytes of the plain `reference`, the digests were equal, and the grid had the digest of `reference --fast`.

| Wind | Trajectories | Hours | Records | Digest |
|---|---|---|---|---|
| ERA5 on hybrid levels over the Alps, as NetCDF | 200,000 | 12 | 2,542,522 | `a13a179f7db7ac1d41e6d7062e2815f9` |
| Ten members of ERA5, as GRIB 2 | 80,000 | 36 | 2,960,000 | `c7b480a7b50f9093cbf4e1ca8d5cfd93` |

**After the last fixes,** on fdec44b4, the job over the Alps ran again through the same faults. `verify` passed, and its digest was that of `reference --fast` and of the table.
The test's own time limit cut the ensemble's job short, unjudged.

**Changes to the check** since 0.13.0. The judge, the faults and the limits are unchanged.

| Change | Verdict |
|---|---|
| It runs `begin` | As strict. It does so once, before any job, and never after a fault. No round that loses or moves etcd calls `begin` or `forget`, so the cluster must still come back by itself. |
| A back-up is opened with `--keep` | As strict. The same jobs must be read from it. `--drop`, and the refusal without either, are not tried. |
| The reference's export is removed before its grid is written | No answer changes. |

**The check has not grown with the promises.** `etcd_lost` and `moved` bring every disk back at once, so no round aims at P144's wait for a late or lost disk, and the judge still excuses the last 10 s before etcd is lost.
Nor does it judge the new clauses of P34 (reading back), P63, P66, P86 and P186 (no deletion crosses). It still demands that a deleted job stay deleted, which P144 now promises only until lost disks are forgotten.

## Where the tests were wrong

- Progress was counted from the average leg. Members of an ensemble drift apart, so the goal ran away. It is now capped.
- Two tests shared a folder, and spoiled each other's history.
- A disk that was remounted after a power cut sometimes came back still dead. Another mount namespace probably held it. The
  rig now mounts a copy of the image.
- A node that crashed could go unnoticed, since the job recovers. Clusters made by `up` were not checked, and a separate machine's crash was forgotten
  at its next start. An error in a reader's thread, or in a repeated fault's, was only a warning. A reading of the suite found these. Each now fails the test
  (`test_rig.py`), and the suite then passed, 140 of 140. The earlier soaks ran without this check.
- The flood test ended by comparing pid files, which a crash does not change. It now lets `up` restart whatever has died, and then compares.
- The partition test read from three machines at random, and could miss the small side. It now reads from all of it.

One run shared the machine with 1,000 other nodes, at a load average of 1,800. Seven tests gave up after two minutes without
enough progress, with nothing false in their histories. They passed unchanged in later runs. In one
soak a stopped node died of SIGHUP, in the second that the shell which had started it ended. That has not happened since.

Repeat the check after any change to the protocols: `make test-faults`, and `tests/faults/soak.py` with new seeds.
