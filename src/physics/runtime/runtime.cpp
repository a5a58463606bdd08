// Linked into each user's physics, with musl's maths. It is no part of the engine.
#include <Random123/philox.h>
#include <pthread.h>
#include <signal.h>

#include <boost/random/normal_distribution.hpp>
#include <cstdio>
#include <tidewright/physics.hpp>

#include "physics/runtime/give_up.hpp"

namespace tidewright {

void Random::refill() {
  detail::FirstWords* const kept = drawn_ == 0 ? kept_ : nullptr;
  if (kept && kept->when == when_ && kept->who == who_ && kept->seed == seed_ && kept->made) {
    for (int i = 0; i < 4; ++i) words_[i] = kept->words[i];
    return;
  }
  const auto block = r123::Philox4x64()({{who_, when_, drawn_ / 4, 0}}, {{seed_, 0}});
  for (int i = 0; i < 4; ++i) words_[i] = block[i];
  if (kept) *kept = {true, seed_, who_, when_, {block[0], block[1], block[2], block[3]}};
}

double Random::normal() {
  struct Source {
    using result_type = std::uint64_t;
    static constexpr result_type min() { return 0; }
    static constexpr result_type max() { return ~result_type{0}; }
    result_type operator()() { return random.bits(); }
    Random& random;
  } source{*this};
  return boost::random::normal_distribution<double>()(source);  // a ziggurat: mostly one draw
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
