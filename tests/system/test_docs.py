"""The examples in the documents, and those in examples/, work as written.

A walkthrough's `sh` blocks run in order in one shell, its `python` blocks as one script, and a block
with title="NAME" is saved under that name. `py` blocks are other programs' code.
Other documents speak of machines and files that we do not
have, so their examples are only compiled, parsed, or held against --help.
"""

import functools
import os
import re
import shlex
import subprocess
import sys
import tomllib
from typing import NamedTuple

import pytest
from harness import BINARY, PATIENCE_S, ROOT, tidewright

WALKTHROUGHS = ["README.md", "docs/tutorial.md", "docs/python.md", "docs/python-physics.md", "docs/from-parcels.md"]
DOCUMENTS = [
    str(path.relative_to(ROOT))
    for pattern in ("*.md", "docs/*.md", "examples/*/*.md", "deploy/*.md", "tests/README.md")
    for path in sorted(ROOT.glob(pattern))
]
JOURNAL = [str(path.relative_to(ROOT)) for path in sorted(ROOT.glob("journal/**/*.md"))]
# This section of the README must name every open bug, so its words are not counted.
KNOWN_ISSUES = re.compile(r"^## Known issues\n.*?(?=^## )", re.M | re.S)


class Block(NamedTuple):
    language: str
    title: str
    text: str


def blocks_in(document):
    pattern = r'^```(\w*)(?: title="(.+?)")?\n(.*?)^```$'
    return [Block(*parts) for parts in re.findall(pattern, (ROOT / document).read_text(), re.M | re.S)]


def as_script(blocks):
    if all(block.language in ("python", "py") for block in blocks):
        blocks = [Block("python", "", "".join(block.text for block in blocks if block.language == "python"))]
    script = "make() { :; }\n"  # it is what runs this test
    for language, title, text in blocks:
        if title:
            script += f"cat > {title} <<'END'\n{text}END\n"
        elif language == "python":
            script += f"cat > block.py <<'END'\n{text}END\n{shlex.quote(sys.executable)} block.py\n"
        elif language == "sh":
            script += text
    return script


@pytest.fixture
def checkout(tmp_path):
    """Runs a script in what looks like the repository's top folder after `make`."""
    for name in ("bench", "examples", "python"):
        (tmp_path / name).symlink_to(ROOT / name)
    (tmp_path / "build").mkdir()
    (tmp_path / "build/bin").symlink_to(BINARY.parent)
    environment = os.environ | {"PYTHONPATH": str(ROOT / "python"), "TIDEWRIGHT_BIN": str(BINARY)}

    def run(script):
        command = ["bash", "-exo", "pipefail", "-c", script]
        subprocess.run(command, cwd=tmp_path, env=environment, timeout=2 * PATIENCE_S, check=True)

    yield run
    for cluster_file in tmp_path.rglob("cluster.toml"):
        tidewright("down", "--dir", cluster_file.parent)


@pytest.mark.parametrize("document", WALKTHROUGHS)
def test_a_walkthrough(checkout, document):
    blocks = blocks_in(document)
    assert blocks
    checkout(as_script(blocks))


@pytest.mark.parametrize("example", ["double-gyre/gyre", "plume/plume"])
def test_an_example_job(checkout, example):
    checkout(f"build/bin/tidewright run examples/{example}.toml -o a.nc; build/bin/tidewright plot a.nc -o a.png")


def test_the_ftle_example(checkout, tmp_path):
    checkout(f"{shlex.quote(sys.executable)} examples/double-gyre/ftle.py ftle.png")
    assert (tmp_path / "ftle.png").stat().st_size > 50_000  # an even field would be a tenth of that


def test_the_ocean_example(checkout, tmp_path):
    checkout(f"{shlex.quote(sys.executable)} examples/islands/islands.py islands.png")
    assert (tmp_path / "islands.png").stat().st_size > 50_000


@functools.cache
def options_of(command):
    assert re.search(rf"^\s+{command}\s", tidewright("--help").stdout, re.M), f"there is no command {command}"
    return set(re.findall(r"--[a-z-]+", tidewright(command, "--help").stdout))


@pytest.mark.parametrize("document", DOCUMENTS)
def test_examples_are_well_formed(document):
    for language, _, text in blocks_in(document):
        if language == "toml":
            tomllib.loads(text)
        elif language == "cpp" and "TIDEWRIGHT_PHYSICS(" in text:
            compiler = ["g++", "-std=c++20", "-fsyntax-only", "-I", ROOT / "include", "-xc++", "-"]
            subprocess.run(compiler, input=text, text=True, check=True)
        elif language == "sh":
            for command, rest in re.findall(r"(?:^|[ (]|bin/)tidewright ([a-z]+)([^|;&#)\n]*)", text, re.M):
                assert set(re.findall(r" (--[a-z-]+)", rest)) <= options_of(command), f"{command}{rest}"


def anchors_in(path):
    headings = re.findall(r"^#+ (.*)$", path.read_text(), re.M)
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


@pytest.mark.parametrize("document", DOCUMENTS + JOURNAL)
def test_links_lead_somewhere(document):
    path = ROOT / document
    for name, anchor in re.findall(r"\]\((?!\w+:)([^)#]*)#?([^)]*)\)", path.read_text()):
        target = path.parent / name if name else path
        assert target.exists(), name
        assert not anchor or anchor in anchors_in(target), f"{name}#{anchor}"


@pytest.mark.parametrize("folder", ["journal", "journal/bugs"])
def test_the_journals_index_is_complete(folder):
    listed = re.findall(r"\]\(([^)/]*)\)", (ROOT / folder / "README.md").read_text())
    assert {path.name for path in (ROOT / folder).glob("*.md")} == {"README.md", *listed}


def test_the_known_issues_are_the_open_bugs():
    entries = (ROOT / "journal/bugs").glob("bug-*.md")
    still_open = {path.name for path in entries if re.search(r"^- State: (open|fixed in part)", path.read_text(), re.M)}
    section = KNOWN_ISSUES.search((ROOT / "README.md").read_text())[0]
    assert set(re.findall(r"journal/bugs/(bug-[^)#]*)", section)) == still_open


@pytest.mark.parametrize(("pattern", "words_max"), [("docs/*.md", 33_000), ("README.md", 700)])
def test_the_documents_stay_short(pattern, words_max):
    assert sum(len(KNOWN_ISSUES.sub("", page.read_text()).split()) for page in ROOT.glob(pattern)) <= words_max
