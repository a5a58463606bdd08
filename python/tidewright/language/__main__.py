"""What `tidewright` runs for a job file whose physics.source ends in .py.

python -m tidewright.language PHYSICS.py PARAMETERS.json OUT
"""

import json
import sys
import traceback
from pathlib import Path

from ..command import BadInput
from .physics import load
from .program import compile_physics


def main(source: str, parameters: str, out: str) -> int:
    try:
        program = compile_physics(load(Path(source)), json.loads(Path(parameters).read_text(encoding="utf-8")))
    except BadInput as error:
        Path(out).write_text(str(error), encoding="utf-8")
        return 2
    except (Exception, SystemExit) as error:
        trace = error.__traceback__
        while trace and trace.tb_frame.f_code.co_filename != source:
            trace = trace.tb_next
        Path(out).write_text("".join(traceback.format_exception(type(error), error, trace)).rstrip(), encoding="utf-8")
        return 2
    Path(out).write_text(program, encoding="utf-8")
    return 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
