"""GRIB 2 fields that are no wind, but a statistic of it, are chosen and traced as the wind.

They have the wind's parameter, and section 4 says what they are: an ensemble's spread, a standard deviation in time, a probability,
or an analysis's error. ecCodes calls them all "u". Here they are the later snapshot of a series whose first is the wind.

Promises: P93, P320.
Cause: src/dataset/grib/eccodes_tasks.cpp, label_of() takes ecCodes' shortName for the whole meaning, whatever the product's template says.
"""

from spec_lib import *


def case(speed, **keys):
    """The wind is 10 m/s throughout."""
    files = [
        file_of(field(BOX, name, value, forecastTime=step, **more) for name, value in (("u", u), ("v", 0)))
        for step, u, more in ((0, 10, {}), (24, speed, keys))
    ]
    return lambda: ends_at(trace(files, (10, 0)), *east_of(10, 0, 10 * DAY))


judge(
    {"the wind": case(10)},
    {
        "spread": case(1, productDefinitionTemplateNumber=2, derivedForecast=2),
        "standard deviation": case(1, productDefinitionTemplateNumber=8, typeOfStatisticalProcessing=6),
        "probability": case(1, productDefinitionTemplateNumber=5),
        "error": case(1, typeOfGeneratingProcess=7),
    },
)
