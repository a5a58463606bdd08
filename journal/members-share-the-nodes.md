# Members share the nodes by the work that they have left

*For wind files, [owners and shedding](owners-and-shedding.md) and [pools](members-share-pools.md) have replaced this division of the nodes, and its choice of readers.*

## The problem

0.3.0 gave each member an equal team for good. In `bench/run unequal` two members of eight outlive the others, and the nodes stepped for a fifth of 78 s.

## The choice

There are no teams. The [cut](blocks-follow-the-work.md) first divides the nodes among the members by their measured work, and then each member's space among its nodes.
A node may serve several members, so it does not matter which are more numerous. A member with no particle alive has no block, and no wind is read for it.

| Tried, on 5 members and 13 machines | Seconds | On the wire |
|---|---|---|
| Lay the members in a row over the nodes, afresh at each cut | 21.9 | 25 GB |
| **A node keeps the members that it has, and only the surplus moves** | 12.3-13 | |

In a row, a small change in the first member shifts all the others away from their wind and their homes. The cuts then oscillated.

## Three things that the unequal job showed

These are single runs, of 32 nodes on 4 machines or on one loaded machine.

1. **Stealing hid the imbalance.** Idle nodes stole from the two long members, so all nodes seemed to have work, and no cut came. But a thief has no block, and
   spends its time on scattered wind. The balancer now also compares each member's work with the nodes that the last cut gave it.
2. **The readers did not follow.** After the cut, 16 nodes stepped a member whose files were still read by its first 4. Those were called slow, and the rest waited.
   Readers are now drawn from the member's present nodes, by rendezvous hashing: 42.7 s became 32.5.
3. **Larger bricks, and readers that run further ahead, gained nothing:** 35.2 and 34.7 s.

## Few nodes for each member

Forty members on 102 machines have 2.5 nodes each. Each must fetch most of its member's wind, and the links are slow. Five such members on 13 machines:

| | Seconds | On the wire |
|---|---|---|
| 0.3.0 | 32.7 | |
| Large bricks | 48 | 41 GB |
| Bricks of about 4,096 cells, since plumes fill few large ones | 21 | 13.6 GB |
| **And each slab is read by the node that owns it** | 12.6-16.7 | 7.9-12.4 GB |

For that, planes avoid the x axis, since files are read by rows. Jobs that run together, or use the disk cache, keep the fixed readers, which lets them share.

## Left

Homes do not follow the work: the long members' results all go to the nodes that they began on.
[Performance](figures-of-0.4.0.md) has the final figures.
