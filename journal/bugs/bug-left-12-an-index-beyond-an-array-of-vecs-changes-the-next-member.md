# left-12: an index beyond an array of `tw::Vec` changes the State's next member

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_unnoticed_mistakes.py`
- Found by: a test of what the fix of [sixth-03](bug-sixth-03-an-index-beyond-an-array-of-vecs-changes-another-particle.md) leaves

**How it showed.** A State had `tw::Vec trail[4]`, and then a mass of 1. A step wrote 7 to `trail[4][0]`. The job was done with a mass of 7, though docs/physics.md says that such an index fails it (P77).

**Cause.** g++ takes `trail[4]` for the legal `&trail[4]`, and the guards lie only round the whole State.

**What failed.** With g++ 12.2, these all let both `trail[4][0] = 7` and `trail[4] = v` pass: `bounds-strict` at `-O0` and `-O2`, the sanitizers for object sizes, pointer overflow and addresses, and `_FORTIFY_SOURCE=3`.
`__builtin_dynamic_object_size(this, 1) == 0` in `operator[]` does trap the first, and passed nine sound ways to walk such an array. But it cannot trap the second, since a trivial assignment calls nothing, and g++ 11 lacks it. It would be in every use of a `tw::Vec`, so it needs the sweep of generated physics before it can be trusted. That was not run, and it is not in the product.

`std::array<tw::Vec, 4>` is checked in both forms.

**Fixed in 0.14.0.** A State with a plain array of structs [is refused](../what-a-state-may-hold.md).
