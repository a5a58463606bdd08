// How the processor rounds, and whether it flushes tiny numbers to zero. A physics may change that for its
// own sums, but no bit of the engine's may depend on it.
#pragma once

#include <xmmintrin.h>

#include <cstdint>

namespace tidewright::physics {

class FloatMode {
 public:
  // The mode in which every process begins.
  static constexpr FloatMode usual() { return {}; }
  static FloatMode current() {
    FloatMode mode;
    mode.sse_ = _mm_getcsr() & ~sticky_flags;
    asm volatile("fnstcw %0" : "=m"(mode.x87_));
    return mode;
  }
  // As far as the engine's own arithmetic goes. This is quick.
  static bool is_usual() { return (_mm_getcsr() & ~sticky_flags) == usual().sse_; }
  // Returns the mode that it replaces.
  FloatMode adopt() const {
    const FloatMode before = current();
    if (before == *this) return before;
    _mm_setcsr(sse_);
    asm volatile("fnclex; fldcw %0" : : "m"(x87_));
    return before;
  }

  bool operator==(const FloatMode&) const = default;

 private:
  static constexpr std::uint32_t sticky_flags = 0x3f;

  std::uint32_t sse_ = 0x1f80;
  std::uint16_t x87_ = 0x37f;  // for long double
};

// Puts the usual mode back, and says whether that was needed.
inline bool restore_float_mode() { return FloatMode::usual().adopt() != FloatMode::usual(); }

[[gnu::noinline, gnu::cold]] auto in_usual_mode(auto code) {
  struct Restorer {
    FloatMode mode;
    ~Restorer() { mode.adopt(); }
  } const restorer{FloatMode::usual().adopt()};
  return code();
}

}  // namespace tidewright::physics
