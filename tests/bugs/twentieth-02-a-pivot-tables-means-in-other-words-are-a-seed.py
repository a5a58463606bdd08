"""A pivot table gives each site's mean place, and its last row the mean of all. That row is refused as `Grand Total` or `Total général`, but
is traced as one more seed under the German, Italian or Dutch label, though sums under that label are refused.

Promises: P303, and docs/job-file.md. docs/on-trust.md excuses only a row "with no label that says so".
Cause: src/job/totals.cpp, mean_words, has "total" and "totals", but none of the other words for them in sum_words.
"""

from wind_lib import *

wind = save(box())


def case(last=None):
    def run():
        table = "site,lon,lat\nmill,4,11\nfarm,7,13\nport,13,18\n" + (f"{last},8,14\n" if last else "")
        count = trace(wind, table).trajectory.nunique()
        return None if count == 3 else f"{count} trajectories of 3 seeds"

    return run


labels = "Grand Total", "Total général", "Gesamtergebnis", "Totale complessivo", "Eindtotaal"
judge({"no summary": case()}, {label: case(label) for label in labels})
