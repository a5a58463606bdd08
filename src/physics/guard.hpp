// Calls a user's code so that, whatever it does, the call returns and the process carries on.
//
// A crash or an abort raises a signal, whose handler jumps back to the call. A watchdog thread does
// the same for a call that never ends. It is also a fault to leave the FloatMode changed.
// What the code had allocated is leaked until its library is
// closed. This guards against mistakes, not malice: a wild write can still damage the process.
#pragma once

#include <setjmp.h>
#include <signal.h>

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "physics/float_mode.hpp"

namespace tidewright::physics {

class Watchdog;

struct Fault {
  std::string what;  // such as "crashed with a segmentation fault"
  bool endless = false;
};

// For one thread at a time.
class Guard {
 public:
  // With no watchdog the code is trusted, and only exceptions are caught.
  explicit Guard(Watchdog* watchdog);
  ~Guard();
  Guard(const Guard&) = delete;

  // A call is endless if `progress` keeps one value for longer than the watchdog allows.
  // The watchdog's thread reads it, so it must be stored atomically.
  template <class Code>
  std::optional<Fault> call(const int& progress, const Code& code) {
    return run(
        progress, [](const void* erased) { (*static_cast<const Code*>(erased))(); }, &code);
  }
  // Cuts the time allowed to a part of the watchdog's.
  void set_patience(double part) { patience_ = part; }

  // While one lives, the thread is in the engine's code: it may wait, and nothing jumps out of it.
  class Shield {
   public:
    explicit Shield(Guard& guard) : guard_(guard), physics_mode_(FloatMode::usual().adopt()) {
      guard_.shielded_ = true;
    }
    ~Shield() {
      guard_.shielded_ = false;
      physics_mode_.adopt();
    }

   private:
    Guard& guard_;
    FloatMode physics_mode_;
  };

 private:
  friend class Watchdog;

  std::optional<Fault> run(const int& progress, void (*code)(const void*), const void* argument);
  std::optional<Fault> fault_of_signal() const;
  static void prepare_thread();
  static void on_signal(int signal, siginfo_t* info, void* context);

  Watchdog* watchdog_;
  sigjmp_buf landing_;
  int signal_ = 0;
  char reason_[200] = "";

  // Shared with the watchdog.
  std::atomic<std::uint64_t> calls_ = 0;  // odd during a call
  std::atomic<const int*> progress_ = nullptr;
  std::atomic<pid_t> thread_ = 0;
  std::atomic<clockid_t> thread_clock_ = 0;
  std::atomic<bool> shielded_ = false;
  std::atomic<double> patience_ = 1;
  std::atomic<std::uint64_t> condemned_call_ = 0;
  std::atomic<int> reprieves_ = 0;
};

// A call may use `seconds_max` of processor time, or wait for three times that. Waiting is counted
// in the watchdog's own ticks, so a process that was paused does not find its physics hung.
class Watchdog {
 public:
  explicit Watchdog(double seconds_max);

 private:
  friend class Guard;

  struct Watch {
    Guard* guard;
    std::uint64_t call = 0;
    int progress = 0;
    double clock_s = 0, used_s = 0, waited_s = 0;
  };
  void patrol(std::stop_token stop);
  bool is_overdue(Watch& watch, double tick_s) const;

  const double seconds_max_;
  std::mutex mutex_;
  std::condition_variable_any never_;
  std::vector<Watch> watches_;
  std::jthread thread_;
};

}  // namespace tidewright::physics
