# Overload: whatever is repeated gets cheaper or rarer

**The problem.** 0.16.0 answered lateness with more traffic. Ten jobs [brought 4,099 nodes down](bugs/bug-many-01-ten-jobs-bring-a-large-cluster-down.md), and scripts showed each loop on one machine.
All waits now come from `platform::Backoff`, which doubles with jitter up to a bound.

## Every loop that repeats

| Loop | While it fails | Where |
|---|---|---|
| Pulses to a node | Three unanswered at most, and then one in a beat, slowing to one in 5 beats. None while 64 KiB wait for its relay. Orders wait for the next | `PulseWindow` |
| Pulses to all | Three times the median lag apart, up to 2 s | `Pace` |
| Cuts, definitions | Once, and again only if a later report lacks them | `CutFilter`, `Nodes` |
| Calls to the absent | One in each group, every other beat at most, and within each one's window | `Nodes::send_pulses` |
| Reports | One for each pulse. Others slow to one in 5 beats. A relay keeps only the latest, while its link is backed up | `Control`, `Relay` |
| Changes of relay | Three quick ones, then slowing to 80 ms for each node of the cluster, or 8 s | `Control` |
| Dials | 64 under way, and 4 more to peers that last gave no answer. Each peer rests for up to 4 s, or 1 s after a refusal. A handshake gets 5 to 20 s | `DialQueue`, `TcpNetwork` |
| Probes of a lost peer | Six quick ones, then slowing to six times the patience, or 5 s, beyond three round trips | `Reachability` |
| Searches through other nodes | Twelve for all peers together, then slowing to 32 ms for each node, or 5 s. None for an absent node that is not heard | `Reachability` |
| Probes for an echo of letters | Slowing to 3 s | `Exchange::patrol` |
| Probes for wind | Slowing to 2 s | `supply::Fetcher` |
| Questions about a chunk | Slowing to 1.6 s. The chunk goes again only if it is wanted | `store::Courier` |
| A client's request | Slowing to 4 s in silence, and to 1 s after "not now", for 12 s in all. A large one is repeated as an offer | `Enquirer` |
| `restore`, `backup` | What was stored in the last second may be under way. Silence is borne for 3 to 12 s, and 1 to 16 s | `backup::Sender`, `Fetcher` |
| Requests to join, and a newcomer's looks at etcd | Slowing to 20 s at most | `Election` |
| A canvass for a second disk | Four nodes, slowing to 8 s | `Canvass` |

These keep a fixed period, and do not use `Backoff` yet: members' looks at etcd (20 a second for the whole cluster), the seed ferry (likewise), a client's round of its contacts (0.4 s), orders to copy, deeds and disk lists ([brink-03](bugs/README.md) shows that those can starve others), questions to a shunned disk (1 s), and readers' requests.

All queues to nodes hold 128 MiB together, and those to clients as much. Beyond 96, only a peer whose queue is empty is served.

## Options

**Pulses.** To hold one back while the last is in our own queue was not enough by reading, since 256 KiB wait unseen in each socket, and more in a tunnel. A window for each relay, with a small message to reopen it, would leave out the relay's own links.
So the window is for each node, from end to end, by the round that its reports already name. A window alone would keep a thin link full, since control goes first. So the beat also follows the median round trip, less what relays chose to wait.

In 0.17.0 a heartbeat still had every traced job. It now has only those in whose [sector](sectors.md) the node is.

**Patience.** The first attempt backed off everything, and gave a peer more patience each time that it was lost and proved only late. Dials fell from 9 to 1.2 a second for each silent node.
But the machine behind 400 packets a second stayed out: after the cut, others dialled it 30 to 130 times a second. Each relay that had heard it once had a fresh budget, and lost it again before any answer could come.
The kernel already knows a link's round trip, and a paused process adds nothing to that. With patience taken from there, and no relay dialling an absent node for another's search, the machine was back in 5 s. Those two were not tried apart.

A peer whose machine is still taking our bytes is not lost either. Without that, `restore` over 8 Mbit/s went round sound links, and sent 103 to 125 MB for 56.

**Fixed longest waits were wrong.** With 5 s between searches and 8 s between relays, eight nodes took over 30 s to use a mended link, where 0.16.0 took 3. The bounds now grow with the cluster.

**Elections.** A successor's own strain cannot delay the vigil, unless they share a host. Counting it everywhere would have kept the 30 s on busy machines.
Four times the coordinator's published strain kept a hung one for over two minutes after a crowd had gone, so it is twice.
Turns that a side with room took from one without were at first counted as disturbances. That side then waited ever longer, while two deaf nodes passed the lead between them.

## The simulator

It has a tunnel that is limited in packets, the cost of a handshake in it, and the shipped 5 s for unacknowledged frames. Stories choose those, so old seeds draw the same clusters, jobs and faults.
Every run now ends with the rule of calm. On 607aae71 that fails in 3 of 200 seeds on shared hosts, for [a storm that nobody knew of](bugs/bug-calm-01-idle-nodes-send-empty-frames.md), and in none of 600 plain ones.
Nine of the first ten stories in `overload_test.cpp` fail there, and that of ten jobs had not ended after 200 s of real time.
It still lacks the queue of dials, the common bound on queues, and the kernel's word that bytes are leaving.

## On real machines

**The question.** Loopback has no link that small packets can fill. Do ten jobs with maps bring down nodes that share a tunnel, 64 to a machine of 8 cores, and do such nodes come back from a power cut? Sixteen such machines are the smallest cluster with that density and with gateways.

There were 1,027 nodes, with `bench/many/trial --count 450000 --hours 24 --map`. The code was that of the first commit of 0.17.0. Each figure is one run, and machines' speeds vary. It cost 35 core-hours.

| | New | 0.16.0, with one machine of the 16 cut off |
|---|---|---|
| Forty members | 93 s on fresh machines, then 54 s | 67 s. The cut came 10 s into the job |
| Ten jobs of four members | 131 s | 129 s |
| Living nodes called absent; the coordinator's peak | 0; 226 MiB | 0; 240 MiB |
| The slowest `status` and `delete` | 0.4 s and 1.0 s | 1.6 s and 1.2 s |
| The coordinator pauses for 30 s, under forty members | Replaced in 2.6 s. The job took 107 s | |
| All lose power | Ready 8 s after they were started | |

Digests, and the maps that were hashed, were equal in all runs and both versions. The cut was meant for the new code, and struck the old by our mistake, so the new has had no lost zone here.

**This does not show that the collapse is cured,** since 0.16.0 did not collapse at a quarter of the size either. It does show two things to mend.

- The new code was slower to start. Forty members had stepped 1 to 3% after 12 s, against 12%, and nodes found their archive too slow to answer. Our guess is that pulses, and so the first cut, were slowed for nodes that only lacked processors. The lag now leaves out three times the nodes' own lateness. That has not run on real machines.
- With no fault, homes release particles that are only late. The doubled steps spoil a leg after another, and each recount took about 10 s in the crowd. That was the last 20 to 30 s of three runs of four.

## What it cost

`bench/member/run slice`, in turn with 0.16.0 on a quiet machine of 32 cores. The new code has all the fixes of 0.17.0 that touch a job, with the reading back of chunks, but the lag still counted the nodes' own lateness.

| Seconds | 0.16.0 | New |
|---|---|---|
| `--hours 96`, on 4 nodes | 8.33, 6.83, 7.06 | 7.93, 7.35, 7.31 |
| Ten members with a map for 24 hours, on 256 nodes | 18.7, 16.7, 16.3 | 17.2, 18.5, 17.6 |
| Wind read in those, GB | 8.0, 8.5, 9.0 | 9.5, 10.6, 12.4 |

In an independent test on nine nodes at most, killed, paused and cut-off nodes were noticed as soon as before. A healed node was back in 0.7 s, against 0.4.
