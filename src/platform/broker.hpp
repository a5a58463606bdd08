// Lets a node get the ranges of a web server's objects by another way, and see what each request costs.
#pragma once

#include <utility>

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "platform/clock.hpp"

namespace tidewright::platform {

// What one request cost. The server refused it for being busy, or else it brought `bytes`.
struct Toll {
  bool is_refused = false;
  Duration wait{}, transfer{};  // until its reply began, and from then on
  std::uint64_t bytes = 0;
};

// While one lives, it takes part in its thread's reads of URLs. Those come after the disk cache, and what
// they give is still held against an object's checksums.
class Broker {
 public:
  Broker() : before_(std::exchange(current(), this)) {}
  Broker(const Broker&) = delete;
  virtual ~Broker() { current() = before_; }

  static Broker* of_this_thread() { return current(); }

  // True if it has filled `to`, so that the server need not be asked. An error ends the read.
  virtual Result<bool> supply(std::uint64_t offset, std::span<std::byte> to) = 0;
  virtual void note(const Toll& toll) = 0;

 private:
  static Broker*& current() {
    thread_local Broker* broker = nullptr;
    return broker;
  }

  Broker* before_;
};

}  // namespace tidewright::platform
