#include "control/coordinator/disk_room.hpp"

#include "control/coordinator/volumes.hpp"

namespace tidewright::control {
namespace {

constexpr std::uint64_t unbounded_bytes = std::uint64_t{1} << 60;

// The nodes that have their folders on one file system.
struct Volume {
  double bytes = 0, nodes = 0;
};

// Empty if no node has told of its disk.
std::vector<Volume> volumes_of(const Census& census) {
  std::map<VolumeKey, Volume> known;
  double unknown = 0;
  for (NodeId node = 0; node < census.nodes.size(); ++node) {
    const membership::Member& member = census.view.members[node];
    const store::DiskHealth& disk = census.nodes[node].status.disk;
    if (member.service != membership::Service::serving) continue;
    if (!census.view.alive(node) || disk.reserve_bytes == 0) {
      ++unknown;
      continue;
    }
    Volume& volume = known[volume_of(node, census)];
    if (volume.nodes++ == 0)
      volume.bytes = static_cast<double>(disk.free_bytes - std::min(disk.free_bytes, disk.reserve_bytes));
    volume.bytes += static_cast<double>(disk.volume.cache_bytes);
  }
  std::vector<Volume> volumes;
  volumes.reserve(known.size() + 1);
  for (const auto& [key, volume] : known) volumes.push_back(volume);
  // A node that is away may be back in a moment.
  if (!volumes.empty())
    volumes.push_back({unknown * std::ranges::max(volumes, {}, &Volume::bytes).bytes, unknown});
  return volumes;
}

// No node takes a chunk twice, so one large disk does not make up for the others.
std::uint64_t bytes_that_fit(std::span<const Volume> volumes, std::uint32_t copies) {
  const auto fits = [&](double bytes) {
    double taken = 0;
    for (const Volume& volume : volumes) taken += std::min(volume.bytes, volume.nodes * bytes);
    return taken >= copies * bytes;
  };
  std::uint64_t most = 0;
  for (std::uint64_t bit = unbounded_bytes; bit >= KiB; bit /= 2)
    if (fits(static_cast<double>(most | bit))) most |= bit;
  return most;
}

}  // namespace

DiskRoom room_for(std::uint32_t copies, const Census& census, const Supervisors& jobs) {
  copies = std::clamp(copies, 2U, store::copies_max);
  const std::vector<Volume> volumes = volumes_of(census);
  DiskRoom room{volumes.empty() ? unbounded_bytes : bytes_that_fit(volumes, copies)};
  for (const auto& [id, job] : jobs) {
    if (!job.is_open() || !job.is_traced()) continue;
    const std::uint64_t all = job.outline().result_bytes;
    room.owed_bytes += (all - std::min(all, job.catalog().totals().bytes)) / copies * job.outline().copies;
  }
  return room;
}

Result<> check_upload(const ask::UploadSeeds& piece, const DiskRoom& room) {
  const std::uint64_t bytes =
      seed_piece_bytes * (std::max<std::uint64_t>(piece.pieces, piece.piece + 1ULL) - piece.piece - 1);
  if (bytes <= room.usable_bytes()) return {};
  return tl::unexpected(room.lacks_room_for_seeds(bytes, piece.copies));
}

}  // namespace tidewright::control
