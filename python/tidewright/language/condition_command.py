"""What `tidewright` runs for a condition on its command line.

python -m tidewright.language.condition_command FILE.py[:NAME]|EXPRESSION VARIABLES.json OUT
"""

import inspect
import sys
import tempfile
from collections.abc import Mapping
from pathlib import Path

from ..command import BadInput
from .__main__ import hand_over
from .conditions import Condition, compile_condition
from .loading import names_in, python_file


def compiled(source: str, recorded: Mapping[str, bool]) -> str:
    if not (parts := python_file(source)):
        with tempfile.TemporaryDirectory() as folder:
            file = Path(folder, "condition.py")
            file.write_text(f"import math, numpy as np\ndef condition(p):\n    return ({source})\n", encoding="utf-8")
            return compiled(str(file), recorded)
    file, name = parts
    if not file.is_file():
        raise BadInput(f"there is no file {file}")
    names = names_in(file, file.read_bytes())
    conditions = [key for key, value in names.items() if isinstance(value, Condition)]
    functions = [
        key for key, value in names.items() if inspect.isfunction(value) and value.__module__ == names["__name__"]
    ]
    if name is None and len(conditions or functions) == 1:
        (name,) = conditions or functions
    if name is None or name not in names:
        raise BadInput(
            f"say which condition is meant, as {file}:NAME; it has {', '.join(conditions + functions) or 'none'}"
        )
    return compile_condition(names[name], recorded)


if __name__ == "__main__":
    sys.exit(hand_over(compiled, *sys.argv[1:]))
