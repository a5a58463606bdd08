# The timers and recovery rules of 0.8.0

*Partly replaced: readers by [owners and shedding](owners-and-shedding.md), seeds in etcd by [seeds in the store](outliving-an-allocation.md#seeds), and the rules for copies by [zones and drains](zones-and-drains.md). [Limits](../docs/limits.md#a-nodes-buffers) has today's bounds.*

**Problem.** The manual had grown to 42,000 words, much of it thresholds that only someone who changes the protocols needs. An independent review could not follow them.
**Choice.** The manual now keeps what a user or operator can see or must do. The inner rules, with their numbers and reasons, stand here as they were in 0.8.0. Where the code has changed since, the code is right.
We did not move them into comments, since most span several files.

## The beat

One node is the **coordinator**. Each beat it sends a **pulse** to the **gatherer** of each group, which passes it
on. Every node answers with a **report**, and the gatherer sends those up as one bundle. A pulse carries the
changes to the view and to the jobs' states, the occupancy, the legs that homes have room for, any new cut, and orders.
A report carries the node's activity, where its work lies, and the changes to its inventory. A submission, a last chunk and a refused connection do not wait for the beat.

| Nodes | Beat | A peer is lost after | Absent after silence of |
|---|---|---|---|
| 32 | 0.1 s (0.2 s when idle) | 0.4 s | 1 s |
| 1,000 | 0.5 s | 1.3 s | 2.6 s |
| 4,096 | 1 s | 2.5 s | 5 s |

## Who is alive

- A process asks to join through etcd. An address keeps its id for good; a restart is a new incarnation, whose
  inventory starts from nothing.
- A node is **absent** at once if two others find that it refuses connections, of which one is its gatherer or the coordinator.
  If two others cannot reach it by any way, it is absent after 0.8 s of silence, or 3.5 beats. Otherwise it takes the silence above,
  which grows when most nodes' alarms ring late. All wait longer when many fall silent together. The coordinator counts only time
  that it was awake to see. A node that keeps vanishing must be heard for up to 8 s before it is let back in.
- A node whose reports are not acknowledged sends them to another gatherer for 15 s, and the coordinator answers the same
  way. The first that it tries is on another host. So a dead gatherer loses nobody else.
- A node is **slow** if it is kept from its processors: three alarms in a row ring over 30 ms later than its own work accounts for, and six times later than most nodes'; or if it has been unable to store its chunks for 3 s. Its copies still count,
  but it is not home, gatherer or coordinator while others can be. The next cut gives it no block, and meanwhile others may steal its particles. It keeps its shards until it has been slow for 2 s, or as long as a leg takes. A shard whose homes keep turning slow stays twice as long with each.
- A slow node may be late only when it has work. So it is present again 2 s after it last was late, and waits twice as long each time
  that it relapses at once. While over an eighth of the nodes are slow, those waits are a quarter as long.

## A crowded machine

With a hundred nodes to a core, a busy process may wait seconds for its turn, and so do etcd and the coordinator. The cluster then slows down, and does not take the waits for deaths.

- A node whose alarms keep ringing over 120 ms late is under **strain**: 60 times that lateness. It doubles whenever the node is called absent or the coordinator changes, and halves every 20 s.
  It is at most 2 s for each node beyond sixteen, and 5 minutes. So a small cluster has none, however busy its machine.
- A node adds its own strain to its own timeouts. The strain that many nodes have lately reported is added to everyone's, and lengthens the beat, up to 2 s. A new coordinator begins with it.
- Under strain a coordinator is replaced for not writing to etcd only after four times as long again, and moves no home once etcd has long not answered it.
- Where a host has 16 threads or more, late nodes rest between tasks, and letters wait longer for company.
- Full links bring strain too, in a cluster of any size, since pulses and reports wait behind chunks. If a frame from another node takes over a second to come in, the strain is at least eight times that.

So after a crowd, a node that falls silent is noticed later, for a minute or two; a coordinator, for up to four. While the worst of crowds lasts, that may take twenty, since a coordinator that hangs looks like one that starves. One that refuses connections is still absent at once,
and a coordinator that does is replaced without regard to strain. If the coordinator answers too late for a client, `status` shows what a node last heard from it, and says so.

## Cut links

Each node and each client has one table of who answers (`platform/reachability.hpp`), and one way round (`platform/overlay.hpp`). They lie under all the protocols.

- A peer that was sent something and says nothing is pinged. It is **lost** after the time in the table above, or at once if it breaks its connection and refuses the next.
  It gets longer while its bytes arrive, for a frame of several MiB, and for its first connection.
- A lost peer is sought through a few other nodes at a time, until one brings an answer. All frames then go that way, in both directions, and arrive as if they had come directly.
  A relay that itself goes round adds its own way, up to three relays. The direct link is tried every 2 s. Searches open at most 32 connections in 45 s.
- Until then the peer gets no copies, no requests for wind and no messages to pass on, and reports name it. The coordinator alone turns those reports into the view.

## The coordinator

The lead is one key in etcd, taken by compare-and-swap. Its revision is the **epoch**, and every other write expects
it. The coordinator rewrites a second key a few times a second. A node that has lost touch with it looks at that key,
in its turn, and takes over if the key has stopped changing, or says that the coordinator is slow, cannot read or write the jobs, or reaches only a
minority. Since each such turn costs the legs that were begun, a side that gains nothing by its turns takes them ever more seldom. A new coordinator reads the ids and the jobs from etcd, and learns the rest from reports. If etcd lacks what the nodes'
deeds have, it writes that back. For the first moments after a node joins, it denies no job.

If etcd is new, or has gone back in time, the epochs and ids that a node knows are void. A node that finds a lower epoch there than it has heard of, or another
list of ids, or another coordinator for the same epoch, begins again within its process, as after a restart. It then ignores the coordinator that it followed,
which may be cut off from etcd, unless etcd names that one.

For each shard it compares what living nodes hold with what the job needs:

| It finds | It orders |
|---|---|
| A leg with no copy, and no living home | A node with few shards to trace from there, by choice one that holds the leg before. A member waits while `tuning.teams` earlier ones are unfinished |
| A leg with no copy for 3 s, behind later ones | The home to go back to it; the job's `reason` says so |
| Legs with one copy, and no copy made for 45 s | Their shards to be traced again from the seeds. A done job waits while other done jobs are getting their copies |
| Two homes | The one that is behind to stop |
| A leg with one copy, for 3 s or with nothing else left to do | A holder to copy it. Every 5 s another pair of holder and target is tried, and `reason` says so |
| A done job with two copies, and an idle cluster | A third, a shard a second for each node, until disks are half full |
| Two different tallies for one leg | The job to fail. If it was done, only what matches the confirmed results counts |

A job is **done** when every leg is on two disks (on two hosts, if two are alive), every holder has then answered a
later pulse without withdrawing anything, and that has been written to two nodes' deeds and then to etcd. If it later falls below two living
copies it is `repairing`. It is `paused` while there are fewer than two nodes or writable disks, etcd has no quorum, or
a node cannot read its input; whatever can go on meanwhile does. Eight jobs are traced at once, and the rest are `queued`.
A job that is paused for its own input or version is not one of the eight. Nodes keep up to eight more of those, and any others take turns, at least 15 s apart, to see whether their input is back.
A job that has begun is never stopped for an earlier one that resumes, so up to sixteen may run for a while.

**A job moves, or says why not.** If a `running` job has stepped, loaded and stored nothing for 30 s, its `reason` says so, and names the node that it seems to wait for.

### A job that crashes nodes

A node that dies by its own fault or abort, on a thread that is working for a job, leaves a note in its data folder. It tells the coordinator as it dies, and again
when it is restarted, before it starts any job. Two nodes' crashes within ten minutes fail the job, or stop the repair of one that was done. The nodes' clocks need not agree.
Nodes that were at the same work at that moment still die. One that has just lost two readers of wind waits 3 s before it asks a third. One node's crashes never suffice, since the machine may be at fault.
A signal from another process, the kernel's killing for lack of memory, a pause and a power cut leave no note.

## Clients

A client finds the coordinator through the cluster file's `contacts`, or through etcd. The coordinator marks an answer
as confirmed only if etcd took one of its writes within the last second, and says "no such job" only after a write made
since the question. It tells a reader that a job is unfinished only after reading, since the question, that it still leads.
Those reads are at least 40 ms apart, and readers share them.

A client goes round a cut link as a node does, through the nodes that it knows of.

After 2.5 s without a confirmed answer the client uses the newest that any node gave, shows
unfinished jobs as `paused`, and asks each node for its own chunks. So results can be read while etcd is down
(when such a read succeeds).

The time that a large request or answer spends on a slow link does not count, and it is not asked for again meanwhile. A request is allowed a second for each 8 KiB.

A node remembers that a job was done, but not whether it has lost a copy since. So without a coordinator `status` counts the copies itself, by asking every node.
It says `done` if those that answer hold every leg twice, and otherwise `repairing`, with the reason. It also says that of jobs which it could not count:
those whose definition no node that answers has, and the older ones once counting has taken 5 s.

`status ID --json` has these keys:

| Key | Meaning |
|---|---|
| `id`, `name`, `submitted_at`, `elapsed_s` | `submitted_at` is in seconds since 1970 |
| `state`, `reason` | `queued`, `running`, `paused`, `done`, `repairing`, `failed` or `cancelled`; and why |
| `trajectories`, `finished`, `share_done` | `share_done` is the share of legs that have been stored |
| `endings` | The finished trajectories, by `reached_end`, `stopped`, `left_domain` and `missing_data`. `wait` and `run` end by printing them |
| `printed` | Only if the physics printed: some of it. See physics.md. |
| `stored_until`, `stored_bytes` | The simulated time up to which everything is stored twice on living nodes, also for a cancelled or failed job; the size of one copy of the chunks |
| `steps`, `steps_repeated` | Steps that stored chunks account for; and those taken in vain, a lower bound until the end |
| `hops`, `messages`, `wire_bytes` | Moves of a particle between stepping nodes; frames, and bytes, that nodes wrote to sockets while they had the job, for whatever purpose |
| `field_bytes`, `field_bytes_loaded` | The field's size; and all that nodes read, generated or got from peers |
| `source_bytes_read` | What nodes read from files or object stores, as it is stored there, without what came from their disk caches |
| `digest` | Null until the job is done |

`finished`, `endings`, `steps` and `stored_bytes` come from the chunks, and are exact. A crash may lose some of the other counts. `status --json` gives `coordinator`, `trouble`, `evenness`, `nodes` and `jobs`, and
`status --prometheus` the same numbers as metrics. A node's `control_messages` are those that it has sent and received.
Its `etcd_fault` is empty unless it runs a member of etcd that has no vote, and then says why.

## When etcd's members stop

One of three may be away with no effect. With two away, jobs cannot be submitted or finished, and `status` says so.
It also marks a node whose own member has no vote, for instance because a full disk keeps it from rejoining.

A member that returns with an old or empty disk could undo writes that were acknowledged, and nothing on a disk
shows that it is old. So Tidewright trusts none:

- If the others have a quorum, the member sets its data aside, copies theirs, and only then votes. It gives up neither its seat nor
  its data until it is known to be stopped, has room for the copy, and can reach a leader that is sound. Members rejoin one at a time,
  and one that is lost while it does so is made to give way. The old data is removed once every entry of the copy has been checked,
  or sooner if a copy is cut short and there is no room for the next.
- If they do not, as after a power cut, **all the members must be there**. Their logs are compared, and the most
  complete starts first. Until then a waiting node's log names the node that it is waiting for. The nodes
  pass each other's answers round a cut link, and a member that cannot reach the most complete log makes way for one that can.
  Of five members, if too few reach that log directly, a node that does copies its files, and so brings it nearer to the rest.
  A member that was rejoining at the stop takes no copy, but its node passes the files on to those that do ([durable-58](bugs/bug-durable-58-a-learner-does-not-carry-the-greatest-log.md)).
  A log that ends before etcd had settled its version is copied too. A member that is frozen as it starts blank is stopped, and makes way.
  Data that was set aside for a log counts again if that log is lost before it has been copied.

A leader whose large packets reach no quorum, as when its machine has a wrong MTU, is paused for 5 s, so that the others choose another.

If one of those machines is lost for good, start a node with the same `--listen` and an empty data folder. If you
cannot, restart the others once with `--trust-etcd-disk`. That is your word that their data has not been restored
from a copy. It does not help if another member was rejoining as the machine was lost, unless most of the voters are left ([durable-66](bugs/bug-durable-66-trust-with-a-learner.md)). If the lost machine comes back under the same name, its node finds that the seat is in use, and exits with 2.

### Wrong folders

etcd is *founded* when all its members' folders are empty, as at the first start, or if the volumes were mounted late. Each founding draws its own id.
Data that belongs elsewhere is never removed or copied, and the message names its folder:

| The folder holds etcd's data of | What happens |
|---|---|
| Another cluster, or another member | The node, or `up`, exits 2. |
| Another founding of this cluster | The node runs, and its member does not; `status` says so, and `up` exits 2 once the nodes are ready. The founding that most members hold goes on. If there is none, all wait. |

Put the right folders back, or move the wrong one away, and the member rejoins. All foundings by 0.4.0 on the same addresses have one id,
so a folder of 0.4.0 is taken for another founding's if its oldest jobs are not the others' oldest, or if its log is of a later term than their quorum.

### Damage

etcd has no checksums for its database, so each entry carries one, over its key and its value. A list of entries is read from two members,
and a damaged entry from another. The members are compared whenever one starts, and by their nodes every ten seconds, or more seldom if that takes long.
One that differs from the sound ones is replaced as if it had stopped, and is never copied. An entry that is damaged in all of them is written again from old data, if that has it.
Where two differ and their checksums do not tell which is right, the data of the member that is rejoining decides.
Without a quorum, the frame of each database is checked before it is started. One that is malformed counts as a lost disk, provided that most members are sound.
So does one on which etcd keeps failing, or whose log could not be read for 30 s. If etcd is killed, cannot be run or has no room, that says nothing of the data, and the most complete log is waited for.
If most members cannot start on their data at all, etcd waits too, since the cause may pass. The node names the folder; move it away to go on without it.

### Room

To rejoin, a member needs 138 MiB and twice the size of etcd's database. It holds all of that beforehand: in the space that etcd claims for its log,
and in the file `reserve`. So it can rejoin on a disk that has been filled since, unless the database has grown while the disk was full, or since the last `up`. Without room it keeps its seat and its data, and waits.
Each of five members holds 61 MiB more, for a copy of another's files. That covers a log of two files, which is what etcd usually keeps.
A database that is mostly unused is shrunk. If it ever reaches etcd's quota of 9 GiB, the next write has it compacted and its alarm lowered.

A job's seeds and definition go into every member's log and database, so `submit` exits 1 if their disks lack the room. 16 MiB of each are left for deletions, and the members of `up` divide what is free.
Each byte takes room in the database. The log takes none until its file of 61 MiB is used up, and then a whole file more. A member's room is the most that it can take so; with 1 GiB free or more, the rest of that file is not counted.
Seeds of more than 4 MiB need room for twice their size and 8 MiB, on every member whose node is alive. That is checked before anything is written, and what remains to be sent is checked with each piece.
So `run` takes 500,000 rows with a TMPDIR of 512 MiB and refuses 700,000. With 800 MiB it refuses 1 million, and with 1 GiB it takes 1.5 million and refuses 2 million.
Smaller seeds need room for their size and 8 MiB. A definition, or seeds of up to 64 KiB, need room for their size alone, or else 18 times that free.
Up to 4 MiB, a job is refused only if most members lack the room. So a member's disk can still fill ([core-51](bugs/bug-core-51-a-log-file-with-no-room.md)). Nothing is known of the disks of an etcd that Tidewright does not run.

## A data folder

| File | |
|---|---|
| `<disk>.v1.disk` | The name is the disk's identity, and its format. An empty folder gets a new one. Copies are counted by it. |
| `<job>-<number>.chunks` | Chunks end to end, and after each sync a 16-byte mark: `TSynced1` and the mark's own offset. |
| `<job>.job` | The job's deed: pages, each `TwPaper1`, its length, and sealed Protocol Buffers. They are only appended. |
| `deleted.jobs` | A line for each job that was ever deleted: its id, and a checksum that depends on the cluster. |
| `<number>.remade` | Chunks that were made again, and are not yet proven. A start removes them. |
| `<job>.crash` | The node crashed while it worked for that job. |

All chunks that arrive during one sync share the next. A file is never appended to after a failure or a restart.
A file that was ever synced is removed only because its job was deleted. A disk counts as full while a sixteenth of its room, or 128 MiB if that is less, is still free.
A node that runs a member of etcd leaves 160 MiB more, so that the member can rejoin. The nodes of `up` leave as much, or a sixteenth of a small disk.

**At start** a node reads every file in the background, and reports only the chunks that check. After damage it searches
on for the next header. A chunk with no mark behind it may have failed its sync and be only in the page cache, so it
is written again before it counts. Until there is room for that it can be read and copied. There is no index on disk.

**Later**, a copy that fails any read leaves the inventory, and the coordinator has it made again. A scrub lists the
folder every 5 seconds and rereads about 9 GB a day. After any failed read or write it starts at once, and goes on for as long
as it finds damage, so a dead disk is soon counted for nothing. So is one that has not answered for a minute, until it does.
`tidewright verify` rereads a whole job at once, past the page cache.
The space of a damaged copy is freed only with its job.

A file that cannot be seen or read is not taken for lost. One that appears, or changes its size, is scanned at the next listing, and its chunks count
again if they check. One that could not be read is scanned again every few seconds, or for a twentieth of the time if it is large. One that was read and
found damaged is too, after waits that double. So files may be put back into a running node's folder.

## Deeds

A job's *deed* is its definition and its record: all that is needed to list, read, verify, export and delete it. The coordinator has it kept by every
node that holds any of the job's chunks, and by two at least. **A job is done only once two disks have its deed with the final digest.** A done job whose deed is
not on two living disks is `repairing`. Jobs that 0.4.0 stored get theirs when a later version first runs.

Nodes report their deeds with their inventories. Whenever they know better than etcd, the coordinator writes that into etcd, and logs it:

| etcd | A node | Then |
|---|---|---|
| lacks the job, or its record is damaged | has its deed | The job is restored as it was. One that was unfinished goes on. |
| has it unfinished | has it done, failed or cancelled | That end is restored. Done outranks the other two. |
| has a damaged definition, or is down | has its deed | The definition is served from there. |
| has it, or lacks it | has noted its deletion | It is deleted, and every node erases it. |

Until that is written, the `trouble` of `status` says that some jobs are not listed yet.

A deed names its cluster by a hash of the cluster's key, which every founding of its etcd shares. Another cluster's deeds and chunks are left alone.
Every node notes every deletion, and a deleted job stays deleted while any such note survives. `delete` waits 3 seconds for two disks to note it, and succeeds only once one has.
If none can, the job is still deleted in etcd and its room is freed, but `delete` exits 1 and says so. If only nodes that were away at the deletion
are up when etcd is lost, the job is shown until one of the others returns.

A deed or a `deleted.jobs` that cannot be read whole is read sector by sector, and what is missing is written again at its end.

A seed file is no part of a deed. If etcd has lost it, what is stored can be read and copied, but nothing more of that job can be traced, and its `reason` says so.

## Making results again

A done job that has lost every copy of a leg is traced again. The wind may have changed unseen, so the new chunks prove nothing by themselves.
With "done" goes each shard's last outcome, in etcd and in the deed: 8 bytes each, or 4 above a million shards. A home traces the shard from the missing leg to its end, and
puts the chunks by on its own disk, where nothing serves or counts them. They are stored only if they come to that outcome. Otherwise they are discarded,
the job stays `repairing` and says why, and the shard is tried again after a minute, from its first leg. Done and its digest are never taken back.
A repair that meets a failure, such as a wind file that has changed, shows it as its reason and begins afresh every 15 seconds.

A node that returns may hold early legs from a run that differed, before the job was done. The coordinator follows the links back from the confirmed outcome.
A copy that does not lead there does not count, and is replaced. One that cannot be judged so is compared with one that reaches the confirmed last leg, and takes over its chunks where they differ.

This needs room for those chunks twice, and the shards of a home that is lost, or whose disk stops answering, begin again. A member's sums are counted again after its particles.

## Copies

A home syncs each chunk on its own disk and on a partner's. Partners lie a half, a quarter and three quarters of the way
round the ring of node ids (`src/store/holders.hpp`). Small chunks go to the first. Those of 256 KiB or more are spread over all three, by shard,
since one connection may carry far less than a machine can. While several hosts are alive the two copies must be on two of them.
A home that can reach no other host goes on with two disks of its own, but those count as one copy until the coordinator has had the chunk passed on.

| A node that | is passed over after |
|---|---|
| is dead, full, or fails a write | one round trip |
| is silent | it is lost, and until a way round is found |
| answers but does not finish writing | 3 seconds, and more when all disks are slow |

That holds for the home's own disk too. A node whose disk failed is asked once a second whether it would take a chunk again; if over eight have failed, only after a rest of up to a minute. A chunk that
finds no two disks for 2 seconds pauses its job, with the reason, until it does. Two different chunks under one key fail a job that is not yet done.
Lost copies are made again for every job that has not been deleted: also for a cancelled, failed or queued one, and for an older version's.
The coordinator repeats its order each second, and names another target every 5. The source queues one order for a shard, and drops it once it is no longer repeated.

## Read once

A *slab* is a box of one variable at one snapshot: about 256 KiB of a file or 2 MiB from a URL, and whole pieces if they are compressed.
Each slab has one reader. The members lie in a row over the nodes, and a member's slabs are hashed over its stretch, so the reader is the
same in every job, and a lost node moves only its own. The reader keeps the slab, and sends other nodes the parts that their bricks need.
A job that runs alone, with no disk cache, has a slab read by a node that steps its member. If those are few, it is one whose block the slab lies in.
Nothing is read that no node asked for. A node asks early for the bricks that its particles are in, and for any others that their steps have read. If a reader is silent for two seconds, that request goes to a second one, and then the node reads for itself.

A node has up to 128 reads in flight for each job from URLs, and two for each thread from files. Jobs take turns, and those that run at the same time share the slabs of the
objects that they have in common, if they read them in the same way. They do not share a file that `submit` finds replaced, even with its size and time,
nor anything from a server that gives neither an ETag nor a time. `source_bytes_read` in `status` counts a slab for the job that wanted it first.

- **Memory.** Slabs get half of `--field-memory`, or 60% if compressed pieces span several times. Over one member's nodes that should be eight
  snapshots at 4 bytes a value, or a piece's times and three more; and each node should hold five pieces, since hashing deals them unevenly. With less the answer is the same, but slabs are read again.
  With under twice that, nodes often wait for wind.
- **Beyond `--field-memory`**, a node may take an eighth as much again to decode a large piece, a sixteenth for frames on their way,
  32 MiB for each dataset's indexes, and about 0.4 MiB for each connection to a web server.
- A reader keeps its askers within as many snapshots of each other as it can hold, so a fast node or job may wait for a slow one.
  An asker counts as past a snapshot once it has asked for two later ones. So where memory is tight, about a tenth of the slabs are read twice.
  Nobody waits for one that has not moved for two seconds. A job never waits for another that takes over four times its steps,
  nor for more than four fifths of its life.

## Bounds

| What | Bound | When it is full |
|---|---|---|
| Bricks and slabs | `--field-memory` | Evict behind the frontier. Work ahead of it waits, unless the node is idle and makes its own bricks. So do requests far ahead of a reader's slowest asker. |
| Homes | Up to three quarters of `--particle-memory`, for all jobs; 2 to 24 open legs each, as that allows | Later shards wait, and so do particles that have run further ahead. |
| Unstored chunks | 4 for each shard, or 1 once the node has 4 MiB of the job's; 16 MiB in all | Complete legs wait unsealed. |
| Waiting particles | What the homes leave of it | At two thirds the node says that it is full, and senders step them themselves. At all of it and 8 MiB more, the latest are dropped. |
| Letters | 1 MiB in flight on each lane of a link; 4 MiB waiting, and 8 MiB more for each thread | Stepping waits. At four times that, letters are dropped. |

Homes make up for whatever is dropped. cluster.md adds up a node's memory.

More: control, storage, security, and the [journal](README.md).

## What a seed draws

**A cluster** of 2 to 30 nodes, or now and then 113 to 136, with one to four threads, sharing hosts or not. Some join late, and some have 16 KiB for
the field and 1 KiB for particles. Latency is 50 µs to 10 ms, a sync takes up to 0.2 s, and clocks drift by up to 5%.

**One to three jobs**, or now and then ten, of up to 300 particles and 200 steps. They are really traced: synthetic flows and NetCDF files on a
sphere, ensembles, backward time, late release, listed seeds, and odd bricks, shards and legs. Some use a compiled physics
with state, chance, leaps and early stops, which may carry 24 KiB a particle, or throw. Steps are made dear, so that a job lasts seconds.
From seed 1000000000000 on, each also has one or two grids. From 2000000000000 on, most are on a curvilinear A-grid or C-grid, whose mesh each node reads.

**Users**, who submit, wait, read prefixes, cancel and delete. They are killed and start again.

**Up to 25 faults**, from a few kinds that the seed picks:

| | |
|---|---|
| Processes | kill, power loss, pause (up to 30 s), 3 to 50 times slower, a clock that leaps |
| Network | partition, a deaf node, a mute node, one cut link, flapping, resets with data in them, frames lost or reordered |
| Registry | an outage, out of some nodes' reach, calls that fail and yet take effect, even seconds later |
| Disks | full, failing fsync that loses pages, stalled, flipped bits, a torn file, an empty disk, an old copy |

A power loss drops unsynced appends, cuts them short or leaves holes in them. It may lose a file whose name was never synced,
and bring back one that was removed.

Faults are aimed at the coordinator, a gatherer, the node that stepped last, every holder of one chunk, a group, a host, some nodes or all.
They are timed by the jobs' progress, by the last fault, by a new view or coordinator, or by the very commit that records "done".
In a fifth of the seeds some fault is never undone, and the rest of the cluster must finish without those nodes.
Two nodes are spared from that, and users can reach both sides of a partition that never heals.

**With `--unequal`** the first job is an ensemble of up to six members and 30 legs. Its particles are released throughout the run, or each member
has its own time of release and length of life. Steps cost up to 30 times more in one member than in another. Half of the faults strike within 30 ms of a new cut.
`make test` runs half as many of these seeds, and demands that faults struck during cuts, that nodes passed between members, and that particles were released again.

**From seed 3000000000000 on, a long haul** on up to five nodes: jobs that take up to six hours of stepping, in one to five legs; or up to 3,300 shards; or up to 120 old jobs;
or faults that last up to two hours. Their jobs are given longer to end, and to be traced again. A seed took about a second with 0.6.0, and `make test` runs 40.

## What is checked

| Promise | Check |
|---|---|
| One trajectory each, bit for bit | Every whole read equals the single-machine run. So do the digest and the count of steps. |
| Each step is in a grid once | Every sum that is read equals the single-machine run's, bit for bit. |
| True prefixes | Every read before that, record by record. |
| Done means durable twice | By the drives' synced bytes, at the commit that records it: see below. No client hears "done" before that commit. |
| `stored_until` | The drives hold everything up to it twice, whenever a client sees it rise and no drive has been damaged. |
| A job is never forgotten | It is in the registry when it is acknowledged, and no client is later told that it does not exist. |
| No job fails for a fault | Only one whose physics throws may fail. That one must, and must name the particle and the step. |
| A job moves, or says why not | No coordinator shows a job `running` for 45 s with the same counts and no reason. |
| It ends | Within three virtual minutes of the last fault, every job has ended and been read whole. |
| Lost copies come back | Then `verify` passes, and each chunk is on two drives again. Some seeds also wait for the third copy. |
| Deleting frees storage | No node that the coordinator can reach keeps a chunk of a deleted job. |
| A seed repeats | One seed in 50 is run twice, and the hashes of the two traces are compared. One with wind files is also run in separate processes. |

**Destruction that races with "done".** A disk can be wiped just after its node last spoke, and no protocol can know.
So the rule is this. At some one instant between the coordinator's taking the lead and its commit, every chunk was durable on two drives.
A crash or a power loss takes nothing that was durable, so it excuses nothing. A copy that is damaged under a running process still counts until
that process ends, since only reading it again would tell. The two drives are on two hosts, unless the view had only one host at some time during or after the job.
The judge finds chunks by their signature and checksums, and takes no node's word.

**That the faults hit.** `--demand-coverage`, which `make test` uses, fails unless each kind of fault hit a running job, half of the seeds
did, and some twenty rare events came about: a job repairing, a copy destroyed in that race, every node hit at "done".

**That the judge can fail.** `stories/planted_test.cpp` plants a dropped fsync, "done" at one copy, both copies on one host, a lost particle, a
doubled record, a false prefix, a stale disk taken on trust, a forgotten job and a job that never ends. Each must draw its own complaint.
Shipped code has no switch for them: a drive lies, or the linker puts a wrapper round a shipped function.

**What only a long haul could meet** is also told in `stories/headway_test.cpp`: a leg of over an hour, a long recount, a long pause, a node that is heard but never steps,
and more shards than nodes may have.
