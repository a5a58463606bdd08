// A process's one opinion of who answers, and by which way. It sees all traffic, so no protocol needs a timer
// of its own for that. A peer that has been sent something and says nothing is pinged. If that fails it is
// lost, and is sought through other nodes until some way is found.
//
// Patience is counted in ticks, so that this process's own pause is not held against a peer. It grows with
// the link's round trip. Searches through other nodes share one budget, which shrinks while they fail: when
// many peers are lost at once, the fault is probably this node's own link.
#pragma once

#include <map>
#include <optional>
#include <random>
#include <set>
#include <unordered_map>
#include <vector>

#include "platform/clock.hpp"
#include "platform/network.hpp"

namespace tidewright::platform {

using Path = std::vector<std::string>;  // of addresses

class Reachability {
 public:
  enum class Probe : std::uint8_t {
    ping,
    // "I do not hear you." A relay passes it on only if it has heard from the addressee lately...
    seek,
    seek_widely,  // ...or else opens a connection for it
  };
  class Owner {
   public:
    virtual ~Owner() = default;
    // False if the first stop refuses connections.
    virtual bool probe(const std::string& address, const Path& relays, Probe probe) = 0;
    // Whether part of a frame has come from it since the last tick.
    virtual bool is_arriving(Peer peer) = 0;
    virtual bool refuses(Peer peer) const = 0;  // these three, as in Network
    virtual bool is_leaving(Peer to) = 0;
    virtual Duration round_trip(Peer peer) = 0;
  };
  struct Way {
    Path relays;  // none, for the direct way
    Peer first = 0;
  };
  struct Unreached {
    std::string address;
    bool refuses = false;  // or else it is silent
  };

  Reachability(Clock& clock, Owner& owner, std::uint64_t seed);

  // The nodes that may relay.
  void set_nodes(Path addresses) { nodes_ = std::move(addresses); }
  const Path& nodes() const { return nodes_; }
  // These are sought through other nodes only while they are heard from. One that lives looks for its own
  // way.
  void set_absent(std::set<std::string> addresses) { absent_ = std::move(addresses); }
  bool is_absent(const std::string& address) const { return absent_.contains(address); }
  void set_patience(Duration patience) { patience_ = patience; }
  // Frames of Channel::exchange may go unanswered for this long before patience begins to run out.
  void set_echo_delay(Duration delay) { echo_delay_ = delay; }
  // `tell` is called when `unreached` has grown.
  void on_news(std::function<void()> tell) { tell_ = std::move(tell); }

  // Only peers that have been named are watched. Others, such as clients, watch us.
  void name(Peer peer, std::string_view address);
  const std::string& address_of(Peer peer) const { return entries_.at(peer).address; }
  // What was known is of a process that has gone.
  void forget(std::string_view address);

  bool reaches(Peer peer) const;  // or has no reason to doubt it
  // It has been lost for so long that what was sent to it should not be waited for.
  bool has_given_up(Peer peer) const;
  // Those that refuse connections, or have not answered through other nodes either.
  std::vector<Unreached> unreached() const;
  const Way* detour_to(Peer peer) const;  // null for the direct way
  bool is_linked(Peer peer) const;        // it has lately been heard directly

  // Whether a search may open a connection to it. Only a few may be open at once, however many nodes are
  // lost.
  bool may_dial(const std::string& address);

  void on_sent(Peer to, Channel channel, std::size_t bytes);
  void on_heard(Peer from, bool directly);
  // The peer does not hear us, so its frames prove nothing until it has answered a ping.
  void on_sought(Peer by);
  // A way has worked in both directions. Returns whether it replaces another.
  bool on_answer(Peer from, Way way);
  // The peer has chosen this way to us. Returns the same.
  bool adopt(Peer peer, Way way);
  // Returns the peers whose frames may have been lost.
  std::vector<Peer> on_broken(Peer peer);
  void on_refused(Peer peer);

 private:
  struct Entry {
    std::string address;
    Way way;
    Instant sent_at{}, tried_direct_at{};
    std::optional<Instant> heard_at, broke_at;  // directly; and with nothing heard since
    std::uint32_t grace_ticks = 0, silent_ticks = 0, allowed_ticks = 0;
    std::uint32_t searches = 0, ticks_to_search = 0;
    std::uint32_t relayed_searches = 0;  // of those, the ones that the budget allowed
    std::uint32_t travel_ticks = 0;      // that have been allowed for the round trip, in this wait
    bool watched = false, waiting = false, doubted = false, lost = false, refuses = false;
    bool awaits_search = false, has_called = false;  // the latter, since it was lost
  };

  Entry* find(Peer peer);
  const Entry* find(Peer peer) const;
  void wait_for(Peer peer, Entry& entry, Duration grace = {});
  void lose(Peer peer, Entry& entry);
  static void settle(Entry& entry);
  void tick();
  std::uint32_t ticks_to_travel(Peer peer);
  void look_at(Peer peer, Entry& entry);
  void search_within_budget();
  void search(Entry& entry);
  static bool is_linked(const Entry& entry, Instant now);

  Clock& clock_;
  Owner& owner_;
  Path nodes_;
  std::set<std::string> absent_;
  std::minstd_rand random_;  // for jitter
  // Searches through other nodes since one last found a way, less those that time has made up for.
  std::uint32_t vain_searches_ = 0;
  Instant searched_at_{}, search_due_{};
  Duration patience_ = std::chrono::milliseconds(400), echo_delay_{};
  std::function<void()> tell_;
  std::unordered_map<Peer, Entry> entries_;
  std::vector<Peer> named_, watched_;  // in a fixed order
  std::map<std::string, Instant> dialled_;
  std::unique_ptr<Alarm> ticker_, teller_;
};

}  // namespace tidewright::platform
