"""ERA5's cloud base `cbh` is missing wherever the sky is clear. Under cloud_base = "cbh", a particle that meets rain
in a cell with one clear corner ends as missing_data: so at the edge of every shower. Its mass is neither deposited nor carried on,
and its member's empty cells and samples become NaN. `submit` takes the job, and the manual gives no warning or remedy.

docs/dispersion.md lets `cloud_base` name a variable. Here `rainout` equals `washout`, so the cloud's base cannot matter.
Right: the particle reaches the end, having felt 24 mm. A refusal that says what to fill in would do.
"""

from emission_lib import *


def felt(base):
    data = weather(
        periods=25,
        every="1h",
        tp=(np.full(25, 1e-3), {"units": "m"}),
        cbh=(base, {"units": "m", "long_name": "Cloud base height"}),
    )
    return rain_felt(data, {"periods": {"tp": "1h"}}, rain="tp", cloud_base="cbh", rainout=WASHOUT)


base = np.full((25, 21, 21), 1000.0)
mm, status, _ = felt(base)
control(near(mm, 24) and status == 1, "under a closed sky, the particle feels 24 mm")
base[6, 11, 6] = np.nan  # one corner of the particle's cell, at one hour
try:
    mm, status, _ = felt(base)
except Refused:
    verdict([])
verdict(
    []
    if near(mm, 24) and status == 1
    else [f"beside one clear point, it ends with status {status}, after {mm:.1f} of 24 mm"]
)
