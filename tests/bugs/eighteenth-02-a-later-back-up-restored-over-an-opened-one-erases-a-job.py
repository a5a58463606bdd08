"""A back-up of the original that is restored over a folder of its opened back-up erases a job from that cluster.

A done job is backed up, and then deleted by mistake. The back-up is opened, and has the job. Then a later back-up of one of the
original's folders is copied over a folder of the running cluster, as one might to regain the jobs in between. Within seconds the
job is erased from every disk. In the control the copy lacks deleted.jobs.

Promises: P243 (restoring a back-up over a running cluster's folder erases no job from it), P253 (the two are independent).
Cause: notes of deletions are sealed by the id that both clusters share (src/store/paper_files.cpp), and Papers::load_burials obeys
any that appear. The opening's mark (src/deploy/opening.cpp) stays in the folder, so neither a restart nor a move refuses it.
"""

from eighteenth_lib import NEW, Opened, copy_files
from lead_lib import brief, judge, say, until


def trial(folder, fault):
    lab = Opened(folder)
    copy_files(lab.data(0), folder / "later")
    if not fault:
        (folder / "later/deleted.jobs").unlink()
    copy_files(folder / "later", lab.data(NEW[0]))
    until(lambda: not lab.files_left(), 30)
    say("read:", brief(lab.call("read", lab.job)), "files left:", lab.files_left())
    if not lab.serves_the_job(5):
        return "a back-up that was restored over one folder erased the job from the running cluster"


judge(trial)
