#include "physics/worker/inspection.hpp"

namespace tidewright::physics::worker {

using job::Ending;
using job::ParticleHeader;

bool Inspection::are_seeds(Trajectory first, ByteView particles) const {
  for (std::size_t at = 0; at < particles.size(); at += job_.particle_bytes(), ++first) {
    if (!is_seeded(&particles[at])) continue;
    const auto seed = load<ParticleHeader>(&particles[at]);
    if (seed.trajectory != first || !is_finite(seed.position) || seed.step > job_.timeline.steps ||
        seed.home != no_node || seed.ending != Ending::not_yet ||
        (seed.flags & ParticleHeader::unrecorded) == 0 ||
        (seed.flags & ~ParticleHeader::unrecorded) != ParticleHeader::at_release)
      return false;
  }
  return true;
}

bool Inspection::are_sums(const Task& task, std::span<const sums::Entry> entries, std::size_t count) const {
  std::uint64_t steps_max = 0;
  for (const Visit& visit : task.visits)
    steps_max += visit.particles.size() / job_.particle_bytes() *
                 (stage_.windows.end(visit.window) - stage_.windows.begin(visit.window));
  const sums::Cells cells(job_);
  const auto is_sound = [&](const sums::Entry& entry) {
    return entry.sum.is_sound() && entry.cell < cells.end() &&
           cells.sheet_of(entry.cell).member == task.member;
  };
  return entries.size() <= 2 * job_.grids.size() * steps_max &&
         std::ranges::all_of(entries.last(count), is_sound);
}

std::uint64_t Inspection::records_max(const Task& task) const {
  std::uint64_t records = 0;
  for (const Visit& visit : task.visits) {
    const Step steps = stage_.windows.end(visit.window) - stage_.windows.begin(visit.window);
    records += visit.particles.size() / job_.particle_bytes() * (steps / job_.timeline.record_every + 3);
  }
  return records;
}

std::optional<std::vector<std::uint64_t>> Inspection::steps_of(const Task& task, ByteView particles,
                                                               std::span<const Destination> destinations,
                                                               const Records& records) {
  const job::Windows& windows = stage_.windows;
  const std::size_t bytes = job_.particle_bytes();
  const Step last_step = job_.timeline.steps - 1;
  const field::BrickIndex bricks = stage_.bricks.count();
  const std::span spans = room_in(spans_, destinations.size());
  std::vector<std::uint64_t> steps;
  bool sound = true;
  std::size_t number = 0;
  Step leg_begin = 0, leg_end = 0;  // of the particle before, which most share
  for (const Visit& visit : task.visits) {
    const Step window_end = windows.end(visit.window);
    std::uint64_t taken = 0;
    for (std::size_t at = 0; at < visit.particles.size(); at += bytes, ++number) {
      const auto before = load<ParticleHeader>(&visit.particles[at]);
      const auto after = load<ParticleHeader>(&particles[number * bytes]);
      const Destination to = destinations[number];
      if (before.step < leg_begin || before.step >= leg_end) {
        leg_begin = job_.leg_begin(job_.leg_of(before.step));
        leg_end = job_.leg_end(job_.leg_of(before.step));
      }
      // Flags can only be lost, and never those of the journey.
      sound &= after.trajectory == before.trajectory && after.home == before.home &&
               (after.flags | (before.flags & ~ParticleHeader::journey)) == before.flags &&
               after.step >= before.step &&
               after.step <= std::max(before.step, std::min(leg_end, window_end)) &&
               after.ending <= Ending::missing_data && is_finite(after.position);
      if (to == Destination::home()) {
        sound &= after.ending != Ending::not_yet || after.step == leg_end;
      } else {
        const Step next = std::min(after.step, last_step);
        sound &= after.ending == Ending::not_yet && (after.step < leg_end || after.step == before.step) &&
                 to.brick < bricks && to.window < windows.count() && next >= windows.begin(to.window) &&
                 next < windows.end(to.window);
      }
      spans[number] = {before.step, after.step};
      taken += after.step - before.step;
    }
    steps.push_back(taken);
  }
  for (const auto [particle, step] : records.places) {
    if (particle >= spans.size() || step < spans[particle].first || step > spans[particle].last)
      return std::nullopt;
    spans[particle].first = step + 1;
  }
  return sound ? std::optional(std::move(steps)) : std::nullopt;
}

}  // namespace tidewright::physics::worker
