# A detour must be far from both ends

*These detours were replaced by [one overlay](one-opinion-and-one-way-round.md).*

**How we knew.** We did not plan this fault. Of 125 cloud machines, three had lost their links to some of the others, and both jobs stood at 99% when
we stopped them after 60 s. We left those machines out. Then, in the run with planned faults, the cloud did not restore the links between one machine and the
twelve that we had cut off. That job was 99% done at 46 s, and two chunks short at 110 s. Every node was rightly called present.

The homes' logs showed it. The same few homes resent their legs over and over, and each leg got through only on the fourth try, when it is stepped at home.

**Two causes.**

1. A letter whose link has failed was handed to the next node of the same group, or to the next group. The first is mostly on the same machine, and the second
   was behind the same cut. So letters went back and forth until their stops ran out. Our tests had cut single links, or split the cluster in two.
2. Each leg began its count of tries, and their doubling waits, from nothing.

**The fixes.** A letter that is down to its last relay now goes to a node half way round the addressee's group, or its own, or the cluster; from there it goes direct.
That opens sockets only for letters that were about to be dropped. And a home that has had to step one leg itself does so at the first loss of the next, until a leg needs no second try.

A test cuts 8 nodes from 100 others, and sends 200 letters across. At 256 nodes 138 were lost, and at 400 nodes 115. Now none is.

**That was not enough.** An independent review then cut 3 of 16 real processes from 9 of the others. The job stored 25 to 27 of its 120 legs in 48 s; uncut, it is done in 36.
Any fixed list of relays can lie wholly behind some cut, and a sender could not know, since the relay itself answered. So each frame now carries 64 bits that
name the nodes its sender cannot reach, and a detour goes by any linked node that does not name the addressee. The same job stores 97 to 100 legs (two runs, on a busy machine).
A second test leaves just one node that reaches both sides: 33 to 64 of 78 letters were lost, and now none.

On 256 real nodes, cutting one machine from twelve others for good now takes the jet from 16 to 22 s.

**Not chosen.** Calling such a machine absent would be simplest, but it needs every node's opinion of every link, and it is hard to say which side is at fault.
