# Reading a stopped job

**The problem.** A reader ends a prefix at the first leg that it cannot have. For a running job that is harmless. A cancelled or failed one never grows, so a user exports it and deletes it.
[A review](the-protocols-of-0.16.0-reviewed.md) suspected short reads from the code. Four stories showed them, each with success and no word, on a job of 4,768 records:

| Two of three nodes | Records before | Now |
|---|---|---|
| Are checking their disks | 3,168 | 4,768 |
| The same, with no etcd or coordinator | 4,376 | 4,768 |
| Restart during the read | 3,560 | 4,768 |
| Keep restarting, and are away just then | 3,168 | 4,768 |

## What we chose

- If the catalog lacks legs that the job had, or disks were out of sight as it stopped, the coordinator names the nodes that may bring more. Those are checking their disks, or are away and restless, or were lost within 10 s.
  With no coordinator, a node that is checking names itself.
- The reader waits for them for a minute, and then refuses and names one. A job that lacks nothing waits for nobody.
- A leg that some copy is said to have is sought again, for up to a minute, before a prefix ends there.
- If legs stay out of reach, `read`, `scan` and `export` give what there is, and say so.

## Under a new coordinator

[The promise check](promise-checks-of-0.16.0.md) then got a short read with no word: 2,718 of 24,462 trajectories had no record. A new coordinator knows only the record, and legs that were stored after it made up the number of those that were away.

- Legs before the record's `stored_until` are now counted shard by shard. No story of its own shows that.
- Two nodes that are restarting or checking are awaited even if nothing seems missing, since only two can hide a leg. Restless ones do not count, or they would refuse every such read.
- Nodes that were absent under the last coordinator are awaited for 15 s.

If both holders of a shard's last legs, beyond `stored_until`, are gone for good before a coordinator has heard them, nothing shows that those legs were ever stored.

An independent reading found that the warning was also missing while a coordinator was still taking in inventories. The reader now counts silent nodes then too. That has no story of its own, and forgotten nodes can make the warning needless.

## Options

| Option | Why not |
|---|---|
| Refuse whenever a leg is missing | A job's last legs may have had one copy, so one lost disk would make it unreadable for good. Earlier versions promise prefixes. |
| Wait whenever any node checks its disk | That may take hours, and mostly the other copies suffice. |
| Let a node serve before it has checked its disk | It would seem to witness that a job has got no further. |

## What stays

Without a coordinator, nobody counts what is missing, so holders that are away give no warning.
