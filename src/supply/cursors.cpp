#include "supply/cursors.hpp"

#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "field/slab.hpp"

namespace tidewright::supply {
namespace {

using namespace std::chrono_literals;

// An asker that has been quiet for this long has probably gone on to another member.
constexpr platform::Duration cursor_lifetime = 20s;
constexpr platform::Duration active_for = 1s;
constexpr platform::Duration furthest_life =
    3s;  // longer than the pacer waits for an asker that stands still
constexpr platform::Duration ended_after = 200ms;  // for a moment, all particles may be between nodes

}  // namespace

Moment Moment::of(const field::Description& field, std::uint32_t member, std::uint32_t snapshot) {
  const std::string& path = field::Slabs(field, {member, 0, 0, 0}).file().path;
  return {XXH3_64bits_withSeed(path.data(), path.size(), member), field.times[snapshot]};
}

void Cursors::note_heard(Cursor& cursor, std::uint64_t member) {
  double& front = fronts_.try_emplace({member, cursor.direction}, -never).first->second;
  cursor.front_when_heard = front = std::max(front, cursor.oldest);
  cursor.heard_at = clock_.now();
  left_at_.erase(member);
}

void Cursors::move(Cursor& cursor, const Place& place, std::uint32_t oldest) const {
  cursor.oldest_snapshot = oldest;
  const double before = std::exchange(cursor.oldest, place.field.times[oldest] * cursor.direction);
  if (before >= cursor.furthest) cursor.left_furthest_at = clock_.now();
  if (clock_.now() - cursor.left_furthest_at > furthest_life) cursor.furthest = before;
  if (cursor.oldest > cursor.furthest) {
    cursor.furthest = cursor.oldest;
    cursor.advanced_at = clock_.now();
    cursor.awaited_since.reset();
  }
  cursor.newest = std::max(cursor.newest, cursor.oldest);
  cursor.watched_at.reset();
}

void Cursors::note_ask(const Place& place, std::uint32_t oldest, std::uint32_t wanted) {
  const Moment moment = Moment::of(place.field, place.member, wanted);
  const Cursor fresh{place.member, oldest, place.backward ? -1.0 : 1.0, -never, -never};
  Cursor& cursor = members_[moment.member].try_emplace({place.job, place.asker}, fresh).first->second;
  if (cursor.oldest_snapshot != oldest || cursor.oldest == -never) move(cursor, place, oldest);
  note_heard(cursor, moment.member);
  cursor.newest = std::max(cursor.newest, moment.time * cursor.direction);
}

void Cursors::note_oldest(const Place& place, std::optional<std::uint32_t> oldest) {
  const auto cursors = members_.find(Moment::of(place.field, place.member, 0).member);
  if (cursors == members_.end()) return;
  const auto cursor = cursors->second.find({place.job, place.asker});
  if (cursor == cursors->second.end()) return;
  if (!oldest) {
    cursors->second.erase(cursor);
    if (cursors->second.empty()) left_at_[cursors->first] = clock_.now();
    return;
  }
  move(cursor->second, place, *oldest);
  note_heard(cursor->second, cursors->first);
}

void Cursors::forget(JobId job) {
  for (auto& [member, cursors] : members_)
    std::erase_if(cursors, [&](const auto& entry) { return entry.first.first == job; });
  std::erase_if(members_, [](const auto& entry) { return entry.second.empty(); });
  left_at_.clear();
  std::erase_if(fronts_, [this](const auto& entry) { return !members_.contains(entry.first.first); });
}

void Cursors::forget_asker(platform::Peer asker) {
  for (auto& [member, cursors] : members_)
    std::erase_if(cursors, [&](const auto& entry) { return entry.first.second == asker; });
}

double Cursors::distance(Moment moment) const {
  const auto cursors = members_.find(moment.member);
  if (cursors == members_.end()) return never;
  const platform::Instant since = clock_.now() - cursor_lifetime;
  double nearest = never;
  for (const auto& [name, cursor] : cursors->second)
    if (const double at = moment.time * cursor.direction; at >= cursor.oldest && cursor.heard_at > since)
      nearest = std::min(nearest, std::max(at - cursor.newest, 0.0));
  return nearest;
}

std::pair<double, double> Cursors::times_needed(std::uint64_t member, double news_life) const {
  double earliest = never, latest = -never;
  const platform::Instant since = clock_.now() - 2 * active_for;
  if (const auto cursors = members_.find(member); cursors != members_.end())
    for (const auto& [name, cursor] : cursors->second) {
      if (cursor.heard_at <= since ||
          fronts_.at({member, cursor.direction}) - cursor.front_when_heard > news_life)
        continue;
      earliest = std::min(earliest, cursor.direction > 0 ? cursor.oldest : -never);
      latest = std::max(latest, cursor.direction > 0 ? never : -cursor.oldest);
    }
  return earliest <= latest ? std::pair(earliest, latest) : std::pair(-never, never);
}

std::vector<std::uint64_t> Cursors::ended_members() const {
  std::vector<std::uint64_t> ended;
  for (const auto& [member, at] : left_at_)
    if (clock_.now() - at >= ended_after) ended.push_back(member);
  return ended;
}

bool Cursors::is_active(std::uint64_t member) const {
  const auto cursors = members_.find(member);
  const platform::Instant since = clock_.now() - active_for;
  return cursors != members_.end() && std::ranges::any_of(cursors->second, [&](const auto& entry) {
           return entry.second.heard_at > since;
         });
}

}  // namespace tidewright::supply
