"""A table of flasks has its dates under `sampled`. They are ignored, so each flask becomes a series over the whole run.
A table of stations has N and S under `side`. They are ignored, so a station at 3 S is sampled at 3 N, and reads another plume.
A seed file with either column is refused, by its values.

docs/samples.md: "Other columns are ignored, unless they could give a time or a sign."
Right: a refusal that names the column; or one sample for each flask, and 0 at the southern station.
Cause: check_unused in src/job/samples/sample_table.cpp judges only headings.
"""

from emission_lib import *

FLASKS = "name,lon,lat,height,{}\nA,5,0,100,2020-01-01 01:00\nA,5,0,100,2020-01-01 04:00\n"
control(sampled(FLASKS.format("time"))[0].sizes["sample"] == 2, "under `time`, two flasks give two samples")
signed = sampled("name,lon,lat,height\nnorth,5,3,100\nsouth,5,-3,100\n", place=[5, 3])[0]
control(
    float(signed.mixing_ratio[0, 0]) > 0 == float(signed.mixing_ratio[0, -1]),
    "with signs, only the northern station sees the plume",
)
wrongs = []
try:
    result, said = sampled(FLASKS.format("sampled"))
    if result.sizes["sample"] != 2 and not said:
        wrongs.append(f"two dated flasks give {result.sizes['sample']} samples, at other times")
except Refused as refusal:
    print(refusal)
try:
    result, said = sampled("name,lon,lat,side,height\nnorth,5,3,N,100\nsouth,5,3,S,100\n", place=[5, 3])
    if float(result.lat[-1]) != -3 and not said:
        wrongs.append(
            f"the station at 3 S is put at {float(result.lat[-1])}, and reads {float(result.mixing_ratio[0, -1]):.3g} for 0"
        )
except Refused as refusal:
    print(refusal)
verdict(wrongs)
