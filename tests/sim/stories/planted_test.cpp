// A checker that has never failed proves nothing. Each test plants one defect and expects its complaint.
//
// Shipped code has no switch for any of this. A defect is a drive that lies, or a shipped function that the
// linker sends through a wrapper here (see --wrap in CMakeLists.txt).
#include "sim/stories/story.hpp"
#include "store/chunk.hpp"

namespace tidewright::sim {
namespace {

enum class Defect {
  none,
  one_copy_is_enough,
  two_copies_are_three,
  one_host_is_enough,
  lost_particle,
  doubled_record,
  flipped_value
};
Defect planted = Defect::none;

constexpr Trajectory victim = 17;

}  // namespace

std::uint32_t real_count_copies(const membership::View&, std::span<const NodeId>,
                                store::Spread) asm("__real_" COUNT_COPIES);
std::uint32_t count_copies(const membership::View&, std::span<const NodeId>,
                           store::Spread) asm("__wrap_" COUNT_COPIES);
void real_add(store::ChunkBuilder*, Trajectory, std::span<const Step>, ByteView) asm("__real_" ADD_RECORD);
void add(store::ChunkBuilder*, Trajectory, std::span<const Step>, ByteView) asm("__wrap_" ADD_RECORD);

std::uint32_t count_copies(const membership::View& view, std::span<const NodeId> holders,
                           store::Spread spread) {
  if (planted == Defect::one_host_is_enough) spread = {};
  const std::uint32_t copies = real_count_copies(view, holders, spread);
  if (planted == Defect::two_copies_are_three && copies == 2) return 3;
  return planted == Defect::one_copy_is_enough && copies == 1 ? 2 : copies;
}

// The home still sums the right digest, so only reading the records can tell.
void add(store::ChunkBuilder* builder, Trajectory trajectory, std::span<const Step> steps, ByteView values) {
  job::Track track;
  for (std::size_t i = 0; i < steps.size(); ++i) {
    if (trajectory == victim && steps[i] >= 16 && planted == Defect::lost_particle) continue;
    const ByteView record = values.subspan(i * values.size() / steps.size(), values.size() / steps.size());
    const bool spoilt = trajectory == victim && steps[i] == 12;
    if (spoilt && planted == Defect::doubled_record) {
      track.steps.push_back(steps[i] - 1);
      append(track.values, record);
    }
    track.steps.push_back(steps[i]);
    append(track.values, record);
    if (spoilt && planted == Defect::flipped_value) *(track.values.end() - record.size()) ^= std::byte{1};
  }
  real_add(builder, trajectory, track.steps, track.values);
}

namespace {

struct Planted : testing::Test {
  ~Planted() override { planted = Defect::none; }

  static Promise broken_by(Defect defect, bool read_meanwhile,
                           const std::function<void(const Stage&)>& story = {}) {
    planted = defect;
    Scenario scenario = plain_scenario({"a", "b", "c"});
    scenario.errands[0].read_meanwhile = read_meanwhile;
    return tell(scenario, story).broken;
  }
};

TEST_F(Planted, NothingIsFoundWithoutADefect) { EXPECT_EQ(broken_by(Defect::none, true), Promise::none); }

// A client that watched would be misled by `stored_until` first, and that would end the trial.
void let_nobody_watch(const Stage& stage) {
  stage.world.after(1100ms, [stage] { stage.users.front().machine().kill(); });
}

TEST_F(Planted, ADroppedFsync) {
  const auto lie = [](const Stage& stage) { stage.cluster.machine(1).drive.sync_lies = true; };
  EXPECT_EQ(broken_by(Defect::none, false, lie), Promise::honest_status);
  const auto lie_unwatched = [&](const Stage& stage) {
    lie(stage);
    let_nobody_watch(stage);
  };
  EXPECT_EQ(broken_by(Defect::none, false, lie_unwatched), Promise::durable_when_done);
}

TEST_F(Planted, DoneAtOneCopy) {
  EXPECT_EQ(broken_by(Defect::one_copy_is_enough, false, let_nobody_watch), Promise::durable_when_done);
}

TEST_F(Planted, AcknowledgedAtOneDeed) {
  const auto mend_soon = [](const Stage& stage) {
    stage.world.after(1100ms, [] { planted = Defect::none; });
  };
  EXPECT_EQ(broken_by(Defect::one_copy_is_enough, false, mend_soon), Promise::never_forgotten);
}

// The last disk hangs while the job is submitted, and the defect is gone before it is done.
Findings submit_after_damage(Defect defect, const std::vector<std::string>& hosts, std::uint32_t copies) {
  planted = defect;
  Scenario scenario = plain_scenario(hosts);
  scenario.errands[0].job.submission.job.copies = copies;
  return tell(scenario, [](const Stage& stage) {
    stage.world.after(990ms, [stage] {
      stage.durability.damage(0, [](Drive&) {});
      stage.cluster.machine(2).running()->disk.freeze(4s);
    });
    stage.world.after(3s, [] { planted = Defect::none; });
  });
}

TEST_F(Planted, AcknowledgedAtTwoCopiesOfThree) {
  const std::string how = submit_after_damage(Defect::two_copies_are_three, {"a", "b", "c"}, 3).how;
  EXPECT_NE(how.find("acknowledged before"), std::string::npos) << how;
}

TEST_F(Planted, AcknowledgedOnOneHost) {
  const std::string how = submit_after_damage(Defect::one_host_is_enough, {"a", "a", "b"}, 2).how;
  EXPECT_NE(how.find("seeds on too few hosts"), std::string::npos) << how;
}

// A trial puts back the seeds that its own faults took. That must not hide a node that throws away more.
TEST_F(Planted, SeedsThatGoAfterOtherDamageAreNotPutBack) {
  Scenario scenario = plain_scenario({"a", "b"});
  scenario.errands[0].job = listed_sample_job(Dice(1), scenario.errands[0].job.submission.job.text);
  for (const bool by_a_fault : {true, false}) {
    tell(scenario, [=](const Stage& stage) {
      stage.world.after(2s, [=] {
        const auto remove_seeds = [](Drive& drive) {
          for (const auto& [name, file] : Drive::Files(drive.files()))
            if (name.ends_with(".seeds")) drive.remove(name);
        };
        for (const std::size_t node : {0, 1}) {
          stage.durability.damage(node, [&](Drive& drive) { by_a_fault ? remove_seeds(drive) : void(); });
          remove_seeds(stage.cluster.machine(node).drive);
        }
        EXPECT_EQ(stage.durability.put_seeds_back({0, 1}, {}), by_a_fault);
      });
    });
  }
}

TEST_F(Planted, BothCopiesOnOneHost) {
  planted = Defect::one_host_is_enough;
  const Findings findings = tell(plain_scenario({"a", "a", "b"}), [](const Stage& stage) {
    stage.cluster.machine(2).drive.capacity_bytes = 0;
  });
  EXPECT_EQ(findings.broken, Promise::durable_when_done);
}

TEST_F(Planted, ALostParticle) {
  EXPECT_EQ(broken_by(Defect::lost_particle, false), Promise::exact_trajectories);
}

TEST_F(Planted, ADoubledRecord) {
  EXPECT_EQ(broken_by(Defect::doubled_record, false), Promise::exact_trajectories);
}

TEST_F(Planted, AFalsePrefix) { EXPECT_EQ(broken_by(Defect::flipped_value, true), Promise::true_prefixes); }

// To the checker this is a restart on an old disk. The node goes on from its memory of what it held,
// as one would that trusted an index. The files keep their sizes, or the next sync would give it away.
TEST_F(Planted, AStaleDiskTakenOnTrust) {
  const auto swap_disk = [](const Stage& stage) {
    stage.world.after(1500ms, [stage] {
      stage.world.after(1s, [stage, old = stage.cluster.machine(1).drive.files()] {
        stage.durability.damage(1, [&](Drive& drive) {
          Drive::Files stale = old;
          for (const auto& [name, file] : drive.files()) {
            stale[name].bytes.resize(file.bytes.size());
            stale[name].synced_bytes = file.bytes.size();
            stale[name].name_synced = true;
          }
          drive.replace_with(std::move(stale));
        });
        stage.durability.on_death(1);
      });
    });
  };
  EXPECT_EQ(broken_by(Defect::none, false, swap_disk), Promise::durable_when_done);
}

TEST_F(Planted, AForgottenJob) {
  const auto forget = [](const Stage& stage) {
    stage.world.after(1500ms, [stage] {
      std::ignore = stage.world.registry.commit({.erase_prefixes = {control::keys::jobs}});
      // Its deeds too, or the nodes would give it back.
      for (std::size_t node = 0; node < stage.cluster.size(); ++node) {
        Drive::Files files = stage.cluster.machine(node).drive.files();
        std::erase_if(files, [](const auto& file) { return file.first.ends_with(".job"); });
        stage.cluster.machine(node).drive.replace_with(std::move(files));
      }
      stage.cluster.machine(0).kill();
    });
  };
  EXPECT_EQ(broken_by(Defect::none, false, forget), Promise::never_forgotten);
}

TEST_F(Planted, AJobThatNeverEnds) {
  const auto block = [](const Stage& stage) {
    drop_frames(stage, [](auto, auto, platform::Channel channel, auto) {
      return channel == platform::Channel::store;
    });
  };
  EXPECT_EQ(broken_by(Defect::none, false, block), Promise::ends_once_healed);
}

TEST(Trace, DependsOnTheSeedAlone) {
  const auto trace_of = [](std::uint64_t seed) {
    return run_trial(seed, {.scenario = plain_scenario({"a", "b"})}).trace;
  };
  EXPECT_EQ(trace_of(1), trace_of(1));
  EXPECT_NE(trace_of(1), trace_of(2));
}

}  // namespace
}  // namespace tidewright::sim
