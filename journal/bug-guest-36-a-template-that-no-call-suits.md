# guest-36: a `final` physics' `seed` is passed over if it is a template that deduces from a foreign type

- Class: wrong answer
- State: open
- Test: `tests/system/test_compiling.py::test_a_mistake_that_no_plain_call_suits_is_refused`
- Found by: a developer, while mending guest-35

**How it showed.** `template <class K, class V> void seed(Particle&, std::pair<K, V>&) const` is never called, and the job exits 0. Without
`final` it is refused. The same goes for a template with two arguments that must be given, and for such a `record`.

**Cause.** A final type is tested by trying calls, and no list of calls suits every template.

**Fix.** None. guest-35 added the calls that suit the likely mistakes. With `final` defined away the name itself can be tested, but that
refuses every helper of the name, such as `int seed(int)` or `seed(std::vector<T>&)`, which 0.5.0 traces rightly. `-fno-access-control` shows
nothing that the test does not see already.

**Cost.** None. Without `final`, every such mistake is refused.
