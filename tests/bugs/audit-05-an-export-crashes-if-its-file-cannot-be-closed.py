"""An export to NetCDF ends by SIGSEGV, and says nothing, if closing its file fails, as it does over a quota on NFS.

strace makes that one close() fail with EDQUOT. The draft, of the export's full size, stays behind. In the control the same
call is only delayed.

Promises: P14 (no fault crashes a client).
Cause: NetcdfFile::finish (src/export/netcdf_file.cpp) calls nc_close, which crashes if HDF5 fails at its last write or its
close(). netcdf_library.cpp guards only against the crash at exit that follows a close which has returned.
"""

import shutil
import subprocess

from lead_lib import BINARY, Lab, gyre_job, judge, need, say


def trial(folder, fault):
    need(shutil.which("strace"), "this needs strace")
    lab = Lab(folder, etcd=(0,)).start(range(2)).settle()
    job = lab.finish(gyre_job(folder))
    trace = folder / "trace"

    def export(*options):
        """Returns how it ended, and the number and text of its first close() of the draft."""
        command = [BINARY, "export", job, "-o", folder / "out.nc", "--cluster", lab.file]
        (folder / "out.nc").unlink(missing_ok=True)
        ended = subprocess.run(
            ["strace", "-y", "-o", trace, "-e", "trace=close", *options, *command], capture_output=True, text=True
        )
        calls = enumerate((line for line in trace.read_text().splitlines() if line.startswith("close(")), 1)
        return ended, *next(((number, line) for number, line in calls if "/content>" in line), (1, ""))

    _, number, _ = export()
    for _ in range(10):  # the number of earlier calls may vary
        ended, number, line = export(
            "-e", f"inject=close:{'error=EDQUOT' if fault else 'delay_enter=1000'}:when={number}"
        )
        if "INJECTED" in line or not fault:
            break
    need("INJECTED" in line or not fault, "another close() was struck")
    say("export: exit", ended.returncode, ended.stderr.strip(), [path.name for path in folder.glob("out.nc*")])
    if ended.returncode != (1 if fault else 0):
        return f"export ended with {ended.returncode}"


judge(trial)
