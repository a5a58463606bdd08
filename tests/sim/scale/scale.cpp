#include "sim/scale/scale.hpp"
#include "sim/cluster/begun.hpp"

#include <fmt/format.h>

#include <fstream>
#include <sstream>

#include "client/results.hpp"
#include "physics/reference.hpp"
#include "sim/cluster/onlooker.hpp"
#include "sim/cluster/throttle.hpp"
#include "sim/cluster/user.hpp"
#include "sim/scale/archive.hpp"
#include "sim/scale/meter.hpp"
#include "sim/scale/weigher.hpp"

namespace tidewright::sim {
namespace {

using platform::seconds;

constexpr Duration idle_for = 5s, pause_length = 30s, time_max = 24h;
constexpr double standard_yardstick_ns = 50;
constexpr std::uint64_t trajectories_checked = 200;

Conditions conditions_of(const ScaleOptions& options, const Miniature& job) {
  Conditions conditions;
  conditions.network = {.latency = scaled(1us, options.latency_us * 0.8),
                        .jitter = scaled(1us, options.latency_us * 0.4),
                        .bytes_per_second = options.network_gbit_s * 1e9 / 8 / options.nodes_per_machine,
                        .frame_cpu = scaled(1us, options.frame_us),
                        .byte_cpu_ns = options.byte_ns,
                        .tunnel_cpu = scaled(1us, options.tunnel_us)};
  // Network threads take nearly all of a byte's cost off the event loop.
  if (options.threads >= 4) conditions.network.byte_cpu_ns /= 10;
  conditions.network.aside_byte_ns.fill((options.byte_ns - conditions.network.byte_cpu_ns) / 2 +
                                        options.tunnel_byte_ns);
  // Every stored byte goes once from its home to a second disk.
  conditions.network.aside_byte_ns[std::size_t(platform::Channel::store)] += options.stored_byte_ns / 2;
  conditions.disk.sync_latency = scaled(1ms, options.sync_ms);
  conditions.disk.bytes_per_second =
      options.disk_mb_s * 1e6 / options.nodes_per_machine / job.particle_weight();
  return conditions;
}

TaskCosts costs_of(const ScaleOptions& options, const Miniature& job) {
  return {.step_ns = options.step_ns * job.step_weight(),
          .particle_ns = options.particle_ns * job.particle_weight(),
          .visit_ns = 1e3 * options.visit_us,
          .field_byte_ns = options.field_byte_ns * job.field_byte_weight,
          .task = scaled(1us, options.task_us),
          .rest = scaled(1us, options.rest_us),
          .tells_processor_time = true};
}

// A line for each machine: the yardstick's ns a step on one core, and with all of them busy.
Result<std::vector<Cores::Slowness>> read_machines(const std::string& path) {
  if (path.empty()) return std::vector<Cores::Slowness>(1);
  std::vector<Cores::Slowness> machines;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with('#')) continue;
    double alone_ns = 0, together_ns = 0;
    std::istringstream(line) >> alone_ns >> together_ns;
    if (!(alone_ns > 0 && together_ns > 0))
      return bad_input(fmt::format("{}: \"{}\" is not two times", path, line));
    machines.push_back({alone_ns / standard_yardstick_ns, together_ns / standard_yardstick_ns});
  }
  if (machines.empty()) return bad_input(path + " lists no machines");
  return machines;
}

class LargeRun {
 public:
  LargeRun(const ScaleOptions& options, Miniature job, std::vector<Cores::Slowness> machines)
      : options_(options),
        machines_(std::move(machines)),
        job_(std::move(job)),
        world_(options.seed, conditions_of(options, job_)),
        cluster_(world_, costs_of(options, job_)),
        onlooker_(world_) {
    begin_in(world_.registry);
    if (options.show_logs) world_.show_logs();
    job_.weigh_loads();
    world_.fabric.weigh = [this](platform::Channel channel, ByteView frame) {
      return weigher_.weigh(channel, frame);
    };
    if (options.file_mb_s > 0)
      archive_.emplace(world_, job_,
                       ArchiveSpeed{options.file_mb_s * 1e6, options.inflate_byte_ns,
                                    options.disk_mb_s * 1e6 / options.nodes_per_machine});
    while (cluster_.size() < options.nodes) add_node();
  }
  ~LargeRun() { world_.end(); }

  Result<> run() {
    describe();
    TW_TRY(form());
    for (std::uint32_t reader = 0; reader < options_.readers; ++reader)
      add_user([this](client::Client& client) { read_now_and_then(client); });
    for (std::uint32_t number = 0; number < options_.jobs; ++number, ++job_.small.job.seeding.seed) {
      TW_TRY(trace());
      TW_TRY(check_a_sample());
      std::fflush(stdout);
    }
    return {};
  }

 private:
  unsigned cores_per_machine() const {
    return options_.cores_per_machine > 0 ? options_.cores_per_machine
                                          : options_.nodes_per_machine * options_.threads;
  }

  void add_node() {
    const auto node = static_cast<std::uint32_t>(cluster_.size());
    const auto draw_slowness = [&](double spread) {
      return 1 / (1 + spread * (speeds_.below(2001) / 1000.0 - 1));
    };
    if (node % options_.nodes_per_machine == 0) {
      Cores::Slowness slowness = machines_[node / options_.nodes_per_machine % machines_.size()];
      slowness.link = draw_slowness(options_.network_spread);
      slowness.disk = draw_slowness(options_.disk_spread);
      last_cores_ = std::make_shared<Cores>(cores_per_machine(), slowness);
      if (options_.wander > 0 || options_.starved > 0)
        wander(last_cores_, Dice(options_.seed + node), 1, false);
    }
    const std::string host = fmt::format("h{}", node / options_.nodes_per_machine);
    const auto share = [](double mib, double weight) {
      return static_cast<std::uint64_t>(mib * MiB / weight);
    };
    cluster_.add(
        {.address = fmt::format("{}:{}", host, node),
         .host = host,
         .zone = options_.machines_per_zone > 0 ? fmt::format("z{}", node / nodes_that_fail_together()) : "",
         .threads = options_.threads,
         .field_memory_bytes = share(options_.field_memory_mib, job_.field_byte_weight),
         .particle_memory_bytes = share(options_.particle_memory_mib, job_.particle_weight()),
         .cache_disk_bytes = static_cast<std::uint64_t>(options_.cache_disk_gib * GiB)},
        last_cores_);
    if (archive_) archive_->mount(cluster_.machine(node), options_.cache_disk_gib * GiB);
    world_.after(world_.dice.between(0s, 500ms), [this, node] { cluster_.start(node); });
  }

  // A shared host's other guests come and go. A spell of starvation lasts ten seconds, by the mean.
  void wander(std::shared_ptr<Cores> cores, Dice dice, double share, bool is_starved) {
    constexpr double starved_share = 0.25, recovery = 0.05;
    share += (1 - options_.wander * dice.below(1001) / 1000 - share) / 2;
    is_starved =
        dice.chance(is_starved ? 1 - recovery : recovery * options_.starved / (1 - options_.starved));
    cores->set_share(is_starved ? starved_share : share);
    world_.after(500ms, [=, this] { wander(cores, dice, share, is_starved); });
  }

  void describe() const {
    const job::Job& full = job_.full;
    fmt::print("{}: {} trajectories of {} steps on {} nodes; {} shards, {} legs, {} bricks of {} cells\n",
               full.name, full.trajectories(), full.timeline.steps, options_.nodes, full.shards(),
               full.legs(), field::Bricks(full.field, full.plan.bricks).count(),
               fmt::join(full.plan.bricks.cells, "x"));
    fmt::print("simulated as {} trajectories of {} steps\n", job_.small.job.trajectories(),
               job_.small.job.timeline.steps);
    std::fflush(stdout);
  }

  std::size_t coordinator() const { return cluster_.index_of(onlooker_.lead()).value(); }

  Result<> form() {
    bool formed = false;
    onlooker_.on_view = [&] {
      const auto& members = onlooker_.view().members;
      formed = std::ranges::count(members, membership::Standing::present, &membership::Member::standing) ==
               options_.nodes;
    };
    const bool in_time = world_.run_until([&] { return formed; }, 10min);
    onlooker_.on_view = [this] { ++views_; };
    if (!in_time) return failure("the cluster did not form");
    fmt::print("formed in {:.1f} s. Idle:\n", seconds(world_.now()));
    world_.run_for(idle_for);
    const Meter meter(world_, cluster_, coordinator());
    world_.run_for(idle_for);
    meter.print();
    return {};
  }

  Result<> trace() {
    Result<control::JobStatus> ended = unavailable("the job did not end");
    job::Submission submission = job_.small;
    if (archive_) submission.job.field = archive_->describe();
    User& owner = add_user([&](client::Client& client) {
      ended = client.submit(submission).and_then([&](JobId id) {
        id_ = id;
        return client.wait(id, [this](const auto& status) {
          if (status) show_progress(*status);
          return true;
        });
      });
    });
    deal_faults();
    if (options_.churn_s > 0)
      world_.after(scaled(1s, options_.faults_from_s), [this, &owner] { replace_another_node(owner); });
    if (options_.turn_s > 0) slow_another_node(owner);
    views_ = reads_ = failed_reads_ = 0;
    cluster_.reset_effort();
    if (archive_) archive_->reset_counts();
    const Meter meter(world_, cluster_, coordinator());
    const Duration began = world_.now();
    const Duration period = options_.report_s > 0 ? scaled(1s, options_.report_s) : time_max;
    while (!world_.run_until([&] { return owner.finished(); }, period) && world_.now() < time_max) {
      fmt::print("after {:.0f} s, {:.2f}% stepped:\n", seconds(world_.now() - began), percent_stepped());
      print_loads();
      meter.print();
      std::fflush(stdout);
    }
    TW_TRY(ended);
    if (ended->state != control::JobState::done) return failure("the job failed: " + ended->reason);
    print_outcome(*ended, seconds(world_.now() - began));
    meter.print();
    return {};
  }

  double percent_stepped() const {
    return 100.0 * cluster_.effort().steps / job_.small.job.trajectories() / job_.small.job.timeline.steps;
  }

  void show_progress(const control::JobStatus& status) {
    if (world_.now() < progress_due_) return;
    progress_due_ = world_.now() + 1s;
    fmt::print(stderr, "{:.2f} s: {}, {:.2f}% stepped, {:.0f}% stored\n", status.elapsed_s,
               control::name_of(status.state), percent_stepped(), 100 * status.share_done);
  }

  User& add_user(User::Script script) {
    User& user =
        users_.emplace_back(world_, cluster_, fmt::format("user{}", users_.size()), std::move(script));
    user.start();
    return user;
  }

  Result<std::vector<job::Track>> read(client::Client& client, job::TrajectoryRange range) const {
    return client::Results::open(client, *id_).and_then([&](const client::Results& results) {
      return collect(results.source(), range);
    });
  }

  static Result<std::vector<job::Track>> collect(const job::TrackSource& source, job::TrajectoryRange range) {
    std::vector<job::Track> all;
    TW_TRY(source(range, [&](std::span<const job::Track> tracks) -> Result<> {
      all.insert(all.end(), tracks.begin(), tracks.end());
      return {};
    }));
    return all;
  }

  void read_now_and_then(client::Client& client) {
    for (Dice dice = world_.dice.fork();;) {
      sleep(client, dice.between(500ms, 1500ms));
      const Trajectory trajectory = dice.below(job_.small.job.trajectories());
      if (id_) ++(read(client, {trajectory, trajectory + 1}) ? reads_ : failed_reads_);
    }
  }

  std::size_t nodes_that_fail_together() const {
    return std::size_t{options_.nodes_per_machine} * std::max(options_.machines_per_zone, 1U);
  }

  void deal_faults() {
    const std::size_t together = nodes_that_fail_together();
    for (std::uint32_t fault = 0; fault < options_.losses + options_.pauses; ++fault) {
      const Duration at =
          world_.dice.between(scaled(1s, options_.faults_from_s), scaled(1s, options_.faults_until_s));
      const std::size_t first = world_.dice.below(options_.nodes) / together * together;
      fmt::print("node {}'s {} will {} after {:.1f} s\n", first,
                 options_.machines_per_zone > 0 ? "zone" : "machine",
                 fault < options_.losses ? "be lost" : "pause", seconds(at));
      for (std::size_t node = first; node < std::min<std::size_t>(first + together, options_.nodes); ++node) {
        Machine& machine = cluster_.machine(node);
        if (fault < options_.losses) {
          world_.after(at, [&machine] { machine.lose_power(); });
        } else {
          world_.after(at, [&machine] { machine.latest().loop.pause(); });
          world_.after(at + pause_length, [&machine] { machine.latest().loop.resume(); });
        }
      }
    }
  }

  // The client's contacts stay, as the members of etcd do in bench/churn.
  void replace_another_node(const User& owner) {
    if (owner.finished()) return;
    std::vector<std::size_t> running;
    for (std::size_t node = cluster_.contacts().size(); node < cluster_.size(); ++node)
      if (cluster_.machine(node).running()) running.push_back(node);
    if (!running.empty()) cluster_.machine(running[turns_.below(running.size())]).lose_power();
    add_node();
    world_.after(scaled(1s, options_.churn_s), [this, &owner] { replace_another_node(owner); });
  }

  void slow_another_node(const User& owner) {
    if (owner.finished()) return;
    const Duration turn = scaled(1s, options_.turn_s);
    throttle(world_, cluster_.machine(turns_.below(options_.nodes)), turn, options_.turn_stopped_share);
    world_.after(turn + scaled(1s, options_.between_turns_s), [this, &owner] { slow_another_node(owner); });
  }

  void print_outcome(const control::JobStatus& status, double elapsed_s) const {
    const double cores =
        std::min(1.0 * options_.threads, 1.0 * cores_per_machine() / options_.nodes_per_machine) *
        options_.nodes;
    const double stepping_s = status.steps * job_.step_weight() * options_.step_ns * 1e-9 / cores;
    const traversal::Task::Effort& effort = cluster_.effort();
    fmt::print("done in {:.2f} s, of which the steps alone would take {:.2f} s\n", elapsed_s, stepping_s);
    const auto each = [&](std::uint64_t hops) { return 1.0 * hops / status.trajectories; };
    fmt::print("  {:.1f}% of steps repeated, {} changes of view\n",
               100.0 * (effort.steps - status.steps) / status.steps, views_);
    fmt::print("  {:.1f} hops a trajectory: {:.1f} by cuts, and {:.1f} by theft\n", each(status.counts.hops),
               each(status.counts.hops_by_cuts), each(status.counts.hops_by_theft));
    fmt::print("  {:.1f} million messages, {:.0f} particles a visit\n", status.counts.messages / 1e6,
               effort.particles * job_.particle_weight() / effort.visits);
    print_loads();
  }

  void print_loads() const {
    if (archive_) {
      fmt::print(
          "  the files were read {:.3f} times, and the disk caches {:.3f}; once from the files would take "
          "{:.2f} s\n",
          archive_->bytes_read() / job_.full.field_bytes(),
          archive_->bytes_from_caches() / job_.full.field_bytes(),
          job_.full.field_bytes() / options_.file_mb_s / 1e6);
    } else {
      fmt::print("  {:.2f} times the field's bytes loaded, halos and all\n",
                 cluster_.effort().field_bytes_generated * job_.field_byte_weight / job_.full.field_bytes());
    }
    if (options_.readers > 0) fmt::print("  {} reads, and {} that failed\n", reads_, failed_reads_);
  }

  Result<> check_a_sample() {
    const job::TrajectoryRange range{0, std::min(trajectories_checked, job_.small.job.trajectories())};
    Result<std::vector<job::Track>> tracks = unavailable("the sample could not be read");
    User& inspector = add_user([&](client::Client& client) { tracks = read(client, range); });
    world_.run_until([&] { return inspector.finished(); }, time_max);
    TW_TRY(tracks);
    const auto truth =
        physics::reference(job_.small).and_then([&](const auto& source) { return collect(source, range); });
    if (*tracks != truth.value()) return failure("the results are not those of the single-machine run");
    fmt::print("the first {} trajectories match the single-machine run\n", range.size());
    return {};
  }

  const ScaleOptions& options_;
  const std::vector<Cores::Slowness> machines_;
  Dice speeds_{options_.seed};
  std::shared_ptr<Cores> last_cores_;
  Miniature job_;
  Weigher weigher_{job_, options_.packed_share};
  World world_;
  Cluster cluster_;
  Onlooker onlooker_;
  std::optional<Archive> archive_;
  std::deque<User> users_;
  std::optional<JobId> id_;
  Dice turns_{options_.seed};  // of their own, so that two builds meet the same faults
  Duration progress_due_{};
  std::uint64_t views_ = 0, reads_ = 0, failed_reads_ = 0;
};

}  // namespace

Result<> run_at_scale(const ScaleOptions& options) {
  const job::ClusterShape shape{options.nodes, options.nodes * options.threads,
                                static_cast<std::uint64_t>(options.field_memory_mib * MiB),
                                static_cast<std::uint64_t>(options.particle_memory_mib * MiB)};
  Result<Miniature> job =
      shrink(options.job_file, options.settings, shape, options.shrinkage, options.file_mb_s > 0);
  TW_TRY(job);
  const auto machines = read_machines(options.machines_file);
  TW_TRY(machines);
  return LargeRun(options, std::move(*job), *machines).run();
}

}  // namespace tidewright::sim
