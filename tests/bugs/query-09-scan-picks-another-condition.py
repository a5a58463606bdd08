"""`scan ID FILE.py` silently runs a condition that the file only imports, and not the function that it defines.

    from lab_conditions import *        # EAST, and a @tw.condition
    def far_east(p):
        return p.x > EAST

With two plain functions the command asks which is meant. Here it exits 0 with the other condition's matches.

Promise: P277, P178.
Cause: python/tidewright/language/condition_command.py compiled: `conditions or functions` prefers any Condition among the
file's names, even an imported one, and counts nothing else that could be meant.
"""

from query_lib import *

Path("lab_limits.py").write_text("EAST = 0.98\n")
Path("lab_conditions.py").write_text("""import tidewright as tw
EAST = 0.98
@tw.condition(records=0)
def third_record(p):
    p.records += 1
    return p.records == 3
""")
for name, module in {"control.py": "lab_limits", "east.py": "lab_conditions"}.items():
    Path(name).write_text(f"from {module} import *\ndef far_east(p):\n    return p.x > EAST\n")
with cluster() as lab:
    job = done(lab, jet(30))
    whole = table("read", job.id)
    wanted = whole[whole.x > 0.98].trajectory.unique()
    case(
        "control: it imports no condition", wanted, lambda: table("scan", job.id, "control.py").trajectory, control=True
    )
    case("it imports one", wanted, lambda: table("scan", job.id, "east.py").trajectory)
verdict("the scan ran an imported condition in place of the file's own")
