// Linked into each user's physics, with musl's maths. It is no part of the engine.
#include <Random123/philox.h>
#include <pthread.h>
#include <signal.h>

#include <bit>
#include <boost/random/normal_distribution.hpp>
#include <cstdio>
#include <tidewright/physics.hpp>

#include "physics/runtime/give_up.hpp"

namespace tidewright {

[[gnu::always_inline]] inline void Random::make_words() {
  const auto block = r123::Philox4x64()({{who_, when_, made_ / 4, 0}}, {{seed_, 0}});
  words_ = {block[0], block[1], block[2], block[3]};
  made_ += 4;
}

[[gnu::noinline, gnu::flatten]] void detail::Bunch::make_randoms() {
  const std::uint64_t key = seed;
  for (int i = 0; i < size; ++i) {
    Random& random = *new (&randoms[i]) Random(key, first_trajectory + id[i], step[i]);
    random.make_words();
  }
  has_randoms = true;
}

[[gnu::noinline]] void Random::refill() {
  if (bunch_)
    *this = bunch_->random(lane_);
  else
    make_words();
}

// Boost's ziggurat takes 97 numbers in 100 from one word, in this way. Called for those, it is twice as slow.
double Random::normal() {
  if (bunch_) *this = bunch_->random(lane_);
  if (drawn_ == made_) refill();
  const std::uint64_t word = words_[drawn_ % 4], layer = word >> 1 & 127;
  const double* const widths = boost::random::detail::normal_table<double>::table_x;
  const double x = static_cast<double>(word >> 8 & ~std::uint64_t{8}) * 0x1p-56 * widths[layer];
  if (!(x > 0 && x < widths[layer + 1])) return normal_slowly();
  ++drawn_;
  return std::bit_cast<double>(std::bit_cast<std::uint64_t>(x) | ~word << 63);
}

[[gnu::noinline]] double Random::normal_slowly() {
  struct Source {
    using result_type = std::uint64_t;
    static constexpr result_type min() { return 0; }
    static constexpr result_type max() { return ~result_type{0}; }
    result_type operator()() { return random.bits(); }
    Random& random;
  } source{*this};
  return boost::random::normal_distribution<double>()(source);
}

// physics/guard.cpp takes the signal, and its value as the reason.
void give_up(const char* reason) {
  pthread_sigqueue(pthread_self(), SIGABRT, {.sival_ptr = const_cast<char*>(reason)});
  __builtin_trap();
}

}  // namespace tidewright

// These take the place of the C library's, which would end the node.
extern "C" {

void exit(int) noexcept { tidewright::give_up("called exit()"); }
void quick_exit(int) noexcept { tidewright::give_up("called quick_exit()"); }
void _Exit(int) noexcept { tidewright::give_up("called _Exit()"); }
void _exit(int) { tidewright::give_up("called _exit()"); }
void pthread_exit(void*) { tidewright::give_up("called pthread_exit()"); }

void __assert_fail(const char* condition, const char*, unsigned line, const char*) noexcept {
  char reason[200];
  std::snprintf(reason, sizeof reason, "failed assert(%s) on line %u", condition, line);
  tidewright::give_up(reason);
}

// Destructors of globals would run unguarded, inside dlclose or as a thread ends. So they never run.
int __cxa_atexit(void (*)(void*), void*, void*) noexcept { return 0; }
int __cxa_thread_atexit(void (*)(void*), void*, void*) noexcept { return 0; }
}
