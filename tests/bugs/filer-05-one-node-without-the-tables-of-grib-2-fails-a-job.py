"""One node that has ecCodes's tables but for their folder `grib2` fails a job on GRIB 2 for good. The other three could trace it.
In the control all have that folder.

Promises: P13 (a fault never fails a sound job), P157, and operating.md: "A node that cannot read a job's wind leaves that job to the
nodes that can".
Cause: require_tables() (src/dataset/grib/eccodes_tasks.cpp) looks only for boot.def, so any other lack is blamed on the file.
"""

import eccodes
from lead_lib import Lab, Path, brief, judge, need, reference, say

TABLES = "/usr/share/eccodes/definitions"


def grib_job(folder):
    with open(folder / "wind.grib2", "wb") as file:
        for hour in range(3):
            for number in (2, 3):
                message = eccodes.codes_grib_new_from_samples("regular_ll_pl_grib2")
                keys = dict(dataDate=20200101, dataTime=100 * hour, parameterCategory=2, parameterNumber=number)
                for key, value in keys.items():
                    eccodes.codes_set(message, key, value)
                points = eccodes.codes_get_size(message, "values")
                eccodes.codes_set_values(message, [5.0 + point % 7 for point in range(points)])
                eccodes.codes_write(message, file)
                eccodes.codes_release(message)
    path = folder / "job.toml"
    path.write_text(
        '[field]\nfiles = ["wind.grib2"]\nwind = ["u", "v"]\n[time]\nruntime = "2h"\nstep = "10min"\n'
        '[particles]\ncount = 5000\n[physics]\nname = "rk4"\n'
    )
    return path


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,))
    need(Path(TABLES).is_dir(), "this needs Debian's tables of ecCodes")
    hidden = ["unshare", "-m", "sh", "-c", f'mount -t tmpfs none {TABLES}/grib2 && exec "$@"', "-"]
    lab.start_under(0, hidden if fault else []).settle()  # the first to join is the first to read
    lab.start(range(1, 4)).settle()
    path = grib_job(folder)
    for _ in range(3):
        job = lab.submit(path)
        waited = lab.call("wait", job, "--timeout", 25)
        say("wait:", brief(waited))
        if waited.returncode != 0:
            return f"a sound job is {lab.state(job)}, though three of four nodes can read its wind"
        if lab.call("read", job).stdout != reference(path):
            return "the results are not the reference's"


judge(trial)
