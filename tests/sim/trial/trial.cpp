#include "sim/trial/trial.hpp"

#include <fmt/format.h>

#include "client/results.hpp"
#include "control/inventory_feed.hpp"
#include "sim/cluster/begun.hpp"
#include "sim/trial/calm.hpp"
#include "sim/trial/cut_watcher.hpp"
#include "sim/trial/drainer.hpp"
#include "sim/trial/loss_watcher.hpp"
#include "sim/trial/saboteur.hpp"
#include "sim/trial/scripts.hpp"
#include "sim/trial/shared_hosts.hpp"
#include "sim/trial/warden.hpp"
#include "sim/trial/wrecker.hpp"
#include "store/seeds.hpp"

namespace tidewright::sim {
namespace {

using control::JobState;
using Cue = Saboteur::Cue;

// Virtual time. A job alone takes a few seconds, and the longest of the cluster's timeouts is a minute.
constexpr Duration storm_max = 10min, recovery_max = 3min, calm_within = 1min;

class Trial {
 public:
  Trial(std::uint64_t seed, const TrialOptions& options)
      : stormy_(!options.scenario),
        show_logs_(options.show_logs),
        dice_(seed),
        scenario_(options.scenario                     ? *options.scenario
                  : seed >= first_seed_on_shared_hosts ? draw_on_shared_hosts(dice_.fork())
                  : seed >= first_seed_with_a_wrecker  ? draw_for_a_wrecker(dice_.fork())
                  : seed >= first_seed_in_zones        ? draw_in_zones(dice_.fork())
                  : seed >= first_seed_of_long_hauls
                      ? draw_long_haul(dice_.fork())
                      : draw_scenario(dice_.fork(), options.unequal, seed >= first_seed_with_grids,
                                      seed >= first_seed_on_meshes)),
        world_(dice_.bits(), scenario_.conditions),
        cluster_(make_cluster()),
        onlooker_(world_),
        durability_(cluster_),
        judge_(scenario_, onlooker_, durability_, findings_),
        saboteur_(world_, cluster_, onlooker_, durability_, make_users(), findings_, dice_.fork()) {
    if (options.show_logs) {
      world_.show_logs();
      world_.remark(scenario_.describe());
    }
    listen_to_onlooker();
    for (std::size_t node = 0; node < cluster_.size(); ++node) {
      world_.after(scenario_.nodes[node].starts_at, [this, node] { saboteur_.start(node); });
    }
    cluster_.on_work = [this](const traversal::Work& work) { cuts_.on_work(work); };
    cluster_.on_worked = [this](const traversal::Work& work) { losses_.on_worked(work); };
    saboteur_.on_strike = [this] {
      if (onlooker_.any_job_open()) losses_.on_strike();
      if (hosts_) hosts_->on_strike();
      if (cuts_.is_moving() && onlooker_.any_job_open()) findings_.mark("a fault struck during a cut");
    };
    if (stormy_) saboteur_.plan_storm(scenario_);
    if (stormy_ && options.unequal) saboteur_.aim_at_cuts();
    if (stormy_ && seed >= first_seed_half_alive && seed < first_seed_with_a_wrecker)
      saboteur_.make_one_recur();
    const Stage stage{world_, cluster_, onlooker_, durability_, users_};
    if (seed >= first_seed_in_zones) {
      User& user = users_.emplace_back(world_, cluster_, "drainer", drainer(stage, findings_, dice_.fork()));
      world_.after(dice_.between(1s, 12s), [&user] { user.start(); });
    }
    if (seed >= first_seed_with_a_warden)
      warden_.emplace(world_, cluster_, "warden", warden(stage, findings_)).start();
    if (seed >= first_seed_on_shared_hosts)
      hosts_.emplace(stage, findings_, dice_.fork());
    else if (seed >= first_seed_with_a_wrecker)
      wrecker_.emplace(stage, findings_, dice_.fork());
    if (options.meddle) options.meddle(stage);
  }
  ~Trial() { world_.end(); }

  Findings run() {
    if (!scenario_.trait.empty()) findings_.mark("seeds with " + scenario_.trait);
    await([this] { return saboteur_.finished(); },
          std::max<Duration>(storm_max, 30 * scenario_.cue_awaited) + scenario_.long_fault,
          Promise::ends_once_healed, "the storm to pass");
    world_.remark("HEALED");
    put_lost_seeds_back();
    const Duration healed_at = world_.now();
    await([this] { return all_ended(); }, recovery_max + scenario_.extra_time, Promise::ends_once_healed,
          "every job to end and be read");
    for (const User& user : users_) {
      if (!user.finished()) world_.remark(user.machine().address + " has not finished");
    }
    const Duration took = world_.now() - healed_at;
    findings_.mark(took < 10s   ? "jobs ended within 10 s of healing"
                   : took < 30s ? "jobs ended within 30 s of healing"
                                : "jobs ended later");
    wreck();
    inspect();
    demand_calm();
    judge_.close();
    if (!findings_.sound()) describe_breach();
    if (cluster_.effort().steps > scenario_.steps()) findings_.mark("seeds in which steps were repeated");
    if (judge_.has_unclaimed_job()) findings_.mark("a job was taken without its client knowing");
    findings_.marks["virtual seconds"] = world_.now() / 1s;
    findings_.marks["events"] = world_.scheduler.events_run();
    findings_.trace = world_.scheduler.trace();
    if (wrecker_) {
      for (const Disaster& disaster : wrecker_->disasters())
        disaster.play_out(scenario_, dice_.fork(), show_logs_, findings_);
    }
    return findings_;
  }

 private:
  Cluster make_cluster() {
    begin_in(world_.registry);
    Cluster cluster(world_, scenario_.costs);
    for (const Scenario::Node& node : scenario_.nodes) cluster.add(node.settings);
    return cluster;
  }

  std::vector<User*> make_users() {
    std::vector<User*> users;
    for (const Scenario::Errand& errand : scenario_.errands) {
      Scripts& scripts = scripts_.emplace_back(errand, judge_, findings_, dice_.fork());
      const auto add = [&](std::string_view role, void (Scripts::*script)(client::Client&)) {
        User& user = users_.emplace_back(world_, cluster_, fmt::format("{}{}", role, scripts_.size() - 1),
                                         std::bind_front(script, &scripts));
        world_.after(errand.submitted_at, [&user] { user.start(); });
        users.push_back(&user);
      };
      add("owner", &Scripts::own);
      if (errand.read_meanwhile) add("reader", &Scripts::peek);
    }
    return users;
  }

  void listen_to_onlooker() {
    onlooker_.on_lead = [this] {
      if (onlooker_.any_job_open()) findings_.mark("the coordinator changed during a job");
      durability_.on_new_coordinator();
      saboteur_.cue(Cue::new_coordinator);
    };
    onlooker_.on_unsettled = [this] {
      if (world_.registry.peek(control::keys::jobs).size() < onlooker_.jobs().size()) return;
      findings_.breach(Promise::ends_once_healed, "the registry has lost nothing, but waits for every disk");
    };
    onlooker_.on_view = [this] {
      judge_.on_view();
      saboteur_.cue(Cue::new_view);
    };
    onlooker_.on_pulse = [this](JobId id, const job::Pulse& pulse) {
      losses_.on_pulse(pulse);
      if (cuts_.on_pulse(id, pulse)) saboteur_.cue(Cue::new_cut);
    };
    onlooker_.on_progress = [this](const control::JobStatus& status) {
      judge_.on_progress(status, world_.now());
    };
    onlooker_.on_withdrawal = [this](JobId id) { judge_.on_withdrawal(id); };
    onlooker_.on_record = [this](const control::JobRecord& record) {
      judge_.on_record(record);
      if (record.is_open()) saboteur_.cue(Cue::submission);
      if (record.status.state == JobState::done) saboteur_.cue(Cue::done);
    };
  }

  void await(const std::function<bool()>& condition, Duration limit, Promise promise, std::string_view what) {
    const auto settled = [&] {
      saboteur_.watch_progress();
      return !findings_.sound() || condition();
    };
    if (world_.run_until(settled, limit)) return;
    judge_.on_stall([this](JobId id) { return !world_.registry.get(control::keys::record(id)).empty(); });
    findings_.breach(promise, fmt::format("waited in vain for {}", what));
  }

  // For a condition that is too dear to try after every event.
  void await_slowly(const std::function<bool()>& condition, Promise promise, std::string_view what) {
    Duration next_try{};
    await([&] { return world_.now() >= next_try && (next_try = world_.now() + 250ms, condition()); },
          recovery_max, promise, what);
  }

  void put_lost_seeds_back() {
    std::vector<std::size_t> left;
    for (std::size_t node = 0; node < cluster_.size(); ++node)
      if (!saboteur_.is_lost(node)) left.push_back(node);
    if (stormy_ && durability_.put_seeds_back(left, jobs_in(JobState::deleted)))
      findings_.mark("every copy of some seeds was lost");
  }

  void describe_breach() {
    for (std::size_t node = 0; node < cluster_.size(); ++node) {
      const Machine& machine = cluster_.machine(node);
      const std::set<store::ChunkKey> held = durability_.all_on(node);
      std::string text = "DRIVE " + machine.address + (machine.running() ? "" : ", down") +
                         (durability_.is_harmed_unnoticed(node) ? ", harmed unnoticed:" : ":");
      for (const auto& [id, status] : onlooker_.jobs()) {
        const std::size_t deeds = held.count({id, control::deed_shard, 0});
        text += fmt::format(" {:.4}: {} deed, {} seeds, {} chunks;", control::job_id_text(id), deeds,
                            std::ranges::count(held, store::seeds_id(id), &store::ChunkKey::job),
                            std::ranges::count(held, id, &store::ChunkKey::job) - deeds);
      }
      world_.remark(text);
    }
    world_.remark("BROKEN " + findings_.how);
  }

  bool all_ended() const { return std::ranges::all_of(users_, &User::finished) && !onlooker_.any_job_open(); }

  std::vector<JobId> jobs_in(JobState state) const {
    std::vector<JobId> ids;
    for (const auto& [id, status] : onlooker_.jobs()) {
      if (status.state == state) ids.push_back(id);
    }
    return ids;
  }

  // Beside a fault that lasts, the cluster need never be healthy.
  void wreck() {
    if (!wrecker_ || !findings_.sound()) return;
    for (std::size_t node = 0; node < cluster_.size(); ++node)
      if (saboteur_.is_lost(node)) return;
    wrecker_->let_loose(dice_.between(1, 4));
    await([this] { return wrecker_->is_sated(); }, storm_max, Promise::copies_made_again,
          "the cluster to be healthy");
    for (const std::string& warning : wrecker_->warnings()) world_.remark("UNHEALTHY " + warning);
  }

  // Verifying finds the damage that nobody has noticed, and the cluster must then mend it.
  void inspect() {
    if (!findings_.sound()) return;
    User& inspector = users_.emplace_back(world_, cluster_, "inspector", [this](client::Client& client) {
      for (const JobId id : jobs_in(JobState::done)) {
        const job::TrajectoryRange all{0, onlooker_.jobs().at(id).trajectories};
        while (!verify(client, id) || !read_range(client, judge_, id, all)) sleep(client, 500ms);
      }
    });
    inspector.start();
    // In a long haul, what has no copy left may take hours to trace again.
    const Duration retracing = scenario_.trait.empty() ? 0s : scenario_.extra_time;
    await([&] { return inspector.finished(); }, recovery_max + retracing, Promise::copies_made_again,
          "`verify` to pass");

    std::size_t sound_nodes = 0;
    for (std::size_t node = 0; node < cluster_.size(); ++node) sound_nodes += !saboteur_.is_lost(node);
    const bool spare = stormy_ && scenario_.may_await_spares && sound_nodes == cluster_.size() &&
                       sound_nodes >= 3 && dice_.chance(0.1);
    if (spare) findings_.mark("a third copy was awaited");
    await_slowly([&] { return all_have_copies(spare ? 3 : 2); }, Promise::copies_made_again,
                 "copies to be made");
    await_slowly([&] { return deleted_jobs_are_gone(); }, Promise::storage_freed,
                 "a deleted job to be erased");
  }

  // A story may have cut links for good, which the saboteur does not know of.
  void demand_calm() {
    if (!findings_.sound()) return;
    bool lasts = !stormy_;
    for (std::size_t node = 0; node < cluster_.size(); ++node) lasts |= saboteur_.is_lost(node);
    const std::string wrong =
        await_calm({world_, cluster_, onlooker_, durability_, users_}, lasts, calm_within);
    if (!wrong.empty()) findings_.breach(Promise::calm_afterwards, "a minute after all has ended, " + wrong);
  }

  bool verify(client::Client& client, JobId id) {
    const Result<client::Verification> found =
        client::Results::open(client, id).and_then([](const client::Results& results) {
          return results.verify();
        });
    if (!found) {
      judge_.on_error(id, found.error());
      return false;
    }
    if (found->damaged_copies > 0) findings_.mark("verify found a damaged copy");
    if (found->chunks_missing > 0) findings_.mark("verify found a chunk with no copy");
    if (!found->sound()) {
      world_.remark(fmt::format(
          "UNSOUND job {}: {} chunks missing and {} short, seeds {}, deed {}, silent: {}",
          control::job_id_text(id), found->chunks_missing,
          found->chunks_on_one_disk + found->chunks_without_third, found->seed_copies ? "short" : "sound",
          found->deed_copies ? "short" : "sound", fmt::join(found->silent, " ")));
    }
    return found->sound();
  }

  bool all_have_copies(std::size_t copies) const {
    return std::ranges::all_of(jobs_in(JobState::done), [&](JobId id) {
      return durability_.cover(id).drives >= std::max(copies, durability_.copies_wanted(id)) &&
             durability_.input_copies(id) >= durability_.copies_wanted(id);
    });
  }

  // A partition that never heals may leave the coordinator with its victims, and the others outside.
  bool is_stranded(std::size_t node) const {
    const std::size_t lead = cluster_.index_of(onlooker_.lead()).value();
    const std::size_t here = cluster_.machine(node).number, there = cluster_.machine(lead).number;
    return saboteur_.is_lost(lead) &&
           !(world_.fabric.is_open(here, there) && world_.fabric.is_open(there, here));
  }

  bool deleted_jobs_are_gone() const {
    for (const JobId id : jobs_in(JobState::deleted)) {
      for (std::size_t node = 0; node < cluster_.size(); ++node) {
        if (saboteur_.is_lost(node) || is_stranded(node)) continue;
        for (const store::ChunkKey& key : durability_.chunks_on(node))
          if (key.job == id || key.job == store::seeds_id(id)) return false;
      }
    }
    return true;
  }

  const bool stormy_, show_logs_;
  Dice dice_;
  Findings findings_;
  CutWatcher cuts_{findings_};
  LossWatcher losses_{findings_};
  const Scenario scenario_;
  World world_;
  Cluster cluster_;
  Onlooker onlooker_;
  Durability durability_;
  Judge judge_;
  std::deque<Scripts> scripts_;
  std::deque<User> users_;
  Saboteur saboteur_;
  std::optional<User> warden_;
  std::optional<Wrecker> wrecker_;
  std::optional<SharedHosts> hosts_;
};

}  // namespace

Findings run_trial(std::uint64_t seed, const TrialOptions& options) { return Trial(seed, options).run(); }

}  // namespace tidewright::sim
