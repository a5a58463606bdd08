// The judge of the disk list. Jobs are taken, finished, cancelled and deleted while nodes come and go. Then
// the registry is lost or goes back, and any set of disks is withheld. Until a person forgets those, nothing
// that a client was told may be contradicted.
#include "control/health.hpp"
#include "sim/stories/story.hpp"

namespace tidewright::sim {
namespace {

using control::JobState;
using control::JobStatus;

const SampleJob& sample() {
  static const SampleJob job = sample_job(R"(
      field = {source = "vortices", cells = [8, 8, 8], interval = 0.5}
      time = {start = 0, end = 1, step = 0.5, record_every = 0.5}
      particles.count = 8
      physics.name = "rk4")");
  return job;
}

class History {
 public:
  explicit History(int seed) : dice_(seed), world_(dice_.bits()), cluster_(world_, {}) {
    if (std::getenv("TIDEWRIGHT_SHOW_LOGS") != nullptr) world_.show_logs();
    for (std::size_t node = 0, nodes = dice_.between(4, 8); node < nodes; ++node) {
      const std::string host = fmt::format("h{}", node);
      cluster_.add({.address = host + ":1", .host = host, .cluster_id = 7, .field_memory_bytes = MiB});
      all_.push_back(node);
    }
    cluster_.restarts_on_lapse = true;
  }
  ~History() { world_.end(); }

  void play() {
    User user(world_, cluster_, "user", [this](client::Client& client) {
      client_ = &client;
      build_up();
      const bool is_any_wiped = strike();
      for (const Duration end = world_.now() + dice_.one_of<Duration>({3min, 3min, 12min});
           world_.now() < end;)
        check_all(), sleep(client, 2s);
      is_any_wiped || dice_.chance(0.3) ? forget() : bring_all_back();
    });
    user.start();
    EXPECT_TRUE(world_.run_until([&] { return user.finished() || testing::Test::HasFailure(); }, 90min));
  }

 private:
  bool runs(std::size_t node) const { return cluster_.machine(node).running() != nullptr; }
  void stop(std::size_t node) {
    if (runs(node)) cluster_.machine(node).lose_power();
  }
  auto insist(const auto& ask) {
    for (;; sleep(*client_, 200ms))
      if (auto answer = ask(); answer || answer.error().kind != Error::Kind::unavailable) return answer;
  }
  JobId submit() {
    return insist([&] { return client_->submit(sample().submission); }).value();
  }
  JobState await_end(JobId id) {
    return insist([&] { return client_->wait(id, [](const auto&) { return true; }); }).value().state;
  }

  // One node stays, so that each newcomer meets a disk that is listed.
  void change_nodes() {
    dice_.shuffle(all_);
    std::ranges::stable_partition(all_, [&](std::size_t node) { return runs(node); });
    std::vector<std::size_t> rest(all_.begin() + 1, all_.end());
    dice_.shuffle(rest);
    const std::size_t more = dice_.between(1, rest.size());
    if (!runs(all_[0])) cluster_.start(all_[0]);
    for (std::size_t nth = 0; nth < rest.size(); ++nth) {
      if (nth >= more) stop(rest[nth]);
      if (nth < more && !runs(rest[nth])) cluster_.start(rest[nth]);
    }
    sleep(*client_, dice_.one_of<Duration>({5s, 5s, 5s, 5s, 5s, 11min}));
  }

  void build_up() {
    cluster_.idlers = {all_.begin(), all_.end()};
    for (int round = 0; round < 3; ++round) {
      change_nodes();
      EXPECT_TRUE(insist([&] { return client_->begin(); }));
      told_[submit()] = JobState::queued;
      if (round == 0) backup_ = world_.registry.backup();
      for (auto& [id, state] : told_) {
        if (state == JobState::queued && dice_.chance(0.3) && client_->cancel(id))
          state = JobState::cancelled;
        if (state != JobState::deleted && dice_.chance(0.2) && client_->erase(id)) state = JobState::deleted;
      }
      if (dice_.chance(0.6)) continue;
      cluster_.idlers.clear();
      for (auto& [id, state] : told_)
        if (state == JobState::queued) state = await_end(id);
      cluster_.idlers = {all_.begin(), all_.end()};
    }
  }

  // Only a node that knows better can tell that the registry has gone back, so one then keeps running.
  bool strike() {
    const bool goes_back = dice_.chance(0.3);
    std::vector<std::size_t> starting;
    bool is_any_wiped = false;
    for (const std::size_t node : all_) {
      if (goes_back && node == all_[0]) continue;
      if (!goes_back && dice_.chance(0.1)) continue;
      stop(node);
      if (dice_.chance(0.5)) continue;
      starting.push_back(node);
      if (!dice_.chance(0.15)) continue;
      cluster_.machine(node).drive.replace_with({});
      is_any_wiped = true;
    }
    world_.remark(goes_back ? "FAULT the registry goes back" : "FAULT the registry is lost");
    world_.registry.go_back_to(goes_back ? backup_ : RegistryService::Backup());
    if (goes_back) sleep(*client_, 15s);
    cluster_.idlers.clear();
    for (const std::size_t node : starting)
      world_.after(dice_.any_scale(1ms, 20s), [this, node] { cluster_.start(node); });
    return is_any_wiped;
  }

  static void check(JobId id, JobState told, const JobStatus& status) {
    const bool holds = told == JobState::done     ? status.digest == sample().digest
                       : told == JobState::queued ? status.state <= JobState::repairing
                                                  : status.state == told;
    EXPECT_TRUE(holds) << "job " << id << " was " << name_of(told) << ", and is " << name_of(status.state);
  }

  // Returns whether every question had an answer.
  bool check_all() {
    bool answered = true;
    const Result<control::ClusterStatus> cluster = client_->cluster_status();
    const bool is_led = cluster && cluster->view.coordinator != no_node;
    for (const auto& [id, told] : told_) {
      if (is_led && control::Health::of(*cluster).is_healthy) {
        EXPECT_EQ(std::ranges::count(cluster->jobs, id, &JobStatus::id), told == JobState::deleted ? 0 : 1);
      }
      const Result<JobStatus> status = client_->status(id);
      if (status && is_led) check(id, told, *status);
      if (!status && status.error().kind == Error::Kind::bad_input) {
        EXPECT_EQ(told, JobState::deleted) << "job " << id << " is denied";
      } else if (!status) {
        answered = false;
      }
    }
    return answered && is_led;
  }

  void start_the_stopped() {
    for (const std::size_t node : all_)
      if (!runs(node)) cluster_.start(node);
  }

  void bring_all_back() {
    start_the_stopped();
    while (!check_all()) sleep(*client_, 1s);
    EXPECT_EQ(await_end(submit()), JobState::done);
    EXPECT_TRUE(check_all());
  }

  // What only the forgotten disks knew is lost, but the cluster must work.
  void forget() {
    for (const std::size_t node : all_)
      if (!runs(node)) cluster_.machine(node).drive.replace_with({});
    start_the_stopped();
    sleep(*client_, 30s);
    if (client_->cluster_status().value().trouble.find("`tidewright begin`") != std::string::npos) {
      EXPECT_TRUE(client_->begin());  // every disk was lost
    }
    forget_lost_disks(*client_, all_.size());
    EXPECT_EQ(await_end(submit()), JobState::done);
  }

  Dice dice_;
  World world_;
  Cluster cluster_;
  client::Client* client_ = nullptr;
  std::vector<std::size_t> all_;
  RegistryService::Backup backup_;
  std::map<JobId, JobState> told_;  // `queued` if it was only taken
};

class NewRegistry : public testing::TestWithParam<int> {};

TEST_P(NewRegistry, ContradictsNothingWhileDisksAreWithheld) { History(GetParam()).play(); }

INSTANTIATE_TEST_SUITE_P(Seeds, NewRegistry, testing::Range(1, 121));

}  // namespace
}  // namespace tidewright::sim
