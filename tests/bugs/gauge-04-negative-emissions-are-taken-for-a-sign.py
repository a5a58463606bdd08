"""A comment such as "Negative emissions were set to zero" counts as a statement that the flux is downward.

The refusal offers only positive = "down", which turns every source into a sink. The true positive = "up" is refused as a contradiction,
so no job can use the file. The control has another comment.
Promises: P485, P207. 0.16.0 takes all these with positive = "up".
Cause: sign_of in src/job/flux/meaning.cpp rewrites "emissions" and "source" to "upward", and pairs that with any "negative" in the clause.
"""

from gauge_lib import *

RIGHT = 1e-9 * AREA * DAY
OWN = {"units": "kg m-2 s-1", "long_name": "CO2 emissions"}


def case(own=None, **of_file):
    return releases(RIGHT, flux_map(1e-9, OWN | (own or {})).assign_attrs(of_file), positive="up")


judge(
    {"another comment": case(comment="Missing emissions were set to zero")},
    sound={
        "set to zero": case(comment="Negative emissions were set to zero"),
        "the source data": case(comment="Negative values in the source data were set to zero"),
        "a scenario": case({"comment": "Includes negative emissions from BECCS"}),
    },
)
