"""ICON's winds are given with the file of constants of another set-up, which has as many levels but another top. The two files' `uuidOfVGrid`
differ, which is what ICON writes it for. The job runs on the foreign heights, even if the winds' own file has `z_mc`, which contradicts them.

Promises: P93, P187, P317 ("on one grid").
Cause: src/dataset/heights.cpp, name_heights(), takes the first usual name that any file has. `uuidOfVGrid` is only a mark of the producer
(src/dataset/cf/producers.cpp), and is never compared. Nor are z_mc and z_ifc.
"""

from reader_lib import END_Z, START, icon
from wind_lib import ends_at_z, judge, trace

OURS, THEIRS = icon(), icon(20000.0, "22222222-2222-2222-2222-222222222222")
WINDS = OURS[["u", "v", "w"]]


def rises(*files):
    return ends_at_z(trace(list(files), START), END_Z)


judge(
    {"its own constants": lambda: rises(WINDS, OURS[["z_ifc"]]), "the other set-up": lambda: rises(THEIRS)},
    {
        "another's constants": lambda: rises(WINDS, THEIRS[["z_ifc"]]),
        "the same, beside its own z_mc": lambda: rises(OURS.drop_vars("z_ifc"), THEIRS[["z_ifc"]]),
    },
)
