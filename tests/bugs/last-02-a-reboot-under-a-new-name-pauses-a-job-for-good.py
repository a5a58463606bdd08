"""A job on a wind of over 2 GiB pauses for good if its machine comes back from a reboot under another host name.

Promises: P12, P21 (`down` and `up` resume jobs), P28. 0.16.0 finishes the job.

Story: a job is queued, and the nodes stop. They start with another boot id and host name, as in a new container after
a reboot, or on a new cloud machine with the old volumes. Wind and data folders are the very same files. The job says
"put the old one back" for ever. In the control only the boot id changes.

Cause: Volume::may_be (src/platform/file_marks.hpp) demands the host name and machine id of `submit` after any boot.
"""

from mirror_lib import *


def trial(folder, fault):
    write_wind(folder / "wind/w.nc")
    wanted = tw("reference", file := job_on(folder), "--fast")
    need(wanted.returncode == 0, brief(wanted))
    lab = Lab(folder, etcd=(0,)).start(range(2)).settle()
    ahead = fill_queue(lab)
    job = lab.submit(file)
    lab.kill(number=signal.SIGTERM)
    (folder / "boot").write_text("11111111-2222-3333-4444-555555555555\n")
    reboot = f"mount --bind {folder}/boot /proc/sys/kernel/random/boot_id" + " && hostname another" * fault
    for node in range(2):
        lab.start_under(node, ["unshare", "--mount", "--uts", "sh", "-c", f'{reboot} && exec "$@"', "-"])
    lab.settle()
    for each in ahead:
        lab.call("delete", each)
    status = outcome(lab, job, 25)
    if status["state"] != "done" or status["digest"] not in wanted.stderr:
        return f"25 s after the restart, the job is {status['state']}: {status['reason']}"


judge(trial)
