// All that a node may know of the world. Protocols read no other clock, socket, file or source of
// chance, and start no thread, so the same code runs in the simulator.
#pragma once

#include <spdlog/logger.h>

#include <random>

#include "platform/clock.hpp"
#include "platform/disk.hpp"
#include "platform/objects.hpp"
#include "platform/overlay.hpp"
#include "platform/registry.hpp"

namespace tidewright::platform {

// Runs slow work, such as reading a wind file, away from the event loop. It begins in the order asked.
// A node's Background does all that it is given at once, so callers bound what they have outstanding.
class Background {
 public:
  virtual ~Background() = default;
  // `work` may touch only what it owns, and is destroyed before `done` follows it on the event loop.
  virtual void run(std::function<void()> work, std::function<void()> done) = 0;
};

// Once a node is destroyed its platform makes no further callback.
struct Platform {
  Clock& clock;
  Overlay& network;
  Disk& disk;
  Registry& registry;
  Background& background;
  Objects& objects;
  std::mt19937_64& random;
  spdlog::logger& log;
};

}  // namespace tidewright::platform
