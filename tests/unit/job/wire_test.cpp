#include "base/wire.hpp"

#include <gtest/gtest.h>

#include "job/job.hpp"

namespace tidewright {

TEST(Wire, AJobSurvivesTheTripAndEveryTruncationIsRefused) {
  job::Job job{.name = "jet"};
  job.physics.library = Bytes(100, std::byte{7});
  job.physics.parameters["rate"] = 2.5;
  const Bytes bytes = wire::encode(job);
  EXPECT_EQ(wire::encode(wire::decode<job::Job>(bytes).value()), bytes);
  for (std::size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(wire::decode<job::Job>(ByteView(bytes).first(size)));
}

TEST(Wire, AHugeCountIsRefusedBeforeAnythingIsAllocated) {
  EXPECT_FALSE(wire::decode<std::vector<std::string>>(bytes_of(0xffffffffU)));
}

}  // namespace tidewright
