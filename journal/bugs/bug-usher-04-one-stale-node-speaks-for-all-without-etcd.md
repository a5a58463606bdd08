# usher-04: without etcd, one node that missed the news speaks for all

- Class: wrong answer
- State: fixed
- Test: `tests/sim/stories/reading_test.cpp`, `WithoutEtcdAClientLooksBeyondContactsThatHaveMissedTheNews`; and `tests/sim/stories/cut_off_test.cpp`, `ContactsThatMissedTheNewsOverruleNoEnd`
- Found by: an independent test (usher)

**How it showed.** One of etcd's three nodes was cut off while a job was deleted, one was cancelled, and one got done. Then the other two were lost, with the coordinator, and the link was mended. `read` of the done job exited 1, though two further nodes held all of it, had never stopped, and knew that it was done (P31). `status` left it out, listed the deleted job as `repairing` (P45), and called the cancelled one `paused` (P44). Without the cut, all three were right.

**Cause.** `Enquirer` (src/client/enquirer.cpp) asks only the cluster file's contacts, which are etcd's nodes, and takes the newest of their answers. It learns of the other nodes only after it has settled on an answer about the cluster, and never for a question about one job. The stale node's view names them all. Unlike [durable-41](bug-durable-41-nodes-that-start-without-etcd.md), no node had restarted.

**Fix.** If a question about a job or the cluster has had no confirmed answer for 1.2 s, and etcd is silent, the client fetches the view of the best-informed node so far. It sends a small question to up to 16 of its present nodes and 16 of its absent ones, whose replies show how late their news is, and puts the real one to any that knows better. The next questions go to that node first.
A first try asked only the present ones. That passed the script, but not the story: a coordinator that is cut off calls the other side absent.

**Cost.** One view and up to 32 small requests for such a question, within the 2.5 s that it waited anyway. If all those have missed the news, the answer is still old, and is marked as given without a coordinator.
