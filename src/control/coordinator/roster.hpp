// Gives addresses their ids, keeps their services and seats, and lets in the processes that have asked to
// join. Nodes ask through the registry, since a thousand at once could not each dial the coordinator.
//
// An address keeps its id until it is forgotten and a newcomer takes that. Nothing on a disk names an id, so
// to the others this is a restart on another disk, and a process that still has the old id begins again.
#pragma once

#include "control/coordinator/seating.hpp"
#include "control/coordinator/tenure.hpp"
#include "store/drain_notes.hpp"

namespace tidewright::control {

using Serials = std::map<std::string, std::uint64_t>;  // by address: membership::Member::service_serial
inline const std::string serials_key = keys::roster + "/serials";  // written with keys::services

// By host and then by port, with numbers compared as numbers: "n9:1" comes before "n10:1".
bool address_before(std::string_view one, std::string_view other);

class Roster {
 public:
  using Joined = std::map<NodeId, membership::Member>;

  // `on_join` is called with durable ids. Its first call includes `self`, and perhaps others. It is called
  // with none when an id has changed hands.
  Roster(platform::Clock& clock, Tenure& tenure, Watch& watch, membership::Member self,
         std::function<void(Joined)> on_join);

  void tick();
  const std::vector<std::string>& addresses() const { return addresses_; }
  NodeId id_of(const std::string& address) const;  // or no_node

  // The ids that newcomers may take: every living node should have heard that they are forgotten.
  void set_free_ids(std::vector<NodeId> ids) { free_ids_ = std::move(ids); }
  // A write that gives this id to a newcomer is under way, or in doubt. Its old holder must stay forgotten.
  bool is_passing(NodeId node) const { return passing_.contains(node); }

  membership::Service service(NodeId node) const;  // as the registry has it
  // It is written soon, and is meanwhile the coming one.
  void set_service(NodeId node, membership::Service service, std::uint64_t above_serial = 0);
  membership::Service coming_service(NodeId node) const;
  std::uint64_t coming_serial(const std::string& address) const;
  bool is_written(NodeId node) const { return !changes_.contains(addresses_.at(node)); }
  std::uint64_t service_serial(NodeId node) const;  // as the registry has it
  // Takes up those of a disk's notes that are later than what the registry has.
  void recall(const store::Drains& drains);

  const Seating& seating() const { return seating_; }
  void set_seating(Seating seating);  // it is written soon

  // The disk that a node has now, or 0 if it is forgotten. If that is another one, the jobs so far may have
  // files on the last, which may only be unmounted. `end_of_places` gives a place after all of theirs.
  void note_disk(NodeId node, DiskId disk, const std::function<std::uint64_t()>& end_of_places);
  store::DiskAddresses disks() const;
  bool had_another_disk(NodeId node, std::uint64_t place) const;  // since the job in that place was taken
  // Those, and the last that it was seen with.
  std::vector<DiskId> disks_since(NodeId node, std::uint64_t place) const;
  // The process that a node is now. One that is older than a job knows of every file that it has had of it.
  void note_process(NodeId node, std::uint64_t incarnation,
                    const std::function<std::uint64_t()>& end_of_places);
  bool has_run_since_before(NodeId node, std::uint64_t incarnation, std::uint64_t place) const;

 private:
  struct Disks {
    DiskId last = 0;
    std::uint64_t first_place = 0;  // of the jobs that have known no other at this address

    void serialize(auto& archive) { archive(last, first_place); }
  };
  struct Start {
    std::uint64_t incarnation = 0;
    std::uint64_t first_place = 0;  // of the jobs that were taken after it

    void serialize(auto& archive) { archive(incarnation, first_place); }
  };
  using Services = std::map<std::string, membership::Service>;  // by address
  struct Change {
    membership::Service service{};
    std::uint64_t serial = 0;
  };

  void load();
  void write_services();
  void write_disks();
  void poll();
  void admit(const Tenure::Entries& joins);
  bool newcomers_have_gathered(std::size_t newcomers);
  void extend(std::vector<std::string> newcomers);
  void erase_joins(std::vector<std::string> keys);

  platform::Clock& clock_;
  Tenure& tenure_;
  Watch& watch_;
  std::optional<membership::Member> self_;  // until it has been let in
  std::function<void(Joined)> on_join_;

  std::optional<Tenure::Revision> revision_;  // nothing while the registry may differ from addresses_
  std::vector<std::string> addresses_;
  std::map<std::string, NodeId> ids_;
  std::vector<NodeId> free_ids_;
  std::set<NodeId> passing_;
  Services services_;
  Serials serials_;
  std::map<std::string, Change> changes_;
  Tenure::Revision services_revision_ = 0;
  bool waiting_ = false, has_list_ = false;
  Duration poll_at_{};
  std::size_t newcomers_ = 0;
  Duration first_came_at_{}, last_came_at_{};
  std::vector<Disks> disks_;   // by NodeId
  std::vector<Start> starts_;  // likewise, and written with those
  // Likewise: the disks that each has left, with the first place of the jobs that they cannot hold.
  std::map<NodeId, std::map<DiskId, std::uint64_t>> left_disks_;
  Seating seating_;  // written with those too
  bool have_disks_changed_ = false, writing_disks_ = false;
};

}  // namespace tidewright::control
