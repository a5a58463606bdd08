# Auditing the finished field

**Problem.** An independent test of 0.11.0 found about thirty silent misreadings of winds, each with a sign in its file. Most checks guarded only the path on which their bug had been found, and no value was ever judged. Nearly every test of such input passes on any refusal, so nothing showed when a check refused too much.

**A corpus first.** `tests/system/sound_input.py` has 46 sources and nine rewrites by CDO, NCO and xarray. 325 of those combinations keep the digest of 0.11.0. The rest are refused by 0.11.0, or by the tool.

It paid at once. The first check for `ncpdq`'s lost fill values refused seven entries. Three were sound: two have a flow that is as strong either way, so that the doubtful code is 0 m/s, and one has a mask. In four, what was missing had indeed become a wind, and they left the corpus: particles in the NEMO and POP samples ended up to 0.6 and 18 degrees off, and those in the other two never came to such a point. A comparison of medians had let them in.

**A guard.** `test_changed_signs.py` drops each attribute of twenty sources in turn, contradicts their directions, turns their grids round, and drops a row and a column. 0.11.0 misreads 14 of those changes that leave a sign, and this version none.

**The three guards on 0.11.0,** run with `TIDEWRIGHT_BIN`. 21 of their 28 cases fail there, each by a wrong answer.

| Guard | Fails on 0.11.0 | The kind of |
|---|---|---|
| `test_each_request_fails_in_turn` | 6 of 7: a late vertical wind, GRIB split by height, true longitudes, an excuse for attributes | cloud-01, 02, 03, 08 |
| `test_each_octet_of_the_header_in_turn` | Among others, octet 12 of section 1 and octet 6 of section 3 | spec-01 |
| `test_no_changed_sign_changes_the_paths` | 14 of 20: twelve with a hole, two turned round | wind-11 |

**Where checks live.**

| Place | Sees | Runs |
|---|---|---|
| `audit/audit.cpp` | The finished field, the first files and the mesh | Once, on every kind of grid |
| `audit/points.cpp` | A grid's points, in the files' order | Once |
| `audit/values.cpp`, `cf/vetting.cpp` | Each slab, as it is decoded | On nodes too |
| `cf/prose.cpp` | Free text | It only vetoes |

**Options that were dropped.**

- Judging values in the sample that sizes halos. It sees one snapshot of one member.
- Refusing a `_FillValue` that cannot be stored, by the header alone. xarray gives every float one, so every file that `ncpdq` had packed would go.
- Masking that code. True values have it too, and particles would end at random in open water.
- Taking an undeclared 1e20 for missing. It may as well be a wrong unit or a wrong scale.
- Refusing 999 m/s, or over 3 km/s on the Earth, wherever it occurs. The simulator's made-up winds count up through both, and a tenth of its seeds aborted. Such a value is a marker only if it stands out from its slab, so a field that is all too fast by a wrong unit still passes.
- Refusing every jump in a mesh. Cells that are grossly stretched were already left out, rightly.

**One way to decide.** `cf/verdict.hpp` hears the job's key, evidence, and hints that can only contradict. It weighs calendars, the end at which level 1 lies, the directions of z and of w, and whether winds lie along the grid. The corpus kept its digests.

**Not done.** Valid times, the roles of dimensions, the kind of levels and the choice of the wind have their own code. A listed phrase in a description may still decide the direction of w or z, as in 0.11.0, so not every source yet submits a claim.
