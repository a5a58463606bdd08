"""`submit` runs with an ECCODES_DEFINITION_PATH that calls the winds U and V, as DWD's does, and the nodes without it. `reference` traces the job
and `submit` takes it, but it fails with "has changed since the job was submitted; submit it again". No file has changed, and that never helps.

Promises: P13, P47, P199.
Cause: src/dataset/grib/eccodes_tasks.cpp, find_in_eccodes() keeps each process's own tables, and a node takes other names for a changed file.
"""

from spec_lib import *

TABLES = Path("/usr/share/eccodes/definitions")
if not TABLES.is_dir():
    no_verdict("ecCodes's tables are not installed")
(own := HOME / "tables/grib2").mkdir(parents=True)
(own / "shortName.def").write_text(
    (TABLES / "grib2/shortName.def").read_text().replace("'u' =", "'U' =").replace("'v' =", "'V' =")
)
file = file_of([field(BOX, name, 5.0, dataDate=day) for day in (20200101, 20200102) for name in "uv"])
job = text_file(
    tomli_w.dumps(
        {
            "field": {"files": [file]},
            "time": {"runtime": "1d", "step": "1h"},
            "particles": {"file": text_file("lon,lat\n10,0\n")},
            "physics": {"name": "rk4"},
        }
    ),
    ".toml",
)


def run(*words, **more):
    return subprocess.run(
        [PROGRAM, *words],
        capture_output=True,
        text=True,
        env=os.environ | {"TIDEWRIGHT_CLUSTER": "cluster/cluster.toml"} | more,
    )


def case(**more):
    submitted = run("submit", job, **more)
    if submitted.returncode:
        raise Refused(submitted.stderr)
    said = run("wait", submitted.stdout.strip(), "--timeout", "20").stderr
    return "fails, since the file 'has changed'" if "has changed" in said else None


atexit.register(run, "down", "--dir", "cluster")
run("up", "--dir", "cluster", "--nodes", "2", "--threads", "1")
judge({"the same tables": case}, {"other tables": lambda: case(ECCODES_DEFINITION_PATH=f"{own.parent}:{TABLES}")})
