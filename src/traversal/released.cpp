#include "traversal/released.hpp"

#include "traversal/work.hpp"

namespace tidewright::traversal {

using job::ParticleHeader;

namespace {

// Unborn particles wait by window alone if it has less than this share of a batch. They would fill a bin or
// two for each brick otherwise. The event loop sorts them when they are due, so no crowd may be left to it.
constexpr std::size_t thin_window_share = 32;

std::vector<std::uint32_t> windows_of(const Kit& kit, ByteView particles) {
  std::vector<std::uint32_t> windows;
  windows.reserve(particles.size() / kit.particle_bytes);
  std::uint32_t window = 0;  // most are in that of the one before
  for (; !particles.empty(); particles = particles.subspan(kit.particle_bytes)) {
    const Step step = job::ParticleView(particles.data()).step();
    if (step < kit.windows.begin(window) || step >= kit.windows.end(window))
      window = kit.windows.containing(step);
    windows.push_back(window);
  }
  return windows;
}

}  // namespace

std::vector<Released> sort_released(const Kit& kit, ByteView particles) {
  if (particles.empty()) return {};
  const std::vector<std::uint32_t> windows = windows_of(kit, particles);
  const auto [first_window, last_window] = std::ranges::minmax(windows);
  std::vector<std::uint32_t> in_window(last_window - first_window + 1);
  for (const std::uint32_t window : windows) ++in_window[window - first_window];

  const std::uint64_t count = kit.job->seeding.count;
  struct Kind {
    std::uint32_t member;
    bool stays_home, is_copy, unborn;
    auto operator<=>(const Kind&) const = default;
  };
  std::map<Kind, Bins> sorted;
  // Most are of the same kind as the one before.
  auto bins = sorted.end();
  for (const std::uint32_t window : windows) {
    const auto header = load<ParticleHeader>(particles.data());
    const Kind kind{static_cast<std::uint32_t>(header.trajectory / count),
                    (header.flags & ParticleHeader::stays_home) != 0,
                    (header.flags & ParticleHeader::returns) != 0,
                    (header.flags & ParticleHeader::at_release) != 0};
    if (bins == sorted.end() || bins->first != kind) bins = sorted.try_emplace(kind).first;
    const bool waits_unsorted = kind.unborn && !kind.stays_home &&
                                thin_window_share * in_window[window - first_window] < windows.size();
    bins->second.add(
        Departure{window, waits_unsorted ? any_brick : kit.bricks.containing(header.position)}.key(),
        particles.first(kit.particle_bytes));
    particles = particles.subspan(kit.particle_bytes);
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

void sort_by_brick(const Kit& kit, QueueKey key, Pile particles, Queues& into) {
  Bins bins;
  for (const Bytes& buffer : particles.spend())
    for (ByteView rest = buffer; !rest.empty(); rest = rest.subspan(kit.particle_bytes))
      bins.add(kit.bricks.containing(load<ParticleHeader>(rest.data()).position),
               rest.first(kit.particle_bytes));
  for (Bins::Bin& bin : bins) {
    key.brick = static_cast<field::BrickIndex>(bin.key);
    into.adopt(key, bin.release());
  }
}

}  // namespace tidewright::traversal
