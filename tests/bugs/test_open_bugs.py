"""Runs the script of each bug that journal/bugs calls open, and expects it to show that bug."""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = Path(os.environ.get("TIDEWRIGHT_BIN", ROOT / "build/bin/tidewright")).absolute()
SECONDS_MAX = 300
# These start first. Each waits for minutes.
LONGEST = ("core-51", "leads-11", "brink", "edge", "roll", "hunch", "many", "lost-etcd")
# A script on these libraries has no faults and no deadlines, so its verdict is the same in every run.
STEADY = re.compile(r"^from (spec|wind|air|noted|emission|cloud)_lib import", re.M)

# Every process and mount of a script ends with its namespaces. A frozen disk would hold that up.
PRIVATE = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "--net"]
WITHIN = """
ip link set lo up || exit 2
"$@"
verdict=$?
findmnt -rno TARGET | grep "^$TMPDIR/" | xargs -rn1 fsfreeze --unfreeze 2>/dev/null
exit $verdict
"""


# No other test holds the fixes of these.
FIXED = ("trace-04",)


def id_of(script):
    return re.match(r"[a-z0-9]+-[a-z0-9]+", script.name)[0]


def states_of(script):
    entries = (ROOT / "journal/bugs").glob(f"bug-{id_of(script)}[-.]*")
    return [re.search(r"^- State: (.*)", entry.read_text(), re.M)[1] for entry in entries]


def is_in_state(script, *beginnings):
    return all(state.startswith(beginnings) for state in states_of(script))


def is_steady(script):
    return bool(STEADY.search(script.read_text()))


def run(script, seconds=SECONDS_MAX):
    """True if the script shows its bug, False if that is gone, and None if it cannot tell; and its last words."""
    with tempfile.TemporaryDirectory(prefix="bug-", ignore_cleanup_errors=True) as folder:
        os.chmod(folder, 0o755)
        # With *_INSIDE the libraries make no further namespaces.
        settings = {"TMPDIR": folder, "PYTHONDONTWRITEBYTECODE": "1", "STRESS_INSIDE": "1", "CLOUD_INSIDE": "1"}
        limited = ["timeout", "--foreground", "--signal=KILL", str(seconds), sys.executable, "-u", script, PROGRAM]
        log = Path(folder, "output")
        with log.open("w") as out:
            try:
                code = subprocess.call(
                    [*PRIVATE, "bash", "-c", WITHIN, "-", *limited],
                    env=os.environ | settings,
                    cwd=folder,
                    stdin=subprocess.DEVNULL,
                    stdout=out,
                    stderr=out,
                    timeout=seconds + 30,
                )
            except subprocess.TimeoutExpired:
                return None, "its processes could not be ended"
        output = log.read_text(errors="replace")
    last_words = output.strip().rpartition("\n")[2][:300]
    if code == 137:
        return None, f"no end within {seconds} s"
    if code == 1 and f'Traceback (most recent call last):\n  File "{script}"' in output:
        return None, f"the script itself failed: {last_words}"
    return {0: False, 1: True}.get(code), last_words


SCRIPTS = sorted(Path(__file__).resolve().parent.glob("*-*.py"))
OPEN = [script for script in SCRIPTS if is_in_state(script, "open", "fixed in part")]
OPEN.sort(key=lambda script: (not script.name.startswith(LONGEST), is_steady(script)))


@pytest.fixture(scope="module")
def namespaces():
    if not shutil.which("unshare") or subprocess.run([*PRIVATE, "ip", "link"], capture_output=True).returncode:
        pytest.skip("the scripts need root, `unshare` and `ip`, for their namespaces")


@pytest.fixture(scope="module")
def verdicts(request, namespaces):
    """The chosen scripts run side by side, since they mostly wait."""
    chosen = [item.callspec.params["script"] for item in request.session.items if item.function is test_an_open_bug]
    pool = ThreadPoolExecutor(len(os.sched_getaffinity(0)) // 2 + 2)
    yield {script: pool.submit(run, script) for script in chosen}
    pool.shutdown(cancel_futures=True)


@pytest.mark.parametrize("script", OPEN, ids=id_of)
def test_an_open_bug(script, verdicts):
    shows, last_words = verdicts[script].result()
    if shows:
        pytest.xfail(last_words)
    if shows is None:
        pytest.skip(f"{id_of(script)} gave no verdict: {last_words}")
    if is_steady(script) and is_in_state(script, "open"):
        pytest.fail(f"{id_of(script)} is gone, so change its State in journal/bugs: {last_words}")
    pytest.skip(f"{id_of(script)} did not show in this run")


@pytest.mark.parametrize("script", [script for script in SCRIPTS if id_of(script) in FIXED], ids=id_of)
def test_a_fixed_bug_stays_gone(namespaces, script):
    shows, last_words = run(script)
    if shows is None:
        pytest.skip(f"{id_of(script)} gave no verdict: {last_words}")
    assert not shows, last_words


def test_each_script_has_an_entry_in_the_journal():
    assert [id_of(script) for script in SCRIPTS if not states_of(script)] == []


@pytest.mark.parametrize("text, shows", [("exit(0)", False), ("exit(1)", True), ("exit(2)", None), ("1 / 0", None)])
def test_only_a_scripts_own_verdict_counts(namespaces, tmp_path, text, shows):
    (tmp_path / "script.py").write_text(text)
    assert run(tmp_path / "script.py")[0] is shows
