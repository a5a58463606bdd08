// Compares where two processes found a file. A cloned disk keeps inodes and ctimes, so on a disk those
// identify a file only together with its machine and device.
//
// Objects::identity_of() and Sighting::file_system both have a Volume in their upper bits.
#pragma once

#include <cstdint>

namespace tidewright::platform {

// All 0 on a shared file system. Each is a short hash.
struct Volume {
  static constexpr std::uint64_t rest_mask = (1U << 20) - 1;  // the bits of a mark that are not the Volume's

  std::uint16_t host = 0;    // outlasts a reboot, but differs between containers
  std::uint16_t boot = 0;    // equal for all containers of a machine; never 0 on a disk
  std::uint16_t device = 0;  // 12 bits; 0 behind an overlay, which hides it

  static Volume in(std::uint64_t mark) {
    return {static_cast<std::uint16_t>(mark >> 48), static_cast<std::uint16_t>(mark >> 32),
            static_cast<std::uint16_t>(mark >> 20 & 0xfff)};
  }
  std::uint64_t mark_with(std::uint64_t rest) const {
    return std::uint64_t{host} << 48 | std::uint64_t{boot} << 32 | std::uint64_t{device} << 20 |
           (rest & rest_mask);
  }

  bool operator==(const Volume&) const = default;
  bool is_shared() const { return boot == 0; }
  // A shared file system may be the other's disk, exported. Devices may be numbered anew at each boot.
  bool may_be(const Volume& other) const {
    if (is_shared() || other.is_shared()) return true;
    if (boot != other.boot) return host == other.host;
    return device == other.device || device == 0 || other.device == 0;
  }
};

// The identity of a file that nothing tells from its copies. Those of other files are odd.
constexpr std::uint64_t unknown_identity = 2;

inline bool is_same_file(std::uint64_t identity, std::uint64_t other) {
  return identity != unknown_identity && ((identity ^ other) & Volume::rest_mask) == 0 &&
         Volume::in(identity).may_be(Volume::in(other));
}

// Sighting::file_system ends in these two bits. It was odd up to 0.16.0, and had no Volume.
constexpr std::uint64_t sighting_tag = 2, sighting_tag_mask = 3;

inline Volume disk_of_sighting(std::uint64_t file_system) {
  return (file_system & sighting_tag_mask) == sighting_tag ? Volume::in(file_system) : Volume();
}

}  // namespace tidewright::platform
