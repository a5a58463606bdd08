# No node waits for one late node

**The question,** written before the first cluster. On real machines, what do idle threads wait for, second by second, and which of the review's changes shorten that?
One machine cannot tell, since it lends an idle node's core to a busy one. Thirteen machines of 8 cores are the fewest that give `eighth` the target's load.

**The second question,** written before the second cluster. On thirteen machines threads were busy for 98% of the time, so they show no waiting to cure. What do they wait for on 102, and why does a node there use twice the processor time for the same steps?
And on 64 of those machines, with 16 nodes each: what are the last particles of forty members waiting for?

**The third question,** written before the third cluster. On thirteen machines, of which two at a time lose 60% of their processors to `bench/member/thief.cpp`, what does each of the changes gain by itself?

**The last questions,** written before the last cluster. On 102 machines, do the second reader and earlier moves of tiles gain anything? How do thirty days compare with 0.16.0's, three times in turn, and where does the time go now?
On 1,027 nodes, is the tail gone once the coordinator is spared, and do ten jobs of four members take about as long as one of forty?
On thirteen machines, how does `eighth` compare with 0.16.0, with and without the thief?
The even job was slower there. Which change, if any, makes it so?
