"""If the nodes' sound copies of a wind of over 2 GiB are out of sight during `submit`, the job pauses for good.

Promises: P98 (a missing file pauses the job, which then goes on), P12. 0.16.0 finishes the job.

Story: each node has a sound copy, made beforehand, on a disk that is not mounted yet. The job is submitted, and pauses for its
missing file. The disks are mounted. In the control they are mounted just before `submit`.

Cause: FileMatcher::answer (src/control/file_matcher.cpp) answers Accepted if identity_of() is 0, which means that nothing is
there. has_copies (src/client/wind_copies.cpp) counts that as an original, so the job gets no checksums, and no copy is ever read.
"""

from mirror_lib import *


def trial(folder, fault):
    write_wind(folder / "wind/w.nc")
    must(f"cp -a {folder}/wind {folder}/copy && mkdir {folder}/empty")
    time.sleep(1.1)
    wanted = tw("reference", file := job_on(folder), "--fast")
    lab = Lab(folder, etcd=(0,))
    for node in range(2):
        lab.start_under(node, seeing(folder, "empty"))
    lab.settle()

    def mount():
        for process in lab.running.values():
            must(f"nsenter --mount --target {process.pid} mount --bind {folder}/copy {folder}/wind")

    if not fault:
        mount()
    job = lab.submit(file)
    if fault:
        need(until(lambda: lab.state(job) == "paused", 15), "the job did not pause for its missing file")
        mount()
    status = outcome(lab, job, 25)
    if status["state"] != "done" or status["digest"] not in wanted.stderr:
        return f"25 s after sound copies came into sight, the job is {status['state']}: {status['reason']}"


judge(trial)
