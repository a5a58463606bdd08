# step-05: unsigned values are recorded negative

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_compiled_rightly.py`, `test_an_unsigned_value_is_never_recorded_negative`
- Found by: an independent test (step)

**How it showed.** A `uint64_t` of 2^63 or more, or a 32-bit unsigned enum of 2^31 or more, was read back negative.

**Cause.** `Recorder` cast them to a signed type of their own width, unchecked.

**Fix.** Such a value fails the job, with its particle and the cast to add. Storing enums in 8 bytes was rejected: g++ makes most plain enums unsigned, so right results would have changed their digests.

**Cost.** A job that recorded `random.bits()` or a hash must now cast it to `std::int64_t`.
