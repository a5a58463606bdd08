# Particles are drawn from a flux map at submission

A new user could not give an inventory at all. As a table it had 886,080 rows, against a limit of 200,000, and no row could be negative. They sampled it by hand into a seed table.
`tests/system/test_flux_maps.py` holds the cases below.

## Where the drawing is done

| Option | For | Against |
|---|---|---|
| A release for each cell and hour | No new code | 4.8 billion of them at 0.1°, for a month |
| Each home reads the map when it seeds | No rows to store | The map must be pinned, reach every node, and be read again after each loss. A home needs the totals of the whole. |
| The client draws, and stores seeds (chosen) | Nodes see nothing new, so faults, recounts and `reference` need nothing | The client reads all of it, and holds 24 bytes a particle |

Rows give x, y, the step and the mass. The node still finds the height, since the ground differs between members.

## How

The first pass adds up each row of each record, for each sign. The second reads only the rows that get a particle. One pass would do if a weight were doubled and the sample thinned as the total grew,
but that is serial, and its result depends on the order of the chunks. We did not build it.

- **Signs are drawn apart.** With one stream, the net mass is right only on average, and a biosphere's net is a small difference. Two streams of equal particles make both totals exact.
- **Time comes first.** Particle n stands for the nth slice of the mass in order of time, and leaves at that slice's mean. The slice's middle would put a lone particle at the median, against the rule that a release has its mean time.
  The price is that a slice which spans a pause may leave within it.
- **Places are stratified, and not systematic.** Even spacing along the rows draws stripes on a smooth map. Strata are dealt to times by a golden stride, or the south would emit early in each period, and the north late.
- **The order is the globe's, and not the file's:** south to north, and east from the region's edge. So twenty-one layouts of one map give the same particles to the bit, which is a far sharper test than equal totals.
  For that, even axes get their exact edges back from floats, to whole seconds of arc. Blocks then need whole rows, and hold whole chunks up to 192 MiB.

## What is not guessed

Times without bounds need `dated`. We thought of taking 00:30 or the 15th as a middle. But daily sums from noon exist, CESM dates a month by the first of the next, and a wrong guess shifts a month by half in silence.
CF's default, that such values are instants, has the same fault. Carbon and moles need `molar_mass`, since the gas is named only in prose. `ton` is refused.
Prose never settles a sign, but "uptake" asks for the key. GRIB is refused, since ECMWF's fluxes count downward and no message says so.
A file's own cell areas are not used. An ellipsoid's differ from the sphere's by up to 0.5%.

## Cost

A month at 0.1°, hourly: 31 deflated files of 6 GB in all, with 4.8 billion values, and a million particles. On three cores of a busy machine it took 49 s and 424 MiB, tracing included. The mass was off by 6e-15.
Inflating and unpacking take three fifths of that.

Our one wrong answer in testing came from C++'s order of arguments: the units' time was read before the files were opened, so every flux was per second.

## Heights in seed tables

A column `height` places a seed only if the table has nothing for z, which was refused before. An export has both, so there z still decides. `columns.height` overrules that.

## Files as they come

We wrote files from memory in the layouts of EDGAR 6 and 8, CAMS, GFAS, CarbonTracker, GFED, ODIAC and a packed CMIP variable without leap days. No real one was at hand.
Each gave its integral to 3e-13, in 0.1 to 0.5 s from Python with 5,000 particles, or first named the key that it lacked. GFED 4 keeps its maps in HDF5 groups, which are not read.
Thinking over `coarsen` found one trap: it averages the bounds too, which leaves narrow cells with gaps between them. That is refused.
