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
  std::uint64_t cells_max = 0;
  for (const job::Grid& grid : job_.grids)
    cells_max += grid.samples ? grid.cells() * task.visits.size() : steps_max;
  return entries.size() <= 2 * cells_max && std::ranges::all_of(entries.last(count), is_sound);
}

std::uint64_t Inspection::records_max(const Task& task) const {
  std::uint64_t records = 0;
  for (const Visit& visit : task.visits) {
    const Step steps = stage_.windows.end(visit.window) - stage_.windows.begin(visit.window);
    records += visit.particles.size() / job_.particle_bytes() * (steps / job_.timeline.record_every + 3);
  }
  return records;
}

bool Inspection::find_keys(std::span<const Records::Place> places, std::size_t particles, RecordKey* keys) {
  Given* const all = given_.data();
  const Step steps = job_.timeline.steps;
  for (const auto [particle, step] : places) {
    if (particle >= particles || step < all[particle].next_record || step > steps) return false;
    Given& given = all[particle];
    prefetch_after(given);
    given.next_record = step + 1;
    *keys++ = {given.trajectory, step, given.home,
               static_cast<std::uint8_t>(given.flags & ParticleHeader::journey)};
  }
  return true;
}

std::optional<std::uint64_t> Inspection::steps_of(const Visit& visit, std::size_t number, ByteView particles,
                                                  std::span<const Destination> destinations) const {
  const job::Windows& windows = stage_.windows;
  const std::size_t bytes = job_.particle_bytes();
  const Step last_step = job_.timeline.steps - 1, window_end = windows.end(visit.window);
  const field::BrickIndex bricks = stage_.bricks.count();
  Step leg_begin = 0, leg_end = 0;  // of the particle before, which most share
  // Likewise, the window that it went on to. At first no step lies in it.
  std::uint32_t next_window = 0;
  Step next_begin = 1, next_end = 0;
  std::uint64_t taken = 0;
  const Given* given = given_.data() + number;
  const std::byte* particle = particles.data();
  for (const Destination to : destinations) {
    const Given& before = *given++;
    const job::ParticleView after(std::exchange(particle, particle + bytes));
    const Step first = before.step, last = after.step();
    if (first < leg_begin || first >= leg_end) {
      leg_begin = job_.leg_begin(job_.leg_of(first));
      leg_end = job_.leg_end(job_.leg_of(first));
    }
    // Flags can only be lost, and never those of the journey.
    if (after.trajectory() != before.trajectory || after.home() != before.home ||
        (after.flags() | (before.flags & ~ParticleHeader::journey)) != before.flags || last < first ||
        last > std::max(first, std::min(leg_end, window_end)) || before.next_record > last + 1 ||
        after.ending() > Ending::missing_data ||
        std::isnan(0 * after.coordinate(0) * after.coordinate(1) * after.coordinate(2)))
      return std::nullopt;
    if (to == Destination::home()) {
      if (after.ending() == Ending::not_yet && last != leg_end) return std::nullopt;
    } else {
      if (after.ending() != Ending::not_yet || (last >= leg_end && last != first) || to.brick >= bricks)
        return std::nullopt;
      const Step next = std::min(last, last_step);
      if (to.window != next_window || next < next_begin || next >= next_end) {
        if (to.window >= windows.count()) return std::nullopt;
        next_window = to.window;
        next_begin = windows.begin(to.window);
        next_end = windows.end(to.window);
        if (next < next_begin || next >= next_end) return std::nullopt;
      }
    }
    taken += last - first;
  }
  return taken;
}

}  // namespace tidewright::physics::worker
