#include "platform/real/objects/restorations.hpp"

#include <fmt/format.h>

namespace tidewright::platform {
namespace {

constexpr std::size_t differing_max = 4096;
// A paused job asks more often than this. After a longer silence, the object may have been whole meanwhile.
constexpr auto unwatched_max = std::chrono::seconds(20);

}  // namespace

Result<> Restorations::wait_for(const Object& pinned, const Object& found) {
  const auto patience = found.bytes < pinned.bytes ? patience_.while_short : patience_.for_its_time;
  if (found.bytes <= pinned.bytes && time_left_alone(found) < patience)
    return unavailable(fmt::format("{} cannot be read: it is being written, and has {} of its {} bytes",
                                   pinned.path, found.bytes, pinned.bytes));
  return {};
}

Result<> Restorations::wait_for_server(const Object& pinned, Object found, bool may_be_excuse) {
  // A bucket shows only whole objects, and a copy is never longer than its original.
  const bool may_be_copied = !is_in_bucket(pinned.path) && found.bytes <= pinned.bytes;
  if (!may_be_copied) found.bytes = UINT64_MAX;
  if (found.bytes != pinned.bytes) found.stamp = 0;  // an answer about a short one may lack it
  if (may_be_copied) TW_TRY(wait_for(pinned, found));
  if (time_left_alone(found) >= (may_be_excuse ? patience_.while_short : patience_.for_its_time)) return {};
  return unavailable(pinned.path + " cannot be read: the server gives something else in its place");
}

void Restorations::note_whole(const Object& pinned) {
  const std::lock_guard lock(mutex_);
  differing_.erase(pinned.path);
}

// By our own sightings, since a file server's clock may be far from ours.
std::chrono::nanoseconds Restorations::time_left_alone(const Object& found) {
  const auto now = std::chrono::steady_clock::now();
  const std::lock_guard lock(mutex_);
  if (differing_.size() >= differing_max)
    std::erase_if(differing_,
                  [&](const auto& seen) { return now - seen.second.last > patience_.while_short; });
  Sighting& sighting = differing_[found.path];
  if (sighting.object != found || now - sighting.last > unwatched_max) sighting = {found, now};
  sighting.last = now;
  return now - sighting.since;
}

}  // namespace tidewright::platform
