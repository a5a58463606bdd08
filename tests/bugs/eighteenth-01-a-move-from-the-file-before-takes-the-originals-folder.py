"""`move --data` from FILE.before takes a folder of the original into its opened back-up, which erases a job that it had kept.

A done job is backed up, and then deleted by mistake. The back-up is opened, and has the job. It is stopped, a folder of the original
is put with its folders, and it is moved from FILE.before. That exits 0, and the job is erased from every disk. In the control the
same move is made from FILE, and exits 2.

Promises: P186 and P253 (a back-up holds every job that was done before it began), and docs/moving.md: "No data folder can go from
one to the other: a node, or `move --data`, exits 2."
Cause: check_same_opening (src/deploy/opening.cpp) takes an unmarked folder that has the file's generation_folder. deal_folders
(src/deploy/move.cpp) gives it the later file's opening, but the generation of FILE.before, which is the original's.
"""

from pathlib import Path

from eighteenth_lib import NEW, Opened
from lead_lib import brief, judge, say, time


def trial(folder, fault):
    lab = Opened(folder)
    lab.kill()
    lab.data(0).rename(lab.root / "3")
    (disk,) = (lab.root / "3").glob("*.disk")
    for twin in lab.root.glob(f"[012]/{disk.name}"):  # as `move` advises, to have both taken
        twin.unlink()
    if fault:
        lab.file = Path(f"{lab.file}.before")
    moved = lab.move([*NEW, 6])
    say("move:", brief(moved))
    if moved.returncode == 2:
        return None
    lab.start([*NEW, 6]).settle()
    time.sleep(5)
    say("read:", brief(lab.call("read", lab.job)), "files left:", lab.files_left())
    if not lab.serves_the_job(5):
        return "a move from FILE.before took a folder of the original, and the job is erased"


judge(trial)
