# gauge-06: a taller wind forgets what left the earlier one by its top

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_unknown_air.py`, `test_a_taller_wind_knows_what_left_the_earlier_one_by_its_top`
- Found by: an independent test

**How it showed.** One of two particles left a wind by its top at 500 hPa. The job that went on had levels up to 200 hPa. Its column was half the true value, with no warning (P66).
If it goes on in the first wind, the column is NaN, as docs/samples.md says.
0.16.0 has it too, and in the same wind as well.

**Cause.** `note_outsider` (src/job/outsiders.cpp) asks whether the particle is past the later job's levels. It is not, so it is only `may_be_within`. `SampleExport::read_member` then marks only empty rows, and warns only if it marked one.

**Fix.** The handover holds the range of z that is clear of the earlier field's open walls, and each departure is held against it. A sample warns whenever an outsider may be within the field.
