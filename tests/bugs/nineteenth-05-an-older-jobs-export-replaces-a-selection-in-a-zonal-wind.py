"""Five seeds of a job that 0.11.0 stored are exact ends from an `export --where`, in a wind that is due east. The job's export replaces
that file. The controls are refused: the same job over the whole export, and this version's job with the same seeds over the selection.
The older job and both exports are those that older_lib keeps.

Promises: P63; exports.md: an export replaces "no export whose trajectories lead to its seeds. A job that 0.12.0 or before stored counts
as such a job."
Cause: check_gave_no_start() (src/export/starts_among_records.cpp) counts a selection's first records as releases for an older job, but
still asks Lot::has_found_them() for both x and y in later records alone. A y that the wind never changed is also a release's.
"""

from older_lib import *


def exported(job, earlier):
    def case():
        shutil.copy(earlier, out := new(".nc"))
        try:
            run("export", job, "-o", out)
        except subprocess.CalledProcessError as error:
            if "lead to this job's seeds" not in error.stderr:
                raise
        return None if Path(out).read_bytes() == Path(earlier).read_bytes() else "the result was replaced"

    return case


with older_jobs() as jobs:
    older, newer = jobs["mixed"], traced(mixed_seeds(), unnamed_inputs=True)
    judge(
        {"over the whole export": exported(older, "whole.nc"), "this version's job": exported(newer, "selection.nc")},
        {"over the selection": exported(older, "selection.nc")},
    )
