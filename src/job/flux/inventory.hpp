// Draws a release's particles from its flux map. journal/flux-maps.md has the reasons.
//
// What is emitted and what is taken up are drawn apart, each as particles of equal mass. Each particle stands
// for one slice of that mass in order of time, and leaves at the slice's mean time.
#pragma once

#include "job/flux/map.hpp"

namespace tidewright::job::flux {

// Its functions throw a Mistake.
class Inventory {
 public:
  // It reads the whole map once. The arguments are the Map's.
  Inventory(const Section& keys, const std::filesystem::path& folder, const field::Description& field,
            const Release& release);

  const Map& map() const { return map_; }
  // In kg: what is emitted, and what is taken up. Neither is negative.
  const std::array<double, 2>& masses() const { return masses_; }
  std::uint64_t particles_min() const { return masses_[0] > 0 && masses_[1] > 0 ? 2 : 1; }

  // It reads again the rows that get a particle. `count` is particles_min() or more.
  Emissions draw(std::uint64_t count, const Timeline& timeline, std::uint64_t seed) const;

 private:
  struct Batch;

  // Of the record's rows before this one, which may be their number.
  double before(int sign, std::size_t record, std::size_t row) const {
    return sums_[record * (map_.rows().cells.size() + 1) + row][sign];
  }
  double total(int sign, std::size_t record) const { return before(sign, record, map_.rows().cells.size()); }
  void time(int sign, std::span<Emissions::Particle> particles, const Timeline& timeline, std::uint64_t seed,
            std::vector<std::vector<Batch>>& by_record) const;

  Map map_;
  std::vector<std::array<double, 2>> sums_;
  std::array<double, 2> masses_{};
};

}  // namespace tidewright::job::flux
