# A job's end, a retry and a disk, without guesses

Seven bugs of 0.13.0, each shown by a script. In each, the code took what it could see for all that there was.
The options below were weighed by reading. Only the chosen ones were built.

## What a stopped job had (sixteenth-04)

`cancel` recorded the share in sight as if it were complete, so `drain` let go of a disk with the only prefixes.

| Option | Verdict |
|---|---|
| A high mark in etcd while the job runs | It always lags, and costs a write for each leg. |
| Hold the drain of any node that has had another folder | Every replaced disk would wait for every cancelled job. |
| Record the *nodes* that were away, as the review proposed | Nothing says when to stop waiting: a node without its mount is back too. |
| Record the *disks* | Chosen. The roster now keeps the last eight that each node has left. |

At first a disk came off the record once it had reported. The simulator's judge refused that: a record must not change after its job has ended, and deeds rely on it.
So the list is never rewritten, and `drain` asks each time whether those disks are in sight. That is less code. Its price is that such a disk holds up its node's drain even if it came back, and was replaced later.
If only one node is in doubt nothing is recorded, since all that was stored went to two. So one replaced disk, or one torn file, holds up no drain.

### Old copies of folders (0.15.0)

A node on an old copy of its own folder has the same disk id, and was taken as counted. With both holders on such copies, `drain` called them safe, and the only prefixes went with their unmounted disks. A unit test showed it for a copy from before the job and one from its middle.

| Option | Verdict |
|---|---|
| A recorded disk never counts again once its node has restarted | Built first, and shorter than before. It failed the test that demands a drain's end once the true disk is back, and missed holders that return before the `cancel`. |
| Each start is noted in the folder, and in etcd | It misses a copy of a running node. |
| A high mark in etcd | It lags, as above. |
| **The coordinator's own high mark of `stored_until`, written with the job's end** | Chosen. It costs no write, and cannot lag. A mark of the least shard cannot be hidden by the progress of others, as a total could. |

A recorded disk now counts only once the job has that many legs again. If the job is below the mark as it stops, the disks of all restarted nodes are recorded too.
A coordinator that inherited the job does not know the mark, and records all legs, so those nodes wait until the job is deleted or they are forgotten.

Left on trust: the holders are back on old copies *before* the job stops, *and* the coordinator has changed. That has the bytes of any `down`, `up` and `cancel`, after which every drain would wait for good. The job was then tracing those legs again, and `status` showed as much.

## A disk that garbles (store-10b)

Damage was dropped and copied to the same disk again, and a new job was done on its account.

| Option | Verdict |
|---|---|
| Read every chunk back, on every disk | It doubles the traffic of sound disks. |
| A fault after so many bad chunks | Old rot says nothing of new writes. And only a timer could clear it, after which a job is done there again. |
| Probe with a file of its own | A disk may keep a small file, and damage large ones. |
| Sample new chunks after any damage; after a bad sample, read back each before it counts | Built first. A disk that garbled three writes in ten passed most samples. |
| After any damage, read back each new chunk before it counts | Chosen. Each then counts 250 ms later, also on a node that starts with a torn file. |

A disk on which nothing has yet been found damaged is trusted. That was weighed again for 0.15.0, and stays, since it breaks no promise that could be kept:

- No answer can be wrong, since every slice is checked as it is read. P33 and P34 speak of damage that is found.
- P3's "durable" is a sync that succeeded. Reading back proves only that the bytes were there 250 ms later, perhaps in the device's cache. A disk that spoils them a second after that has the same history as a sound one, so the gap would move and not close.
- What cannot be made again, the seeds, goes to four nodes or more, where there are so many. A chunk has a second copy, and is traced again if both fail.
- A user can close the gap for any moment with `verify`. The manual says so in `on-trust.md`.

A new chunk that fails leaves the file `garbles`, which outlasts a restart. Other damage is known after a restart only once the scan has found it again.

## A cancellation on etcd's disks alone (left-09)

The first idea was the review's: delete the timer in `Safety::will_do_after`. That does not mend the script, since "as far from etcd as can be" counted only living nodes.
Now it counts every serving node. A new coordinator cannot tell which absent nodes run etcd, but it knows how many members it has not heard, and discounts that many.
So three members with one dead still confirm. That count missed `up`, where every node is on etcd's one disk, and a fault test showed it: an absent node there is now taken to be so too.
`drain --undo` lost the timer too. The 30 seconds now only say when the client gives up.
Two of 200 seeds with a wrecker then failed: the only node outside etcd was gone for good, and "not now" made the user ask for ever. Where no living node could help, the error is now final, after 3 seconds.

## News without etcd (eighteenth-04)

Versions cannot order two histories, but a job's rank only rises. So the client asks one node for each version, and merges by rank.
A job that a list lacks may be new or deleted, so unconfirmed lists name the deleted ones. Between equal ranks, and for the view, the version still decides.

## Submitting again (left-11)

The review would derive the id from the key. That fails twice. A deleted id can never be used again, and a `submit` that gives up deletes its own.
And seeds are uploaded under the id before any record exists, so two jobs with one key could mix their seeds.
So ids stay random, and the key and the job's fingerprint lie in its record, and thus in its deeds. The coordinator looks the key up before each write.
Deleting a job erases its record, and frees its key. A job with a key is never withdrawn, since a twin may have printed its id.

## Periods and conditions (query-03b, query-09b)

An end within the run is checked by the run. One outside it is not, so it must have a four-digit year, and the ends must be in the calendar's order or in that traced.
Refusing all reversed periods would have refused `slice(start, end)` of a backward job.

`FILE.py` without a name chose by whether a function was used in the file. Now every name that could be a condition counts, and there must be one.
`test_an_imported_condition_does_not_hide_a_files_own_function` pinned that guess for a helper beside a `@tw.condition`, which now needs `:NAME`.

## Source

632 lines were added to src/ and python/, and 106 removed. Three of the fixes needed a fact that nothing kept, so this group grew.

## An independent test

About 20 minutes, shared with two other groups.

- **Keys** held with a seed file and C++ physics: from another folder, in a race, for a cancelled job, after `move`, in a back-up, and while disks were awaited.
- **`cancel`** was tried with eleven mixes of dead nodes. It exited 1 only with one node left, or when the only node outside etcd was dead.
- **Periods** in the years 1 and 2020 were selected rightly or refused.
- **Fixed:** after `from math import *`, a local variable such as `gamma` counted as a second condition. Only the module's own names count now.
- **Fixed since:** a disk that damaged three writes in ten left three of eight tiny jobs, all within seconds, with one sound copy of a chunk, though `verify` had found damage on it. Such a job is done before its sample is read, and most samples pass. Every read was right. Probation after any damage would close it, but would slow every node that starts with a torn file.

The changed test lost no strictness: its helper is the very case that must now be refused, and new tests assert that.

A second test had about 10 minutes, shared with three other groups, and replaced sampling as told above. Four unit tests that write after damage now allow for the 250 ms.
`drain` waited for unmounted holders of a failed and of a cancelled job. Keys held beside an old copy of a folder. With two holders of a cancelled job on old copies, `drain` called both safe; the third node had all prefixes in that run, so that case stayed open until 0.15.0.

A third test, of 20 minutes shared with four other groups, raced `cancel` with a job's end and then lost etcd, and killed 20 `submit --key` beside their twins. No end changed, and each key gave one id.
