// Keeps the list of the cluster's disks, and says from it whether the registry knows all that was confirmed.
//
// Only listed disks confirm a job or its end, and a disk is listed only once one that was listed before has
// synced that. So any list leads to the latest, and the disks of the latest know everything.
#pragma once

#include "control/coordinator/nodes.hpp"

namespace tidewright::control {

// Below `restoring` no job is taken, restored, traced, ended, served or denied.
enum class Knowledge : std::uint8_t {
  unbegun,    // no disk has a list or a job. Only `begin`, or a disk that has, ends this
  awaiting,   // the registry is new or has gone back, and a listed disk has neither reported nor been
              // forgotten
  restoring,  // all those are here, and the registry is getting its jobs back from them
  settled,    // the registry lacks nothing, so no node is waited for
};

class DiskTracker {
 public:
  // What the coordinator knows of its nodes and jobs.
  struct Signs {
    bool is_informed = false;            // it has heard the nodes that are running
    bool is_gathering = true;            // more may be about to join
    bool is_behind = false;              // a living node has a job, or an end, that the registry lacks
    bool is_reviving = false;            // and no note that could be read deletes that job
    std::function<bool()> is_all_noted;  // safely, on living disks that are listed
  };

  // `nodes_moved` is for data folders of 0.13.0 and before, which have no list.
  DiskTracker(platform::Platform platform, Tenure& tenure, Links& links, const Roster& roster, Nodes& nodes,
              std::uint32_t nodes_moved, std::function<void()> on_change);

  void tick();  // reads and writes the registry
  bool loaded() const { return loaded_; }
  void on_report(const Report& report, bool is_first_word);  // on its deeds and notes
  void on_fetched(store::DiskList list);
  // A node that was heard may be gone, with what the registry had yet to get from it.
  void doubt();
  void review(const Signs& signs);  // once a pulse

  Knowledge knowledge() const { return knowledge_; }
  bool knows_jobs() const { return knowledge_ >= Knowledge::restoring; }
  // Whether that takes in all that nodes have reported.
  bool is_current() const { return knows_jobs() || (is_reviewed_ && !is_fetching_ && is_written()); }
  std::string trouble() const;  // empty if it knows the jobs
  store::DiskAddresses awaited() const;
  // The first list was made of folders that had none, so a job that none of them knows may yet exist.
  bool may_lack_disks() const {
    return record_.list.disks.contains(unknown_disks) && !record_.forgotten.contains(unknown_disks);
  }
  // Whether every disk of the cluster is here and has told all its notes, and the registry lacks none of
  // them.
  bool has_heard_all() const { return has_heard_all_; }
  // Empty unless damage leaves too few living disks with a sound list and sound notes.
  std::string damage() const;
  std::uint64_t serial() const { return record_.list.version.serial; }

  // Whether the node's notes count.
  bool is_listed(NodeId node) const;
  bool is_written() const { return !is_changed_ && !busy_; }
  // Whether a disk has the present list, and that lacks every node that was forgotten.
  bool is_noted() const { return is_written() && !is_due_ && noted_ == record_.list.version; }

  // Makes the first list, if no disk has one or a job, and all that are here have said so.
  void begin();
  void forget(const ask::ForgetDisks& request);

 private:
  // In a list, it stands for disks that cannot be named. It is never awaited. Real ids are odd.
  static constexpr DiskId unknown_disks = 2;

  // Of the living nodes.
  struct Survey {
    store::DiskAddresses present, heard;
    std::vector<NodeId> with_news;  // a list that may have disks which this one lacks
    bool has_jobs = false, predates_lists = false, has_sound_listed = false;
    std::uint64_t lost_serial = 0;  // of the latest list that one has had, and cannot read
    std::size_t with_unread_notes = 0;
  };

  Survey survey() const;
  bool is_news(store::DiskList::Version version) const;
  bool hides_news(const Survey& found) const;
  bool has_list() const { return record_.list.version.serial > 0; }
  void load();
  void fetch(const std::vector<NodeId>& sources);
  void summon();
  bool amend(const Survey& found, const Signs& signs);
  void issue();
  void spread();

  platform::Platform platform_;
  Tenure& tenure_;
  Links& links_;
  const Roster& roster_;
  Nodes& nodes_;
  const std::uint32_t nodes_moved_;
  std::function<void()> on_change_;

  DiskRecord record_;
  std::optional<Tenure::Revision> revision_;  // nothing after a write that is in doubt
  bool loaded_ = false, busy_ = false, is_changed_ = false;
  bool is_begun_ = false;  // in the registry

  Knowledge knowledge_ = Knowledge::unbegun;
  bool is_reviewed_ = false, is_fetching_ = false, is_informed_ = false, saw_lapse_ = false;
  bool is_due_ = false;          // a change that waits for its turn
  bool needs_sponsor_ = true;    // newcomers count only once a listed disk has synced the list
  bool may_make_first_ = false;  // list, of the disks that are here
  bool is_reviving_ = false;     // as in the last Signs
  bool has_heard_all_ = false;
  bool is_damage_given_up_ = false;            // by `forget --absent`, until the registry is settled
  std::set<store::DiskList::Version> merged_;  // of other foundings
  std::uint64_t least_serial_ = 0;             // that outranks those
  store::DiskList::Version noted_;
  std::map<DiskId, Duration> gone_since_;
  std::map<NodeId, Duration> sent_until_;  // when the present list counts as lost
  Duration issue_at_{}, fetch_at_{}, summon_at_{};
};

}  // namespace tidewright::control
