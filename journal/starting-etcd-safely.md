# No member of etcd is trusted to have kept its disk

**Problem.** A member that returns with an old or empty disk votes at once. Together with a member that missed a write,
it elects a leader that lacks it. `Etcd.WithoutTheWardenAnOldDiskLosesAnAcknowledgedWrite` shows this on real etcd.
For us the lost write could be a submitted job.

**With a quorum** the cure was known: remove the member, add it as a learner, promote it. We do that at every restart,
since an old disk looks like any other.

**Without a quorum**, as after a power cut, we weighed these by reasoning.

| Option | Why not, or why |
|---|---|
| Start them all, and hope | It is the trap itself, whenever the two that are behind come up first. |
| Detect old disks by inode numbers or a stamp | A block-level snapshot restores those too. |
| `--force-new-cluster` on the best member | It drops entries that the member has but does not yet know to be committed. |
| Ask each etcd how far its log goes | It serves no client until it has joined a quorum. |
| **Read every member's log, start the greatest, and add others only up to a bare majority** | Then no leader can be chosen without the greatest log's vote. |

The price is availability. If two of three are down, both must come back, or a person must vouch for a disk. We also
depend on the format of etcd's log, which we read with protozero and check by its CRCs.

**Times**, from the logs of tests on a shared machine: a rejoin as a learner took 0.6 s; a start from three different
logs about 5 s; `up` with three nodes 0.7-2.8 s. The slow ones waited out a 2 s probe, and we now ask again after 0.4 s.

**What failed.**
- Our first rule took any member with a log for the greatest, and started the others blank. But a founder writes three
  entries before it meets anyone, and etcd refuses a blank member until there has once been a quorum. `up` starts all at once, and
  never saw it. The Slurm test, where nodes start a second apart, hung on its first run. Now a log that has never had a leader counts as none.
- A test killed every member just after a promotion and restarted two, which never formed a quorum. Our reading is that etcd saves its commit
  index only with the next entry, so the member came back as a learner. We now follow a promotion with an empty write, and the test passes.
- etcd 3.4 cannot read its trusted certificate from a file that also holds the key.

**A member with no room to rejoin** starts and dies over and over, and only its node's log said so. Each report now carries why the node's member has no vote,
and `status` shows it. It is not the cluster's `trouble`, which refuses jobs: two members are still a quorum. We did not make room by dropping the old data sooner,
since that data is what is left if the others fail meanwhile.
