// Decides who is present, slow or absent. A wrong verdict costs time and nothing else, so it aims to
// be quick about the dead without hounding a cluster that is merely overloaded.
// All times are by the coordinator's Watch.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "control/pace.hpp"
#include "membership/view.hpp"

namespace tidewright::control {

class Detector {
 public:
  struct Verdict {
    NodeId node;
    membership::Standing standing;
    const char* reason;
  };

  // A new incarnation, or one taken over from the last coordinator. Its silence counts from `from`.
  void admit(NodeId node, membership::Standing standing, Duration from);
  // Of every node, until it reports its own.
  void presume_strain(Duration strain) {
    for (Node& node : nodes_) node.lateness.strain = strain;
  }
  // A report has come by `relay`, from a node that last heard the pulse sent at `round`.
  void heard(NodeId node, NodeId relay, Duration round, Lateness lateness, Duration now, const Pace& pace);
  // So long after it was sent, a pulse has been answered.
  void answered(NodeId node, Duration round_trip);
  // Whether it finds no two disks for its chunks, though the cluster has them. It is then a poor home.
  void stranded(NodeId node, bool is_stranded, Duration now);
  // As Starvation finds. It is then slow, but that alone is no lateness, so its homes stay.
  void starved(NodeId node, bool is_starved) { nodes_.at(node).is_starved = is_starved; }
  // The witness cannot reach it. Returns whether that is the first word of a refusal since it was last heard.
  bool accused(NodeId node, NodeId witness, bool refuses, Duration now);

  // The changes since the last call. The coordinator, `self`, is never absent.
  std::vector<Verdict> judge(NodeId self, Duration now, const Pace& pace);
  // How long a node that is slow went on being late.
  Duration late_for(NodeId node) const;
  // For Pace, as of the last judgement.
  Duration slack() const { return slack_; }
  Duration strain() const { return strain_; }
  Duration lag() const { return lag_; }

 private:
  // Each offence within a minute of the last doubles the time to be served.
  struct Record {
    std::uint32_t offences = 0;
    Duration last_at{};

    void add(Duration now);
  };
  struct Node {
    membership::Standing standing = membership::Standing::absent;
    NodeId relay = no_node;
    Duration heard_at{};
    std::optional<Duration> bypassed_at;  // while it is quiet: when a node behind it found another relay
    std::optional<Duration> back_since;   // while absent: heard without a break since then
    Lateness lateness;
    std::array<Duration, 2> round_trips{};  // the last two. The shorter counts, so that a pause does not
    std::optional<Duration> stranded_since;
    std::map<NodeId, Duration> refused, unreached;  // by whom, and when they last said so
    Duration late_since{}, late_at{}, slow_at{};
    std::uint32_t relapses = 0;  // into slowness, in a row
    bool was_stranded = false, is_starved = false;
    bool is_held = false;  // slow for having been late or stranded
    Record absences;
  };
  struct Climate {
    std::size_t alive = 0, slow = 0;
    Duration silence{}, witnessed_silence{};  // the limits
    Duration usual{};  // the lateness of the median node, or the stalls that most stay below
    Duration strain{};
  };

  Climate survey(NodeId self, Duration now, const Pace& pace);
  const char* reason_for_absence(NodeId id, NodeId self, const Climate& climate, Duration now) const;
  bool may_return(Node& node, const Climate& climate, Duration now, const Pace& pace) const;
  static bool is_late(const Node& node, const Climate& climate);
  static void note_lateness(Node& node, bool stranded, Duration now, const Pace& pace);
  static Duration hold(const Node& node, const Climate& climate);

  std::vector<Node> nodes_;
  Duration slack_{}, strain_{}, lag_{};
};

}  // namespace tidewright::control
