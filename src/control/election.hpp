// A node's dealings with the registry while it has no coordinator to its liking: it asks to join,
// looks up who leads, and takes the lead by compare-and-swap if the holder has stopped or should.
// A node that hears a healthy coordinator does not touch the registry at all.
#pragma once

#include "control/bulletin.hpp"
#include "control/keys.hpp"
#include "platform/platform.hpp"

namespace tidewright::control {

class Election {
 public:
  // `on_lead` is told who holds the lead whenever that is learned. It may be this node.
  // `on_lapse` is called if the registry no longer has an epoch or an id that it once gave.
  // `on_namesake` is called if the cluster works with another living process of this address.
  // `on_id_passed` is called if an id has gone to a newcomer, and this node's view cannot follow.
  Election(
      platform::Platform platform, Watch& watch, membership::Member self,
      std::function<void(const Lead&, Epoch)> on_lead, std::function<void()> on_lapse,
      std::function<void()> on_namesake, std::function<void()> on_id_passed = [] {});

  // The view fixes the order of succession, in which nodes wait their turn to look.
  void set_view(const membership::View& view, NodeId self);
  // This node's side, from a coordinator that counts it in.
  void set_side(Side side, std::uint32_t nodes) {
    side_ = side;
    if (side.reached * 2 > nodes && side.can_store()) tries_ = 0;
  }
  // As the registry last had it, the coordinator's side cannot store results.
  bool is_lead_without_room() const { return is_lead_without_room_; }
  // This node is cut off from that side, and knows of two disks on its own that would take them.
  void set_has_room(bool has_room) { has_room_ = has_room; }
  // To read the vigil costs the first few in line next to nothing, so they need no patience for that.
  bool is_next_in_line() const { return place_ && *place_ < 4; }
  void note(Reign reign) {
    if (reign.epoch > reign_.epoch || (reign.epoch == reign_.epoch && reign_.incarnation == 0))
      reign_ = reign;
  }
  Reign reign() const { return reign_; }
  // A node that has long gone unanswered, or is told of other ids, may be one that the registry has
  // forgotten.
  void check_roster(std::shared_ptr<const membership::View> view, Duration heard_at);
  // It has word of another registry, and looks without waiting for its place in line.
  void skip_turn();
  // Called several times a beat.
  void tick(bool discontented, const Pace& pace, Duration own_strain = {}, bool is_lead_dead = false);
  // That process has been let in at this node's address, but the coordinator's pulses still come here.
  void note_namesake(std::uint64_t incarnation);
  void note_disk_checked() { has_checked_disk_ = true; }
  // As the registry last had it. A node that has not joined has no other way to know.
  std::size_t nodes_seen() const { return nodes_seen_; }

 private:
  void ask_to_join();
  void look();
  void consider(const std::vector<platform::Registry::Entry>& entries);
  const char* reason_to_replace(const Lead& lead, const Vigil& vigil, bool has_our_disk);
  void take_lead(platform::Registry::Revision lead, platform::Registry::Revision vigil, const char* reason);
  void rest();
  bool would_disturb(const Vigil& vigil) const {
    return vigil.side.reached >= 2 && !side_.outranks(vigil.side);
  }
  bool offers_room(const Vigil& vigil) const { return has_room_ && !vigil.side.can_store(); }
  bool may_challenge(const Vigil& vigil) const { return vigil.is_minority() || offers_room(vigil); }
  Duration term_ends_at(const Vigil& vigil) const;  // of a coordinator that may be challenged
  Duration turn() const;
  Duration back_off(std::uint32_t& attempts);
  Duration stale_after(const Vigil& vigil) const;

  platform::Platform platform_;
  Watch& watch_;
  membership::Member self_;
  std::function<void(const Lead&, Epoch)> on_lead_;
  std::function<void()> on_lapse_, on_namesake_, on_id_passed_;
  Pace pace_;
  Duration strain_{};  // its own or the cluster's
  Duration own_strain_{}, look_time_{};
  bool shares_leads_host_ = false, is_lead_dead_ = false;
  Reign reign_;  // the latest that it has heard of
  Duration roster_checked_at_{};

  std::optional<std::uint32_t> place_;  // in the succession; nothing until it has joined
  Side side_;
  std::uint32_t nodes_seen_ = 0;
  bool is_lead_without_room_ = false, has_room_ = false;
  bool punctual_ = true, skips_turn_ = false;
  bool has_checked_disk_ = false;

  std::optional<Duration> discontented_since_;
  bool waiting_ = false;      // for the registry
  bool looks_early_ = false;  // next time, as a term ends
  Duration look_at_{}, join_at_{};
  std::uint32_t looks_ = 0, joins_ = 0;
  platform::Registry::Revision lead_seen_ = 0, vigil_seen_ = 0;
  std::uint32_t vigils_seen_ = 0;  // of that lead, in a row, as it reached most nodes
  Duration lead_since_{}, vigil_since_{};
  Duration led_at_{};            // when it last took the lead
  unsigned tries_ = 0;           // turns that it took from a working side, since it was last in a majority
  std::uint32_t comebacks_ = 0;  // as in keys::comebacks, if it took the lead now
};

}  // namespace tidewright::control
