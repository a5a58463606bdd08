#include "field/files.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "field/description.hpp"
#include "field/netcdf/units.hpp"

namespace tidewright::field {
namespace {

TEST(Files, TheTargetEnsembleTravelsInLessThanHalfAMebibyte) {
  std::mt19937_64 random(1);
  Files files{.layouts = {Layout{}}};
  std::int64_t modified_ns = 1'600'000'000'000'000'000;
  for (int m = 0; m < 40; ++m) {
    Files::Member& member = files.members.emplace_back();
    member.stretches.resize(4);
    for (std::uint32_t hour = 0; hour < 720; ++hour) {
      modified_ns += random() % 60'000'000'000;
      member.files.push_back({fmt::format("/data/marrowfield/m{0:02}/wind_m{0:02}_202001{1:02}T{2:02}.nc", m,
                                          hour / 24 + 1, hour % 24),
                              4 * GiB + random() % (64 * MiB), modified_ns});
      for (auto& stretches : member.stretches) stretches.push_back({hour, hour});
    }
  }
  const Bytes bytes = wire::encode(Description{.files = files});
  EXPECT_LT(bytes.size(), 512 * KiB);

  const Files back = wire::decode<Description>(bytes).value().files;
  EXPECT_EQ(back.members[39].files[back.stretch(39, 3, 719).file].path, files.members[39].files.back().path);
  EXPECT_EQ(back.members[39].files.back().modified_ns, modified_ns);
  EXPECT_FALSE(wire::decode<Description>(wire::encode(Bytes(100, std::byte{7}))));
}

TEST(Units, AreConvertedInTheSpellingsThatCentresUse) {
  for (const char* speed : {"m/s", "m s-1", "m s**-1", "m s^-1", "m.s-1", "meter second-1", "M/S", "ms-1",
                            "meters per second", "m/sec"})
    EXPECT_EQ(netcdf::conversion_to_rate(speed, "m"), 1) << speed;
  EXPECT_DOUBLE_EQ(netcdf::conversion_to_rate("Pa s**-1", "millibars").value(), 0.01);
  EXPECT_DOUBLE_EQ(netcdf::conversion_to_rate("hPa/day", "Pa").value(), 100 / 86400.0);
  EXPECT_DOUBLE_EQ(netcdf::conversion_to_rate("cm/s", "km").value(), 1e-5);
  EXPECT_DOUBLE_EQ(netcdf::conversion_to_rate("knots", "m").value(), 1852 / 3600.0);
  EXPECT_EQ(netcdf::conversion("mbar", "hPa"), 1);
  EXPECT_EQ(netcdf::conversion("Hours", "s"), 3600);
}

TEST(Units, OfAnotherKindAreNotConverted) {
  EXPECT_FALSE(netcdf::conversion_to_rate("m/s", "hPa"));
  EXPECT_FALSE(netcdf::conversion_to_rate("s/m", "m"));
  EXPECT_FALSE(netcdf::conversion_to_rate("", "m"));
  EXPECT_FALSE(netcdf::conversion("months", "s"));
}

}  // namespace
}  // namespace tidewright::field
