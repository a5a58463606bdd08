"""Soundings without kernels have a column `xco2`. The job is refused, and told to "say that they are columns with sigma = [0, 1]".
With just that it is refused again: "it has 0 columns such as kernel_0 and kernel_1 ... give one level for each".
Neither message names what works, which is `kernel = [1, 1]` as well.

docs/samples.md says "then give `sigma` or `pressure`", and of `kernel`, "The default is 1".
Right: mass x g / (the ground's pressure x the circle's area).
Cause: check_kernel_columns in src/job/samples/sample_table.cpp wants a column for each level whenever the job has no `kernel`.
"""

from emission_lib import *

TABLE = "lon,lat,time,xco2\n5,0,2020-01-01 03:00,411.2\n"
RIGHT = 1e9 * G / 1e5 / (np.pi * 5e4**2)
control(
    near(float(sampled(TABLE, sigma=[0, 1], kernel=[1, 1])[0].mixing_ratio[0, 0]), RIGHT),
    "with kernel = [1, 1], the column is right",
)
try:
    value = float(sampled(TABLE, sigma=[0, 1])[0].mixing_ratio[0, 0])
except Refused as refusal:
    verdict([f"with sigma = [0, 1]: {refusal}"])
verdict([] if near(value, RIGHT) else [f"the column is {value / RIGHT:.3f} times the true one"])
