"""Calls and names as Python binds them: by a function's code, whatever signature it shows to help()."""

import functools
import inspect
import itertools
from inspect import Parameter, Signature
from types import CodeType, FunctionType
from typing import Any

_GATHERING = (Parameter.VAR_POSITIONAL, Parameter.VAR_KEYWORD)


def own_signature(function: FunctionType) -> Signature:
    bare = FunctionType(function.__code__, function.__globals__, None, function.__defaults__, function.__closure__)
    bare.__kwdefaults__ = function.__kwdefaults__
    return inspect.signature(bare)


def passed_on(function: Any) -> tuple[Any, tuple[Any, ...], dict[str, Any]] | None:
    """What a method, a partial or an object calls, and the arguments and keywords that it adds."""
    if inspect.ismethod(function):
        return function.__func__, (function.__self__,), {}
    call = inspect.getattr_static(type(function), "__call__", None)
    if isinstance(call, FunctionType | staticmethod | classmethod | functools.partialmethod):
        return call.__get__(function, type(function)), (), {}
    return (function.func, function.args, function.keywords) if isinstance(function, functools.partial) else None


def named_after(function: Any, count: int) -> dict[str, Parameter]:
    """The parameters that are left once it has been given so many arguments by position."""
    if passed := passed_on(function):
        inner, arguments, keywords = passed
        left = named_after(inner, count + len(arguments))
        left = {
            name: each.replace(default=keywords[name]) if name in keywords and is_named(each) else each
            for name, each in left.items()
        }
    else:
        signature = own_signature(function) if isinstance(function, FunctionType) else inspect.signature(function)
        left = _left(signature, count)
    if all(map(is_named, left.values())):
        return left
    # A wrapper hands on what it gathers.
    if isinstance(shown := getattr(function, "__signature__", None), Signature) and not inspect.ismethod(function):
        return _left(shown, count) | left
    if hasattr(function, "__wrapped__") and not inspect.ismethod(function):
        return named_after(function.__wrapped__, count) | left
    return left


def is_named(parameter: Parameter) -> bool:
    return parameter.kind not in _GATHERING


def _left(signature: Signature, count: int) -> dict[str, Parameter]:
    listed = enumerate(signature.parameters.values())
    return {each.name: each for place, each in listed if place >= count or each.kind >= Parameter.VAR_POSITIONAL}


def mangled(name: str, code: CodeType) -> str:
    """Within `class Owner`, `__name` means `_Owner__name`."""
    if not name.startswith("__") or name.endswith("__"):
        return name
    path = code.co_qualname.split(".")
    classes = [outer for outer, inner in itertools.pairwise(path) if outer.isidentifier() and inner != "<locals>"]
    owner = classes[-1].lstrip("_") if classes else ""
    return f"_{owner}{name}" if owner else name
