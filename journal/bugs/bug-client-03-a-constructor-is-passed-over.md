# client-03: a constructor is passed over

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_unnoticed_mistakes.py`, `test_a_constructor_that_could_not_be_called_is_refused`
- Found by: an independent test (client)

**How it showed.** A physics with a default constructor, and one that takes `tw::Parameters&` without `const`, ran with the first one's values.

**Cause.** `create()` tried only constant parameters, and fell back to none.

**Fix.** Such a physics is refused, as other near misses of a signature are.

**Cost.** It must add `const`.
