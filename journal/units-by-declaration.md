# Units are compared by their declarations

**The problem.** Up to 0.13.0, `submit` ran a physics to learn the units in which it took a value up. It doubled a release's mass, searched the State's bytes for numbers that had doubled too, and followed a particle for 256 steps.
Eight fixes in a row each moved the error: client-13, sixth-05, sixth-06, intake-04, left-04, tenth-04, fourteenth-05 and filer-02. The last two that stayed open show why. A seed that keeps 2% of the kilograms by mistake, and one that rightly keeps 0.002% of the grams, compile to the same library.

Spellings had the same history. Any two units with "deg" passed unless a factor was known (nineteenth-03, filer-04), and `1` counted as no statement (final-01).

## The rule

A value with units must come in those that the physics takes up. `particles.units` says which, or else the keyword does, or else the column of that name. One function, `are_same_units`, compares two declarations.

| Option | Verdict |
|---|---|
| Convert the value | No. A physics that converts in `seed` today would do so twice, in silence. |
| Demand `particles.units` of every C++ physics | No. The usual one records the kilograms that it takes, and a line that everybody pastes says nothing. |
| Ask whether the first particle's seed read the value, and compare only then | No. It is a trial again: particle 0 may be the one that does not. A C++ seed that takes `start` is held to read everything. |
| Teach the wind's table of units mass and temperature | No. There `kt` is a knot and case is folded, so `Mg` would be `mg`. Values have a table of their own, and share the library and its lock. |
| Load UDUNITS' own XML | No. Each machine would need it in a known place, and there `ppm`, `rad` and `psu` are all plain numbers. |

Two things go beyond UDUNITS. It cancels `kg/kg` and `mol/mol` to the same 1, though for CO2 they differ by half. So two fractions that name their numerators must name the same kind. And `psu` passes for `1` and `1e-3`, as does an array with a salinity's standard name.

## The one trial that stays

The plan was to delete every probe. With that done, a wrong answer came back that 0.13.0 refuses. A physics holds kilograms, records `1000 * kg` as `g`, and goes on from its own result. Both declarations say `g`, and its seed reads them as kilograms, so the mass grows a thousandfold at each leg. The same happens with no units at all.

So going on still checks that the first record repeats the earlier job's last. That compares two numbers, and infers no unit. It can only refuse, and `particles.units` turns it off.

## What it costs

A physics that converts in `seed`, or has a mass of its own in grams beside a release, needs one line. The refusal prints it. Spellings such as `kg CO2` for `kg`, or `degrees (west negative)`, are refused until the attribute or that line is set.

The scripts of intake-04, filer-02, final-01, nineteenth-02, fourteenth-05, sixth-05 and tenth-04 had such a physics as their sound control, and now give no verdict. `system/test_starting_units.py` has their cases, refused without the line and right with it.

`released_mass.cpp`, `unit_spellings.cpp`, `Probe::peak` and the copy of `mass` in plain Python's State are gone.

## An independent test

About twenty minutes, shared with keywords and States. Some 280 spellings on axes, keywords and frames were compared with 0.13.0. The printed remedies were pasted, for seeds, releases, `from` and both, in job files, `tw.trace` and `submit`.

| Found | Now |
|---|---|
| A column of zeros lost its units, so seeds of 0 degC passed for 0 K. That was the last comparison of values. | Only a coordinate's zeros are exempt. |
| A wind whose axis is in `M`, `MB` or `KM` refused seeds in `m`, `hPa` or `km`. | An axis also takes what the wind's own table equates. |
| `°E`, `Degrees East`, `degreesC`, `count`, `PSS-78`, ECMWF's `(0 - 1)` and pint's `delta_degree_Celsius` were newly refused. So were empty units, as before. | Taken |
| The refusal for `"atmosphere"` advised a key that it then refuses. | It does not. |
| "As when its seed converts it" invited a seed that converts from kilograms to declare grams. | It names the units that are converted from. |

A physics that converts in `seed` cannot take both a release's kilograms and its own earlier grams, and the two refusals advise opposite keys. Converting the earlier result works.
`ppmv` passed for `mg/kg`, as in UDUNITS. A second test, of ten minutes shared with maps and winds, made `ppmv` and `ppbv` differ from fractions of mass.

The changed tests are as strict as the rule allows, and all of `test_starting_units.py` fails on 0.13.0. Its table would fail there by the remedy's words alone.

A third test, of twenty minutes shared with outputs and keywords, tried some 150 spellings, and going on from NetCDF, Zarr and Datasets.

| Found | Now |
|---|---|
| `1e-6 kg/kg` passed for `umol/mol`, and `kg·kg⁻¹` for `mol/mol`, though 0.13.0 refused both. `m³/m³` was newly refused for `m3 m-3`. | The numerator is read past a factor and with its power, so `m/m` now differs from `m3/m3`. |
| Of two steps that declared one keyword in `g` and `kg`, the later won, as in 0.13.0. | Refused, unless the physics that joins them gives the units. Python compares only their text. |

## A physics that is called

Up to 0.14.0, a physics that a step called as a function took the caller's keywords, and its own units were ignored. One in grams ran on the caller's kilograms.
The compiler now notes each such call, and `Physics.calling` compares the texts, as for steps in a list. A caller that declares nothing takes the units of those it calls, so seeds are held against them, and records carry them.

In a list, the physics that joins the steps may overrule their units. A caller's own units do not, since it declares them for its own arithmetic, perhaps without knowing the other's. `tw.physics(called, mass=(0, "kg"))` overrules them.
Plain Python learns the calls from the compiler. If the physics cannot be compiled at all, it compares at the first call, which is too late for the seeds of a caller that declares nothing.
