// Asks the nodes themselves what they hold, for when there is no coordinator's catalog to go by.
#pragma once

#include "client/enquirer.hpp"

namespace tidewright::client {

// A node that does not answer is not asked again, so it is waited for only once.
class RollCall {
 public:
  RollCall(Enquirer& enquirer, std::vector<std::string> addresses)
      : enquirer_(enquirer), addresses_(std::move(addresses)) {}

  // The copies are in no order. `nodes` has all that answered, be they holders or not.
  control::Locations locate(JobId id, std::uint32_t first_shard, std::uint32_t end_shard, bool seeds = false);
  // Whether those that answer hold every leg as often as "done" needs. Nothing if none of those that
  // are asked knows how the job is cut.
  std::optional<bool> has_its_copies(JobId id);
  // Whether these nodes cannot have got the job done. Others, of which they have never heard, may have.
  bool finds_unfinished(JobId id, const job::Job& job);
  // Those that `held` names as holders are asked first.
  std::optional<job::Job> definition(JobId id, const control::Locations& held);
  std::optional<control::Confirmed> outcomes(const control::ask::Outcomes& question);

 private:
  template <class T>
  std::optional<T> ask_holders_first(const control::Question& question, const control::Locations& held);

  Enquirer& enquirer_;
  std::vector<std::string> addresses_;
};

}  // namespace tidewright::client
