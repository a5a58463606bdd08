"""What `tidewright` runs for a condition on its command line.

python -m tidewright.language.condition_command FILE.py[:NAME]|EXPRESSION VARIABLES.json OUT
"""

import importlib.util
import inspect
import symtable
import sys
import tempfile
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from ..command import BadInput
from .__main__ import hand_over
from .conditions import Condition, compile_condition
from .loading import names_in, python_file


def _takes_one_record(value: Any) -> bool:
    try:
        inspect.signature(value).bind(None)
    except TypeError:
        return False
    except ValueError:  # it has no signature, so it may
        pass
    return not inspect.isclass(value)


def _candidates(names: Mapping[str, Any], text: bytes) -> list[str]:
    """Every name that could be meant: any Condition, and whatever the file defines that takes one argument."""
    symbols = symtable.symtable(importlib.util.decode_source(text), "condition", "exec").get_symbols()
    defined = {symbol.get_name() for symbol in symbols if symbol.is_assigned() or symbol.is_declared_global()}
    return [
        key
        for key, value in names.items()
        if isinstance(value, Condition) or (key in defined and _takes_one_record(value))
    ]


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
    candidates = _candidates(names, text)
    if name is None and len({id(names[key]) for key in candidates}) == 1:
        name = candidates[0]
    if name is None or name not in names:
        raise BadInput(f"say which condition is meant, as {file}:NAME; it has {', '.join(candidates) or 'none'}")
    return compile_condition(names[name], recorded)


if __name__ == "__main__":
    sys.exit(hand_over(compiled, *sys.argv[1:]))
