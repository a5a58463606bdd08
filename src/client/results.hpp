// A job's results, from a client's side. Each call blocks.
#pragma once

#include "client/client.hpp"
#include "client/inquiry.hpp"
#include "client/verifier.hpp"
#include "job/track.hpp"
#include "sums/table.hpp"

namespace tidewright::client {

class Reader;

// The client must outlive it, and any source made from it.
class Results {
 public:
  // A former id of a restored job was done, so it opens only if the job is complete.
  static Result<Results> open(Client& client, JobId id);

  const job::Job& job() const { return *job_; }
  const control::JobStatus& status() const { return status_; }  // when it was opened
  control::JobStatus latest_status() const { return client_->status(status_.id).value_or(status_); }
  // The job had been done by then, so the source gives whole trajectories or an error, and waits for a
  // minute at any chunk that is being made again. Otherwise it gives a true prefix of each.
  bool complete() const { return status_.digest.has_value(); }
  // It is not known to be complete, but nobody within reach could rule that out. Prefixes must then not
  // pass for all that there is.
  bool may_be_done() const { return may_be_done_; }
  // It may be, but all the known nodes but one have answered, and they have not finished it.
  bool seems_unfinished() const { return seems_unfinished_; }

  // Of a job that is not complete: from now on, selected() and sheet() give the legs that all shards of these
  // members have stored by now, and give those whole or not at all. Returns their steps.
  Result<Step> keep_to_stored_legs(std::uint32_t first_member, std::uint32_t end_member);

  // A range that reaches beyond the job is bad input.
  job::TrackSource source() const;
  // The same, but the holders pick out the selection, which must lie within the job. Its ranges are of
  // places among the selection's trajectories.
  struct Terms {
    // Where a complete job has lost chunks that cannot be made again, or not within that minute, it gives
    // the prefixes that survive.
    bool survivors = false;
    bool with_endings = true;  // or else they may be wrong, and the holders need not look for them
  };
  job::TrackSource selected(job::Selection selection, Terms terms) const;
  // Gives only the trajectories that meet the condition, each with the first of its selected records that
  // does.
  job::TrackSource matching(job::Selection selection, store::query::Condition condition, Terms terms) const;
  // Gives `take` the holders' answers, in the order of their trajectories.
  Result<> ask(const Inquiry& inquiry, bool survivors,
               const std::function<Result<>(const Answers&)>& take) const;
  // Whether any answer so far was of less than whole trajectories.
  bool has_met_prefixes() const { return *has_met_prefixes_; }
  // Whether a job that is not complete had stored legs which were out of reach when they were sought.
  bool has_met_losses() const { return *has_met_losses_; }
  bool can_only_read() const { return client_->connection().cluster().credentials.read_only; }
  // Of a complete job. Each track has its last record and its ending, and may lack the rest.
  job::TrackSource ends() const;
  // For a job that is complete, or kept to its stored legs. Like the source, it waits at any chunk that is
  // being made again. Sheets that share a slice of a leg are fetched once, if they are asked for in a row.
  Result<sums::Entries> sheet(sums::Sheet sheet) const;
  Result<Verification> verify() const;

 private:
  Results(Client& client, Client::Snapshot snapshot)
      : client_(&client),
        status_(std::move(snapshot.status)),
        job_(std::make_shared<const job::Job>(std::move(snapshot.job))),
        may_be_done_(snapshot.may_be_done),
        seems_unfinished_(snapshot.seems_unfinished) {}

  // What was confirmed, fetched when it is first needed. Copies of this object share it.
  struct Proofs {
    std::optional<store::Outcomes> ends;
    // By member: each part's outcome after each leg.
    std::map<std::uint32_t, std::vector<std::vector<std::uint64_t>>> of_sums;
  };
  // What came with the last sheet that was fetched.
  struct LaterSheets {
    std::array<std::uint32_t, 4> place{};  // the member, the slice, and the first and end of the legs
    sums::Cell first = ~sums::Cell{0};
    sums::Entries entries;
  };
  bool is_stopped() const { return control::is_stopped(status_.state); }
  Result<control::Locations> locate(std::uint32_t first_shard, std::uint32_t end_shard) const;
  Result<> fetch_ends() const;
  Result<> fetch_proofs_of_sums(std::uint32_t member) const;
  Result<> read(job::TrajectoryRange range, const job::TrackSink& sink, bool may_settle) const;
  Result<> read_excerpts(const Inquiry& inquiry, std::size_t kept_bytes, bool survivors,
                         const std::function<Result<>(std::span<job::Track>)>& sink) const;

  // Calls `take` whenever the reader is ready, until it has finished.
  Result<> drive(Reader& reader, const std::function<Result<>()>& take, bool may_settle = false) const;
  bool is_beyond_repair() const;

  Client* client_;
  control::JobStatus status_;
  job::SharedJob job_;
  bool may_be_done_, seems_unfinished_;
  std::optional<std::uint32_t> stored_legs_;
  std::shared_ptr<Proofs> proofs_ = std::make_shared<Proofs>();
  std::shared_ptr<LaterSheets> later_ = std::make_shared<LaterSheets>();
  std::shared_ptr<bool> has_met_prefixes_ = std::make_shared<bool>();
  std::shared_ptr<bool> has_met_losses_ = std::make_shared<bool>();
};

}  // namespace tidewright::client
