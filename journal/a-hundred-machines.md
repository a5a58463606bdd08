# What a hundred machines wait for

**The problem.** On 102 machines of 8 cores, `member` took 26 s and its even day 13.2 s, while threads stepped for 36% and 18% of the time.
The same load on 13 machines took 19.3 and 6.4 s. One machine does not show this, since it lends idle nodes' cores to busy ones.

## The questions, one for each cluster

1. **What do idle threads wait for, second by second, and on which nodes?**
2. **With less work on the event loop, which tiles, lead, requests and allocator are best there?** Hops, halos and waits are nearly free on one machine.
3. **Does it help to weigh nodes by what they can spare, to spread halos over more links, or to keep threads on their cores? And is the tail the disk's?**
4. **What do a pause, a lost machine and thirty days cost now? Do larger tiles suit a plume too?**
5. **What are the figures of 3f83ca9, with no counters, beside 0.8.0, and with a zone lost?**
