"""0.11.0 traced particles at rest, and exported their later records. The same export to the same name is now refused: "its trajectories
lead to this job's seeds". In the control the particles move.

Promises: exports.md: an export "replaces a file or an unchanged earlier export"; P120.
Cause: check_gave_no_start() (src/export/starts_among_records.cpp) knows a job's own output by `tidewright_seeds`, which 0.11.0 did not write.
"""

from older_lib import *


def again(name):
    def case():
        try:
            run("export", jobs[name], "--time", "2020-01-01T12:00/2020-01-02", "-o", f"late-{name}.nc")
        except subprocess.CalledProcessError as error:
            if "own input" not in error.stderr:
                raise
            raise Refused(error.stderr.strip()) from None

    return case


with older_jobs() as jobs:
    judge({"moving": again("first")}, sound={"at rest": again("at rest")})
