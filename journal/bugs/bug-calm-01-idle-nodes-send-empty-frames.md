# calm-01: idle nodes send thousands of empty frames a second, for good

- Class: other promise
- State: fixed
- Test: the simulator's rule of calm, in seeds 8000000000026 and 8000000000191
- Found by: the simulator, in 3 of 200 seeds on 607aae71

**How it showed.** A minute after its last job, a cluster with a lasting fault still sent 400 to 1,600 frames a second for each node.

**Cause.** Letters waited on a link that was broken or had no credit. Each time a thread fell idle, `Exchange::hurry` flushed that link, and so sent an empty frame.

**Fix.** It flushes only a link that can take a letter. Probes of the others back off.
