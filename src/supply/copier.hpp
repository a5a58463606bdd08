// Copies wind: on other threads if the node has several, so that its event loop stays free for the network.
#pragma once

#include "platform/platform.hpp"

namespace tidewright::supply {

class Copier {
 public:
  Copier(platform::Background& background, unsigned threads) : background_(background), threads_(threads) {}

  bool has_room() const { return busy_ < threads_; }

  // As Background::run, but `done` may be called at once, and never is once this is destroyed.
  void run(std::size_t bytes, std::function<void()> work, std::function<void()> done) {
    if (threads_ == 1 || bytes < bytes_worth_a_thread) {
      std::exchange(work, nullptr)();
      return done();
    }
    ++busy_;
    background_.run(std::move(work), [this, then = std::move(done), alive = std::weak_ptr(alive_)] {
      if (alive.expired()) return;
      --busy_;
      then();
    });
  }

 private:
  static constexpr std::size_t bytes_worth_a_thread = 64 * KiB;

  platform::Background& background_;
  const unsigned threads_;
  unsigned busy_ = 0;
  std::shared_ptr<char> alive_ = std::make_shared<char>();
};

}  // namespace tidewright::supply
