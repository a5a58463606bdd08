#include "physics/guard.hpp"

#include <fmt/format.h>
#include <link.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/bytes.hpp"

namespace tidewright::physics {
namespace {

constexpr int overdue_signal = SIGVTALRM;
constexpr std::array guarded_signals = {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGABRT, overdue_signal};
constexpr int reprieves_max = 4000;  // of a millisecond each, for a call that never leaves a library

// Signal handlers belong to the process, so these must too. They are set once.
struct sigaction earlier_actions[NSIG];
std::array<std::array<std::uintptr_t, 2>, 256> library_code;  // where the system's shared libraries lie
std::size_t libraries = 0;

struct ThreadState {
  Guard* guard;  // of the call under way
  pid_t id;
  clockid_t clock;
  int traps;  // in a row, on the way out of a library
};
constinit thread_local ThreadState this_thread{};

// After a stack overflow, the handler needs another stack to run on.
class SignalStack {
 public:
  SignalStack() {
    stack_t stack{};
    if (sigaltstack(nullptr, &stack) != 0 || (stack.ss_flags & SS_DISABLE) == 0) return;
    memory_ = std::make_unique_for_overwrite<std::byte[]>(bytes);
    stack = {.ss_sp = memory_.get(), .ss_size = bytes};
    sigaltstack(&stack, nullptr);
  }
  ~SignalStack() {
    const stack_t none{.ss_flags = SS_DISABLE};
    if (memory_) sigaltstack(&none, nullptr);
  }

 private:
  static constexpr std::size_t bytes = 128 * KiB;
  std::unique_ptr<std::byte[]> memory_;
};

void unblock_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : guarded_signals) sigaddset(&signals, signal);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

void find_libraries() {
  dl_iterate_phdr(
      [](dl_phdr_info* object, std::size_t, void*) {
        const std::string_view name = object->dlpi_name;
        if (name.empty() || name.starts_with("/proc/self/fd/")) return 0;  // this program, or a physics
        for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
          if (segment.p_type != PT_LOAD || (segment.p_flags & PF_X) == 0 || libraries == library_code.size())
            continue;
          const std::uintptr_t begin = object->dlpi_addr + segment.p_vaddr;
          library_code[libraries++] = {begin, begin + segment.p_memsz};
        }
        return 0;
      },
      nullptr);
}

// A library may hold a lock, such as malloc's, so nothing should jump out of one. If the thread is in
// one, this makes it trap after its next instruction, and so on until it has come out. That is slow,
// so if the way out is long, it runs freely again until the watchdog next asks.
bool is_stepping_out_of_library(void* context) {
  constexpr greg_t trap_flag = 0x100;
  constexpr int traps_max = 500;
  constexpr std::uint8_t syscall_instruction[] = {0x0f, 0x05};
  greg_t* registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  const auto at = static_cast<std::uintptr_t>(registers[REG_RIP]);
  const auto holds = [&](const auto& code) { return at >= code[0] && at < code[1]; };
  if (std::none_of(library_code.begin(), library_code.begin() + libraries, holds)) return false;
  // A trap while signals are blocked would end the process.
  const bool blocks_signals = registers[REG_RAX] == SYS_rt_sigprocmask &&
                              std::memcmp(std::bit_cast<const void*>(at), syscall_instruction, 2) == 0;
  greg_t& flags = registers[REG_EFL];
  this_thread.traps = flags & trap_flag ? this_thread.traps + 1 : 0;
  flags = blocks_signals || this_thread.traps >= traps_max ? flags & ~trap_flag : flags | trap_flag;
  return true;
}

// A write past the end of a local array runs up the stack, towards the engine's frames. The gap takes it
// instead. Nothing else touches the gap, so it costs neither time nor memory.
[[gnu::noinline, gnu::no_sanitize_address]] void call_below_a_gap(void (*code)(const void*),
                                                                  const void* argument) {
  __builtin_unwind_init();  // saves the caller's registers above the gap
  std::byte gap[MiB];
  code(argument);
  asm volatile("" : : "m"(gap));
}

std::optional<Fault> catching(auto code) {
  try {
    code();
    return std::nullopt;
  } catch (const std::exception& thrown) {
    return Fault{fmt::format("threw an exception: {:.500}", thrown.what())};
  } catch (const char* thrown) {
    return Fault{fmt::format("threw an exception: {:.500}", thrown ? thrown : "")};
  } catch (const std::string& thrown) {
    return Fault{fmt::format("threw an exception: {:.500}", thrown)};
  } catch (...) {
    return Fault{"threw an exception"};
  }
}

}  // namespace

Guard::Guard(Watchdog* watchdog) : watchdog_(watchdog) {
  if (!watchdog_) return;
  const std::lock_guard lock(watchdog_->mutex_);
  watchdog_->watches_.push_back({this});
}

Guard::~Guard() {
  if (!watchdog_) return;
  const std::lock_guard lock(watchdog_->mutex_);
  std::erase_if(watchdog_->watches_, [&](const Watchdog::Watch& watch) { return watch.guard == this; });
}

void Guard::prepare_thread() {
  static std::once_flag once;
  std::call_once(once, [] {
    find_libraries();
    struct sigaction action {};
    action.sa_sigaction = on_signal;
    action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESTART;
    sigaddset(&action.sa_mask, overdue_signal);
    for (const int signal : guarded_signals) sigaction(signal, &action, &earlier_actions[signal]);
    pthread_atfork(nullptr, nullptr, [] { this_thread = {}; });
  });
  thread_local const SignalStack stack;
  unblock_signals();
  this_thread.id = gettid();
  pthread_getcpuclockid(pthread_self(), &this_thread.clock);
}

void Guard::on_signal(int signal, siginfo_t* info, void* context) {
  Guard* guard = this_thread.guard;
  const bool in_physics = guard && !guard->shielded_;
  const bool condemned = in_physics && guard->condemned_call_ == guard->calls_;
  if (signal == overdue_signal || (signal == SIGTRAP && condemned)) {
    if (!condemned) return;
    if (signal == overdue_signal) ++guard->reprieves_;
    if (guard->reprieves_ < reprieves_max && is_stepping_out_of_library(context)) return;
    signal = overdue_signal;
  } else if (!in_physics || (info->si_code <= 0 && info->si_pid != getpid())) {
    sigaction(signal, &earlier_actions[signal], nullptr);
    if (info->si_code <= 0 || signal == SIGTRAP) raise(signal);  // a fault happens again by itself
    return;
  }
  guard->signal_ = signal;
  const bool has_reason = signal == SIGABRT && info->si_code == SI_QUEUE;  // from runtime/give_up.hpp
  std::strncpy(guard->reason_, has_reason ? static_cast<const char*>(info->si_value.sival_ptr) : "",
               sizeof guard->reason_ - 1);
  siglongjmp(guard->landing_, 1);
}

std::optional<Fault> Guard::fault_of_signal() const {
  switch (signal_) {
    case overdue_signal:
      return Fault{
          fmt::format("seems to be in an endless loop: it timed out after physics.step_seconds_max, {} s",
                      watchdog_->seconds_max_),
          true};
    case SIGABRT: return Fault{reason_[0] != '\0' ? reason_ : "aborted (SIGABRT)"};
    case SIGSEGV:
      return Fault{
          "crashed with a segmentation fault (SIGSEGV): a bad pointer or index, or a stack overflow"};
    case SIGFPE: return Fault{"crashed on dividing a whole number by zero (SIGFPE)"};
    default: return Fault{fmt::format("crashed (SIG{})", sigabbrev_np(signal_))};
  }
}

std::optional<Fault> Guard::run(const int& progress, void (*code)(const void*), const void* argument) {
  if (!watchdog_) return catching([&] { code(argument); });
  if (this_thread.id == 0) prepare_thread();
  const auto count_call = [&] {
    calls_.store(calls_.load(std::memory_order_relaxed) + 1, std::memory_order_release);
  };
  thread_.store(this_thread.id, std::memory_order_relaxed);
  thread_clock_.store(this_thread.clock, std::memory_order_relaxed);
  progress_.store(&progress, std::memory_order_relaxed);
  count_call();
  if (sigsetjmp(landing_, 0) != 0) {
    this_thread.guard = nullptr;
    count_call();
    reprieves_ = 0;
    restore_float_mode();
    unblock_signals();  // the handler never returned, to do that itself
    return fault_of_signal();
  }
  this_thread.guard = this;
  std::optional<Fault> fault = catching([&] { call_below_a_gap(code, argument); });
  this_thread.guard = nullptr;
  count_call();
  if (restore_float_mode() && !fault)
    return Fault{"left the processor's rounding mode or flush-to-zero changed; leave them alone"};
  return fault;
}

Watchdog::Watchdog(double seconds_max)
    : seconds_max_(seconds_max), thread_([this](std::stop_token stop) { patrol(stop); }) {}

bool Watchdog::is_overdue(Watch& watch, double tick_s) const {
  const Guard& guard = *watch.guard;
  const std::uint64_t call = guard.calls_;
  timespec clock{};
  if (call % 2 == 0 || clock_gettime(guard.thread_clock_, &clock) != 0) return false;
  const double clock_s = static_cast<double>(clock.tv_sec) + 1e-9 * static_cast<double>(clock.tv_nsec);
  const int progress = __atomic_load_n(guard.progress_.load(), __ATOMIC_RELAXED);
  if (call != watch.call || progress != watch.progress) {
    watch = {watch.guard, call, progress, clock_s};
    return false;
  }
  // Loading bricks counts for little, but for something: a loop that reads the field may be endless too.
  const double used_s = clock_s - std::exchange(watch.clock_s, clock_s);
  watch.used_s += guard.shielded_ ? used_s / 10 : used_s;
  if (!guard.shielded_ && used_s < tick_s / 100) watch.waited_s += tick_s;
  return std::max(watch.used_s, watch.waited_s / 3) > seconds_max_ * guard.patience_;
}

void Watchdog::patrol(std::stop_token stop) {
  const double calm_tick_s = std::clamp(seconds_max_ / 20, 0.01, 0.5), urgent_tick_s = 0.001;
  std::unique_lock lock(mutex_);
  for (double tick_s = calm_tick_s; !stop.stop_requested();) {
    never_.wait_for(lock, stop, std::chrono::duration<double>(tick_s), [] { return false; });
    const double passed_s = std::exchange(tick_s, calm_tick_s);
    for (Watch& watch : watches_) {
      if (!is_overdue(watch, passed_s)) continue;
      watch.guard->condemned_call_ = watch.call;
      if (!watch.guard->shielded_) tgkill(getpid(), watch.guard->thread_, overdue_signal);
      tick_s = urgent_tick_s;
    }
  }
}

}  // namespace tidewright::physics
