#include "traversal/sum_outbox.hpp"

#include <gtest/gtest.h>

namespace tidewright::traversal {
namespace {

job::Pulse pulse_with(job::Recount recount) {
  job::Pulse pulse;
  pulse.summing[0] = {.homes = {1}, .recount = recount};
  return pulse;
}

// A new coordinator knows of no recount, and orders none while a node says that it holds sums of that leg.
TEST(SumOutbox, ARecalledLotLeavesThoughTheCoordinatorHasChanged) {
  const auto job = std::make_shared<job::Job>();
  job->plan.sum_parts = 1;
  SumOutbox outbox(
      job, [](auto&&...) {}, [](auto&&...) {});
  outbox.set_room(MiB);
  outbox.hear(pulse_with({}));
  outbox.add(0, 3, ledger::Opening{});
  outbox.next_errand({}).value().finish(true);

  outbox.hear(pulse_with({.leg = 3, .legs = 1, .serial = 1}));
  ASSERT_FALSE(outbox.is_empty());
  outbox.hear(pulse_with({}));
  for (int turn = 0; turn < 100 && !outbox.is_empty(); ++turn) outbox.next_errand({}).value().finish(true);

  EXPECT_TRUE(outbox.is_empty());
  std::map<std::uint32_t, std::uint32_t> oldest_legs;
  outbox.lower(oldest_legs);
  EXPECT_TRUE(oldest_legs.empty());
}

}  // namespace
}  // namespace tidewright::traversal
