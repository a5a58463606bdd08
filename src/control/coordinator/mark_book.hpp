// Keeps the jobs' high-water marks in the registry. They lie apart from the jobs' records, so that writing
// them never holds up a job's end, and a record still never changes once its job has ended.
// One bounded write is under way at a time, and only a few are made each second.
#pragma once

#include "control/coordinator/mark_copies.hpp"

namespace tidewright::control {

class MarkBook {
 public:
  // `on_durable` is called for each job whose mark is loaded or written.
  MarkBook(spdlog::logger& log, Tenure& tenure, Watch& watch, std::function<void(JobId)> on_durable,
           std::function<void()> on_loaded);

  void load();  // unless it has, or is doing so
  bool loaded() const { return loaded_; }
  // Tells the job what the registry and the nodes' deeds have.
  void inform(Supervisor& job) const;
  MarkCopies& copies() { return copies_; }
  // Once a pulse. Writes the marks that have risen, and erases those of done and deleted jobs.
  void write(const Supervisors& jobs, const JobBook& book, Nodes& nodes);

 private:
  void read_guard();

  spdlog::logger& log_;
  Tenure& tenure_;
  Watch& watch_;
  std::function<void(JobId)> on_durable_;
  std::function<void()> on_loaded_;

  MarkCopies copies_;
  std::map<JobId, std::optional<HighWaterMark>> marks_;  // nothing if it is damaged
  // Each write swaps the guard key, so one that failed and lands late cannot lower a mark.
  std::optional<Tenure::Revision> guard_;  // nothing after a write has failed
  bool loaded_ = false, busy_ = false;
  Duration due_{};
  JobId next_ = 0;  // where the last write ran out of room
};

}  // namespace tidewright::control
