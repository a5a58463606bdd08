"""A spreadsheet of sources ends with a row "Total" that sums each column. If its place lies within the field, it is one more source,
and twice the mass is released. In a table of stations it is one more station. The same table is refused as a seed file, for that row.

docs/job-file.md, of seed files: "a row of totals is refused". on-trust.md excepts only one "with no label that says so".
Right: 3 kg and two stations, or a refusal.
Cause: only the seeds' reader looks for such a row.
"""

from emission_lib import *

TABLE = "name,lon,lat,height,mass\nkiln,5,1,10,1\nmill,6,2,10,2\n"
TOTAL = "Total,11,3,20,3\n"


def kg(table):
    Path("sources.csv").write_text(table)
    result, said = reference(release=[{"file": "sources.csv", "count": 2}])
    return float(result.mass.isel(obs=0).sum()), said


control(near(kg(TABLE)[0], 3), "without that row, 3 kg are released")
wrongs = []
try:
    mass, said = kg(TABLE + TOTAL)
    if not near(mass, 3) and not said:
        wrongs.append(f"{mass:g} kg are released, for 3")
except Refused as refusal:
    print(refusal)
try:
    result, said = sampled(TABLE + TOTAL, place=[5, 1], depth=300)
    if "Total" in result.tidewright_sites and not said:
        wrongs.append('"Total" is a station')
except Refused as refusal:
    print(refusal)
verdict(wrongs)
