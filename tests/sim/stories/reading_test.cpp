// What a reader is told when it can reach only part of the cluster, or when results have been lost.
#include "base/wire.hpp"
#include "client/enquirer.hpp"
#include "client/results.hpp"
#include "control/keys.hpp"
#include "control/messages.hpp"
#include "sim/cluster/user.hpp"
#include "sim/stories/story.hpp"

namespace tidewright::sim {
namespace {

using Look = std::function<void(client::Client&, JobId, const Stage&)>;

// Has one more user, "visitor", who looks at the job from 2 s on. The world is mended when it has finished.
void visit(Scenario scenario, const Look& look) {
  // A job that comes late keeps the trial going.
  scenario.errands.push_back({.job = sample_job(R"(
      name = "late"
      field = {source = "vortices", cells = [8, 8, 8], interval = 0.5}
      time = {start = 0, end = 1, step = 0.5, record_every = 0.5}
      particles.count = 1
      physics.name = "rk4"
      tuning = {brick = [4, 4, 4], shard_size = 8, leg_steps = 16})"),
                              .submitted_at = 100s});
  std::optional<User> visitor;
  EXPECT_SOUND(tell(std::move(scenario), [&](const Stage& stage) {
    visitor.emplace(stage.world, stage.cluster, "visitor", [&look, stage](client::Client& client) {
      look(client, stage.onlooker.jobs().begin()->first, stage);
      stage.world.fabric.mend_all();
      stage.world.registry.cut_off.clear();
      stage.world.registry.down = false;
    });
    stage.world.after(2s, [&] { visitor->start(); });
  }));
  EXPECT_TRUE(visitor->finished());
}

// The first three of five nodes and the visitor are on one side. The other two finish the job.
void strand_visitor(client::Client& client, JobId id, const Stage& stage) {
  const std::size_t visitor = stage.world.fabric.machine_at("visitor");
  for (const std::size_t far : {3, 4}) {
    for (const std::size_t near : {0, 1, 2}) cut_link(stage, near, far);
    stage.world.fabric.cut(visitor, stage.cluster.machine(far).number);
  }
  for (const std::size_t near : {0, 1, 2})
    stage.world.registry.cut_off.insert(stage.cluster.machine(near).number);
  while (stage.onlooker.jobs().at(id).state != control::JobState::done) sleep(client, 1s);
}

TEST(Reading, AMajorityWithoutEtcdCannotRuleOutThatAJobIsDone) {
  visit(plain_scenario({"a", "b", "c", "d", "e"}), [](client::Client& client, JobId id, const Stage& stage) {
    stage.world.registry.cut_off.insert(stage.world.fabric.machine_at("visitor"));
    strand_visitor(client, id, stage);
    const auto results = client::Results::open(client, id);
    ASSERT_TRUE(results);
    EXPECT_FALSE(results->complete());
    EXPECT_TRUE(results->may_be_done());
  });
}

TEST(Reading, NorCanAllTheNodesThatThereWereBeforeOthersJoined) {
  Scenario scenario = plain_scenario({"a", "b", "c", "d", "e"});
  for (const std::size_t late : {3, 4}) scenario.nodes[late] = {scenario.nodes[late].settings, 4s};
  visit(std::move(scenario), [](client::Client& client, JobId id, const Stage& stage) {
    const auto leave_room = [&](std::uint64_t bytes) {
      for (const std::size_t near : {0, 1, 2}) stage.cluster.machine(near).drive.capacity_bytes = bytes;
    };
    leave_room(0);  // or they would finish the job too
    stage.world.registry.cut_off.insert(stage.world.fabric.machine_at("visitor"));
    strand_visitor(client, id, stage);
    const auto results = client::Results::open(client, id);
    leave_room(GiB);
    ASSERT_TRUE(results);
    EXPECT_FALSE(results->complete());
    EXPECT_TRUE(results->may_be_done());
  });
}

TEST(Reading, WithoutEtcdAClientLooksBeyondContactsThatHaveMissedTheNews) {
  visit(plain_scenario({"a", "b", "c", "d", "e"}), [](client::Client& client, JobId id, const Stage& stage) {
    for (const std::size_t near : {0, 1, 2}) {
      for (const std::size_t far : {3, 4}) cut_link(stage, near, far);
      stage.world.registry.cut_off.insert(stage.cluster.machine(near).number);
    }
    while (stage.onlooker.jobs().at(id).state != control::JobState::done) sleep(client, 1s);
    sleep(client, 3s);
    stage.world.registry.down = true;
    sleep(client, 10s);
    for (int asked = 0; asked < 3; ++asked) EXPECT_TRUE(client.status(id).value().digest);
    EXPECT_TRUE(client.cluster_status().value().jobs.at(0).digest);
  });
}

// A reader takes what it is not told of for the end of a prefix, or for lost.
TEST(Reading, AStoredJobIsFoundWholeWhileASuccessorHearsOfIt) {
  static constexpr std::uint32_t shards = 3000;
  Scenario scenario = plain_scenario({"a", "b", "c"});
  scenario.errands = {{.job = sample_job(fmt::format(R"(
      field = {{source = "vortices", cells = [8, 8, 8], interval = 0.5}}
      time = {{start = 0, end = 8, step = 0.25, record_every = 1}}
      particles.count = {}
      physics.name = "euler"
      tuning = {{brick = [4, 4, 4], shard_size = 1, leg_steps = 16}})",
                                                     shards)),
                       .submitted_at = 1s}};
  scenario.costs.step_ns = 3e9 / scenario.steps();
  scenario.may_await_spares = false;
  visit(std::move(scenario), [](client::Client& client, JobId id, const Stage& stage) {
    while (stage.onlooker.jobs().at(id).state != control::JobState::done) sleep(client, 1s);
    sleep(client, 3s);
    Machine& first = stage.cluster.machine(stage.cluster.index_of(stage.onlooker.lead()).value());
    first.kill();
    std::size_t fewest = shards;
    for (const Duration end = stage.world.now() + 10s; stage.world.now() < end; sleep(client, 50ms)) {
      std::set<std::uint32_t> found;
      const control::Locations locations = client.locate(id, 0, shards).value();
      for (const auto& copy : locations.copies) found.insert(copy.shard);
      fewest = std::min(fewest, found.size());
    }
    EXPECT_EQ(fewest, shards);
  });
}

TEST(Reading, LocationsThatComeInPagesAreTheSameWithACoordinatorAndWithout) {
  visit(plain_scenario({"a", "b", "c"}), [](client::Client& client, JobId id, const Stage& stage) {
    while (stage.onlooker.jobs().at(id).state != control::JobState::done) sleep(client, 1s);
    sleep(client, 30s);  // for the third copies
    const auto located = [&] {
      std::multiset<std::tuple<std::uint32_t, std::uint32_t, NodeId>> all;
      const control::Locations locations = client.locate(id, 0, 12).value();
      for (const auto& copy : locations.copies) all.emplace(copy.shard, copy.first_leg, copy.node);
      return all;
    };
    const auto whole = located();
    ASSERT_GE(whole.size(), 24U);
    auto& tap = stage.world.fabric.tap;
    tap = [next = tap](std::size_t from, std::size_t to, platform::Channel channel, Bytes& frame) {
      auto message = channel == platform::Channel::control ? control::decode(frame) : std::nullopt;
      auto* reply = message ? std::get_if<control::Reply>(&*message) : nullptr;
      if (auto* locations = reply ? std::get_if<control::Locations>(&reply->answer) : nullptr) {
        locations->cut_to_page(2 + from);
        frame = control::encode(*message);
      }
      return next(from, to, channel, frame);
    };
    EXPECT_EQ(located(), whole);
    stage.world.registry.down = true;
    sleep(client, 20s);
    EXPECT_EQ(located(), whole);
  });
}

TEST(Reading, EtcdTellsAReaderWhatItsSideOfAPartitionHasNotHeard) {
  visit(plain_scenario({"a", "b", "c", "d", "e"}), [](client::Client& client, JobId id, const Stage& stage) {
    strand_visitor(client, id, stage);
    const auto results = client::Results::open(client, id);
    ASSERT_TRUE(results);
    EXPECT_TRUE(results->complete());
  });
}

TEST(Reading, AnEtcdThatAwaitsDisksCannotRuleOutThatAJobIsDone) {
  visit(plain_scenario({"a", "b", "c", "d", "e"}), [](client::Client& client, JobId id, const Stage& stage) {
    RegistryService& registry = stage.world.registry;
    const Bytes running = registry.peek(control::keys::record(id)).at(0).value;
    strand_visitor(client, id, stage);
    for (const std::size_t far : {3, 4}) registry.cut_off.insert(stage.cluster.machine(far).number);
    const RegistryService::Backup latest = registry.backup();
    // A settled one is believed, which shows that the client does turn to etcd here.
    for (const bool is_settled : {true, false}) {
      RegistryService::Backup old = latest;
      old.entries.at(control::keys::record(id)).value = running;
      old.entries.at(control::keys::disks).value =
          wire::encode(control::DiskRecord{.is_settled = is_settled});
      registry.go_back_to(old);
      const auto results = client::Results::open(client, id);
      registry.go_back_to(latest);
      ASSERT_TRUE(results);
      EXPECT_FALSE(results->complete());
      EXPECT_EQ(results->may_be_done(), !is_settled);
    }
  });
}

TEST(Reading, AllNodesButOneCannotShowThatAJobIsUnfinished) {
  visit(plain_scenario({"a", "b", "c", "d"}), [](client::Client& client, JobId id, const Stage& stage) {
    stage.world.registry.down = true;
    stage.cluster.machine(0).kill();
    const auto results = client::Results::open(client, id);
    stage.cluster.start(0);
    ASSERT_TRUE(results);
    EXPECT_FALSE(results->complete());
    EXPECT_TRUE(results->may_be_done());
    EXPECT_NE(results->status().reason.find("etcd"), std::string::npos);
  });
}

TEST(Reading, AHolderThatHasLostItsChunksDoesNotShowThatAJobIsUnfinished) {
  visit(plain_scenario({"a", "b"}), [](client::Client& client, JobId id, const Stage& stage) {
    // The coordinator records the end, and is heard no more.
    const auto is_done = [=] { return stage.onlooker.jobs().at(id).state == control::JobState::done; };
    auto& on_commit = stage.world.registry.on_commit;
    const auto usual = on_commit;
    on_commit = [=](const auto& transaction) {
      usual(transaction);
      if (is_done() && !std::exchange(stage.world.registry.down, true)) cut_link(stage, 0, 1);
    };
    while (!is_done()) sleep(client, 10ms);
    on_commit = usual;
    stage.cluster.machine(0).kill();
    stage.durability.damage(1, [](Drive& drive) {
      for (const auto& [name, file] : Drive::Files(drive.files()))
        if (name.ends_with(".chunks")) drive.remove(name);
    });
    sleep(client, 20s);
    const auto results = client::Results::open(client, id);
    stage.cluster.start(0);
    ASSERT_TRUE(results);
    EXPECT_TRUE(results->complete() || results->may_be_done());
  });
}

// The frames that `is_large` picks take 20 s each to leave their machine. Returns the count of them.
std::shared_ptr<int> slow_down(const Stage& stage, const std::function<bool(control::Message&)>& is_large) {
  const auto count = std::make_shared<int>();
  stage.world.fabric.weigh = [=](platform::Channel channel, ByteView frame) {
    auto message = channel == platform::Channel::control
                       ? control::decode(platform::Overlay::contents_of(frame))
                       : std::nullopt;
    if (!message || !is_large(*message)) return frame.size();
    ++*count;
    return 20 * MiB;
  };
  return count;
}

Scenario with_slow_links() {
  Scenario scenario = plain_scenario({"a", "b", "c"});
  scenario.conditions.network.bytes_per_second = MiB;
  scenario.conditions.network.queue_bytes_max = GiB;
  return scenario;
}

TEST(Asking, ALargeRequestGetsThroughASlowLink) {
  visit(with_slow_links(), [](client::Client& client, JobId id, const Stage& stage) {
    while (stage.onlooker.jobs().at(id).state != control::JobState::done) sleep(client, 1s);
    const auto copies = slow_down(stage, [](control::Message& message) {
      const auto* request = std::get_if<control::Request>(&message);
      return request != nullptr && std::holds_alternative<control::ask::UploadSeeds>(request->question);
    });
    const Bytes seeds(control::seed_piece_bytes);
    client::Enquirer enquirer(client.connection());
    EXPECT_TRUE(enquirer.ask(control::ask::UploadSeeds{id + 1, 0, seeds}));
    EXPECT_EQ(*copies, 1);
    client.connection().network().stop_listening(platform::Channel::control);
  });
}

TEST(Asking, ALargeAnswerGetsThroughASlowLink) {
  visit(with_slow_links(), [](client::Client& client, JobId id, const Stage& stage) {
    while (stage.onlooker.jobs().at(id).state != control::JobState::done) sleep(client, 1s);
    const auto copies = slow_down(stage, [](control::Message& message) {
      const auto* reply = std::get_if<control::Reply>(&message);
      return reply != nullptr && std::holds_alternative<job::Job>(reply->answer);
    });
    EXPECT_TRUE(client.definition(id));
    EXPECT_LE(*copies, 2);
  });
}

TEST(Asking, ALargeFrameFromAnotherNodeHoldsUpNoQuestion) {
  visit(with_slow_links(), [](client::Client& client, JobId id, const Stage& stage) {
    while (stage.onlooker.jobs().at(id).state != control::JobState::done) sleep(client, 1s);
    const membership::View view = client.cluster_status().value().view;
    slow_down(stage, [](control::Message& message) {
      const auto* reply = std::get_if<control::Reply>(&message);
      return reply != nullptr && std::holds_alternative<job::Job>(reply->answer);
    });
    platform::Overlay& network = client.connection().network();
    const platform::Peer slow = network.peer(view.members[(view.coordinator + 1) % 3].address);
    network.send(slow, platform::Channel::control, control::frame_of({~0ULL, control::ask::Definition{id}}));
    for (int second = 0; second < 8; ++second) {
      sleep(client, 1s);
      network.heard_from(slow);  // as a reader does
      const platform::Instant asked_at = client.connection().clock().now();
      EXPECT_TRUE(client.status(id));
      EXPECT_LT(client.connection().clock().now() - asked_at, 1s);
    }
  });
}

TEST(Reading, ACoordinatorThatMayHaveRecordedDoneDoesNotDenyIt) {
  visit(plain_scenario({"a", "b", "c"}), [](client::Client& client, JobId id, const Stage& stage) {
    // The write takes effect, and its answer is lost.
    const auto is_done = [=] { return stage.onlooker.jobs().at(id).state == control::JobState::done; };
    auto& on_commit = stage.world.registry.on_commit;
    const auto usual = on_commit;
    on_commit = [=](const auto& transaction) {
      usual(transaction);
      stage.world.registry.down = is_done();
    };
    while (!is_done()) sleep(client, 10ms);
    on_commit = usual;
    stage.world.registry.down = false;
    const auto results = client::Results::open(client, id);
    ASSERT_TRUE(results);
    EXPECT_TRUE(results->complete());
  });
}

TEST(Reading, EtcdIsNotBlamedWhileItAnswers) {
  visit(plain_scenario({"a", "b", "c"}), [](client::Client& client, JobId, const Stage& stage) {
    const auto cut = std::make_shared<bool>(true);
    // No question reaches the coordinator, by any way.
    drop_frames(stage, [=](std::size_t, std::size_t to, platform::Channel channel, ByteView frame) {
      if (!*cut || channel != platform::Channel::control || to != stage.cluster.machine(0).number)
        return false;
      const auto message = control::decode(frame);
      return message && std::holds_alternative<control::Request>(*message);
    });
    for (int time = 0; time < 2; ++time) {
      const auto cluster = client.cluster_status();
      ASSERT_TRUE(cluster);
      EXPECT_NE(cluster->trouble.find("no coordinator"), std::string::npos);
      EXPECT_EQ(cluster->trouble.find("etcd"), std::string::npos);
    }
    *cut = false;
  });
}

// Returns how many trajectories were whole.
Result<std::size_t> read_all(client::Client& client, JobId id) {
  const auto results = client::Results::open(client, id);
  TW_TRY(results);
  std::size_t whole = 0;
  TW_TRY(results->source()({0, results->job().trajectories()}, [&](std::span<const job::Track> tracks) {
    whole += tracks.size() - std::ranges::count(tracks, job::Ending::not_yet, &job::Track::ending);
    return Result<>();
  }));
  return whole;
}

void cut_visitor_from_all_but(const Stage& stage, std::size_t reached) {
  for (std::size_t node = 0; node < stage.cluster.size(); ++node) {
    if (node != reached)
      stage.world.fabric.cut(stage.world.fabric.machine_at("visitor"), stage.cluster.machine(node).number);
  }
}

TEST(Reading, OneNodeWithinReachIsEnoughToReadADoneJob) {
  for (const std::size_t reached : {0, 1}) {  // the coordinator, and another
    visit(plain_scenario({"a", "b", "c", "d", "e", "f"}),
          [=](client::Client& client, JobId id, const Stage& stage) {
            while (client.status(id).value().state != control::JobState::done) sleep(client, 1s);
            cut_visitor_from_all_but(stage, reached);
            const Result<std::size_t> whole = read_all(client, id);
            ASSERT_TRUE(whole) << whole.error().message;
            EXPECT_EQ(*whole, 96U);
          });
  }
}

TEST(Reading, OneNodeWithinReachIsEnoughToVerify) {
  for (const std::size_t reached : {0, 1, 2}) {
    visit(plain_scenario({"a", "b", "c", "d", "e", "f"}),
          [=](client::Client& client, JobId id, const Stage& stage) {
            while (client.status(id).value().state != control::JobState::done) sleep(client, 1s);
            cut_visitor_from_all_but(stage, reached);
            const client::Verification found = client::Results::open(client, id).value().verify().value();
            EXPECT_TRUE(found.sound());
            EXPECT_EQ(found.silent, std::vector<std::string>{});
          });
  }
}

TEST(Reading, OneNodeWithinReachIsEnoughToReadAllThatIsStoredTwice) {
  for (const std::size_t reached : {0, 1, 2}) {
    Scenario scenario = plain_scenario({"a", "b", "c", "d", "e", "f"});
    scenario.costs.step_ns *= 20;
    scenario.costs.task_max *= 8;
    visit(scenario, [=](client::Client& client, JobId id, const Stage& stage) {
      while (client.status(id).value().stored_until == 0) sleep(client, 100ms);
      cut_visitor_from_all_but(stage, reached);
      const client::Results results = client::Results::open(client, id).value();
      ASSERT_FALSE(results.complete());
      std::size_t empty = 0;
      EXPECT_TRUE(results.source()({0, 96}, [&](std::span<const job::Track> tracks) {
        empty += std::ranges::count_if(tracks, [](const job::Track& track) { return track.steps.empty(); });
        return Result<>();
      }));
      EXPECT_EQ(empty, 0U);
    });
  }
}

// The job is done, and then the coordinator dies with etcd, so that none can follow it.
void orphan_a_done_job(client::Client& client, JobId id, const Stage& stage) {
  while (client.status(id).value().state != control::JobState::done) sleep(client, 1s);
  sleep(client, 20s);  // for the third copies
  stage.world.registry.down = true;
  stage.cluster.machine(0).kill();
}

TEST(Reading, WithoutACoordinatorAJobIsDoneOnlyWhileItIsStoredTwice) {
  visit(plain_scenario({"a", "b", "c", "d"}), [](client::Client& client, JobId id, const Stage& stage) {
    orphan_a_done_job(client, id, stage);
    EXPECT_EQ(client.status(id).value().state, control::JobState::done);
    EXPECT_EQ(client.cluster_status().value().jobs.at(0).state, control::JobState::done);

    stage.cluster.machine(3).kill();
    for (const control::JobStatus& status :
         {client.status(id).value(), client.cluster_status().value().jobs.at(0)}) {
      EXPECT_EQ(status.state, control::JobState::repairing);
      EXPECT_NE(status.reason.find("fewer than two"), std::string::npos) << status.reason;
      EXPECT_TRUE(status.digest);
    }
    EXPECT_EQ(read_all(client, id), 96U);
    stage.cluster.start(0);
    stage.cluster.start(3);
  });
}

TEST(Reading, AReaderWithNoWayToTheHoldersNamesThemAndBlamesNoRepair) {
  visit(plain_scenario({"a", "b", "c", "d"}), [](client::Client& client, JobId id, const Stage& stage) {
    while (client.status(id).value().state != control::JobState::done) sleep(client, 1s);
    const std::size_t visitor = stage.world.fabric.machine_at("visitor");
    drop_frames(stage, [=](std::size_t from, std::size_t, platform::Channel channel, auto) {
      return from == visitor && channel == platform::Channel::store;
    });
    const Result<std::size_t> whole = read_all(client, id);
    ASSERT_FALSE(whole);
    const control::Locations holders = client.locate(id, 0, 1).value();
    ASSERT_GE(holders.nodes.size(), 2U);
    for (const auto& [node, member] : holders.nodes)
      EXPECT_NE(whole.error().message.find(member.address), std::string::npos) << whole.error().message;
    EXPECT_EQ(whole.error().message.find("repair"), std::string::npos);
  });
}

TEST(Reading, AJobThatWaitsForASecondCopySaysSo) {
  visit(plain_scenario({"a", "a", "a", "b"}), [](client::Client& client, JobId id, const Stage& stage) {
    // For a minute the only other host answers the coordinator, but gets no chunk.
    const Duration until = stage.world.now() + 1min;
    drop_frames(stage, [=](std::size_t from, std::size_t to, platform::Channel channel, auto) {
      return channel == platform::Channel::store && from != to && to == stage.cluster.machine(3).number &&
             stage.world.now() < until;
    });
    sleep(client, 50s);
    const control::JobStatus status = client.status(id).value();
    EXPECT_EQ(status.state, control::JobState::running);
    EXPECT_NE(status.reason.find("only one copy"), std::string::npos) << status.reason;
  });
}

TEST(Reading, LegsLostBehindALivingHomeAreTracedAgainLongBeforeTheEnd) {
  Scenario scenario = plain_scenario({"a", "b", "c", "d"});
  scenario.costs.step_ns *= 8;
  scenario.costs.task_max *= 8;
  scenario.errands.front().job = sample_job(R"(
      field = {source = "vortices", cells = [8, 8, 8], interval = 0.5}
      time = {start = 0, end = 8, step = 0.03125, record_every = 0.125}
      particles.count = 96
      physics.name = "rk4"
      tuning = {brick = [4, 4, 4], shard_size = 8, leg_steps = 4})");
  visit(scenario, [](client::Client& client, JobId id, const Stage& stage) {
    while (client.status(id).value().stored_until == 0) sleep(client, 100ms);
    const double stored_until = client.status(id).value().stored_until;
    // Every home lives on, and verifying brings the loss to light.
    for (std::size_t node = 0; node < 4; ++node) {
      stage.durability.damage(node, [](Drive& drive) {
        while (drive.tear_a_file()) {
        }
      });
    }
    std::ignore = client::Results::open(client, id).value().verify();
    sleep(client, 1s);
    ASSERT_LT(client.status(id).value().stored_until, stored_until);

    bool said_why = false;
    control::JobStatus status;
    for (; status.stored_until <= stored_until; sleep(client, 100ms)) {
      status = client.status(id).value();
      said_why |= status.reason.find("traced again") != std::string::npos;
    }
    EXPECT_LT(status.share_done, 0.5);
    EXPECT_TRUE(said_why);
  });
}

}  // namespace
}  // namespace tidewright::sim
