#include "traversal/released.hpp"

#include <boost/unordered/unordered_flat_map.hpp>

#include "traversal/work.hpp"

namespace tidewright::traversal {

using job::ParticleHeader;

// A counting sort, so that each particle is copied once, to a buffer of the right size.
std::vector<Released> sort_released(const Kit& kit, ByteView particles) {
  constexpr std::uint8_t kind_flags =
      ParticleHeader::stays_home | ParticleHeader::returns | ParticleHeader::at_release;
  constexpr std::size_t buffer_bytes_max = 32 * KiB;
  const std::size_t size = kit.particle_bytes,
                    buffer_particles_max = std::max<std::size_t>(buffer_bytes_max / size, 1);
  const std::uint64_t count = kit.job->seeding.count;

  std::vector<Released> released;
  std::vector<std::size_t> counts;  // for each of those
  std::vector<std::uint32_t> chosen(particles.size() / size);
  // The last buffer for each member with flags, and window with brick.
  boost::unordered_flat_map<std::pair<std::uint64_t, std::uint64_t>, std::uint32_t> open;
  // Most are of the same member and window as the one before.
  std::uint32_t member = 0, window = 0;
  for (std::size_t i = 0; i < chosen.size(); ++i) {
    const auto header = load<ParticleHeader>(&particles[i * size]);
    if (header.trajectory - member * count >= count)
      member = static_cast<std::uint32_t>(header.trajectory / count);
    if (header.step < kit.windows.begin(window) || header.step >= kit.windows.end(window))
      window = kit.windows.containing(header.step);
    const field::BrickIndex brick = kit.bricks.containing(header.position);
    const auto [entry, is_new] = open.try_emplace(
        {std::uint64_t{member} << 8 | (header.flags & kind_flags), Departure{window, brick}.key()});
    if (is_new || counts[entry->second] == buffer_particles_max) {
      entry->second = static_cast<std::uint32_t>(released.size());
      const auto has = [&](std::uint8_t flag) { return (header.flags & flag) != 0; };
      released.push_back(
          {{window, member, brick, has(ParticleHeader::stays_home), has(ParticleHeader::returns)},
           has(ParticleHeader::at_release)});
      counts.push_back(0);
    }
    ++counts[chosen[i] = entry->second];
  }
  std::vector<std::byte*> next(released.size());
  for (std::size_t nth = 0; nth < released.size(); ++nth) {
    released[nth].particles.resize(counts[nth] * size);
    next[nth] = released[nth].particles.data();
  }
  for (std::size_t i = 0; i < chosen.size(); ++i)
    copy_small(particles.subspan(i * size, size), std::exchange(next[chosen[i]], next[chosen[i]] + size));
  return released;
}

}  // namespace tidewright::traversal
