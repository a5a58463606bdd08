# core-31: a holder that has lost its chunks is a witness that the job is not done

- Class: wrong answer
- State: fixed
- Test: `tests/sim/stories/reading_test.cpp`, `Reading.AHolderThatHasLostItsChunksDoesNotShowThatAJobIsUnfinished`
- Found by: a developer, following a lead from reading the client

**How it showed.** The coordinator recorded a job as done and died, and etcd went down. The other holder, which had not heard of the end, lost its chunk files. A reader was told for certain that the job was not done, so `read` would exit 0 with prefixes.

**Cause.** All nodes but one lacked some last leg, which was taken as proof.

**Fix.** A node that lists its own chunks also says whether its deed has the job's end. Two deeds have it before etcd does, so one of all the nodes but one will say so. Then the job may be done, and `read` exits 1.

**Cost.** One more field in `Locations`. A node that has lost the deed as well cannot know.
