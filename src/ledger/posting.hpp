// A task that enters sorted results in their homes' accounts, and then looks for lost particles.
// It has those homes to itself until it is given back.
#pragma once

#include "ledger/home.hpp"
#include "ledger/inbox.hpp"

namespace tidewright::ledger {

struct Posting {
  struct Part {
    std::uint32_t shard = 0;
    std::weak_ptr<bool> admitted;
    std::unique_ptr<Home> home;
    std::function<std::unique_ptr<Home>(platform::Instant)> make_home;  // if there is none yet
    Mail mail;
    std::shared_ptr<const Survey> survey;  // or null
    std::uint32_t roll = 0;                // the roll call in which the home takes part, if any
    bool closes_roll = false;
    bool has_released = false;
  };

  void run();  // on any thread

  std::vector<Part> parts;
  std::uint32_t ahead_max = 0;  // as in Home::take
  platform::Instant now{};

  // What came of it.
  Bytes released;                    // particles that are to be stepped
  std::size_t late = 0, missed = 0;  // of those: by surveys, and by a roll call
  Result<> outcome;
};

}  // namespace tidewright::ledger
