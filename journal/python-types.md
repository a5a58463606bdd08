# Python's types in compiled physics

**The problem.** The machine has integers and doubles, and each value has one kind for all particles. In Python a variable may be a truth, an integer, a float or a complex number, Python's or numpy's, by the path that its particle took. An independent test found four wrong answers that came of this: step-06 to 09.

**The choice.** Each value has five marks: integer, rounded, truth, numpy's and complex. A mark is a constant where the compiler knows it, and otherwise a value of its own, which goes through branches, loops, selections and tables beside its number. Marks are made by pure instructions, so those that no result depends on are dropped. A keyword's mark lasts from step to step in a bit of a hidden keyword, which exists only if something reads it.

**Other options,** none of which was built:

- *Refuse whatever may be of two types.* That refuses `max(0, x)` and `total = 0`.
- *One mark, "may be an integer", for all particles.* It cannot tell 0 from 0.0, and would fail `%` on a large float.
- *Carry the integer beside the float.* `%` would be right instead of failing, but products that now grow beyond 2^63 as floats would overflow.
- *Fail at a root of a negative number.* That fails programs that take the root first and choose afterwards, and those that look for numpy's NaN.

**Numbers.** The seven kernels of `bench/python` have as many instructions as before, and four generated programs have up to 7% more. Compiling takes about twice as long. At first `sum` of 4,000 terms `max(0, x)` no longer fitted in a program, since each `+` checked its digits. So a value also has a bound on its integers, and small ones need no check.

**Do the generated programs find the bugs?** All 30 fail on 0.11.0, many at the `assert` for step-14. To see the others singly, each was put back alone, or imitated: step-06 failed 21 programs, step-07 three, step-08 fourteen, step-09 three, and step-10 eight.

**A wrong guess.** Four of the first 30 generated programs of mixed types differed from plain Python, which seemed to blame the marks in loops. All four had `v, v = v, x`, where Python 3.11.2 itself keeps the first value. The generator no longer writes that.

**What is left.** Once an integer held as a float has been rounded, products and quotients of it may differ from Python's in the last bits. Dividing such a variable by zero gives what floats give.

A physics with a hidden keyword runs its seed function for an earlier job's particles even if they bring every keyword. Their values are restored, but an `assert` there can fail, and a keyword that it sets keeps the type that it gave. Skipping the whole routine was tried, and is wrong, since it also sets the hidden keyword. The routine needs to be told to skip only the user's function.
