# leads-11: a coordinator on a very slow link refuses a seed file

- Class: other promise
- State: fixed in part
- Test: `tests/bugs/leads-11-a-coordinator-on-a-slow-link-refuses-seeds.py`
- Found by: a trial of [the leads of 0.11.0](../leads-of-0.11.0.md)

**How it showed.** Only the coordinator's link was held to 1 Mbit/s. `submit` of 100,000 seeds exited 1 after a minute, and called the other three nodes' disks too slow (P13, P19). Nothing was lost. With three members of etcd it shows in half of the runs or fewer, since another node mostly takes the lead, and it did not in three at 0.5 Mbit/s. So the script gives the coordinator's node the only member. `submit` then fails after 20 s, and says that the others do not answer.

A slow link to another node of etcd is [books-02](bug-books-02-submit-returns-before-etcds-nodes-have-the-seeds.md).

**Cause.** By reading: all seeds pass through the coordinator, and `Courier::tick` gives a delivery about 3 s. A piece of 512 KiB needs over 4. The time allowed grows only with deliveries that end within it.

**Fix.** When no delivery ends in time, the time allowed now grows all the same. The script passed in its one run since, and no steady test holds that.
