// Where each asker is in each member's snapshots, as a reader knows it. Tracing passes through them in order,
// so this tells which slabs will be wanted again, and who would lose if others ran further ahead.
#pragma once

#include <limits>
#include <map>
#include <vector>

#include "base/ids.hpp"
#include "field/description.hpp"
#include "platform/clock.hpp"
#include "platform/network.hpp"

namespace tidewright::supply {

// One snapshot of one member. It is the same in every job that has it.
struct Moment {
  std::uint64_t member = 0;  // a hash
  double time = 0;

  static Moment of(const field::Description& field, std::uint32_t member, std::uint32_t snapshot);
  auto operator<=>(const Moment&) const = default;
};

struct Cursor {
  std::uint32_t member = 0, oldest_snapshot = 0;  // as its job numbers them
  double direction = 1;
  // Times, multiplied by the direction.
  double oldest = 0;            // that it still needs
  double newest = 0;            // that it has asked for
  double front_when_heard = 0;  // the furthest that any asker's `oldest` had been
  // An asker's `oldest` includes hearsay, and may swing to and fro while nothing is stepped. So it has
  // advanced only once it passes this mark, which falls when it has stayed behind for a while.
  double furthest = -std::numeric_limits<double>::infinity();
  platform::Instant heard_at, advanced_at, left_furthest_at;
  // Since when others have waited for it to get further, if they have; and when it was last asked to tell.
  std::optional<platform::Instant> awaited_since, watched_at;
};

class Cursors {
 public:
  static constexpr double never = std::numeric_limits<double>::infinity();
  using OfMember = std::map<std::pair<JobId, platform::Peer>, Cursor>;

  explicit Cursors(const platform::Clock& clock) : clock_(clock) {}

  struct Place {
    JobId job;
    platform::Peer asker;
    const field::Description& field;
    std::uint32_t member;
    bool backward;
  };
  void note_ask(const Place& place, std::uint32_t oldest, std::uint32_t wanted);
  // Nothing, if it needs no more of the member.
  void note_oldest(const Place& place, std::optional<std::uint32_t> oldest);
  void forget(JobId job);
  void forget_asker(platform::Peer asker);

  // How far it is, in the field's time, beyond what the nearest asker that will come to it has asked for.
  // Or `never`.
  double distance(Moment moment) const;
  // No recent asker will come to a time outside these, unless it goes back. With none, all times lie within.
  // An asker is no longer recent once the foremost has gone `news_life` further, in the field's time.
  std::pair<double, double> times_needed(std::uint64_t member, double news_life = never) const;
  // Those of which all askers have said that they need no more.
  std::vector<std::uint64_t> ended_members() const;
  // Whether anybody has asked for that member just now.
  bool is_active(std::uint64_t member) const;
  OfMember& of(std::uint64_t member) { return members_[member]; }

 private:
  void note_heard(Cursor& cursor, std::uint64_t member);
  void move(Cursor& cursor, const Place& place, std::uint32_t oldest) const;

  const platform::Clock& clock_;
  std::map<std::uint64_t, OfMember> members_;                  // by Moment::member
  std::map<std::pair<std::uint64_t, double>, double> fronts_;  // by that, and the direction
  std::map<std::uint64_t, platform::Instant> left_at_;         // by the last asker of each that has none
};

}  // namespace tidewright::supply
