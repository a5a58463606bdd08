# A weight is declared, and a carried value is tried

Three wrong answers of 0.8.0 had one cause: a number's meaning was guessed from the number.
They are [science-48](bugs/bug-science-48-a-weight-that-starts-at-0.md), [science-49](bugs/bug-science-49-units-that-cannot-be-compared.md), and the export half of [clients-25](bugs/bug-clients-25-what-xarray-leaves-no-sign-of.md).

## A footprint's weight

A factor is divided by the number of particles, and an amount by what was released. 0.8.0 told them apart by the weight's name and first record, with four exceptions.
An amount that started at 0 passed for a switch, and was 5 or 6 times too large in the two cases tried. A factor that started at 0.993 was refused.

| Option | Outcome |
|---|---|
| More signs, such as the greatest record | Cannot work: a factor of 5 and an amount of 5 have the same records. |
| The column's units decide | Most columns have none. They now serve only to refuse a declaration that conflicts with them. |
| Require the key of every weighted grid, at submission | Refuses jobs that want only sums or concentrations, where it means nothing. |
| Divide an amount by the sum of first records | Would serve seed files with masses, but not an amount that starts at 0, and needs a divisor for each member. Not built; those stay refused. |
| **`weight_is`, required when a footprint is asked for** | Chosen. `run` and `reference` refuse before they trace. A submitted job learns of it only at export, so `--weight-is` spares tracing it again. |

A factor's export no longer reads the trajectories. An amount's first records are still checked, since they can contradict the declaration.

At first a job that 0.8.0 had stored kept the old rule, so its amount that starts at 0 was still off. Now its weight is unstated like any other: the job opens, its sums export, and a footprint needs `--weight-is`.

## Values that go on

A C++ `seed` gets bare numbers, and the entry of science-49 concluded that nothing could be compared. That was wrong: seeding a particle and recording it at once shows whether `seed` undoes `record`.
The failing physics turns 2,000 into 2,000,000, and the corrected one keeps 2,000.

- The round trip alone is not enough. A physics in kg passes it with another's grams. It shows only that values are taken up as *this* physics records them, so those units are then compared with the export's.
- Particle 0 is not enough, since 0 survives any factor. Each value is tried on the row where it is greatest.
- Only values that `seed` asks for are tried; a recorded height or temperature need not come back. So `StartingValues` notes what was asked.
- 0.8.0 ignored units that equalled those of the field's variable of that name, since an export may have borrowed them. That let kelvins go on as degrees Celsius. They are now ignored only in the same physics' own result, and the round trip must still pass.
  The first try failed on that result, because attributes are read trimmed and the source was not.
- One old test recorded `p.temp + 1` and expected to go on. That is this very bug, a degree for each job. It now adds the 1 in its step.

A value without units goes on if it comes back unchanged. Its export equals that of a sound job, and to refuse it would refuse every keyword without units.

## Lost chunks

xarray leaves out chunks that are all NaN, so a copy's missing chunk proves nothing by itself. The export now lists the variables that had no NaN. That costs one comparison for each value as a band is filled, and parallel writers send it with their digests.
It is a global attribute, since arithmetic may drop a variable's own. Only a physics that takes up the variable is refused, so masking another does no harm.

Of 8 copies that had lost a chunk (a float or an integer, Zarr 2 or 3, with or without the encoding), 7 are refused. The eighth is an integer in Zarr 3, whose absent chunks are zeros.
A job of one release has `source` 0 throughout and leaves the same store, so that is taken on trust, like a variable that had some NaN.

## Left out of the manual

Before each node had a part of the sums, a grid made the even fleet job 63% slower on 102 machines (11.0 and 11.4 s against 17.0 and 19.6, with 16% more bytes), and two fifths of it 44% slower on 40 (8.9 and 9.4 s against 11.7 and 14.7, with 8% more).
