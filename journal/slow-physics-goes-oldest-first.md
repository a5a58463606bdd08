# With slow physics, the oldest particles go first

*Since then every node works strictly oldest window first, and the special case below is gone: see [replicas-by-backlog.md](replicas-by-backlog.md).*

The end-to-end tests need a job that stores its first leg and then crawls. Its physics sleeps for 100 µs a step after
a given time. We expected that leg within a second. It came after about a minute, on three nodes.

Our first guess was that the slow part began inside a window, where legs have no order. Moving it to a snapshot did not help.

The scheduler scores a queue by its length, and divides by four for each later window. That fills batches. But a slow visit
runs out of time, and its particles return to the same long queue. The last few particles of the first leg sat in short queues,
and never won. So a user with costly physics would have seen nothing stored for a long time.

A full batch saves some tens of nanoseconds a step, which is nothing to such physics. So after a task that took over 20 µs a step,
the next takes the oldest queues, whatever their length. The first leg was then stored at the first look, after 1.1 s.
The machine was shared. We also thought of raising a queue's score as it waits, but that would change the order for
fast jobs too, and we did not measure it.
