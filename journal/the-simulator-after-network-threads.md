# The scale model, after network threads

**The problem.** The model put every byte on the event loop, and results cost nothing but their frames.

**The change.** Bytes now cost other cores: for network threads, for tunnels, and for sorting and sealing results, which are charged with the second copy.
The costs are from the processor times of [0.9.0 on real machines](owners-and-shedding.md), not from their elapsed times.

```
tidewright-sim scale tests/sim/scale/target.toml --set field.members=1 --set field.cells=[2400,1200,120] --nodes 102 --threads 8 \
  --particle-memory-mib 4096 --field-memory-mib 1024 --machines tests/sim/scale/machines.txt --file-mb-s 100000 --rest-us 10000 \
  --step-weight 10 --cell-weight 32 --only-along-x --particle-weight 400 --step-ns 36 --inflate-byte-ns 2.5 --tunnel-us 31 --tunnel-byte-ns 4 \
  --set time.end=0.06 --set particles.region=[[0,1],[0.14,0.86],[0.05,0.95]]     # 3 minutes, 7 GB
```

For `member`: `target-uneven.toml`, `time.end=0.3`, no region, a particle weight of 800 and 768 MiB for the field. That takes 13 GB.

| 0.9.0, one run each | Simulated, s | Measured | Error | Simulated, GB sent | Measured |
|---|---|---|---|---|---|
| `member` | 24.0 | 26.0 | −8% | 510 | 366 |
| The even day | 7.5 | 13.2 | **−43%** | 171 | 110 |

The flow is not the benchmark's, and half again too many bytes are sent, so the first row is partly luck. Simulated machines are busy for nine tenths of the even day, and real ones stepped for 18% of it.
With all three axes shrunk by 8, the even day sent 311 GB.

## On later code

Only the step's cost was changed, to the measured 38 and 31 ns, which are `--step-ns` 24 and 20 on these machines. `member` ran to `time.end=0.15`.

| | Simulated, s | Measured | Error | Simulated, GB sent | Measured |
|---|---|---|---|---|---|
| The even day | 7.0 | 7.1 to 7.7 | −6% | 149 | 96 |
| `member --hours 60` | 12.7 | 8.8 to 9.4 | **+40%** | 284 | 141 |

**So the aim of a quarter is met in two cases of four.** The next step is to trace the benchmark's own wind, and to find the extra bytes by channel.
