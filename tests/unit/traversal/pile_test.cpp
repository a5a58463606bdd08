#include "traversal/pile.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace tidewright::traversal {
namespace {

TEST(Pile, EveryParticleComesOutOnceAndWholeInAmountsNearThoseAskedFor) {
  using Particle = std::uint64_t;
  std::mt19937 random(1);
  Pile pile;
  std::vector<int> times_taken;
  const auto take = [&](std::size_t bytes) {
    const std::size_t available = std::min(bytes, pile.bytes());
    Bytes room;
    const Pile taken = pile.take(bytes);
    EXPECT_LE(taken.bytes(), available);
    EXPECT_GE(2 * taken.bytes(), available);
    for (ByteView rest = taken.joined(room); !rest.empty(); rest = rest.subspan(sizeof(Particle)))
      ++times_taken.at(load<Particle>(rest.data()));
  };
  for (int round = 0; round < 500; ++round) {
    Bytes particles;
    for (std::size_t count = 1 + random() % (2 << round % 12); count > 0; --count) {
      append(particles, bytes_of(Particle{times_taken.size()}));
      times_taken.push_back(0);
    }
    random() % 2 == 0 ? pile.add(particles) : pile.adopt(particles);
    if (random() % 4 == 0) take(random() % 2000 * sizeof(Particle));
  }
  take(pile.bytes());
  EXPECT_EQ(std::ranges::count(times_taken, 1), std::ssize(times_taken));
}

}  // namespace
}  // namespace tidewright::traversal
