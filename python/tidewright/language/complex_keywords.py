"""Until its routine ends, a keyword's complex value may yet be replaced."""

from typing import Any

from .arithmetic import Arithmetic, widened, widest
from .builder import Kind, marks_of


class ComplexKeywords:
    def __init__(self, b: Arithmetic) -> None:
        self._b = b
        self._set_at: dict[str, str] = {}  # by keyword, the last line that may have made it complex

    def set(self, name: str, value: Any) -> None:
        self._b.names[name] = widened(value)
        if widest(value) == Kind.FLOAT and marks_of(value).is_complex:
            self._set_at[name] = self._b.where()

    def make_real(self) -> None:
        b, where = self._b, self._b.where
        for name, line in self._set_at.items():
            b.where = line.__str__
            if marks_of(b.names[name]).is_complex:
                b.names[name] = b.real(b.names[name])
        b.where = where
