# Who holds the others back?

**The question for 102 machines.** Threads idle for a third of `member` at the bound on their lead. Do they idle less if every crowd goes where the cut counted it,
if evenly filled tiles are dealt in runs, and if a few stragglers hold nobody? One machine cannot tell, since it lends idle nodes' cores to busy ones.

**The second question.** Do nodes that wait at the lead gain by taking crowds from the laggard, and does the job gain if starved machines step and read nothing?

**The third question.** Is it better if a cut leaves most crowds where they are, if smaller groups stay with their crowd, and if starved machines get fewer homes?
