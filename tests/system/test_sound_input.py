"""Sound winds keep their results. No check may refuse one of them, or change a digest that was right."""

import json

import pytest
import sound_input
from harness import Reference

FROZEN = json.loads(sound_input.FROZEN.read_text())


def test_every_source_is_frozen():
    assert [name for name, digests in FROZEN.items() if "as written" in digests] == list(sound_input.SOURCES)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(("source", "rewrite"), [(name, rewrite) for name in FROZEN for rewrite in FROZEN[name]])
def test_sound_input_keeps_its_digest(tmp_path, source, rewrite):
    assert Reference(sound_input.make(tmp_path, source, rewrite)).digest == FROZEN[source][rewrite]
    for path in tmp_path.rglob("*.nc"):
        path.unlink()
