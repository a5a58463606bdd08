// The sum shards of one job that this node is home to: it adds up what comes, seals their legs, and has
// them stored. Adding and sealing are errands, so the event loop decodes no sums.
#pragma once

#include <mutex>
#include <variant>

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
  std::optional<Errand> next_errand();

  job::LegLimits leg_limits() const;
  void report(job::Activity& activity) const;

 private:
  static constexpr std::uint32_t no_leg = ~std::uint32_t{0};

  struct Letter {
    std::uint32_t leg;
    ledger::SumMessage message;
  };
  using Mail = std::vector<std::variant<Letter, job::Recount>>;  // in the order that it came
  // What the event loop shares with an errand. While that is out, both hold the mutex to use it.
  struct Desk {
    ledger::SumHome home;
    std::mutex mutex;
    Mail mail;
    Result<> outcome;

    void read(std::size_t homes);
  };
  // Answers that come after it has gone find it expired.
  struct Shard {
    std::shared_ptr<Desk> desk;
    std::uint32_t stored_until;         // every leg before this is behind it
    std::optional<store::Tally> tally;  // away while it is fetched, or a leg is sealed and stored
    bool is_reading = false;            // an errand has the desk
    Mail mail;
    std::size_t mail_bytes = 0;
    std::uint32_t oldest_unread = no_leg, oldest_in_hand = no_leg;  // legs: of that mail, and of the errand's
    job::Recount recount;                                           // the last that was put in the mail
    // Of the home, when it was last at hand.
    job::SumProgress progress = desk->home.progress();
    std::uint32_t leg_limit = desk->home.leg_limit();
  };

  void review(Shard& shard);
  Errand reading(const std::shared_ptr<Shard>& shard);
  Errand sealing(const std::shared_ptr<Shard>& shard);

  store::Keeper& keeper_;
  const JobId id_;
  const job::SharedJob job_;
  std::map<std::uint32_t, std::shared_ptr<Shard>> shards_;
  std::optional<Error> failure_;
};

}  // namespace tidewright::traversal
