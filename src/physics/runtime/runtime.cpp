// Linked into each user's physics, with musl's maths. It is no part of the engine.
#include <pthread.h>
#include <signal.h>

#include <cstdio>

#include "physics/runtime/give_up.hpp"
#include "physics/runtime/heap.hpp"

namespace tidewright {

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

// A thread's handlers must end in the reverse of their order, which steps that take turns would break.
// So a frozen physics is stopped as it enters one, and the step is taken again in the plain way.
void* __real___cxa_begin_catch(void*) noexcept;
void __cxa_end_catch();
void* __wrap___cxa_begin_catch(void* exception) noexcept {
  void* caught = __real___cxa_begin_catch(exception);
  if (tidewright::heap_mode() != tidewright::HeapMode::frozen) return caught;
  __cxa_end_catch();
  tidewright::give_up("caught an exception");
}

// Destructors of globals would run unguarded, inside dlclose or as a thread ends. So they never run.
int __cxa_atexit(void (*)(void*), void*, void*) noexcept { return 0; }
int __cxa_thread_atexit(void (*)(void*), void*, void*) noexcept { return 0; }
}
