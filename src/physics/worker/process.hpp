// A worker, as its owner sees it: a process that may crash, hang, be killed or write nonsense at any time.
#pragma once

#include <sys/types.h>

#include "base/shared_memory.hpp"
#include "physics/worker/affinity.hpp"
#include "physics/worker/protocol.hpp"

namespace tidewright::physics::worker {

class Descriptor {
 public:
  explicit Descriptor(int number = -1) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor();
  int get() const { return number_; }

 private:
  int number_;
};

// Why a worker gave no answer. It is then good for nothing but to be destroyed.
struct Loss {
  enum class Kind {
    outside,  // it was killed or paused, or could not be started: `error` says which
    crash,    // `error` is what the physics did, and `progress` says where
    spun,     // as a crash
    slept,    // as a crash
    verdict   // `error` is the last word
  };
  Kind kind = Kind::verdict;
  Error error;
  Progress progress{};
};
template <class T = void>
using Served = tl::expected<T, Loss>;

inline auto verdict(Error error) { return tl::unexpected(Loss{Loss::Kind::verdict, std::move(error)}); }
// For an answer that no sound worker could give.
tl::unexpected<Loss> nonsense();

// For one thread at a time.
class Process {
 public:
  struct Setting {
    int library = -1;    // a file
    int interrupt = -1;  // once this can be read, every wait ends
    bool confined = true;
    double step_seconds_max = 0;
    std::function<void(std::string_view)> print;
  };

  // The setting must outlive it. It dies with the calling thread, which is a loss from outside.
  static Served<std::unique_ptr<Process>> spawn(const Setting& setting);
  ~Process();  // kills it

  Desk& desk() const { return *reinterpret_cast<Desk*>(desk_->data()); }
  // Lets it read bytes that lie in this memory, from the next request on.
  Location share(const SharedMemory& memory, const void* bytes);
  // Between requests. It keeps its mappings few.
  void forget_regions_if_many();
  Served<Answer> ask(const Request& request);
  // Of memory. It looks at most once in a tick, and ask() does so too.
  bool holds_too_much();
  // The end of what it has printed.
  const std::string& last_printed() const { return last_printed_; }

 private:
  // What is known of the call that it is in.
  struct Watch {
    std::uint64_t calls = 0;
    int lane = 0;
    double clock_s = 0;  // its processor time, when that call was first seen
    int ticks_asleep = 0, ticks_stopped = 0;
    std::chrono::steady_clock::time_point next_look;
  };

  explicit Process(const Setting& setting) : setting_(setting) {}
  Served<Answer> await_answer();
  Served<> look(bool was_silent);
  void take_printed();
  int end();
  Loss loss_by_death();
  Loss blame(Loss::Kind kind, std::string what);

  const Setting& setting_;
  pid_t pid_ = 0;
  Affinity affinity_;
  Descriptor socket_, output_;
  std::shared_ptr<SharedMemory> desk_;
  std::vector<std::uint64_t> regions_;  // that it has mapped
  Watch watch_;
  std::chrono::steady_clock::time_point next_weighing_;
  std::string last_printed_;
};

}  // namespace tidewright::physics::worker
