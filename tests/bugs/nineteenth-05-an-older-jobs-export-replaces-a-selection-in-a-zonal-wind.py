"""Five seeds of a job that 0.11.0 stored are exact ends from an `export --where`, in a wind that is due east. The job's export replaces
that file. The controls are refused: the same job over the whole export, and this version's job with the same seeds over the selection.
TIDEWRIGHT_0_11_0 must name the program of 0.11.0.

Promises: P63; exports.md: an export replaces "no export whose trajectories lead to its seeds. A job that 0.12.0 or before stored counts
as such a job."
Cause: check_gave_no_start() (src/export/starts_among_records.cpp) counts a selection's first records as releases for an older job, but
still asks Lot::has_found_them() for both x and y in later records alone. A y that the wind never changed is also a release's.
"""

from wind_lib import *

OLDER = os.environ.get("TIDEWRIGHT_0_11_0") or no_verdict("TIDEWRIGHT_0_11_0 is not set")
os.environ["TIDEWRIGHT_CLUSTER"] = str(HOME / "cluster/cluster.toml")
os.environ["TIDEWRIGHT_PYTHON"] = sys.executable
JOB = {
    "field": {"files": [save(box())]},
    "time": {"runtime": "1d", "step": "1h", "record_every": "6h"},
    "physics": {"name": "rk4"},
}


def run(program, *words):
    own = os.environ | {"PYTHONPATH": str(Path(program).parents[2] / "python")}
    return subprocess.run([program, *words], check=True, capture_output=True, text=True, env=own).stdout.strip()


def traced(program, seeds, **more):
    np.savetxt(file := new(".csv"), seeds, "%.17g", ",", header="lon,lat", comments="")
    job = run(program, "submit", text_file(tomli_w.dumps(JOB | more | {"particles": {"file": file}}), ".toml"))
    run(program, "wait", job)
    return job


def exported(job, earlier):
    def case():
        shutil.copy(earlier, out := new(".nc"))
        try:
            run(PROGRAM, "export", job, "-o", out)
        except subprocess.CalledProcessError as error:
            if "own input" not in error.stderr:
                raise
        return None if Path(out).read_bytes() == Path(earlier).read_bytes() else "the result was replaced"

    return case


run(OLDER, "up", "--dir", "cluster", "--nodes", "2", "--threads", "1", "--field-memory", "64MiB")
try:
    places = np.random.default_rng(0).uniform(5, 20, (1100, 2))
    first = traced(OLDER, places[1000:])
    run(OLDER, "export", first, "-o", "whole.nc")
    run(OLDER, "export", first, "--where", "p.y > 10", "-o", "selection.nc")
    last = xr.load_dataset("selection.nc").isel(obs=-1)
    seeds = np.insert(places[:1000], 340, np.column_stack([last.lon, last.lat])[:5], 0)
    older = traced(OLDER, seeds)
    run(OLDER, "down", "--dir", "cluster")
    run(PROGRAM, "up", "--dir", "cluster")
    newer = traced(PROGRAM, seeds, unnamed_inputs=True)
    judge(
        {"over the whole export": exported(older, "whole.nc"), "this version's job": exported(newer, "selection.nc")},
        {"over the selection": exported(older, "selection.nc")},
    )
finally:
    run(PROGRAM, "down", "--dir", "cluster")
