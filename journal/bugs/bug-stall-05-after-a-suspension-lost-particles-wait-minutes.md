# stall-05: after a suspension, lost particles wait for minutes

- Class: hang or crash
- State: fixed
- Test: `tests/unit/exchange/exchange_test.cpp`, `Exchange.AnEchoAcrossASuspensionDoesNotMakeLettersSeemSlow`
- Found by: an independent test (stall)

**How it showed.** After the machines were suspended, a job that lost a node stands still for minutes, `running`, while no node has particles.

This is simulator seed 955017560. It needs a cluster that has ever had over 128 addresses: here 12 nodes live, and the others
were forgotten. All nodes are suspended for eight hours (they are stopped, and a preloaded library moves their steady clocks on),
and one does not wake. The control, inline, does the same for one second.

Promises: P19, P121 (a clock may jump), P12, P15, P125 (a lost particle is released again), P230 (a forgotten node leaves the size).

**Cause.** control reads a Watch that leaves out pauses, but Exchange::on_frame times echoes by the raw clock, so `answer_time_`
becomes hours. It fades only in Exchange::patrol, which stops once no letters flow. Through relay_time() it is the quiet that
Home::chase awaits before it calls a particle lost. What is left is stillness_borne(), 120 s for each leg that lost any.

**Fix.** An echo counts for at most 10 s, and the estimate fades whether or not letters flow.

**Cost.** Above 128 nodes, if echoes really take over 10 s, a particle that is only late may be released twice.
