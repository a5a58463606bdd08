# A read is made cheap, and the nodes leave room for it

**The problem.** With 100 clients each reading one trajectory a second during the jet, 99% of reads took up to 595 ms, where 250 is the target.
With a session for each client they took 113 ms, but the job was 14% slower, where 10% is the target.

Linux shares the cores out by session here, and each node has its own. So the clients had one core between them, and needed more than that.
A profile of the whole machine, over 1,496 reads during a jet, showed where the time went:

| For each read | ms of processor time |
|---|---|
| The client | 13.6 |
| etcd's three members, with their idle work | 3.6 |
| The benchmark, which starts the client | 1.6 |
| The nodes (measured apart, on a finished job): three handshakes, and a disk read for each leg | 5.3 |

## The client

Each figure is the median processor time of 200 reads of a finished job, with the programs taking turns. Other work kept the machine
at a load of 10 to 30, and the old program took from 10.6 to 16.9 ms with it. So compare only within a table.

| Each row adds to the one above | ms | |
|---|---|---|
| Before | 15.1 | |
| Do not parse etcd's certificate and key, if a checksum shows that they are as they were drawn | 13.8 | kept |
| OpenSSL does not tidy up at exit | 13.7 | kept |
| nor read `openssl.cnf` | 12.9 | kept |
| nor load the texts of its errors | 12.4 | kept |
| nor fill its old tables of names | 11.3 | kept |

| Each row adds to the one above | ms | |
|---|---|---|
| Before | 16.9 | |
| All of the first table | 13.3 | |
| OpenSSL linked statically | 12.1 | kept |
| and UDUNITS, Expat, Zstandard and xxHash | 11.2 | kept |
| and spdlog and fmt | 10.7 | No. Debian has no archives of them, so we would keep a list of their templates. |
| and libstdc++ | 9.5 | No. Users' physics would throw in one C++ runtime, and we would catch in another. |
| At a fixed address | 9.0 | No. A program that listens on a port should keep its random addresses. |
| and glibc too | 8.1 | No. It could not load physics or netCDF, so clients would need a second program. |
| OpenSSL is offered only the three ciphers that it needs | 7.0 | No. Our filter used a provider after unloading it, which OpenSSL does not promise. |
| (`/bin/true`) | 1.8 | |

The rows marked "No" were built by hand, and never committed. Three smaller things were tried:

- Only the command that is named is declared to the parser. That fell from 0.65 ms to 0.06 in the profile, and was kept.
- Packed relocations gained nothing that showed (10.7 and 11.0 ms).
- A client meets a contact, then the coordinator, then a holder. Naming the coordinator as the only contact gave 10.5 ms against 11.4.
  That is the most that a remembered coordinator could save. It is not worth a file that every client writes.

With all that was kept, a read took 7.0 ms beside the old 10.9. During the jet it took 8.5 against 13.7.

**The price.** A fix to OpenSSL now needs a rebuild, as a bundle always did. TLS's terms and checks are unchanged.

## etcd

The coordinator reads from etcd that it still leads before it tells a reader that a job is unfinished ([why](reading.md)).
One such check serves everyone who asked before it began, but they ran back to back. They are now at least 40 ms apart.
A read that comes after a quiet 40 ms waits for nothing. One client that reads in a loop during a job gets at most 25 reads a second.

## The nodes' weight

A read now cost 8.5 ms and the benchmark 1.6, so a hundred a second still just filled the clients' one core. Any slower machine would be
over the edge. These were the ways to give them more. Only the last was built.

| | |
|---|---|
| One session for the whole cluster, or none of its own | Any other busy session could then take half the machine, or more. |
| A few nodes in each session | It needs a process to lead each, and a node's share would depend on its neighbours. |
| A lower priority for the stepping threads | It counts only within a session. |
| **Chosen:** `up` sets each session's nice, so that the nodes weigh about a dozen in all | At 32 nodes that is nice 4, and another session is sure of 7% of the cores. Nodes stay equal. |

The jet on 32 nodes, with the cheap read. Each round ran its cases in a random order. The old weight was put back by hand.
On a quiet machine, in three rounds, the plain jet took 16.3, 16.4 and 15.7 s:

| 100 readers | the job is slower by, % | 99% of reads within, ms |
|---|---|---|
| In one session, old weight | 0.7, -2.3, 1.0 | 177, 147, 185 |
| In one session | **11.9**, -1.2, **10.5** | 136, 110, 99 |
| In one session, twice a second | 5.7, 6.6, 5.8 | 220, 194, 152 |
| A session each | 2.0, 2.7, -1.4 | 93, 95, 96 |

The two bold figures are over the target. We take them for noise, since twice the reads cost 6%, but did not find a cause.
So the two weights were compared again in five rounds. By chance that machine's host was overloaded, and the job took 19 to 26 s:

| 100 readers in one session | seconds | 99% of reads within, ms |
|---|---|---|
| Old weight | 25.4, 25.7, 21.7, 19.0, 20.9 | 769, 884, 721, 470, 802 |
| New weight | 26.5, 23.6, 21.9, 19.0, 21.3 | 362, 227, 218, 168, 278 |

The job took 1% longer by the median, and the slow reads a third as long. So the new weight stays.

**What it does not do.** A hundred clients that read with no pause meet neither target: 440 reads a second, 99% within 584 ms, and a job
26% slower (one run, on a shared machine). Clusters of over 64 nodes keep the old weight, since an ordinary user may change only ten sessions a second.
For such a user, `up` with 32 nodes took 5.5 s instead of 3.4.

## Wrong guesses

- We expected linking to matter most, since the kernel and the loader were over half of the profile. Linking everything but spdlog and glibc
  statically took only 10.6 ms to 9.2. OpenSSL's start was the larger part.
- [An earlier look](reading.md) dismissed OpenSSL's options as worth 0.5 ms. It had not tried the two that matter: the tables of names, and `openssl.cnf`.
- We had not counted etcd at all.

**Left alone.** A holder sends a slice of 8 KiB for each leg, to give one trajectory. The client spends about 0.3 ms decoding the others.
