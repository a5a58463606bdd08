#include "physics/seeds/release_check.hpp"

#include <fmt/format.h>

#include <set>

#include "job/windows.hpp"
#include "physics/seeds/placing.hpp"

namespace tidewright::physics {
namespace {

constexpr std::size_t bricks_max = 500;
constexpr std::uint64_t particles_max = 200'000;

// With every particle at `factor` times the top of its heights.
job::Job lifted(const job::Job& job, double factor) {
  job::Job higher{.field = job.field, .timeline = job.timeline, .seeding = job.seeding};
  const auto lift = [&](std::optional<job::Span>& height) {
    if (height) height->fill(factor * height->back());
  };
  lift(higher.seeding.height);
  for (job::Release& release : higher.seeding.releases) lift(release.height);
  return higher;
}

struct Source {
  std::string name;
  std::uint64_t first, count;
};

std::vector<Source> sources_of(const job::Submission& submission) {
  const job::Seeding& seeding = submission.job.seeding;
  if (const std::vector<job::Seed>& seeds = submission.seeds; seeding.rows_have_heights) {
    const std::uint64_t highest =
        std::ranges::max_element(seeds, {}, [](const job::Seed& seed) { return seed.position[2]; }) -
        seeds.begin();
    return {{fmt::format("particles.file: seed {}", highest), highest, 1}};
  }
  if (seeding.height) return {{"particles.height", 0, seeding.count}};
  std::vector<Source> sources;
  for (std::uint64_t id = seeding.continued; const job::Release& release : seeding.releases)
    sources.push_back(
        {fmt::format("release \"{}\"", release.name), std::exchange(id, id + release.count), release.count});
  return sources;
}

}  // namespace

Result<> check_releases(const job::Submission& submission, const field::Bricks& bricks,
                        field::BrickProvider& source) try {
  const job::Job& job = submission.job;
  if (!job.field.vertical.has_uneven_walls()) return {};
  std::set<field::BrickKey> keys;
  field::Sampler sampler(bricks, field::best_instruction_set(), [&](field::BrickKey key) {
    keys.insert(key);
    Result<field::BrickValues> values = source.get(key);
    if (!values) throw values.error();
    return std::move(*values);
  });
  const job::Windows windows(job);
  std::uint64_t placed = 0;
  const auto is_spent = [&] { return keys.size() >= bricks_max || placed >= particles_max; };
  const auto finds_no_air = [&](const Placer& placer, std::uint64_t id, std::uint32_t member) {
    if (is_spent()) return false;
    ++placed;
    const std::vector<job::Seed> rows = submission.rows_of({id, id + 1});
    job::Seed seed = placer.place(id, rows.empty() ? nullptr : rows.data());
    sampler.focus_on(member, bricks.containing(seed.position),
                     windows.snapshots(windows.containing(seed.release)));
    return placer.fit(id, seed, sampler) == Placer::Fit::no_air;
  };
  const auto refusal = [](const Source& each) {
    return bad_input(each.name +
                     ": its place, region or height is under the ground, or above the top level; move it, "
                     "or give a height that is between them");
  };

  const std::vector<Source> sources = sources_of(submission);
  const job::Job highest = lifted(job, 1), doubled = lifted(job, 2);
  const Placer as_given(job), at_the_top(highest), twice_as_high(doubled);
  for (const Source& each : sources)
    if (finds_no_air(at_the_top, each.first, 0)) return refusal(each);
  // Near the top level, the ground and the temperature decide for each particle.
  for (const Source& each : sources) {
    if (!finds_no_air(twice_as_high, each.first, 0)) continue;
    for (std::uint64_t nth = 0; nth < each.count * job.field.members && !is_spent(); ++nth)
      if (finds_no_air(as_given, each.first + nth % each.count, static_cast<std::uint32_t>(nth / each.count)))
        return refusal(each);
  }
  return {};
} catch (const Error& error) {
  return tl::unexpected(error);
}

}  // namespace tidewright::physics
