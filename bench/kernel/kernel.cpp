// Times the stepper and the making of bricks on one core, with no messages or storage.
// Particles follow their real paths, so visits have the sizes that they would on a cluster.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <map>

#include "base/processor_time.hpp"
#include "job/job_file.hpp"
#include "job/windows.hpp"
#include "physics/local_bricks.hpp"
#include "physics/prepare.hpp"
#include "physics/stepper.hpp"

namespace tidewright {
namespace {

double ns_since(std::chrono::nanoseconds then) {
  return static_cast<double>((processor_time() - then).count());
}

struct Queues final : physics::Outlet {
  void record(std::span<const physics::RecordKey> keys, ByteView values) override {
    if (digest) add_to_digest(values, values.size() / keys.size());
  }
  void arrive(ByteView particles) override {
    if (digest) add_to_digest(particles, particle_bytes);
  }
  void add(std::span<const sums::Entry>) override {}
  void depart(std::uint32_t window, field::BrickIndex brick, ByteView particles) override {
    append(waiting[window % 2][brick], particles);
  }
  void add_to_digest(ByteView all, std::size_t each) {
    for (std::size_t at = 0; at < all.size(); at += each)
      *digest += std::hash<std::string_view>()({reinterpret_cast<const char*>(&all[at]), each});
  }

  std::array<std::vector<Bytes>, 2> waiting;  // for this window and the next, by brick
  std::size_t particle_bytes = 0;
  std::optional<std::size_t> digest;  // of records and arrivals, in any order
};

// On a busy machine the mean says little, so the run is cut into laps of a millisecond or so.
class Laps {
 public:
  void add(double ns, double steps) {
    ns_ += ns;
    steps_ += steps;
    all_ns_ += ns;
    if (steps_ >= 40'000) laps_.push_back(std::exchange(ns_, 0) / std::exchange(steps_, 0));
  }
  double ns_a_step(double quantile) {
    std::ranges::sort(laps_);
    return laps_.empty() ? ns_ / steps_ : laps_[static_cast<std::size_t>(quantile * laps_.size())];
  }

  double all_ns() const { return all_ns_; }

 private:
  double all_ns_ = 0, ns_ = 0, steps_ = 0;
  std::vector<double> laps_;
};

// Brings a brick into the processor's cache.
void touch(const float* values, std::size_t floats) {
  for (std::size_t i = 0; i < floats; i += 16)
    static_cast<void>(*static_cast<const volatile float*>(values + i));
}

double ns_to_make_a_point(const field::Bricks& bricks) {
  physics::LocalBricks few(bricks, 0);
  const auto began = processor_time();
  double points = 0;
  for (field::BrickIndex brick = 0; brick < bricks.count() && few.get({0, 0, brick}); ++brick) {
    points += static_cast<double>(bricks.box(brick).points());
  }
  return ns_since(began) / points;
}

Result<> measure(job::Submission submission, field::InstructionSet set, bool warm, bool digests) {
  job::Plan& plan = submission.job.plan;
  plan.leg_steps = submission.job.timeline.steps;
  if (plan.bricks.cells[0] == 0) return bad_input("give tuning.brick and tuning.halo");
  const auto job = std::make_shared<const job::Job>(submission.job);
  const auto program = physics::Program::load(job, {set});
  TW_TRY(program);
  const auto stepper = (*program)->stepper();
  const field::Bricks bricks(job->field, plan.bricks);
  const job::Windows windows(*job);
  physics::LocalBricks provider(bricks, 2 * GiB);

  Queues queues;
  queues.waiting.fill(std::vector<Bytes>(bricks.count()));
  queues.particle_bytes = job->particle_bytes();
  if (digests) queues.digest = 0;
  Bytes particles;
  TW_TRY(stepper->seed({0, job->seeding.count}, submission.seeds, provider, particles));
  for (std::size_t at = 0; at < particles.size(); at += job->particle_bytes()) {
    const auto header = load<job::ParticleHeader>(&particles[at]);
    queues.depart(0, bricks.containing(header.position),
                  ByteView(particles).subspan(at, job->particle_bytes()));
  }

  double steps = 0, visits = 0, stays = 0;
  Laps laps;
  for (std::uint32_t window = 0; window < windows.count(); ++window) {
    provider.keep_only(0, windows.snapshots(window));
    // All are made beforehand, so that a visit finds its own in memory, and not in the processor's cache.
    for (field::BrickIndex brick = 0; brick < bricks.count() && !warm; ++brick)
      for (const std::uint32_t snapshot : windows.snapshots(window))
        TW_TRY(provider.get({0, snapshot, brick}));
    for (bool busy = true; std::exchange(busy, false);) {
      for (field::BrickIndex brick = 0; brick < bricks.count(); ++brick) {
        particles.clear();
        std::swap(particles, queues.waiting[window % 2][brick]);
        if (particles.empty()) continue;
        busy = true;
        for (const std::uint32_t snapshot : windows.snapshots(window)) {
          const Result<field::BrickValues> values = provider.get({0, snapshot, brick});
          TW_TRY(values);
          if (warm) touch(values->get(), bricks.box(brick).points() * job->field.wind_components);
        }
        const auto began = processor_time();
        const physics::Visit visit{window, brick, particles, true};
        const auto visited = stepper->advance({0, {&visit, 1}}, provider, queues);
        TW_TRY(visited);
        const auto taken = static_cast<double>(visited->front().steps);
        laps.add(ns_since(began) + static_cast<double>(visited->front().worker_ns), taken);
        steps += taken;
        stays += static_cast<double>(particles.size() / job->particle_bytes());
        ++visits;
      }
    }
  }
  fmt::print(
      "{:5.1f} ns a step (mean {:5.1f}, best tenth {:5.1f}); {:4.0f} particles a visit; {:3.0f} steps a "
      "stay; {:.2f} ns to "
      "make a point\n",
      laps.ns_a_step(0.5), laps.all_ns() / steps, laps.ns_a_step(0.1), stays / visits, steps / stays,
      ns_to_make_a_point(bricks));
  if (queues.digest) fmt::print("digest {:016x}\n", *queues.digest);
  return {};
}

}  // namespace
}  // namespace tidewright

int main(int argc, char** argv) {
  using namespace tidewright;
  using field::InstructionSet;
  const std::map<std::string, InstructionSet> sets = {
      {"plain", InstructionSet::plain}, {"avx2", InstructionSet::avx2}, {"avx512", InstructionSet::avx512}};
  std::string file, set;
  std::vector<std::string> settings;
  bool warm = false, digests = false;
  CLI::App app("Times the stepper on one core. bench/kernel/run has the usual cases.");
  app.add_option("JOB", file)->required();
  app.add_option("--set", settings, "section.key=TOML_VALUE")->allow_extra_args(false);
  app.add_option("--instructions", set)->check(CLI::IsMember(sets));
  app.add_flag("--warm", warm, "Read each brick into the cache before its visit is timed");
  app.add_flag("--digest", digests, "Print a digest of the results, which adds to the time");
  CLI11_PARSE(app, argc, argv);
  const Result<> result =
      physics::read_and_prepare(file, settings, {}).and_then([&](job::Submission submission) {
        return measure(std::move(submission), set.empty() ? field::best_instruction_set() : sets.at(set),
                       warm, digests);
      });
  if (!result) fmt::print(stderr, "{}\n", result.error().message);
  return result ? 0 : 1;
}
