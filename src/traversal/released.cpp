#include "traversal/released.hpp"

#include "traversal/work.hpp"

namespace tidewright::traversal {

using job::ParticleHeader;

std::vector<Released> sort_released(const Kit& kit, ByteView particles) {
  const std::uint64_t count = kit.job->seeding.count;
  struct Kind {
    std::uint32_t member;
    bool stays_home, is_copy, unborn;
    auto operator<=>(const Kind&) const = default;
  };
  std::map<Kind, Bins> sorted;
  // Most are of the same kind and window as the one before.
  auto bins = sorted.end();
  std::uint32_t window = 0;
  for (; !particles.empty(); particles = particles.subspan(kit.particle_bytes)) {
    const auto header = load<ParticleHeader>(particles.data());
    const Kind kind{static_cast<std::uint32_t>(header.trajectory / count),
                    (header.flags & ParticleHeader::stays_home) != 0,
                    (header.flags & ParticleHeader::returns) != 0,
                    (header.flags & ParticleHeader::at_release) != 0};
    if (bins == sorted.end() || bins->first != kind) bins = sorted.try_emplace(kind).first;
    if (header.step < kit.windows.begin(window) || header.step >= kit.windows.end(window))
      window = kit.windows.containing(header.step);
    bins->second.add(Departure{window, kit.bricks.containing(header.position)}.key(),
                     particles.first(kit.particle_bytes));
  }
  std::vector<Released> released;
  for (auto& [kind, its_bins] : sorted) {
    for (Bins::Bin& bin : its_bins) {
      const auto to = Departure::of(bin.key);
      released.push_back(
          {{to.window, kind.member, to.brick, kind.stays_home, kind.is_copy}, kind.unborn, bin.release()});
    }
  }
  return released;
}

}  // namespace tidewright::traversal
