#include "physics/visits/outcomes.hpp"

#include <bit>

#include "base/item_size.hpp"

namespace tidewright::physics {
namespace {

using job::ParticleHeader;

constexpr std::size_t few_runs = 24, long_run = 8;

inline std::uint32_t& entry_for(Destination wanted, std::vector<std::uint32_t>& table, const auto& runs) {
  for (std::size_t place = std::bit_cast<std::uint64_t>(wanted) * 0x9e3779b97f4a7c15 >> 40;; ++place) {
    std::uint32_t& entry = table[place & (table.size() - 1)];
    if (entry == 0 || runs[entry - 1].destination == wanted) return entry;
  }
}

}  // namespace

std::uint32_t Delivery::begin_run(Destination destination) {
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
    const job::ParticleView particle(&particles[number * particle_bytes_]);
    keys[i] = {particle.trajectory(), step, particle.home(),
               static_cast<std::uint8_t>(particle.flags() & ParticleHeader::journey)};
  }
  if (!keys.empty()) outlet.record(keys, records.values);
  if (!records.sums.empty()) outlet.add(records.sums);
  const std::size_t most = particles_in_a_part(particle_bytes_);
  for (std::size_t first = 0; first < destinations.size(); first += most) {
    const std::size_t count = std::min(most, destinations.size() - first);
    send_on(particles.subspan(first * particle_bytes_, count * particle_bytes_),
            destinations.subspan(first, count), outlet);
  }
}

// Neighbours in a line-up mostly go to one place, and then nothing is gained by sorting them.
bool Delivery::find_long_runs(std::span<const Destination> destinations) {
  runs_.clear();
  for (std::size_t end = 0; end < destinations.size();) {
    if (runs_.size() > few_runs + end / long_run) return false;
    const Destination to = destinations[end];
    while (end < destinations.size() && destinations[end] == to) ++end;
    runs_.push_back({to, end * particle_bytes_});
  }
  return true;
}

// A counting sort.
ByteView Delivery::sort_into_runs(ByteView particles, std::span<const Destination> destinations) {
  runs_.clear();
  table_.assign(256, 0);
  const std::span run_numbers = room_in(run_numbers_, destinations.size());
  for (std::size_t i = 0; i < destinations.size(); ++i) {
    const std::uint32_t entry = entry_for(destinations[i], table_, runs_);
    run_numbers[i] = entry != 0 ? entry - 1 : begin_run(destinations[i]);
    runs_[run_numbers[i]].end += particle_bytes_;
  }
  std::size_t begin = 0;
  for (Run& run : runs_) begin += std::exchange(run.end, begin);
  const std::span sorted = room_in(sorted_, particles.size());
  with_item_size<sizeof(ParticleHeader), 96>(particle_bytes_, [&](auto size) {
    Run* const runs = runs_.data();
    std::byte* const to = sorted.data();
    const std::byte* particle = particles.data();
    for (const std::uint32_t run : run_numbers)
      copy_item(std::exchange(particle, particle + size), size,
                to + std::exchange(runs[run].end, runs[run].end + size));
  });
  return sorted;
}

void Delivery::send_on(ByteView particles, std::span<const Destination> destinations, Outlet& outlet) {
  if (!find_long_runs(destinations)) particles = sort_into_runs(particles, destinations);
  for (std::size_t begin = 0; const auto& [to, end] : runs_) {
    const ByteView run = particles.subspan(begin, end - begin);
    to == Destination::home() ? outlet.arrive(run) : outlet.depart(to.window, to.brick, run);
    begin = end;
  }
}

}  // namespace tidewright::physics
