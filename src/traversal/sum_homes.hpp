// The sum shards of one job that this node is home to: it seals their legs, and has them stored.
#pragma once

#include "job/activity.hpp"
#include "ledger/order.hpp"
#include "ledger/sum_home.hpp"
#include "store/keeper.hpp"
#include "traversal/errand.hpp"

namespace tidewright::traversal {

class SumHomes {
 public:
  SumHomes(store::Keeper& keeper, JobId id, job::SharedJob job)
      : keeper_(keeper), id_(id), job_(std::move(job)) {}

  // As in ledger::Ledger.
  void trace(const ledger::TraceOrder& order);
  void abandon(std::uint32_t shard) { shards_.erase(shard); }

  void hear(const job::Pulse& pulse);
  void take(std::uint32_t member, std::uint32_t leg, const ledger::SumMessage& message);
  std::optional<Errand> next_sealing();

  job::LegLimits leg_limits() const;
  void report(job::Activity& activity) const;

 private:
  // Answers that come after it has gone find it expired.
  struct Shard {
    ledger::SumHome home;
    std::uint32_t stored_until;         // every leg before this is behind it
    std::optional<store::Tally> tally;  // away while it is fetched, or a leg is sealed and stored
  };

  store::Keeper& keeper_;
  const JobId id_;
  const job::SharedJob job_;
  std::map<std::uint32_t, std::shared_ptr<Shard>> shards_;
  std::optional<Error> failure_;
};

}  // namespace tidewright::traversal
