"""Physics in Python: what a user writes (docs/python-physics.md), and its compiler.

api          Particle, Field and the integrators, over an Engine that either computes or emits code
physics      the decorator
loading      a physics file, and which of its functions is meant; with script, neighbours, imports and edits
source       a function's syntax tree, and messages that point into it
builder      instructions, blocks and variables; src/physics/program/program.hpp has the format
arithmetic   Python's arithmetic as instructions
library      the functions of math, numpy and the builtins that may be called
expressions  expressions, and calls
compiler     statements
program      a whole physics as the text that nodes get
conditions   a condition on stored records as such a text; condition_command takes one from a command line
plain        the same functions, run by Python itself
"""
