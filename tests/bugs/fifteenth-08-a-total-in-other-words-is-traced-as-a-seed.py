"""A table's last row has the sums of the places above it, under the German, Italian or Dutch word for a total. It is traced as one more seed,
though `Summe`, `Gesamt` and `Total général` are refused.

Promises: P291, P303. docs/on-trust.md excuses only a row "with no label that says so".
Cause: src/job/totals.cpp, sum_words, is matched by whole words, so it misses compounds and endings.
"""

from wind_lib import *

wind = save(box())


def case(last=None):
    def run():
        table = "lon,lat,site\n4,11,mill\n7,13,farm\n9,12,port\n" + (f"20,36,{last}\n" if last else "")
        count = trace(wind, table).trajectory.nunique()
        return None if count == 3 else f"{count} trajectories of 3 seeds"

    return run


labels = "Summe", "Gesamt", "Total général", "Gesamtergebnis", "Gesamtsumme", "Totale complessivo", "Totaal"
judge({"no summary": case()}, {label: case(label) for label in labels})
