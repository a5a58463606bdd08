# Seeds at `submit`, priorities, room on the disks, and seats

Times are single runs on shared cores.

## Seeds

A second reading of 0.10.0's seed code found four faults.

| Fault | Now |
|---|---|
| A job that asked for three copies was acknowledged with two of its seeds and its deed. | Both need the job's count, by disks, hosts and zones. |
| The further copies were awaited for 3 s in all. | They are awaited while any is being made, and the reply tells the client not to give up. |
| After a change of coordinator, a running job's seeds were not mended while any node checked its disk. | They are. What that node has yet to check is not made again. |
| Health said nothing of seeds. | It warns of too few copies, or none. |

The first mend gave up after 3 s with no new copy. On 12 nodes at 2 Mbit/s that still left a member of etcd with half of the seeds: a holder sends to ten nodes at once, so for long no copy ends.
The first four copies and etcd's now get 30 s, and the same test passed, in three minutes. The suite has it at 8 Mbit/s, with less traffic from the job.
A lead: an order is repeated each second from another holder, so slow links probably carry a piece several times.

## Priorities

Jobs already took turns by the time that they had been served. A lower priority's time now counts several times over, so the order of visits within a job is untouched.

Seconds from `submit` to done, for 200,000 particles and 800 steps in the jet, on 4 nodes of one thread:

| | Alone | Beside 1, equal | Beside 1, urgent | Beside 4, equal | Beside 4, urgent |
|---|---|---|---|---|---|
| Memory to spare | 1.2 to 1.5 | 2.6 | 1.3 | 6.4 | 1.9 |
| The others fill the particle memory | 1.4 | 3.4 | 2.1 | 13.1 | 3.3 |

No step of the others was repeated. Taking memory back from them would lose their legs in hand, and was not tried.

What failed: at first a job waited behind eight of its own priority *or a higher one*. A new coordinator does not know which were running, so it sent the eighth old job back to the queue. A queue for each priority needs no such memory.

## Room

Particles may stop, so only one record each is certain, and all records is only an upper bound. A job that fits by the upper bound is taken. Otherwise the client traces 512 scattered particles, and then 32 if the wind is too dear to get far.
The mean, less four standard errors and an allowance for what the sample missed, gives a lower bound, and only that refuses a job. What is unknown counts as room: absent nodes, disk caches, and each host's view of a shared filesystem.

Seeds go by the same reckoning, piece by piece, and leave 16 MiB. In 0.10.0 they took the last block, and then every job was refused.

What failed: a job that fitted, but was over a sixteenth of the room, got a sample of one second, so that later jobs could leave room for it. That added 1.1 s to a job of 15 s, and was taken out.
So two jobs that each fit, but not together, are both taken if the second comes early. They pause, as before. The coordinator could instead extrapolate from the legs that are stored.

## Seats

Ids are never reused, and tiles, the first homes of small jobs, seeds and deeds were dealt over all ids. Results' copies already went round the living nodes, and now seeds and deeds do.
Tiles cannot, since one death would move them all, and spoil the disk caches. So the coordinator marks a node as having lost its *seat*: when it is forgotten, when a new address joins (which moves the tiles anyway), or after ten minutes.
After 40 replacements among 8 nodes, a node had 15 to 72 of the 256 tiles of 8 members, before any cut. Now each has 32.
Reusing ids was the other way. It does nothing for a cluster that shrinks, and every table by id would have to be cleared. The groups of relays and gateways still go by ids.

## Going on from two billion

`submit --set particles.from=ID` of one step in the gyre, on 2 nodes:

| | 3 million | 12 million | For 2 billion, by proportion |
|---|---|---|---|
| Client's memory, 0.10.0 and now | 175, 144 MiB | 176, 144 MiB | The same |
| Client's file, 0.10.0 and now | 71, 0 MiB | 285, 0 MiB | 56 GB, and none |
| Time, 0.10.0 and now | 2.8, 3.6 s | 9.7, 10.6 s | 26 minutes |
| etcd's database | 56 KiB | 64 KiB | 2 MiB |

The client now checks all rows in one pass, and fetches them again as it uploads them. It keeps every so-manieth row, so that the samples for the plan and for room fetch nothing.
The coordinator keeps a list of holders for each of 137,000 pieces. In `many_seeds_test.cpp`, on 1,000 nodes, its longest round takes 9 ms, and the third and fourth copies take 136 rounds of a second.

The time still grows with the count, since all rows pass through the client and the coordinator, a piece and a sync at a time. To end that, homes would read the earlier job's last chunks themselves, and the checks would move to the nodes.

## Finer rules, as of 0.11.0

A disk that is over half full takes more copies of seeds than the job asks for only if it has room for 16 times the job's seeds.
`submit` stops waiting for the extra copies once none is made for 30 seconds; or for 3, once four nodes and all of etcd's have each piece.
