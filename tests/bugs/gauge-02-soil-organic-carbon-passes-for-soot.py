"""Respiration whose standard_name says "expressed_as_carbon" is released as the gas, 0.27 of its mass, if its long_name has "organic carbon".

With the right key, molar_mass = 44.01, it is refused, and the first advice is to remove that key. The control has another long_name.
Promise: P487. 0.16.0 is right in both cases.
Cause: `is_soot` in hear_basis, src/job/flux/meaning.cpp, lets free text silence a declaration.
"""

from gauge_lib import *

RIGHT = 1e-9 * AREA * DAY * 44.01 / 12.011
NAME = "surface_upward_mass_flux_of_carbon_dioxide_expressed_as_carbon_due_to_heterotrophic_respiration"


def respiration(long_name):
    return flux_map(1e-9, {"units": "kg m-2 s-1", "standard_name": NAME, "long_name": long_name})


soil = respiration("Heterotrophic respiration of soil organic carbon")
judge(
    {"another long_name": releases(RIGHT, respiration("Heterotrophic respiration"), molar_mass=44.01)},
    doubtful={"with no key": releases(RIGHT, soil)},
    sound={"with molar_mass": releases(RIGHT, soil, molar_mass=44.01)},
)
