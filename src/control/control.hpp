// A node's part in running the cluster: it joins, reports, relays, obeys, answers clients, and takes
// its turn as coordinator. It speaks on Channel::control. docs/control.md describes the protocol.
#pragma once

#include <functional>
#include <memory>

#include "control/etcd_room.hpp"
#include "control/reign.hpp"
#include "control/seed_vault.hpp"
#include "control/tracer.hpp"
#include "job/crash.hpp"
#include "platform/platform.hpp"
#include "store/store.hpp"

namespace tidewright::control {

// It drives the store: on_change, set_view, stop, erase and copy are called here and nowhere else.
// The store hears of a view before the tracer does, and of a stop after.
class Control {
 public:
  // On a node that runs a member of etcd: why that has no vote, or nothing. It is only passed on to `status`.
  using EtcdFault = std::function<std::string()>;

  // Fills in the disk, incarnation and standing of `self`. Calls nothing of the tracer's before it returns.
  Control(platform::Platform platform, membership::Member self, store::Store& store, Tracer& tracer,
          EtcdFault etcd_fault = {}, std::vector<job::Crash> crashes = {}, Renewal renewal = {},
          EtcdGauge etcd_room = {}, SeedVault* vault = nullptr);
  ~Control();

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tidewright::control
