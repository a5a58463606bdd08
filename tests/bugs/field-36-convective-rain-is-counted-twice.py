"""ERA5's `tp` holds its `cp`. With rain = "tp", as in the manual's example, and convective_rain = "cp", showers wash out twice.
The names, long names and standard names all say that the first is the total. Nothing warns.

docs/dispersion.md wants only "any `convective_rain` that it leaves out", and on-trust.md calls wrong input that leaves a sign a bug.
Right: 24 mm in the day, or a refusal or warning. WRF's RAINNC, an "ACCUMULATED TOTAL GRID SCALE PRECIPITATION", must still pass.
Cause: src/job/surface_inputs.cpp checks each input's units and period, but never what it is.
"""

from emission_lib import *


def rain(mm_an_hour, long_name, kind):
    return np.full(25, mm_an_hour / 1000), {
        "units": "m",
        "long_name": long_name,
        "standard_name": f"lwe_thickness_of_{kind}precipitation_amount",
    }


data = weather(
    periods=25,
    every="1h",
    tp=rain(1.0, "Total precipitation", ""),
    cp=rain(0.75, "Convective precipitation", "convective_"),
    lsp=rain(0.25, "Large-scale precipitation", "stratiform_"),
)
control(
    near(rain_felt(data, {"periods": {"lsp": "1h", "cp": "1h"}}, rain="lsp", convective_rain="cp")[0], 24),
    "lsp and cp give 24 mm",
)
try:
    mm, _, said = rain_felt(data, {"periods": {"tp": "1h", "cp": "1h"}}, rain="tp", convective_rain="cp")
except Refused:
    verdict([])
verdict([] if near(mm, 24) or said else [f"tp and cp wash out as {mm:.1f} mm would, where 24 fell"])
