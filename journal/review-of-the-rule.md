# What got past the rule of evidence

An independent review tried about 100 small Datasets, files and seed tables with closed-form answers against [the new rule](evidence-not-guesses.md).
It also read the rule's code. Gaps in series, numbered members and the printed lines held. These did not, and each now has a test.

| Input | What happened | Why | Now |
|---|---|---|---|
| POP's `WVEL` on a `z_t` that had lost its `positive` | Water that should rise from 500 m to 414 m sank to 586 m | A name beginning with z counted as evidence of heights | A bare z will do only for a bare w. Otherwise `z_positive` |
| `ds.WVEL * (ds.z_t < 5000)` | The same | xarray hands on the depths' `positive = "down"`, and that overruled the producer | CF against a producer is a conflict, and needs `w_positive` |
| WRF's `U10` along its grid, labelled `eastward_wind` | Traced unturned | The same overruling | A conflict, which needs `wind_along` |
| NEMO's, ROMS's, MOM's or CMIP's currents, regridded | Traced unturned, though the file kept signs of both steps | The table knew only two models that never write such axes, and no regridder | It has both |
| Currents on MOM6's `xh`, south of 65° N | Traced as on true axes | MOM5's habit was taken for MOM6's, whose regions may be curved | Nominal axes are in doubt anywhere |
| `wo` with `standard_name = "wo"`; `w` in "m per day"; `omega` as a `tendency_of_air_pressure` | Left out without `wind` | Any word passed for a standard name, and units that we cannot read for no speed | A vertical wind's name must be disproved |
| Forecast hours in a scalar `fhr` | Dated by the start | A step was known by its name | Any unmarked duration puts an unmarked time in doubt |
| Dimensions `east` and `north`, in that order | Transposed | They went by CF's order | They are names of x and y |
| Seeds with `year`, `month` and `day`, or with durations | All left at the start | Only single cells with dates were judged | Refused without `time` or `release` |
| Two packed files, interleaved and then masked | The second's invalid values were wind | Dates between the first file's passed for an interpolation | No interpolation exceeds the valid range |
| A Dataset's -9999 or 1e20, with no file to confirm it | Made missing, rightly or not | Values were judged by their looks | Looks may refuse, but never blank |
| A footprint that 0.8.0 stored, of an amount that starts at 0 | 1.325 times too large | The old guess was kept for old jobs | They need `--weight-is` too, and the guess is deleted |

**The pattern.** Most were a conflict settled in silence, or the absence of a known bad sign taken for evidence. Neither is allowed by the rule.

## Left as it is

- **Going on probes one particle.** A change of units is a * x + b, which leaves at most one value as it was, and the greatest is probed.
- **A keyword `depth` that is only set or only read** is an ordinary keyword, such as a depth to park at. Nothing advises declaring one any more.
- **A consolidated Zarr store with no index page** needs `levels` if they are unmarked, since its list may be stale.
- **Cases 27 and 48 of the differential test** are refused, as by 0.8.0. Their Zarr stores give a valid range in whole numbers that could be of the stored values or the unpacked ones.
- **A variable with no members serves all,** even a v beside a u that has some. One that was selected and kept its number or label does not.
