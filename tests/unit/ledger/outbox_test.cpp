#include "ledger/outbox.hpp"

#include <gtest/gtest.h>

#include <random>

#include "ledger/inbox.hpp"
#include "unit/store/sample.hpp"

namespace tidewright::ledger {
namespace {

using namespace std::chrono_literals;

struct Gathered : testing::Test {
  using Item = std::tuple<NodeId, std::uint32_t, Step, Bytes>;  // with its home and shard

  void add(Bytes& addressed, NodeId home, Step step, std::size_t count) {
    Bytes items;
    for (; count > 0; --count) {
      const auto id = static_cast<ParticleId>(random() % job.seeding.count);
      append(items, bytes_of(id));
      append(items, bytes_of(store::sample::position(id, step)));
      sent.insert({home, id / job.plan.shard_size, step, Bytes(items.end() - size, items.end())});
    }
    add_addressed(addressed, home, {.step = step}, items, size);
  }

  std::multiset<Item> receive(const Gathering::Letter& letter) {
    Inbox inbox(job);
    inbox.add({letter.head, letter.bundles}, now);
    Sorting sorting = inbox.next_sorting(true, now).value();
    sorting.run();
    std::multiset<Item> items;
    for (const auto& [shard, mail] : sorting.by_shard)
      for (const Bundle& bundle : mail.bundles)
        for (ByteView rest = bundle.items.view(); !rest.empty(); rest = rest.subspan(size + sizeof(Step))) {
          Bytes item(rest.begin(), rest.begin() + sizeof(ParticleId));
          append(item, rest.subspan(sizeof(ParticleId) + sizeof(Step), size - sizeof(ParticleId)));
          items.insert({letter.home, shard, load<Step>(&rest[sizeof(ParticleId)]), item});
        }
    EXPECT_GE(inbox.bytes(), items.size() * size);
    return items;
  }

  job::Job job = store::sample::make_job();
  std::size_t size = item_bytes(job, ResultKind::record);
  std::mt19937 random{1};
  std::multiset<Item> sent;
  Outbox outbox;
  platform::Instant now{};
};

TEST_F(Gathered, EveryResultReachesItsHomeAndShardOnceInFewLetters) {
  for (int task = 0; task < 40; ++task) {
    Bytes addressed;
    for (const NodeId home : {7, 0, 300})
      add(addressed, home, task % 3 * 10, 1 + random() % (home == 0 ? 3 : 290));
    outbox.add(std::move(addressed), now);
  }
  Gathering gathering = outbox.next_gathering(true, now).value();
  gathering.run(job);
  std::multiset<Item> received;
  for (const Gathering::Letter& letter : gathering.letters) received.merge(receive(letter));
  EXPECT_EQ(received, sent);
  EXPECT_GT(gathering.letters.size(), 3U);
  EXPECT_LE(gathering.letters.size(), 9U);
}

TEST_F(Gathered, ResultsThatWereMadeOneByOneArePackedTogether) {
  Gathering gathering{.addressed = std::vector<Bytes>(600)};
  for (std::size_t task = 0; task < 600; ++task) add(gathering.addressed[task], 1, task % 2 * 10, 1);
  gathering.run(job);
  ASSERT_EQ(gathering.letters.size(), 1U);
  EXPECT_LT(gathering.letters[0].bundles.size(), 600 * size / 3);
  EXPECT_EQ(receive(gathering.letters[0]), sent);
}

TEST_F(Gathered, ALetterThatIsCutShortOrNamesNoLegYieldsOnlyWholeBundles) {
  Gathering gathering{.addressed = {{}}};
  add_addressed(gathering.addressed[0], 1, {.leg = job.legs()}, Bytes(size), size);
  add_addressed(gathering.addressed[0], 1, {.kind = ResultKind::several}, Bytes(size), size);
  add(gathering.addressed[0], 1, 10, 20);
  add(gathering.addressed[0], 1, 20, 20);
  gathering.run(job);
  Gathering::Letter letter = gathering.letters.at(0);
  EXPECT_EQ(receive(letter), sent);
  while (letter.bundles.size() > 0) {
    const ByteView shorter = letter.bundles.view().first(letter.bundles.size() - 1);
    letter.bundles = SharedView(Bytes(shorter.begin(), shorter.end()));
    const auto received = receive(letter);
    EXPECT_TRUE(std::ranges::includes(sent, received) && received.size() % 20 == 0);
  }
}

TEST_F(Gathered, ResultsWaitOnlyAWhileAndSurveysFindThemUntilTheyAreSent) {
  const auto add_some = [&](std::size_t bytes) {
    outbox.add(Bytes(bytes), now);
    outbox.note_source({0, 5});
  };
  add_some(100);
  EXPECT_FALSE(outbox.next_gathering(false, now + 1ms));
  const Gathering first = outbox.next_gathering(false, now + 100ms).value();
  add_some(4 * MiB);
  const Gathering second = outbox.next_gathering(false, now).value();
  outbox.note_sent(second);
  EXPECT_TRUE(outbox.sources().contains({0, 5}));
  outbox.note_sent(first);
  EXPECT_TRUE(outbox.sources().empty());
}

}  // namespace
}  // namespace tidewright::ledger
