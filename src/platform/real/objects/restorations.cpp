#include "platform/real/objects/restorations.hpp"

#include <fmt/format.h>

namespace tidewright::platform {
namespace {

constexpr std::size_t differing_max = 4096;

}  // namespace

Result<> Restorations::wait_for(const Object& pinned, const Object& found) {
  const auto patience = found.bytes < pinned.bytes ? patience_.while_short : patience_.for_its_time;
  if (found.bytes <= pinned.bytes && time_left_alone(found) < patience)
    return unavailable(fmt::format("{} cannot be read: it is being written, and has {} of its {} bytes",
                                   pinned.path, found.bytes, pinned.bytes));
  return {};
}

// By our own sightings, since a file server's clock may be far from ours.
std::chrono::nanoseconds Restorations::time_left_alone(const Object& found) {
  const auto now = std::chrono::steady_clock::now();
  const std::lock_guard lock(mutex_);
  if (differing_.size() >= differing_max)
    std::erase_if(differing_,
                  [&](const auto& seen) { return now - seen.second.last > patience_.while_short; });
  Sighting& sighting = differing_[found.path];
  if (sighting.object != found) sighting = {found, now};
  sighting.last = now;
  return now - sighting.since;
}

}  // namespace tidewright::platform
