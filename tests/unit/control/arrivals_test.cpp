// A new registry, and the list of disks that it awaits. tests/sim/stories/new_registry_test.cpp judges what
// clients are told meanwhile.
#include "control/health.hpp"
#include "control/messages.hpp"
#include "unit/control/losses.hpp"

namespace tidewright::control {
namespace {

using namespace losses;

void lose_registry(Cluster& cluster, const std::vector<std::size_t>& starting,
                   const std::vector<std::size_t>& wiped = {}) {
  cut_power(cluster);
  cluster.world.registry.go_back_to({});
  for (const std::size_t node : wiped) cluster.nodes[node].machine->drive.replace_with({});
  for (const std::size_t node : starting) cluster.start(node);
  cluster.world.run_for(5s);
}

ClusterStatus status_of(Cluster& cluster) {
  return std::get<ClusterStatus>(ask_all(cluster, ask::Cluster{}));
}

// What the coordinator says at once.
Error refusal_of(Cluster& cluster, const Question& question) {
  const membership::View view = status_of(cluster).view;
  const auto leads = [&](const Cluster::Node& node) {
    return node.machine->address == view.members[view.coordinator].address;
  };
  const auto node = static_cast<NodeId>(std::ranges::find_if(cluster.nodes, leads) - cluster.nodes.begin());
  return std::get<Error>(cluster.ask(node, question).value().answer);
}

bool says(const Error& error, std::string_view words) {
  return error.kind != Error::Kind::bad_input && error.message.find(words) != std::string::npos;
}

TEST(Arrivals, WipedMachinesDenyNothingAndTakeNoJobUntilTheyAreToldToBegin) {
  Cluster cluster(3);
  finish(cluster, 1);
  lose_registry(cluster, {0, 1, 2}, {0, 1, 2});
  cluster.world.run_for(15min);
  ask_all(cluster, ask::ForgetDisks{.unlisted = true});
  for (const Question& question : {Question(ask::Status{1}), Question(ask::Delete{1}), Question(ask::Shape{}),
                                   Question(ask::Submit{2, Cluster::make_job(shards, legs)})})
    EXPECT_TRUE(says(refusal_of(cluster, question), "`tidewright begin`"));
  EXPECT_FALSE(Health::of(status_of(cluster)).is_healthy);

  EXPECT_TRUE(std::holds_alternative<Accepted>(ask_all(cluster, ask::Begin{})));
  EXPECT_TRUE(is_denied(ask_all(cluster, ask::Status{1})));
  const job::Digest digest = finish(cluster, 2);
  EXPECT_TRUE(std::holds_alternative<Accepted>(ask_all(cluster, ask::Begin{})));
  expect_done(cluster, 2, digest);
}

TEST(Arrivals, OnlyForgettingEndsTheWaitForADiskAndItNamesTheDisk) {
  Cluster cluster(4);
  const job::Digest digest = finish(cluster, 1);
  const DiskId lost = cluster.nodes[3].store->disk().value();
  lose_registry(cluster, {0, 1, 2, 3}, {3});
  cluster.add_node();
  cluster.world.run_for(15min);
  for (const Question& question :
       {Question(ask::Status{1}), Question(ask::Status{2}), Question(ask::Begin{})})
    EXPECT_TRUE(says(refusal_of(cluster, question), fmt::format("{:016x} of host:4", lost)));
  EXPECT_TRUE(cluster.world.registry.peek(keys::jobs).empty());
  EXPECT_FALSE(Health::of(status_of(cluster)).shortage);

  forget_lost_disks(cluster);
  expect_done(cluster, 1, digest);
  EXPECT_TRUE(is_denied(ask_all(cluster, ask::Status{2})));
  EXPECT_EQ(
      std::get<Error>(cluster.ask(cluster.view().coordinator, ask::Status{.job = 2, .seen = true})->answer)
          .kind,
      Error::Kind::unavailable);
  ask_all(cluster, ask::Delete{1});
  EXPECT_TRUE(is_denied(ask_all(cluster, ask::Status{.job = 1, .seen = true})));
}

TEST(Arrivals, ADiskThatWasForgottenReplacedOrLongGoneIsNotAwaited) {
  Cluster cluster(6);
  const job::Digest digest = finish(cluster, 1);
  cluster.nodes[5].machine->kill();
  cluster.world.run_for(11min);
  cluster.nodes[4].machine->kill();
  cluster.ask(ask::SetService{{"host:5"}, membership::Service::forgotten});
  cluster.nodes[3].machine->kill();
  cluster.nodes[3].machine->drive.replace_with({});
  cluster.start(3);
  cluster.world.run_for(10s);
  lose_registry(cluster, {0, 1, 2, 3});
  expect_done(cluster, 1, digest);
}

TEST(Arrivals, AnOldListLeadsToTheLatest) {
  Cluster cluster(3);
  cluster.world.run_for(2s);
  cluster.nodes[0].machine->kill();
  cluster.add_node();
  cluster.world.run_for(10s);
  const DiskId newcomer = cluster.nodes[3].store->disk().value();
  lose_registry(cluster, {0});
  EXPECT_EQ(status_of(cluster).awaited.size(), 2U);
  for (const std::size_t node : {1, 2}) cluster.start(node);
  cluster.world.run_for(5s);
  EXPECT_EQ(status_of(cluster).awaited, (store::DiskAddresses{{newcomer, "host:4"}}));
}

TEST(Arrivals, AMistakenBeginningIsPutRightByTheFirstOldDisk) {
  Cluster cluster(5);
  const job::Digest digest = finish(cluster, 1);
  const std::vector held{cluster.nodes[0].machine->drive.files(), cluster.nodes[1].machine->drive.files()};
  lose_registry(cluster, {0, 1}, {0, 1});
  ask_all(cluster, ask::Begin{});
  cluster.world.run_for(5s);
  cluster.start(2);
  cluster.world.run_for(5s);
  EXPECT_EQ(status_of(cluster).awaited.size(), 4U);
  start_the_stopped(cluster);
  for (const sim::Drive::Files& files : held) {
    cluster.nodes.push_back({&cluster.world.add_machine(fmt::format("late:{}", cluster.nodes.size()))});
    cluster.nodes.back().machine->drive.replace_with(files);
    cluster.start(cluster.nodes.size() - 1);
  }
  expect_done(cluster, 1, digest);
}

TEST(Arrivals, FoldersAndARegistryFromBeforeTheListNeedNoBeginning) {
  for (const bool keeps_registry : {true, false}) {
    Cluster cluster(3);
    const job::Digest digest = finish(cluster, 1);
    cluster.world.run_for(2s);
    cut_power(cluster);
    for (Cluster::Node& node : cluster.nodes) remove_files(node, ".list");
    Backup old = cluster.world.registry.backup();
    old.entries.erase(keys::disks);
    cluster.world.registry.go_back_to(keeps_registry ? old : Backup());
    start_the_stopped(cluster);
    expect_done(cluster, 1, digest);
    cluster.world.run_for(2s);
    lose_registry(cluster, {0, 1});
    EXPECT_EQ(status_of(cluster).awaited.size(), 1U);
  }
}

TEST(Arrivals, FoldersWithJobsAndDamagedListsAreNotFoundedOver) {
  Cluster cluster(3);
  const job::Digest digest = finish(cluster, 1);
  cut_power(cluster);
  for (Cluster::Node& node : cluster.nodes) {
    sim::Drive::Files files = node.machine->drive.files();
    for (auto& [name, file] : files)
      if (name.ends_with(".list")) file.bytes[3] ^= std::byte{1};
    node.machine->drive.replace_with(files);
  }
  lose_registry(cluster, {0, 1, 2});
  EXPECT_TRUE(says(refusal_of(cluster, ask::Begin{}), "forget --absent"));
  ask_all(cluster, ask::ForgetDisks{.unlisted = true});
  expect_done(cluster, 1, digest);
}

// In its turn, the last would look after 50 s.
TEST(Arrivals, RunningNodesAreSummonedToANewRegistry) {
  Cluster cluster(200);
  const job::Digest digest = finish(cluster, 1);
  cluster.world.registry.go_back_to({});
  EXPECT_TRUE(cluster.await([&] { return !cluster.world.registry.peek(keys::jobs).empty(); }, 20s));
  expect_done(cluster, 1, digest);
}

TEST(Arrivals, ManyJoinsMakeFewListsAndANewCoordinatorSendsNone) {
  Cluster cluster(3);
  std::size_t lists = 0;
  cluster.world.registry.on_commit = [&](const auto& transaction) {
    for (const auto& [key, value] : transaction.put) lists += key == keys::disks ? 1 : 0;
  };
  for (int node = 0; node < 100; ++node) cluster.add_node();
  cluster.world.run_for(10s);
  EXPECT_LE(lists, 5U);
  for (const Cluster::Node& node : cluster.nodes) EXPECT_EQ(node.store->list().disks.size(), 103U);
  cluster.world.fabric.tap = [](std::size_t, std::size_t, platform::Channel channel, Bytes& frame) {
    const auto message =
        channel == platform::Channel::control ? decode(platform::Overlay::contents_of(frame)) : std::nullopt;
    EXPECT_FALSE(message && std::holds_alternative<Listing>(*message));
    return true;
  };
  cluster.nodes[cluster.view().coordinator].machine->kill();
  cluster.world.run_for(20s);
}

}  // namespace
}  // namespace tidewright::control
