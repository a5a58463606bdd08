# Where the main job's time goes

**The question,** written before the run. On 240 small machines, threads stepped for a third to a half of the time. What do they wait for when a true member has its own 102 machines of 8 cores, and how far is that from the hardware's limit?
One machine cannot tell, since it lends an idle node's core to a busy one.

**The second question.** Do the changes that the first cluster suggested hold together, on other machines, for plumes and for even winds?
