# Other users' folders, and a key that only reads

**Folders.** An independent review made `/tmp/tw` first, with its own keys. The victim's `up` adopted them, and ran the stranger's job.
Now the folder, what `up` reads or writes in it, and each link on the way are checked, before and after it is made.

For the folders above, ssh's rule was the obvious one: refuse unless all belong to the user or root. That refuses a project's shared space and most containers' volumes,
which is where clusters are run. Holding the folder by a descriptor would close the race instead, but etcd takes paths. So they draw a warning, and a swapped folder is
refused at the next start. A swap under a running cluster is not defended against.

The first rule refused a newly mounted tmpfs as a data folder, and the test of a full disk failed. That is how people give a node a disk, so a sticky data folder is
now accepted, and each file in it is checked instead.

**Readers.** Three ways to give someone results without the right to run code:

| Option | Why not |
|---|---|
| Certificates with a role | Every connection would pay for signatures, and a small read is mostly its handshake |
| A reader's role in etcd, too | etcd's accounts are state to create and to keep, and the nodes already answer everything that a reader asks |
| **A second pre-shared key, derived from the first** | One key for all readers, which cannot be withdrawn |

A reader's frames go to a separate entry of each receiver, which drops them unless it has been taught otherwise. So a channel that is added later is closed to readers
without anyone's remembering it. Control looks only at the front of a request, so a reader never reaches the decoder of jobs.
