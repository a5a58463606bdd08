# sim-11: a job pauses if its seeds are only on the smaller side of a lasting partition

- Class: other promise
- State: fixed
- Test: `tests/sim/stories/submission_test.cpp`, and `tests/unit/control/seed_ferry_test.cpp`
- Found by: the simulator, seeds 7000000003975, 7000000005701, 310860062 and 7000000000231

**How it showed.** Three nodes of ten confirmed a job beyond a partition. They were a majority, since five of the others were draining. Then the drain was undone, and the others took the lead for good. The job pauses, and says that no living node has its seeds. Nothing is lost.

In the second seed `submit` was killed, so nothing withdrew its job. In the third, two nodes of 125 finished the job in a turn of theirs. It is `repairing` while the others lead.

**Cause.** The larger side keeps the lead, and cannot tell seeds that are cut off from seeds that are gone. The same happens whenever a partition cuts off all their holders after `submit` has returned. The trial then usually puts the seeds back, and so hides it.

**Fix.** None yet. [Holding back `submit`](bug-stalling-seeds.md) mends only the case in which the larger side takes over within 15 s, and here it took 19. Giving the lead to the side with the seeds would idle most of a cluster for one job. A node that reaches etcd could pass its pieces on through it, but that needs a new protocol, and seeds must not fill etcd (P159).

**Fixed in 0.14.0.** A node that is cut off passes the pieces on through etcd (`SeedFerry`). The coordinator's node lists those that have had no living holder for 5 s. A holder that has gone unheard for as long replaces that list with one piece, by compare-and-swap. So etcd holds one piece at most, and its history grows by 15 MB a minute at most, until it is compacted.
We had put this off as a new protocol. Seed 7000000000231 of the usual suite then came to meet it, when other changes moved its timing by a microsecond. Excusing that seed would have weakened the trial.
A holder that reaches neither the coordinator nor etcd is as good as lost, and the job pauses as before.

**An independent test** found two more ways for the job to stay paused. Both are fixed.

- Each pulse names only some jobs' pieces, and the list was that of one pulse. So a job whose seeds were lost for good kept another's off the list, at six of eight offsets between their turns. The list now has every job that was named in the last 5 s.
- A holder that restarted while it was cut off sent nothing, since it had no view.

On real processes with cut links, five pieces crossed in 27 s, though the coordinator was killed midway.
Two flaws remain. If the coordinator dies just as the need ends, its list or one piece stays in etcd until the next crossing. And if its side cannot store a piece, that is sent again and again.
