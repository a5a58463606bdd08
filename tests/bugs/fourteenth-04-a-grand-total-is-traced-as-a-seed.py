"""A table's last row, `Grand Total` or `Total:`, with the sums of the places above it, is traced as one more seed if an earlier label has
that word, as `Total refinery` has. Without that label the table is refused.

Promises: P291, P303. A regression from the fix of tenth-02.
Cause: src/job/totals.cpp, Totals::labels_of() tells labels apart only by whether the word is the whole cell.
"""

from wind_lib import *

wind = save(box())


def case(first, last=None):
    def run():
        table = f"lon,lat,site\n4,11,{first}\n7,13,farm\n9,12,port\n" + (f"20,36,{last}\n" if last else "")
        count = trace(wind, table).trajectory.nunique()
        return None if count == 3 else f"{count} trajectories of 3 seeds"

    return run


judge(
    {"no summary": case("Total refinery")},
    {
        f"{last} below {first}": case(first, last)
        for first in ("refinery", "Total refinery")
        for last in ("Total", "Grand Total", "Total:")
    },
)
