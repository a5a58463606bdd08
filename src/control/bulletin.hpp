// What every node is told: the view, and the state of each job. The coordinator's Editor stamps each
// entry with the version that last changed it, so the news since any version is a filter away.
#pragma once

#include <memory>
#include <set>

#include "control/reign.hpp"
#include "control/status.hpp"

namespace tidewright::control {

// A version is an epoch and a count, so no two coordinators use the same one.
constexpr Epoch epoch_of(std::uint64_t version) { return version >> 24; }
constexpr std::uint64_t first_version_of(Epoch epoch) { return epoch << 24; }

// Whether a node that has this view can go on when it learns of that. Only a forgotten id changes hands.
bool may_have_id(std::string_view address, NodeId node, const membership::View& view, NodeId self);

template <class T>
struct Versioned {
  std::uint64_t changed_in = 0;
  T value;

  void serialize(auto& archive) { archive(changed_in, value); }
};

struct News {
  std::uint64_t base = 0;  // the version that a reader must have; 0 if this is everything
  std::uint64_t version = 0;
  std::uint64_t view_version = 0;
  NodeId coordinator = no_node;
  NodeId nodes = 0;
  std::map<NodeId, Versioned<membership::Member>> members;
  std::map<JobId, Versioned<JobStatus>> jobs;
  bool more = false;  // later jobs did not fit, and follow from `version`
  std::optional<Versioned<Seats>> seats;

  News since(std::uint64_t later_base) const;
  void serialize(auto& archive) {
    archive(base, version, view_version, coordinator, nodes, members, jobs, more, seats);
  }
};

class Editor {
 public:
  Editor(Epoch epoch, NodeId coordinator);

  const membership::View& view() const { return view_; }
  std::uint64_t version() const { return all_.version; }
  // `node` is in the view, or is the next one.
  void post(NodeId node, membership::Member member);
  void post(Seats seats);
  void post(const JobStatus& status);
  // Only a new state or reason is worth posting: counts go with the beat.
  bool has_posted(JobId job, JobState state, const std::string& reason) const;
  std::uint64_t posted_in(JobId job) const { return changed_in_.contains(job) ? changed_in_.at(job) : 0; }
  // News goes in pages. This is the version to which one takes a reader from `base`.
  std::uint64_t page_end(std::uint64_t base) const;
  News since(std::uint64_t base) const;

 private:
  News all_;                                 // but for the jobs
  std::map<std::uint64_t, JobStatus> jobs_;  // by the version that last changed each
  std::map<JobId, std::uint64_t> changed_in_;
  membership::View view_;
};

// A node's copy.
class Bulletin {
 public:
  // Ignores news that is old, malformed, or follows a version that this node missed.
  void apply(const News& news);
  // Whether it gives an id to an address that may not have it, or has fewer. Then the node must begin again.
  bool contradicts(const News& news, NodeId self) const;
  // Fresher counts for a job that is being traced.
  void refresh(const JobStatus& status);

  std::uint64_t version() const { return version_; }
  const std::shared_ptr<const membership::View>& view() const { return view_; }  // never null
  const std::map<JobId, JobStatus>& jobs() const { return jobs_; }
  bool is_deleted(JobId job) const;
  Tombstone tombstone(JobId job) const;  // of one that is
  // The done job that has this former id. Null if there is none, or if several differ in their results.
  const JobStatus* restored_from(JobId former) const;
  // By the word of the present coordinator; and whether that has once told all that it knew.
  const std::set<JobId>& deleted() const { return deleted_; }
  bool is_whole() const { return whole_; }

 private:
  std::uint64_t version_ = 0;
  std::shared_ptr<const membership::View> view_ = std::make_shared<membership::View>();
  std::map<JobId, JobStatus> jobs_;
  std::set<JobId> deleted_;
  bool whole_ = false;
};

}  // namespace tidewright::control
