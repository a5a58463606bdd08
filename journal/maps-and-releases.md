# A map's zero is clean air, and a release has its mean time

Five studies by a new user found the transport right, and the input before it and the maps after it wrong in plain use.
`tests/system/test_honest_maps.py` holds every case below. The change adds 673 lines of source and removes 119, since most of it was missing and not wrong.

## Releases (study-01)

Particle n left at the start of the nth slice of its period, rounded up to a step. With one particle to a row, a day's mean burden was twice the true one.

| Option | Each row's mean time | An inventory's burden by the hour |
|---|---|---|
| Random times | Wrong by up to half the period | Noisy |
| The slices' middles | Right | With one particle to a row, nothing before noon and all after |
| Middles, but large inventories take turns (chosen; see the test below) | Right, except for an inventory's rows of one particle | Within 0.3% of the day's mass, for 600 unequal rows |

One particle cannot both leave at noon and stand for the morning. So 100 or more releases with a mass, one period and one count are an inventory:
each takes a share of a slice by its mass, which makes the total's mean time exact. The second half of a row mirrors the first, so any row of two or more keeps its own mean.
Receptors have no mass, and never take turns.

Times go to the nearest step. Rounding halves to even looked enough, but with as many particles as steps every time is a tie, and they would leave in pairs. Ties go towards the period's middle.
A single time still waits for the next step. `particles.release` follows the same rule. Stored jobs are never traced by another version, so their results stand.

## Lost particles (study-03)

An export now reads the endings, but no values, and only if some particle ended early. So it works for stored jobs, and tracing costs no more.

- A warning alone is gone once the file is passed on. Refusing would refuse every ocean job with a coast.
- NaN in whole bins would discard a map for one particle in a million. NaN beyond some share of losses is a guess.
- Chosen: counted cells keep their values, as lower bounds, and empty ones are NaN. xarray's sums are unchanged.

A particle that has left the field is truly gone from it, so only cells beyond the field are unknown, and only then is there a warning.
A job that went on turned `missing_data` into `stopped`, which hid the loss again. It now keeps that ending.
A particle with a gap in its temperature had no height, and dropped out of the sums while it went on. That fails the job, as it did for layers of pressure.
Grids of records still pass over a record whose height is NaN.

## Grids out of reach, and walls (study-04, study-06)

A grid outside the field's area or levels is refused. Grids have no period of their own. A single level stands for any z, and a recorded variable may be anything, so there the export warns if the grid stayed empty.

What lands under `"leave"` lies beyond the wall, and what is held lies on an edge that its cell excluded. An outer layer that reaches the wall now has its edge moved outwards, once, so the inner loop is the same.
That fails for layers of pressure over a ground, since there is air beyond 1000 hPa. There the particles that have left are put on their wall first; grids of records cannot do that.
A particle that leaves by a side has landed nowhere, and is among the losses.

## The rest

- **study-10.** `has` was false for any NaN, since releases use NaN for what they do not give. That now holds only for a release's particles. `"atmosphere"` refuses a NaN.
  A seed file's `mass` was ignored without `particles.values`, and so was a Python column with one blank. Both also gave 1 kg.
- **A half-life.** Unweighted sums cannot give a decayed footprint, and `submit` does not know what will be exported. So the export refuses. A decay written into a physics' own code is not seen.
- **user-04b.** A cell is a date if it is made only of a date's words and numbers, in any order, whatever its heading.
- **field-27.** A table of releases may have remarks, and columns of plain words beside `name`. Any other might be a misspelt height or time.

## An independent test

It tried ordered and mixed inventories, losses with classes and on meshes, grids of records, seeds' other columns, jobs stored by 0.13.0, and the simulator.

| Found | Now |
|---|---|
| On a curvilinear grid, `export --grid` aborted once a particle had left, and `--from-records` always. Both asked for the mesh's extent, and a stored job has no points. | Neither needs the points. |
| A mesh's map showed zeros in the corners of its box, and any map in a cell astride the field's edge, where particles had gone. | A cell that overhangs is unknown. On a mesh any may, so all empty ones are, in `reference` too. |
| Rows of one particle lost their mean time. A source with a third of the mass left at 04:00. In a table 144 cells wide, one meridian left at 00:30 and another at 23:30. | They leave at the middle. So hourly maps need two or more to a row; with an odd count, one slice leaves at once. |
| Grids of records passed over a NaN height. | Refused, unless that record ends the particle as a loss, or is outside the grid, or weighs nothing. |
| They missed what landed just beyond layers of z over uneven walls. | Records do not have the wall. A weighted grid is refused if a particle crossed its outer edge as it left. |
| On a cluster, a half-life's refusal came after the tracing. | `submit` warns. It cannot refuse, since the sums may be all that is wanted. |
| `.mean()` skips NaN, which tripled a map's mean after losses. | The warning names `.fillna(0)`. |

The changed tests are as strict as before. `meaning_test.cpp` no longer has a backward period, which `test_honest_maps.py` covers.
The hourly burden is now tested with two and four particles to a row, and each row's mean time with one, two and three.

Still open: the `half_life_days` of a physics that Python has compiled is not seen (an expected failure in the tests).

A second test, of ten minutes shared with winds and units, mended two more:

- Under `"leave"`, layers past the levels stayed zero after a particle had left. They are unknown, unless they are under a ground. An ending does not say by which wall, so any departure counts.
  A stored job does not have the ground either, so by height the upper half of the field was unknown. Over a mountain higher than that, lower layers were still falsely zero.
  The half was a guess, and bounds have replaced it: no ground is under 300 hPa or over 1,100, and no column is colder than 180 K. So under a top of 100 hPa, zeros stand up to 5.8 km, and under 1 hPa up to 30 km.
  Where each point has its own height, or the layers are of a recorded variable, nothing bounds the walls, and every empty cell is unknown, as on a mesh. Refusing such grids would have refused the many jobs in which nothing leaves.
- A `height` that a physics itself recorded as NaN dropped out of its job's grid. That fails the job, unless the ground has a gap there.

A third test, of some 80 small jobs and 659 random maps held against their tracks, mended nothing. It saw that seeds which `outside = "drop"` leaves out were not among a map's losses, so its cells beyond the field stayed zero.

## Odd counts

With an odd count, the middle particle of every row left at noon. We had called that the price of each row's own mean time, and asked for even counts. That was wrong for all but one particle.

Each slice must be covered evenly by the rows, and each row's places within its slices must average a half. Two slices do that by mirroring. Three can too:
with a phase p, take p, then p + 1/2 wrapped into the slice, and what is left of 3/2. The last runs twice through its slice, so it is even as well. Any odd count is such a three and some pairs.
The three do not round symmetrically, so the middle one makes up for the other two, and the mean is exact in whole steps.

The worst hour's burden, as a share of the day's mass, for 600 unequal rows:

| Particles to a row | Before | Now |
|---|---|---|
| 1 | 48% | 48% |
| 3 | 15% | under 0.3% |
| 5 | 8% | under 0.3% |

One particle has no freedom. Its time is its row's mean time, so it leaves at noon, and the hour before has none of the 11.5/24 = 48% that it should.
Taking turns would move each row's mean by up to twelve hours, which the first independent test refused. So that is the error of a single particle, and the manual says so.
Results change only for 100 or more releases with a mass, one period and an odd count above 1.

## Seeds that begin outside

They have no track, so the job itself keeps their number by member, their first release, and whether one lay past the levels (`Seeding::outsiders`).
From that release on they count as particles that have left. One above the top makes the layers there unknown even if the top reflects; one under the ground does not.
A job that goes on counts those that it drops, and those that had left the earlier job, since both only "stop" in it.

A count for each step would let `NAME_left_domain` include them, but could add megabytes to the job. Only the first release decides which cells are unknown, so the export gives just their total.
Still open: a job that goes on does not know of seeds that its predecessor dropped, and jobs stored by 0.14.0 have no such note.
