#!/usr/bin/env python3
"""Passwords and tokens in some URLs of a job still reach etcd, back-ups and exports: a login that is a mail address, with a slash in
its password; a password with a space; a token with no name; and a URL that a Python physics writes on two lines.

Promises: P102, P330, P381, P469.
Cause: without_secrets (src/platform/url.cpp) guesses where a URL ends, and what it leaves is not checked again."""

from freight_lib import *

INPUTS = {
    "the control": "https://me:SECRET@127.0.0.1/t.nc",
    "a mail address and a slash": "https://me@lab.test:a/SECRET@127.0.0.1/t.nc",
    "a space": "https://me:open SECRET@127.0.0.1/t.nc",
    "a token with no name": "https://127.0.0.1/t.nc?SECRET0123456789abcdef0123",
}
PYTHON = """import tidewright as tw

TABLE = (
    "https://127.0.0.1/tables/t.nc"
    "?token=SECRET"
)

@tw.physics(mass=1.0)
def halve(p, field, dt):
    p.mass *= 0.5
"""


def story(folder):
    cluster_up(folder)
    os.environ |= {"PYTHONPATH": str(Path(__file__).resolve().parents[2] / "python"), "PYTHONDONTWRITEBYTECODE": "1"}
    cases = {what: f'inputs=["{url}"]' for what, url in INPUTS.items()} | {"two lines": "physics.source=halve.py"}
    found = {}
    for number, (what, setting) in enumerate(cases.items()):
        secret = f"madeup{number}z"
        Path("halve.py").write_text(PYTHON.replace("SECRET", secret))
        taken = tw("submit", gyre_job(".", count=5), "--set", setting.replace("SECRET", secret))
        if taken.returncode == 2 and "password" in taken.stderr:
            continue
        need(taken.returncode == 0, f"{what}: {brief(taken)}")
        must("wait", job := taken.stdout.strip())
        must("backup", "back-up")
        must("export", job, "-o", "export.zarr", "--overwrite")
        found[what] = holders(secret, "cluster", "back-up", "export.zarr")
    need(not found.get("the control"), "the control: a plain password should not be stored")
    return "; ".join(f"{what}: in {', '.join(where)}" for what, where in found.items() if where)


run(story)
