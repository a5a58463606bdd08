// The sector on which one job runs. A narrow job begins where other jobs' sectors overlap it least. While it
// is traced its sector only grows, which is to the job as if nodes had joined the cluster. Nodes report the
// sector, so a new coordinator keeps it.
#pragma once

#include "control/coordinator/census.hpp"
#include "job/job.hpp"

namespace tidewright::control {

class Allotment {
 public:
  struct Signs {
    std::function<bool(NodeId)> is_unfit;  // for this job
    double left_s = 0;                     // by measurement, on the present sector
  };

  Allotment(JobId id, const job::Plan& plan) : id_(id), planned_nodes_(plan.nodes) { clear(); }

  // Nothing until a narrow job has been given one.
  const std::optional<job::Sector>& sector() const { return sector_; }
  // Of the cluster: what it has, or would begin with.
  double share(const membership::View& view) const;
  void adopt(job::Sector reported);
  void clear();  // the job is not traced
  // `others` are those of the other traced jobs that were planned narrow. Returns why the sector has changed,
  // if it has. Afterwards it has a node that is alive and not draining, if the cluster has.
  const char* review(const Census& census, std::span<const job::Sector> others, const Signs& signs);

 private:
  void grow_to(double share, std::span<const job::Sector> others, std::uint32_t from);

  JobId id_;
  std::uint32_t planned_nodes_;
  std::optional<job::Sector> sector_;
  std::optional<Duration> wanting_since_;
  std::uint32_t growths_ = 0;
};

}  // namespace tidewright::control
