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

## Where the tests were wrong

- Progress was counted from the average leg. Members of an ensemble drift apart, so the goal ran away. It is now capped.
- Two tests shared a folder, and spoiled each other's history.
- A disk that was remounted after a power cut sometimes came back still dead. Another mount namespace probably held it. The
  rig now mounts a copy of the image.
- The partition test read from three machines at random, and could miss the small side. It now reads from all of it.

One run shared the machine with 1,000 other nodes, at a load average of 1,800. Seven tests gave up after two minutes without
enough progress, with nothing false in their histories. They passed unchanged in later runs. In one
soak a stopped node died of SIGHUP, in the second that the shell which had started it ended. That has not happened since.

Repeat the check after any change to the protocols: `make test-faults`, and `tests/faults/soak.py` with new seeds.
