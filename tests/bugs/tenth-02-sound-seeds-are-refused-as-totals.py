"""Sound seeds are refused as a row of totals or means, if a label of theirs has a word such as `total`, `mean` or `all`: three heights at one
mast, or a transect at 1, 2 and 3 degrees east. Every row has that label. At the mast the advice, to put the row first, cannot help.

Promises: P291, P303.
Cause: src/job/totals.cpp, Totals::is_summary() takes a repeated place for the mean of those above it, and a word for the mark of a summary
though the rows above have it too (rest-06).
"""

from user_lib import *

MAST = ["10,2,950", "10,2,900", "10,2,850"]
TRANSECT = ["1,0,950", "2,0,950", "3,0,950", "4,0,950"]


def case(places, heading, label):
    def attempt():
        table = f"lon,lat,z,{heading}\n" + "".join(f"{place},{label}\n" for place in places)
        job = job_file(air(), time={"runtime": "1h", "step": "10min"}, particles={"file": saved(table, ".csv")})
        try:
            run(job, "-o", job + ".nc")
        except tw.BadInput as error:
            return f"refused: {error}"
        return differs("trajectories", tw.open_dataset(job + ".nc").sizes["trajectory"], len(places))

    return attempt


judge(
    {"a mast": case(MAST, "species", "PM"), "a transect": case(TRANSECT, "sector", "traffic")},
    {
        "total PM": case(MAST, "species", "total PM"),
        "Total refinery": case(MAST, "site", "Total refinery"),
        "all sectors": case(TRANSECT, "sector", "all"),
    },
)
