# hidden-array: an index beyond a hidden array of structs is not caught

- Class: wrong answer
- State: open
- Test: `tests/system/test_simple_steps.py::test_an_index_beyond_a_hidden_array_of_structs_is_refused`, expected to fail
- Found by: a reading of the journal of 0.16.0

**How it showed.** A State holds a class with a private `tw::Vec at[2]`. The step assigns `at[2]`, and the job is done, against P77.

**Cause.** g++ takes `at[n] = x` for a use of `&at[n]`, which may be the end. [Such an array is refused](../what-a-state-may-hold.md) where the header can list the State's members, and C++20 cannot list private ones or those beside a base. Clang has no part in it any more.

**Why it stays open.** With g++ 12.2, `-fsanitize=object-size`, `pointer-overflow` and `address` and `_FORTIFY_SOURCE=3` all let the write pass, since it stays within the object. To refuse every State that hides members would refuse `std::complex`, `std::bitset` and sound classes. Reading the members from g++'s debugging information has not been tried.
