# eighteenth-04: news from before etcd went back outranks all other news

- Class: wrong answer
- State: fixed
- Test: `tests/sim/stories/cut_off_test.cpp`, `CutOff.ANodeThatMissedTheRegistrysGoingBackOverrulesNoEnd`
- Found by: an independent test (eighteenth)

**How it showed.** One of four nodes was cut off. etcd came back with an old copy of its files, and the other three went on. A job was deleted, and another was cancelled. Then etcd hung. `status` listed the deleted job as `repairing`, and called the cancelled one `paused` (P144, P45, P44), though the cluster file's contact and both other nodes knew better. With etcd's own files all was right. So it was before the fix of [usher-04](bug-usher-04-one-stale-node-speaks-for-all-without-etcd.md), which asked only the contacts.

**Cause.** `Enquirer::seek_news` (src/client/enquirer.cpp) asks absent nodes too, and takes the highest version for the latest news. A version begins with the coordinator's epoch, which is a revision of etcd. Once etcd has gone back, a node that missed that has a higher epoch than the nodes that began again.

**Fix.** The client asks one node for each version of the news, and keeps each job's highest `store::Rank`. Unconfirmed lists name the deleted jobs too. See [the decision](../ends-without-guesses.md).
