# What a C++ State may hold

## No plain array of structs

**The problem.** With `tw::Vec trail[4]` and then a mass, a write to `trail[4]` changed the mass, and the job was done (left-12). The manual says that such an index fails the job.

We tried eight uses of an index that is one too large, with each compiler's bounds checks.

| Use of a plain array of structs | g++ 12 | clang 19 |
|---|---|---|
| `a[n].member = x` | Trapped | Trapped |
| `a[n] = {1, 2}`, with or without padding; `a[n] = b`; `b = a[n]` | Passes | Passes |
| `a[n].set(x)`, `a[n][0] = x`, and assigning a whole `tw::Vec` | Passes | Passes |

Both take these for uses of `&a[n]`, which may be the end. So the hole is in every struct, and not only in `tw::Vec`, and no option closes it. `std::array` is checked in all eight.

| Option | Verdict |
|---|---|
| Refuse only arrays of classes with member functions | No. Plain assignment has the hole too. |
| Allow it as the State's last member, where a guard lies behind it | No. The guard sees writes, and not reads. |
| **Refuse it, and name `std::array`** | The change is mechanical, and gives the same bits. |

It refuses a pattern that is common: five of our own tests used it. So do the scripts guest-01 and step-02 of earlier versions, which are now refused with that message, and give no verdict. Their cases, with `std::array`, are in `unit/physics/state_test.cpp` and `system/miscompiled/sum_of_pairs.cpp`.
A State that hides its members, by a base or a private part, cannot be looked into. That stays a stated limit, like any write through a pointer.

## A long double hid its neighbours

Repeated steps are compared in the bytes that surely have a meaning, which a `bit_cast` at compile time finds. g++ refuses that cast for a `long double` with ones beyond its seventh byte. So such a State was compared in 7 of each 16 bytes, and counted as fully known. A counter in the other nine went unnoticed.

Now a State is either wholly known, or not at all. In the second case it is compared member by member, with 10 bytes for a `long double`. Whatever is still unknown goes to the test that unions get: by what `record` and later steps make of it.

## An independent test

24 States were tried, with bases, private members, unions, bit-fields, complex numbers, empty structs and long doubles. Each sound one was traced, unless it had a plain array of a class, such as `std::complex`, or held a `std::pair`, which is not trivially copyable.
Each of eight writes beyond an array was refused or trapped. One more test of ours, in `test_guest.py`, needed `std::array`. The test of the refusal fails on 0.13.0.
