# durable-31: five members do not come back if the greatest log is linked to only one other

- Class: hang or crash
- State: fixed
- Test: `tests/faults/test_harmed_members.py::test_five_in_a_row_come_back_though_the_last_alone_has_the_greatest_log`
- Found by: an independent review of the fixes to etcd's members

**How it showed.** Five members were linked only in a row, and the one at its end alone had the greatest log. After a stop of
all there was no quorum, though some way linked every two of them. Nothing is lost. Three members cannot come to this.

**Cause.** etcd copies a log only from a leader, and a leader needs direct links to a majority. The nodes pass their own
messages round a cut, but not etcd's.

**Fix.** To start on the next greatest log would lose acknowledged writes if other disks are old. So the greatest is moved.
If nothing has changed for 10 s, a member that runs, lacks that log and reaches a holder of it is stopped. Its node
fetches the holder's files from the holder's node, and writes its own member's id into the log. There is then one more
holder, a link nearer to the rest. `test_five_in_a_row_keep_a_long_log_that_only_their_ends_have` does so with a log of two files.

That took 36 s, and takes 19 s without two waits that served nothing:

- The first copy does not wait for the 10 s if those that run are no majority, and every other voter has made way since the holder
  began to answer. No election can come of that.
- A node that asked an unreachable holder for the seats did nothing else for 5 s, each time and before it asked the next. It now asks all
  at once, does not wait again for a silent one if another has answered, and begins anew if a survey shows a new holder.

durable-56 and durable-58 are this bug with one more fault.

**Why it is safe.**

- The copy is a state that Raft could have reached: the holder's entries, as if they had been sent. The member forgets its own
  vote, as one that starts blank does, and under the same conditions: all logs have been compared, and nobody has a quorum.
- It counts only if no file of the holder changed meanwhile, every record's checksum holds, and it is of the founding and ends
  at the entry that the survey saw. Until then it lies under another name, so a crash leaves no half of it.
- The member's own data is set aside as for any other copy, counts again if it is the greater, and goes only after the audit.
- Nothing is started by it. The start rule decides that, after a new survey.
- Only a holder of the cluster's full key is sent files, and only those of etcd's log and database.

**Cost.** A new message between the nodes that run etcd, in pieces of 4 MiB. It is never used with three members.
