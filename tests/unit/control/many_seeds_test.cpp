// The coordinator's part in going on from two billion trajectories, on a cluster that has replaced many
// nodes.
#include <gtest/gtest.h>

#include "base/processor_time.hpp"
#include "control/coordinator/seed_files.hpp"
#include "store/seeds.hpp"

namespace tidewright::control {
namespace {

TEST(ManySeeds, TwoBillionGetTheirCopiesEvenlyInBoundedRounds) {
  constexpr JobId id = 1;
  constexpr std::size_t ids = 1500, gone = 500;
  membership::View view;
  std::vector<NodeFacts> facts(
      ids, {.status = {.ready = true, .disk = {.free_bytes = 100 * GiB, .checked = true}}});
  for (std::size_t node = 0; node < ids; ++node)
    view.members.push_back(
        {.host = std::to_string(node),
         .disk = node + 1,
         .standing = node < gone ? membership::Standing::absent : membership::Standing::present,
         .zone = std::to_string(node % 10)});
  const store::Ring ring(view);
  Census census{view, facts, ring};
  job::Job job{.seeding = {.count = 40'000'000, .listed = true, .columns = {"co2"}, .continued = 40'000'000},
               .copies = 3};
  job.field.members = 50;
  const auto pieces = static_cast<std::uint32_t>(divide_up(job.seed_rows(), seeds_per_piece(1)));

  const Sites sites;
  SeedFiles seeds(sites);
  std::vector<int> held(ids);
  const auto store_on = [&](NodeId node, std::uint32_t piece) {
    const store::Holding holding{store::seeds_id(id), piece, 0, 1, store::seeds_tally(1)};
    seeds.report(node, {holding.job, piece}, {&holding, 1}, census.now);
    ++held[node];
  };
  for (std::uint32_t piece = 0; piece < pieces; ++piece) {
    const NodeId first = ring.node_at(piece);
    store_on(first, piece);
    store_on(ring.next_holder(view, first, {&first, 1}), piece);
  }
  ASSERT_TRUE(seeds.claim(id, job, census));
  EXPECT_FALSE(seeds.confirm_copies(id, job, census));

  Duration longest{};
  for (bool awaits = true; awaits; census.now += 1s + census.pace.slack) {
    OrdersByNode orders;
    const Duration began = processor_time();
    awaits = seeds.awaits_copies(id, job, census);
    seeds.spread(id, job, false, census, orders);
    longest = std::max(longest, processor_time() - began);
    std::size_t given = 0;
    for (const auto& [source, its] : orders) {
      given += its.copy.size();
      for (const store::CopyOrder& order : its.copy) store_on(order.to, order.shard);
    }
    ASSERT_LT(given, 2100U);
  }
  EXPECT_TRUE(seeds.confirm_copies(id, job, census));
  EXPECT_LT(census.now, 3min);
  RecordProperty("longest_round_us", static_cast<int>(longest / 1us));
  RecordProperty("seconds", static_cast<int>(census.now / 1s));
  for (std::size_t node = gone; node < ids; ++node)
    ASSERT_NEAR(held[node], 4.0 * pieces / (ids - gone), 5) << node;
}

TEST(ManySeeds, AreCopiedPastAMemberOfEtcdThatTakesNone) {
  constexpr std::uint32_t pieces = 1000;
  constexpr NodeId slow = 4;
  membership::View view;
  std::vector<NodeFacts> facts(
      5, {.status = {.ready = true, .disk = {.free_bytes = 100 * GiB, .checked = true}}});
  for (std::size_t node = 0; node < 5; ++node)
    view.members.push_back({.disk = node + 1, .standing = membership::Standing::present});
  for (const NodeId member : {2, 3, 4}) facts[member].etcd_room = {GiB, 3};
  const store::Ring ring(view);
  Census census{view, facts, ring};
  const job::Job job{.seeding = {.count = pieces * seeds_per_piece(0), .listed = true}, .copies = 3};
  Sites sites;
  sites.survey(census);
  SeedFiles seeds(sites);
  const auto store_on = [&](NodeId node, std::uint32_t piece) {
    const store::Holding holding{store::seeds_id(1), piece, 0, 1, store::seeds_tally(1)};
    if (node != slow) seeds.report(node, {holding.job, piece}, {&holding, 1}, census.now);
  };
  for (std::uint32_t piece = 0; piece < pieces; ++piece)
    for (const NodeId node : {0, 1}) store_on(node, piece);
  for (; census.now < 1min; census.now += 1s + census.pace.slack) {
    OrdersByNode orders;
    seeds.spread(1, job, false, census, orders);
    for (const auto& [source, its] : orders)
      for (const store::CopyOrder& order : its.copy) store_on(order.to, order.shard);
  }
  EXPECT_TRUE(seeds.confirm_copies(1, job, census));
}

}  // namespace
}  // namespace tidewright::control
