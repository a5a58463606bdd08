// What a task works with. It is handed from task to task, so that stepping seldom takes the heap's lock.
#pragma once

#include <mutex>
#include <thread>

#include "ledger/result_packing.hpp"
#include "traversal/bins.hpp"
#include "traversal/kit.hpp"

namespace tidewright::traversal {

struct Workbench {
  explicit Workbench(const Kit& kit) : stepper(kit.program->stepper()), packer(*kit.job) {}

  std::unique_ptr<physics::Stepper> stepper;
  Bytes joined;  // the visits' particles
  Bins results;
  ledger::ResultPacker packer;
};

// A job's. There are as many as its tasks have ever needed at once. Safe on any thread.
class Workbenches {
 public:
  explicit Workbenches(std::shared_ptr<const Kit> kit) : kit_(std::move(kit)) {}

  // The one that this thread had last, if that is idle, since its buffers are in this core's cache.
  std::unique_ptr<Workbench> take();
  void give_back(std::unique_ptr<Workbench> bench);

 private:
  using Idle = std::pair<std::thread::id, std::unique_ptr<Workbench>>;

  const std::shared_ptr<const Kit> kit_;
  std::mutex mutex_;
  std::vector<Idle> idle_;
};

}  // namespace tidewright::traversal
