# A node remembers the way that worked, and a reader borrows one

*The memory of relays and the go-betweens were replaced by [one overlay](one-opinion-and-one-way-round.md).*

An independent review cut three of 72 nodes from two thirds of the rest, for good. [Letters went round](going-round-a-cut.md), but two things did not.

## The view never settled

Nodes were called absent 367 times in under three minutes, and a done job went back and forth to `repairing`.

**The cause.** A node behind the cut did find a relay that worked, and then threw it away. It returned to its gatherer every 15 s, and whenever its group had a new one.
There is time for one wrong try before a node is absent, and behind this cut two tries in three are wrong. Each verdict on a gatherer also made a new gatherer,
which sent a whole group looking again.

**Options.** Only the last was built, so the choice rests on reasoning.

| | |
|---|---|
| Never return to the gatherer | Every passing fault would leave its detours, and the coordinator would collect sockets. |
| Keep a node that flaps out for longer | It flaps less often, but never stops, and its copies are lost to the count meanwhile. |
| Have a coordinator behind the cut hand over | It cannot know that another would do better, and the few would still flap. |
| **Chosen:** remember the last relay through which a report was acknowledged, and try it first | A vain return then costs one try. Each also doubles the wait for the next, up to four minutes. |

**In the simulator,** at 72 nodes, with eight seeds for each cut. The counts are verdicts of "absent", the least and the most of the seeds.

| The few are | First 30 s, before | after | Next 120 s, before | after |
|---|---|---|---|---|
| cut both ways | 0-7 | 0-1 | 0-43 | 0 |
| deaf | 0-11 | 0-5 | 0-37 | 0 |
| mute | 0-6 | 0-3 | 0-15 | 0 |
| cut from the coordinator too | 0-15 | 0-2 | 0-44 | 0 |
| joined by the coordinator | 34-99 | 11-43 | 11-233 | 0 |

At 289 nodes, with two seeds, the last row's later verdicts fell from 657 and 1,005 to none, though one view was still changing at 40 s.

**On 72 real processes,** with the coordinator among the few, once each on a shared machine: 115 verdicts at first and 66 in the next 35 s before the change; 25 and none after it.
With resets in place of silence, 23 and none.

**What is left.** The first search is still blind, so the first verdicts remain. A node tries only gatherers, deputies and the coordinator, and stays absent if it reaches none of them.
At 16 nodes, where the few reach just two others, some stayed absent in 6 runs of 40, and at 72 nodes in one; we take that for the cause. Trying any node should cure it, but after a partition a crowd of relays would then dial the coordinator.
The job is also slow for a while: four legs took 40 s after the cut, then 13 and 3. The homes' logs show late legs starting again; we did not look further.

## A reader behind the cut

A client that reached no holder of a chunk waited a minute, and then blamed a repair.

| | |
|---|---|
| Relay all of a client's frames, below the protocols | It would serve every command, but it changes what silence means to each of them. Not built. |
| Have the chunk copied to a node within reach | The coordinator cannot know what a client reaches, and a read should not write. Not built. |
| **Chosen:** any node passes a request for slices on, and the answer back | The holder sees an ordinary request, and the client still checks every slice. |

A plain read sends nothing more. Only a read of a done job that has been stuck for a second asks who the nodes are. It then tries one each second, and the direct way every fourth time.
A client that is cut from the coordinator does not even learn of the holders beyond the cut, so that question can be passed on too.
If no way is found, the error names the holders.

At 72 real nodes, three clients that were cut from the coordinator and 48 others each read 100 trajectories in 5.8 to 6.5 s.

**A wrong guess.** Our first test on real processes left the client only the coordinator, and failed at once. A client knows no addresses but those in the cluster file,
so it must reach one of those. The test now leaves it one.

## Later: every command goes round

Prefix reads, `verify`, `submit`, `cancel` and `delete` still needed a direct link. Three stories failed on that.

We looked again at relaying all of a client's frames below the protocols. Every node would need a layer between its network and its protocols, on the path of all letters, for a rare fault.
The two detours that we had were nearly general already, so we widened them (b2c0f4e). Neither was timed against the other.

- **To the coordinator.** "Pass this on" is now a flag of any request. After 0.7 s of silence the client sets it, and asks a node that has just answered. Every request could already be repeated, so a
  question that arrives by both ways does no harm. The client keeps to a way that has worked, or each piece of a seed file would wait anew.
- **To a holder.** A go-between passes on `Verify` as it does a read, and the reader and the verifier share the code that chooses one. The first that they try is the node that answered last.

A read of prefixes waits no longer than it did: 3 s for a leg with two copies, which is time for two or three ways. A leg with one copy is still given up after half a second, so that a paused home does not hold up every reader.

One story had cut a client from the coordinator to see what `status` then blames. The client now went round, so the story drops every request to the coordinator instead, and demands the same.
