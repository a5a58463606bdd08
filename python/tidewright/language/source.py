"""A function's syntax tree, and messages that point into it."""

import __future__

import ast
import functools
import linecache
import sys
import warnings
from collections.abc import Iterator
from dataclasses import dataclass
from types import CodeType, FunctionType
from typing import Any

from .api import Misuse

Definition = ast.FunctionDef | ast.Lambda

_QUOTED_MAX = 120  # characters of a line before the carets, and above them


@dataclass(frozen=True)
class Source:
    file: str
    lines: list[str]
    definition: Definition

    def text(self) -> str:
        return "".join(self.lines[_first_line(self.definition) - 1 : self.definition.end_lineno])

    def point_at(self, node: ast.stmt | ast.expr) -> str:
        """The file, the line and carets, as in a traceback."""
        line = self.lines[node.lineno - 1].rstrip().encode()  # a node's columns count bytes
        end = node.end_col_offset if node.end_lineno == node.lineno else len(line)
        before, marked = line[: node.col_offset].decode().lstrip(), line[node.col_offset : end].decode()
        after = line[end:].decode()
        before = before if len(before) <= _QUOTED_MAX else "..." + before[-_QUOTED_MAX:]
        if len(marked + after) > 2 * _QUOTED_MAX:
            marked, after = marked[:_QUOTED_MAX], (marked + after)[len(marked[:_QUOTED_MAX]) : 2 * _QUOTED_MAX] + "..."
        return (
            f'File "{self.file}", line {node.lineno}\n    {before}{marked}{after}\n'
            f"    {' ' * len(before)}{'^' * max(1, len(marked))}"
        )


def source_of(function: FunctionType) -> Source:
    """The text that this very function was made from. A file that was edited since is never taken for it."""
    code = function.__code__
    found_text = False
    for lines in _texts(function):
        found_text = found_text or bool(lines)
        if definition := _definition("".join(lines), code):
            return Source(code.co_filename, lines, definition)
    if found_text and code.co_name == "<lambda>":
        raise Misuse("this lambda's source cannot be told apart; write it with def")
    if found_text:
        raise Misuse(f"{code.co_filename} has changed since `{code.co_name}` was defined; run or import it again")
    raise Misuse(f"the source of `{code.co_name}` cannot be found; define it in a file, or in a notebook's cell")


def _texts(function: FunctionType) -> Iterator[list[str]]:
    file = function.__code__.co_filename
    yield linecache.getlines(file, function.__globals__)
    linecache.checkcache(file)
    yield linecache.getlines(file, function.__globals__)
    if file == "<string>" and "-c" in sys.orig_argv[:-1]:
        yield sys.orig_argv[sys.orig_argv.index("-c") + 1].splitlines(keepends=True)


@functools.lru_cache(maxsize=256)
def _definition(text: str, code: CodeType) -> Definition | None:
    try:
        module = ast.parse(text)
    except SyntaxError:
        return None
    matches = [
        (node, statement)
        for statement in module.body
        for node in ast.walk(statement)
        if isinstance(node, Definition) and _defines(node, code)
    ]
    if len(matches) > 1:  # lambdas on one line; of those that lie within each other, the innermost comes last
        matches = [(node, statement) for node, statement in matches if _holds(node, code)][-1:]
    for node, statement in matches:
        # A file is compiled whole, and a notebook's cell by the statement.
        if any(_compiles_to(tree, code) for tree in (module, ast.Module([statement], []))):
            return node
    return None


def _holds(node: Definition, code: CodeType) -> bool:
    """Whether a lambda's body is where the code's instructions say that they come from."""
    spans: Any = [((line, column), (last, end)) for line, last, column, end in code.co_positions() if end]
    body: Any = node.body
    if not isinstance(node, ast.Lambda):
        return False
    first, last = (body.lineno, body.col_offset), (body.end_lineno, body.end_col_offset)
    # Its return may be given the place of the whole lambda.
    whole = (node.lineno, node.col_offset), (node.end_lineno, node.end_col_offset)
    inner = [span for span in spans if span != whole]
    return bool(inner) and all(first <= start and end <= last for start, end in inner)


def _defines(node: Definition, code: CodeType) -> bool:
    if isinstance(node, ast.Lambda):
        return code.co_name == "<lambda>" and node.lineno == code.co_firstlineno
    return code.co_name == node.name and _first_line(node) == code.co_firstlineno


def _first_line(node: Definition) -> int:
    return node.decorator_list[0].lineno if isinstance(node, ast.FunctionDef) and node.decorator_list else node.lineno


def _compiles_to(tree: ast.Module, code: CodeType) -> bool:
    def within(outer: CodeType) -> bool:
        return outer == code or any(within(inner) for inner in outer.co_consts if isinstance(inner, CodeType))

    if "@pytest_ar" in code.co_names:  # pytest rewrites the asserts in a test's file
        return True
    flags = code.co_flags & __future__.annotations.compiler_flag | ast.PyCF_ALLOW_TOP_LEVEL_AWAIT
    with warnings.catch_warnings(action="ignore"):
        return within(compile(tree, code.co_filename, "exec", flags, dont_inherit=True))
