#include "field/files.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "field/description.hpp"

namespace tidewright::field {
namespace {

TEST(Files, TheTargetEnsembleTravelsInLessThanHalfAMebibyte) {
  std::mt19937_64 random(1);
  Files files{.layouts = {Layout{}}};
  std::int64_t modified_ns = 1'600'000'000'000'000'000;
  for (int m = 0; m < 40; ++m) {
    Files::Member& member = files.members.emplace_back();
    member.resize(4);
    for (std::uint32_t hour = 0; hour < 720; ++hour) {
      modified_ns += random() % 60'000'000'000;
      files.files.push_back({{fmt::format("/data/marrowfield/m{0:02}/wind_m{0:02}_202001{1:02}T{2:02}.nc", m,
                                          hour / 24 + 1, hour % 24),
                              4 * GiB + random() % (64 * MiB), modified_ns}});
      for (auto& stretches : member) stretches.push_back({hour, 720 * m + hour});
    }
  }
  const Bytes bytes = wire::encode(Description{.files = files});
  EXPECT_LT(bytes.size(), 512 * KiB);

  const Files back = wire::decode<Description>(bytes).value().files;
  EXPECT_EQ(back.files[back.stretch(39, 3, 719).file].object, files.files.back().object);
  EXPECT_EQ(back.files.back().object.stamp, modified_ns);
  EXPECT_FALSE(wire::decode<Description>(wire::encode(Bytes(100, std::byte{7}))));
}

}  // namespace
}  // namespace tidewright::field
