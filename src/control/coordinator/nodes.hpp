// The coordinator's dealings with each node: who it is, what it has been sent, what it last said, and
// the way to it. The view is made here.
#pragma once

#include <deque>

#include "control/coordinator/census.hpp"
#include "control/coordinator/detector.hpp"
#include "control/coordinator/homes.hpp"
#include "control/coordinator/pulse_window.hpp"
#include "control/coordinator/roster.hpp"
#include "control/coordinator/starvation.hpp"
#include "control/links.hpp"

namespace tidewright::control {

class Nodes {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_new_incarnation(NodeId node) = 0;  // all that the last one said is void
    virtual void on_standing_change(NodeId node) = 0;
    virtual void on_hosts_change() = 0;  // or zones: copies count differently
  };
  struct Definition {
    JobId job;
    SharedBytes bytes;
    std::function<bool(NodeId)> is_awaited_by;
  };
  // Whether a traced job is to be in the node's pulse.
  using Concerns = std::function<bool(JobId, NodeId)>;

  // Begins from `inherited`, the last view that this node heard, which may be empty.
  Nodes(platform::Platform platform, Watch& watch, Links& links, Listener& listener, Epoch epoch,
        const std::vector<std::string>& addresses, const std::string& own_address,
        const membership::View& inherited);

  Editor& editor() { return editor_; }
  const membership::View& view() const { return editor_.view(); }
  Census census() const { return {view(), facts_, ring_, watch_.now(), pace_}; }
  Duration own_lateness_lasted() const { return detector_.late_for(self_); }
  std::size_t alive() const { return alive_; }
  Side side() const;

  void presume_strain(Duration strain) { detector_.presume_strain(strain); }
  // The roster has new addresses. Their nodes are absent until they join.
  void extend(const std::vector<std::string>& addresses);
  void join(Roster::Joined joined);
  // Puts its services into the view, and has it take back the forgotten that are alive.
  void follow(Roster& roster);
  void seat(Roster& roster, bool is_tracing);  // after that
  // Returns false if the report is stale, and is to be ignored.
  bool on_report(const Report& report, NodeId relay);
  // Returns false if the delta does not follow what has arrived, and is to be ignored.
  bool on_inventory(const Report& report);
  // Updates the view and the slack. Returns whether the view changed.
  bool judge();
  // Sends a pulse to every node that is alive or has just spoken, and now and then to those that are not. One
  // that is behind with its answers is left out, and gets its orders with a later pulse.
  void send_pulses(Beat beat, const Concerns& concerns, const std::vector<Definition>& definitions,
                   OrdersByNode orders, bool busy);
  // Since the last pulse, a node whose orders were kept back has caught up.
  bool owes_orders() const { return owes_orders_; }

  // A Filing or a Listing, by way of its nodes' relays.
  template <class Relayed>
  void send(Relayed message);

  // Whether every living node has told all that it holds.
  bool all_ready() const;  // but for the backlogs of their inventories
  // Whether one that joined lately, or has a backlog, has not. These two leave out those that keep coming and
  // going.
  bool any_checking() const;
  // Whether a living node is partway through such a backlog, so that jobs that have ended may seem to lack
  // chunks.
  bool any_backlog() const;
  // Whether a living node is partway through its first account of the running jobs, which takes many reports.
  bool any_telling() const;
  Duration last_join_at() const { return last_join_at_; }
  // Why no job can be finished with these nodes, or nothing.
  std::string trouble() const;

  void sample_load();
  LoadHistory load_history() const { return {{load_.begin(), load_.end()}}; }

 private:
  struct CutsSent {
    JobId job = 0;
    std::uint32_t version = 0;
    Duration round{};
  };
  struct Line {
    NodeId relay = no_node;  // by which its last report came
    Duration checking_since{}, reported_at{};
    std::optional<Duration> absent_since;
    Duration known_at{};  // when it was last not forgotten, as far as this coordinator can tell
    std::optional<Duration> disk_faulty_since;
    Duration disk_faulty_at{};
    std::uint64_t serial = 0, inventory = 0;
    bool is_telling = false;          // its last delta was full
    bool has_backlog = false;         // or the last of one is still on its way
    bool lacks_only_backlog = false;  // it is not ready, but has told of all that running jobs need
    std::uint64_t version_sent = 0;
    Duration version_sent_in{};                     // a round
    std::map<JobId, Duration> definitions_sent_in;  // rounds
    Duration round{};                               // the last that it heard
    job::TimeSpent sampled;
    std::size_t calls = 0;  // while it was silent
    PulseWindow window;
    Orders unsent;
    std::vector<CutsSent> cuts;  // of the jobs that it has started
  };
  void post(NodeId node, membership::Member member);
  void let_in(NodeId node, membership::Member member);
  void judge_disk(NodeId node, bool is_faulty);
  void recount();
  NodeId relay_for(NodeId node, NodeId gatherer, Duration now) const;
  NodeId caller_of(NodeId node, NodeId gatherer) const;
  std::uint64_t base_of(NodeId node) const;
  static void note_cuts(Line& line, const Report& report);
  bool may_pulse(NodeId node, NodeId relay, Duration now);
  Directive directive_for(NodeId node, Duration round, std::span<const Traced> jobs, const Concerns& concerns,
                          std::uint64_t page_end);
  void add_definitions(Pulse& pulse, const std::vector<Definition>& definitions);

  platform::Platform platform_;
  Watch& watch_;
  Links& links_;
  Listener& listener_;
  Epoch epoch_;
  NodeId self_;
  Editor editor_;
  Detector detector_;
  Starvation starvation_;
  Pace pace_;

  std::vector<Line> lines_;  // by NodeId, like facts_
  std::vector<NodeFacts> facts_;
  std::size_t alive_ = 0;
  store::Ring ring_;
  Duration last_join_at_{}, called_at_{}, sampled_at_{};
  std::size_t calls_ = 0;
  bool owes_orders_ = false;
  std::deque<LoadHistory::Sample> load_;
};

}  // namespace tidewright::control
