#include "physics/visits/outcomes.hpp"

#include <bit>

namespace tidewright::physics {
namespace {

using job::ParticleHeader;

std::uint32_t& entry_for(Destination wanted, std::vector<std::uint32_t>& table, const auto& runs) {
  for (std::size_t place = std::bit_cast<std::uint64_t>(wanted) * 0x9e3779b97f4a7c15 >> 40;; ++place) {
    std::uint32_t& entry = table[place & (table.size() - 1)];
    if (entry == 0 || runs[entry - 1].destination == wanted) return entry;
  }
}

}  // namespace

inline std::uint32_t Delivery::run_of(Destination destination) {
  if (const std::uint32_t entry = entry_for(destination, table_, runs_); entry != 0) return entry - 1;
  runs_.push_back({destination});
  std::size_t first_unlisted = runs_.size() - 1;
  if (4 * runs_.size() > table_.size()) {
    table_.assign(4 * table_.size(), 0);
    first_unlisted = 0;
  }
  for (std::size_t run = first_unlisted; run < runs_.size(); ++run)
    entry_for(runs_[run].destination, table_, runs_) = run + 1;
  return runs_.size() - 1;
}

void Delivery::make(ByteView particles, std::span<const Destination> destinations, const Records& records,
                    Outlet& outlet) {
  const std::span keys = room_in(keys_, records.places.size());
  for (std::size_t i = 0; i < keys.size(); ++i) {
    const auto [number, step] = records.places[i];
    const auto header = load<ParticleHeader>(&particles[number * particle_bytes_]);
    keys[i] = {header.trajectory, step, header.home,
               static_cast<std::uint8_t>(header.flags & ParticleHeader::journey)};
  }
  if (!keys.empty()) outlet.record(keys, records.values);
  if (!records.sums.empty()) outlet.add(records.sums);

  // A counting sort.
  runs_.clear();
  table_.assign(256, 0);
  const std::span run_numbers = room_in(run_numbers_, destinations.size());
  for (std::size_t i = 0; i < destinations.size(); ++i) {
    run_numbers[i] = run_of(destinations[i]);
    runs_[run_numbers[i]].end += particle_bytes_;
  }
  if (runs_.size() > 1) {
    std::size_t begin = 0;
    for (Run& run : runs_) begin += std::exchange(run.end, begin);
    const std::span sorted = room_in(sorted_, particles.size());
    for (std::size_t i = 0; i < destinations.size(); ++i) {
      std::size_t& end = runs_[run_numbers[i]].end;
      copy_small(particles.subspan(i * particle_bytes_, particle_bytes_), &sorted[end]);
      end += particle_bytes_;
    }
    particles = sorted;
  }
  for (std::size_t begin = 0; const auto& [to, end] : runs_) {
    const ByteView run = particles.subspan(begin, end - begin);
    to == Destination::home() ? outlet.arrive(run) : outlet.depart(to.window, to.brick, run);
    begin = end;
  }
}

}  // namespace tidewright::physics
