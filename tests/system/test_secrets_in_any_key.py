"""No secret in a URL is stored, whichever key of a job holds it."""

import json
import subprocess

import golden
import pytest
import tidewright as tw
from harness import write_job

URLS = [
    "https://me:madeup@127.0.0.1/table.nc",
    "https://me:a/madeup@127.0.0.1/table.nc",
    "https://127.0.0.1/a table.nc?a=b c&k=madeup",
    "https://127.0.0.1/table.nc?eyJmadeup",
    "https://me@lab.test:a/madeup@127.0.0.1/table.nc",
    "https://me@lab.test:12/madeup@127.0.0.1/table.nc",
    "https://me:open madeup@127.0.0.1/table.nc",
    "https://127.0.0.1/table.nc?madeup",
    "ftp://me:madeup@127.0.0.1/table.nc",
    "s3://key:madeup@lab/table.nc",
    "s3://lab/table.nc?X-Amz-Signature=madeup",
]
PYTHON = """
import tidewright as tw

TABLE = (
    "https://127.0.0.1/tables/t.nc"
    "?token=madeup"
)
LOGIN = "https://me:" + 'madeup@127.0.0.1/t.nc'

@tw.physics(mass=1.0)
def halve(p, field, dt, table=""):
    source = "https://127.0.0.1/table.nc?token=madeup"
    p.mass *= 0.5
"""
CPP = """
#include <string>
#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Fetching {
  std::string table;
  explicit Fetching(const tw::Parameters& p) : table(p.has("table") ? p.text("table") : "DEFAULT") {}
  void step(tw::Particle<>& p, const tw::Field&, double, tw::Random&) const { p.position[0] = table.size() / 100.0; }
};
TIDEWRIGHT_PHYSICS(Fetching)
"""


def test_no_key_of_a_job_stores_a_secret(start_cluster, tmp_path):
    cluster = start_cluster(2)
    (given := tmp_path / "given").mkdir()
    (given / "halve.py").write_text(PYTHON)
    job = write_job(given, particles={"count": 5})
    ids = [
        cluster.trace(job, "--set", f"inputs={json.dumps(URLS)}", "--set", f"name={json.dumps(URLS[0])}"),
        cluster.trace(
            job, "--set", "physics.source=halve.py", "--set", f"physics.parameters.table={json.dumps(URLS[0])}"
        ),
    ]
    cluster("backup", tmp_path / "back-up")
    for each in ids:
        cluster("export", each, "-o", tmp_path / f"{each}.zarr")
    assert tw.open_dataset(tmp_path / f"{ids[1]}.zarr").mass.values[0, -1] < 1
    files = [
        file
        for folder in {tmp_path, cluster.file.parent}
        for file in folder.rglob("*")
        if file.is_file() and not file.is_relative_to(given)
    ]
    assert [file for file in files if b"madeup" in file.read_bytes()] == []
    assert any(b"ftp://127.0.0.1/table.nc" in file.read_bytes() for file in files if "back-up" in file.parts)


def test_a_secret_that_the_nodes_would_need_is_refused(cluster, tmp_path):
    job = write_job(tmp_path, code=CPP, particles={"count": 5})
    said = cluster("submit", job, "--set", f"physics.parameters.table={json.dumps(URLS[0])}", expect=2).stderr
    assert "physics.parameters.table: a URL holds a password" in said and "madeup" not in said

    sound = "https://127.0.0.1/table.nc?version=20"
    done = cluster.trace(job, "--set", f"physics.parameters.table={json.dumps(sound)}")
    cluster("export", done, "-o", tmp_path / "out.nc")
    assert tw.open_dataset(tmp_path / "out.nc").x.values[0, -1] == len(sound) / 100

    said = cluster("submit", write_job(tmp_path, code=CPP.replace("DEFAULT", URLS[0])), expect=2).stderr
    assert "physics.source: a URL holds a password" in said and "madeup" not in said


def test_a_mail_address_after_a_url_is_no_login(cluster, tmp_path):
    code = CPP.replace("DEFAULT", "see https://example.org, or write to me@example.org")
    cluster.trace(write_job(tmp_path, code=code, particles={"count": 5}))


def test_restore_leaves_out_a_password_that_an_earlier_version_stored(start_cluster, tmp_path):
    """0.16.0 wrote this back-up, of a job with URLS[0] under `inputs`."""
    archive = golden.ARCHIVES / "secrets/backup-0.16.0.tar.xz"
    subprocess.run(["tar", "--no-same-owner", "-xf", archive, "-C", tmp_path], check=True)
    cluster = start_cluster(2)
    cluster("restore", tmp_path / "backup")
    stored = [file.read_bytes() for file in cluster.file.parent.rglob("*") if file.is_file()]
    assert any(b"127.0.0.1/table.nc" in data for data in stored) and not any(b"madeup" in data for data in stored)


@pytest.mark.parametrize(
    "name",
    [
        "https://first.last:123/madeup@127.0.0.1/table.nc",
        "https://127.0.0.1/table.nc#madeup",
        "from https://me:open madeup@127.0.0.1/table.nc",
    ],
)
def test_a_secret_in_a_rare_form_of_url_is_hidden(cluster, tmp_path, name):
    job = cluster.trace(write_job(tmp_path, particles={"count": 5}), "--set", f"name={json.dumps(name)}")
    cluster("export", job, "-o", tmp_path / "out.nc")
    assert "madeup" not in str(tw.open_dataset(tmp_path / "out.nc").attrs)


def test_a_token_that_more_words_follow_is_hidden(cluster, tmp_path):
    url = "https://127.0.0.1/get?madeup"
    code = f"// From {url}0123456789abcdef0123456789 [1]" + CPP
    name = json.dumps(f"See {url}KEY9 for more.")
    job = cluster.trace(write_job(tmp_path, code=code, particles={"count": 5}), "--set", f"name={name}")
    cluster("export", job, "-o", tmp_path / "out.nc")
    attributes = tw.open_dataset(tmp_path / "out.nc").attrs
    assert attributes["title"] == "See https://127.0.0.1/get?..." and "madeup" not in str(attributes)
