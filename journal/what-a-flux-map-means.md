# A flux map's meaning is declared, or asked for

Nine realistic maps gave the wrong species, sign, dates or size in silence (field-30 to field-33, field-38 to field-41, field-44). Each question had its own few attributes to look at, and a key replaced the header unread.
`tests/system/test_flux_meanings.py` holds the cases, and follows the advice of the refusals by parsing it.

| Option | Against |
|---|---|
| A sign for each of the nine | The tenth file |
| Always ask for `positive` and the substance | Every job of 0.16.0 breaks, and keys get pasted unread. |
| The winds' `Verdict` | There the key always wins. |
| One set of rules for every question (chosen) | Words are still a list, but a word can only refuse. |

## The rules

The variable's name and attributes, and the file's, are all heard. For the substance and for the sign:

1. Only `units`, `standard_name`, `expressed_as` and `positive` declare, and from closed sets.
2. Free text may state, or raise suspicion. Neither ever changes a number. Suspicion counts only if nothing is declared.
3. A key is refused if all that the file says is against it. If the file is at odds with itself, the key decides, or no advice could be followed.
4. A refusal offers only the keys that would be taken, spelt with the file's own units.

No key is new. `units = "kg gas m-2 s-1"` says that a mass is the gas's own, and `"kg m-2 3h-1"` that totals are each period's. A time that a key adds must be the records' own.

A file's attributes may describe other variables, so they raise no suspicion against one that calls itself an emission. Attributes on people, papers and axes are left out: `geospatial_vertical_positive` is no flux's sign, and Helsinki is no sink.

## Labels

A list of words for sinks missed "consumption", "removals" and "influx", so the rule is turned round. If nothing declares the sign, and neither the variable nor its file's title is called an emission,
every word of its labels must be in a closed set of neutral ones (src/job/flux/wording.cpp). A gap in that set costs a key, and no wrong number. Names of variables and comments are too free for that, and still meet only the list of sinks.

## Marks

A bound in kg m-2 s-1 finds -1 in those units, but not -99 in µmol. Digits find -99, but sound maps reach that too. So a customary mark counts only if no value comes within half of it,
and any other negative whole number if it is repeated and 100 times all the rest. Uptake of 0.5 kg m-2 s-1 is always refused. A byte's end or a few nines count if repeated and 10 times all the rest, or else 100 times. A mark of -1 among values near 1 passes.

## What needs a key now

The corpus of sound input has only winds, so we wrote 15 headers of fluxes from memory of their layouts. No real file was at hand.

| Headers | |
|---|---|
| 12 | Need the keys that they did, and give the same mass |
| 2, MiCASA's and CMIP5's | Need `molar_mass`, and were wrong without it. MiCASA's needs `positive` too, since its file explains both signs. |
| 1, which says "positive values are a flux to the atmosphere" | No longer needs `positive` |

No map of the examples or the other tests needs a new key. Two cases of `test_units_and_signs` pinned a key over the file, and were replaced.

## Wrong guesses

- "Emission" in ECMWF's names does not mean upward: as we recall it, the IFS counts anthropogenic emissions as negative too. Only fires are let through.
- Sorting listed files by their dates would put a January before the December that a user had listed first. That is refused, unless both are of one year and `start` puts the seam at a New Year. A file that is listed twice still repeats.
- Sixty further headers, tried by hand after the tests passed, showed that `species = "C"`, "N2O-N", "air-sea flux" and "absorbed" passed. They no longer do, and others surely will. `describe` shows the result for that reason.
