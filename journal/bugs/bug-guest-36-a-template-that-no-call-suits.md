# guest-36: a `final` physics' `seed` is passed over if it is a template that deduces from a foreign type

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_compiling.py::test_a_mistake_that_no_plain_call_suits_is_refused`, `tests/system/test_compiling.py::test_a_template_that_no_call_suits_is_refused_wherever_it_is`
- Found by: a developer, while mending guest-35

**How it showed.** `template <class K, class V> void seed(Particle&, std::pair<K, V>&) const` was never called, and the job exited 0. Without
`final` it is refused. The same goes for a template with two arguments that must be given, and for such a `record`.

**Cause.** A final type is tested by trying calls, and no list of calls suits every template.

**Fix.** If a final type lacks a proper `seed` or `record`, g++ is made to list its members of that name, and those of its bases. A template
among them is refused, with its declaration, if a parameter's type names a particle, a batch, the State or a `Recorder`. So is one that takes
anything by reference, unless a concept or another parameter rules out a particle, or the calls have judged it already. The compiler is asked
what each alias and concept means. A template that can change none of its arguments, and returns a value, is a helper.

With `final` defined away the name itself could be tested, but that refuses every helper, such as `int seed(int)`, which 0.5.0 traces rightly.

**Cost.** Such a final type takes one or two more passes of the compiler, about half a second each, until it is cached. A helper with such a
signature must be renamed (guest-29). That includes one whose concept lies in a namespace of the user's, since the listing leaves that out.
The check reads g++'s messages, so the tests must watch later versions.
