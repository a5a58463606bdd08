// Simulated nodes that have nothing but a Supply, and a test that holds bricks as tracing would.
#pragma once

#include "sim/world/world.hpp"
#include "supply/messages.hpp"
#include "supply/supply.hpp"
#include "wind_files.hpp"

namespace tidewright::supply {

using namespace std::chrono_literals;

class SupplyTest : public testing::Test {
 protected:
  static constexpr JobId job_id = 7;

  struct Node {
    sim::Process& process;
    Supply supply;
    std::map<JobId, std::unique_ptr<JobSupply>> jobs;
  };
  struct Wanted {
    JobSupply* wind;
    field::BrickKey key;
    std::optional<Lease> lease;
  };

  // Each node has room for that many snapshots' slabs.
  void start(const WindFiles& files, NodeId nodes, double snapshots_each, bool backward = false,
             unsigned threads = 1) {
    job_ = files.job(backward);
    bricks_.emplace(job_->field, job_->plan.bricks);
    world_.fabric.tap = [this](std::size_t from, std::size_t to, platform::Channel channel, Bytes& frame) {
      Message message;
      wire::Reader reader(platform::Overlay::contents_of(frame));
      if (channel == platform::Channel::wind) reader(message);
      if (is_lost_(from, to, reader.left())) return false;
      bytes_delivered_ += reader.left();
      return true;
    };
    const double share = job_->field.files.slab_snapshots_max() > 1 ? 0.6 : 0.5;
    Settings settings{static_cast<std::size_t>(snapshots_each * WindFiles::snapshot_bytes / share), threads};
    for (NodeId id = 0; id < nodes; ++id) {
      view_.members.push_back(
          {.address = "n:" + std::to_string(id), .standing = membership::Standing::present});
      sim::Process& process = world_.add_machine(view_.members.back().address).start();
      if (tasks_can_wait_)
        settings.await_loop = [this, &process](std::function<void()> request, const std::atomic<bool>& done) {
          process.loop.after({}, std::move(request));
          return world_.run_until([&] { return done.load(); }, 120s);
        };
      nodes_.emplace_back(new Node{process, {process.platform(), settings}});
      askers_.push_back(id);
    }
    publish_view();
    open(job_id);
  }

  void open(JobId id) {
    for (const auto& node : nodes_) node->jobs[id] = node->supply.open(id, job_);
  }

  void publish_view() {
    for (NodeId id = 0; id < nodes_.size(); ++id)
      nodes_[id]->supply.set_view(std::make_shared<membership::View>(view_), id);
  }

  JobSupply& wind(NodeId node, JobId id = job_id) { return *nodes_[node]->jobs.at(id); }
  void fetch(NodeId node, field::BrickKey key, JobId id = job_id) {
    wanted_.push_back({&wind(node, id), key});
  }

  void fetch_snapshot(std::uint32_t snapshot, JobId id = job_id) {
    for (std::uint32_t member = 0; member < job_->field.members; ++member)
      for (field::BrickIndex brick = 0; brick < bricks_->count(); ++brick)
        fetch(askers_[random_() % askers_.size()], {member, snapshot, brick}, id);
  }

  // Holds what is wanted as far as there is room, and checks what has come. True once all has.
  bool advance() {
    std::erase_if(wanted_, [&](Wanted& wanted) {
      if (!wanted.lease) wanted.lease = wanted.wind->hold(wanted.key, 0);
      if (!wanted.lease || !wanted.lease->ready()) return false;
      const auto values = wanted.wind->provider().get(wanted.key);
      EXPECT_TRUE(values && WindFiles::is_right(*bricks_, wanted.key, values->get()));
      return true;
    });
    return wanted_.empty();
  }

  bool run_for(platform::Duration time) {
    for (const platform::Duration end = world_.now() + time; !advance() && world_.now() < end;)
      world_.run_for(1ms);
    return wanted_.empty();
  }
  void settle() { ASSERT_TRUE(run_for(120s)); }

  std::uint32_t in_order(std::uint32_t n) const {
    return job_->timeline.dt < 0 ? WindFiles::snapshots - 1 - n : n;
  }

  void set_oldest(std::uint32_t snapshot, JobId id = job_id) {
    for (const NodeId node : askers_)
      for (std::uint32_t member = 0; member < job_->field.members; ++member)
        wind(node, id).set_oldest(member, snapshot);
  }

  // As tracing does: fetches ahead, and now and then comes back for a brick of a snapshot in use.
  void trace() {
    for (std::uint32_t n = 0; n < WindFiles::snapshots; ++n) {
      set_oldest(in_order(std::max(n, 3U) - 3));
      fetch_snapshot(in_order(n));
      if (n >= 3) fetch(askers_[0], {0, in_order(n - 3), n});
      settle();
    }
  }

  double times_read() const {
    std::uint64_t loaded = 0;
    for (const auto& node : nodes_)
      for (const auto& [id, job] : node->jobs) loaded += job->counts().bytes_loaded;
    const double size = job_->field.members * WindFiles::snapshots * WindFiles::snapshot_bytes;
    return static_cast<double>(loaded - bytes_delivered_) / size;
  }

  sim::World world_{1};
  std::mt19937 random_{2};
  std::function<bool(NodeId, NodeId, std::size_t)> is_lost_ = [](NodeId, NodeId, std::size_t) {
    return false;
  };
  bool tasks_can_wait_ = false;
  job::SharedJob job_;
  std::optional<field::Bricks> bricks_;
  membership::View view_;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::vector<NodeId> askers_;
  std::vector<Wanted> wanted_;
  std::uint64_t bytes_delivered_ = 0;
};

}  // namespace tidewright::supply
