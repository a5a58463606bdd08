#include "node/node.hpp"

#include "control/control.hpp"
#include "node/tracing.hpp"

namespace tidewright::node {

struct Node::Parts {
  Parts(platform::Platform platform, const Settings& settings)
      : store(platform, settings.cluster_id, settings.particle_memory_bytes, settings.opening),
        tracing(platform, settings, store),
        control(platform,
                {.address = settings.address,
                 .host = settings.host,
                 .threads = settings.threads,
                 .field_memory_bytes = settings.field_memory_bytes,
                 .particle_memory_bytes = settings.particle_memory_bytes,
                 .zone = settings.zone,
                 .has_disk_cache = settings.cache_disk_bytes > 0},
                store, tracing, settings.etcd_fault, settings.crashes, settings.renewal, settings.etcd_room,
                settings.seed_vault) {}

  store::Store store;
  Tracing tracing;
  control::Control control;
};

Node::Node(platform::Platform platform, Settings settings)
    : parts_(std::make_unique<Parts>(platform, settings)) {}

Node::~Node() = default;

std::unique_ptr<traversal::Task> Node::next_task(std::span<const JobId> jobs_left_out) {
  return parts_->tracing.next_task(jobs_left_out);
}

void Node::finish(std::unique_ptr<traversal::Task> task, platform::Duration took) {
  parts_->tracing.finish(std::move(task), took);
}

platform::Duration Node::nap() const { return parts_->tracing.nap(); }

void Node::account_for_loop(platform::Duration took) { parts_->tracing.account_for_loop(took); }

}  // namespace tidewright::node
