// The one node that decides: who is in the view, who is home to what, which copies to make, and when
// a job is done. It begins with nothing but the registry, and learns the rest from reports.
#pragma once

#include "control/coordinator/desk.hpp"
#include "control/coordinator/mark_book.hpp"
#include "control/reign.hpp"

namespace tidewright::control {

class Coordinator final : private Nodes::Listener {
 public:
  Coordinator(platform::Platform platform, Watch& watch, Links& links, membership::Member self, Epoch epoch,
              membership::View inherited, Duration inherited_strain, const Renewal& renewal);

  void set_own_strain(Duration strain) { own_strain_ = strain; }  // for the vigil
  void on_bundle(Bundle bundle);
  void on_request(platform::Peer from, Request request);
  void on_deed(FetchedDeed fetched);
  void on_list(store::DiskList list);
  Result<> check_room(const ask::UploadSeeds& piece) const;
  bool registry_went_back() const { return tenure_.went_back(); }
  // Its owner should then destroy it. Until then it can do no harm.
  bool deposed() const { return tenure_.deposed(); }

 private:
  void on_join(Roster::Joined joined);
  void on_record(const JobRecord& record);
  void on_mark(JobId id);
  void on_crash(const job::Crash& crash);
  void on_report(const Report& report, NodeId relay);
  void on_holdings(NodeId node, InventoryDelta::Key key, const std::vector<store::Holding>& holdings);
  void on_new_incarnation(NodeId node) override;
  void on_standing_change(NodeId node) override;
  void on_hosts_change() override;

  void keep_vigil();
  void pulse_soon();
  void pulse();
  void follow_roster();
  void look_around();
  void take_stock();
  void provide_for(Supervisor& job);
  OrdersByNode reconcile();
  bool is_loaded() const { return nodes_ && book_.loaded() && marks_.loaded() && disks_->loaded(); }
  bool is_all_noted() const;
  void announce(const JobStatus& status);
  bool is_slow() const;

  platform::Platform platform_;
  Watch& watch_;
  Links& links_;
  const membership::Member self_;
  const Epoch epoch_;
  membership::View inherited_;
  const Duration inherited_strain_;
  const std::uint32_t nodes_moved_;

  Tenure tenure_;
  Roster roster_;
  JobBook book_;
  MarkBook marks_;
  Sites sites_;
  SeedFiles seeds_{sites_};
  std::optional<Nodes> nodes_;  // these four, once the roster is known
  std::optional<DiskTracker> disks_;
  std::optional<Deeds> deeds_;
  std::optional<Desk> desk_;
  Supervisors supervisors_;
  std::set<JobId> started_;  // by some node, now or earlier, and not since seen to be stopped on all
  // New jobs, and since when. They get no homes until `submit` is answered, since they might crash the nodes.
  std::map<JobId, Duration> unfiled_;
  // What nodes hold of jobs that the registry lacks, by node and shard. Those jobs may yet be restored.
  std::map<JobId, std::map<std::pair<NodeId, std::uint32_t>, std::vector<store::Holding>>> unclaimed_;

  Desk::Outlook outlook_;
  bool informed_ = false, told_ready_ = false, busy_ = false;
  bool is_tracing_ = false;  // as of the last pulse
  Duration began_at_{}, busy_at_{}, repaired_at_{};
  std::uint64_t unrepaired_ = 0;     // shards of done jobs that lacked a copy, at the last pulse
  std::uint64_t last_deletion_ = 0;  // the version of the bulletin that has it
  Duration own_strain_{};
  platform::Instant pulsed_at_, judged_at_{};
  bool hurrying_ = false, deeds_changed_ = false, has_accusations_ = false;
  std::unique_ptr<platform::Alarm> pulse_alarm_, vigil_alarm_;
};

}  // namespace tidewright::control
