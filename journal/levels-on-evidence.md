# Levels on evidence, and levels that variables share

## The problem

Five wrong answers had one cause: levels were accepted unless something on a list spoke against them.

| Input | 0.8.0 |
|---|---|
| A spare dimension in years, spelt `a` (files-68) | Traced as z, since it was left over |
| Numbered model levels from the ground, or inverted by CDO (science-43) | Given the other end's coefficients |
| Coefficients called `acoef` and `bcoef` | Nominal pressures traced as true ones |
| The same in a store that cannot be listed (clients-24) | Likewise |
| ICON's level numbers, with `[field.units] height = "m"` | Traced as 1 to 3 m, upside down |

## What was chosen

**z needs evidence.** The list of words for units of time is gone. x and y still go by CF's order if nothing marks them, because the columns and rows of
most curvilinear grids have no attributes at all. Two names that differ only in an x and a y overrule that order.

**Level 1 needs a coefficient along the levels, a known producer or `level_one`.** The order of a table, `positive` and the history can only contradict those.
Nothing counts inversions any more, and the advice to edit files is replaced by the key. A producer never turns a table, since a file that its user has renumbered
keeps its producer's name. Evidence in one variable's file serves others on the same levels: ERA5's own `u` vouches for an omega that was diagnosed from it.

**An array along unmarked levels must be explained,** by a standard name, by being their bounds or a length, or by values that no share can have.
Beside pressures, a pressure or a bare number is not explained. Refusing every array would have cost POP's `dz` and the mean profiles of large-eddy simulations.
The first version took a C-grid's `u` for an array along the levels of `v`, since it has neither of its horizontal dimensions. Arrays with several long dimensions are now fields.

**A store that cannot be listed needs a standard name or the key, even with consolidated metadata.** Trusting that metadata would spare one line for public archives
with no index pages. But it may be stale, and asking for the usual names leaves the unusual ones.

**The words for model levels stay.** GFDL's `pfull`, saved without `bk`, differs from pressure levels only by "ref full pressure level". A list of harmless descriptions
would have to hold "Vertical T levels", "tcell zstar depth" and every language. The words only ever refuse, and the list did not grow.

**The direction of z was a guess too:** any length without the word "depth" was upward. It decides an answer only with a third wind, so only such jobs need `z_positive`.

## Shared levels

| Option | Verdict |
|---|---|
| Keep all of u's levels, with omega 0 or missing above its own | Invents a wind, or ends particles inside the field |
| Cut the field to what every variable has | Recording humidity would lower NCEP's lid from 100 to 300 hPa, and change trajectories |
| Cut it to what the winds share; a scalar with fewer needs `shared_levels` | Chosen |

One set must lie among the other, since the faces and centres of layers may meet by chance. u and v must agree, since there a missing level is a lost file.

A layout lists the places of the field's levels in the file. The reader asks for one box a level, and gives the slab a stride along z to match, so nothing is copied,
and slabs, bricks and kernels know nothing of it. Reading the covering range instead would have needed scratch for every level that is skipped.
The list is part of a slab's identity on disk. It is empty if the levels are the file's first, as in GFS and NCEP, and such jobs are stored and read as before.
With a list, slabs may straddle chunks of several levels, which are then decoded twice. That was not measured.

## Checks

Of 76 jobs on real files from public test collections, 49 kept the bits of 0.8.0 and 27 are refused by both; none was newly refused.
A real GFS forecast, with omega on 21 of 26 levels, gives the digest that 0.8.0 gives on a copy cut to those levels.
ERA5 from the CDS names no centre, and was at first refused; the path of ECMWF's converter in its `history` now marks it.

## The cases that ask for a key, in 0.11.0

Each refusal says what to add, so the manual does not list them. These need `levels = "as labelled"`:

- levels that are only numbered, even if `[field.units]` gives them units;
- levels whose attributes call them hybrid, sigma or nominal, or that have `hybm` or the like along them;
- levels with no standard name, if an array along them may be a coefficient, or if their Zarr store cannot be listed.

Numbered levels take their coefficients from a table, so it must be known where level 1 is. A `b` or `sigma` along the levels shows that, and so does a known producer.
`level_one` is needed if neither does, if the order of a table or `positive = "up"` contradicts them, if a table's rows are numbered backward, or if the `history` has `cdo invertlev`.

A job is refused if a sample at its start has no pressure between 100 and 2000 hPa, unless its `radius` is another planet's.
