"""What `tidewright` runs for a condition on its command line.

python -m tidewright.language.condition_command FILE.py[:NAME]|EXPRESSION VARIABLES.json OUT
"""

import ast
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
    names = names_in(file, text := file.read_bytes())
    conditions = [key for key, value in names.items() if isinstance(value, Condition)]
    functions = [
        key for key, value in names.items() if inspect.isfunction(value) and value.__module__ == names["__name__"]
    ]
    # Beside a condition of the file's own, a function that the file uses is a part of that.
    has_its_own = any(getattr(names[key].function, "__module__", "") == names["__name__"] for key in conditions)
    used = {
        node.id for node in ast.walk(ast.parse(text)) if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Load)
    }
    candidates = conditions + [key for key in functions if not (has_its_own and key in used)]
    if name is None and len(candidates) == 1:
        (name,) = candidates
    if name is None or name not in names:
        raise BadInput(
            f"say which condition is meant, as {file}:NAME; it has {', '.join(conditions + functions) or 'none'}"
        )
    return compile_condition(names[name], recorded)


if __name__ == "__main__":
    sys.exit(hand_over(compiled, *sys.argv[1:]))
