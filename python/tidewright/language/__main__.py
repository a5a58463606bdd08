"""What `tidewright` runs for a job file whose physics.source ends in .py.

python -m tidewright.language PHYSICS.py[:NAME] PARAMETERS.json OUT

OUT gets a line each for the name of the physics and the evidence for it, and then the program.
"""

import json
import sys
import traceback
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

from ..command import BadInput
from .loading import load_with_evidence
from .program import compile_physics


def _compiled(source: str, parameters: Mapping[str, Any]) -> str:
    physics, choice = load_with_evidence(source)
    return "\n".join([*(line.replace("\n", " ") for line in choice), compile_physics(physics, parameters)])


def hand_over(compiled: Callable[[str, Any], str], source: str, parameters: str, out: str) -> int:
    """Writes what is compiled, or why it is refused, to `out`. Returns the exit code."""
    try:
        text = compiled(source, json.loads(Path(parameters).read_text(encoding="utf-8")))
    except BadInput as error:
        Path(out).write_text(str(error), encoding="utf-8")
        return 2
    except (Exception, SystemExit) as error:
        trace = error.__traceback__
        while trace and not source.startswith(trace.tb_frame.f_code.co_filename):
            trace = trace.tb_next
        Path(out).write_text("".join(traceback.format_exception(type(error), error, trace)).rstrip(), encoding="utf-8")
        return 2
    Path(out).write_text(text, encoding="utf-8")
    return 0


if __name__ == "__main__":
    sys.exit(hand_over(_compiled, *sys.argv[1:]))
