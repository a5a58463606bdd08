#include "dataset/cf/units.hpp"

#include <gtest/gtest.h>

namespace tidewright::dataset::cf {
namespace {

TEST(Units, AreConvertedInTheSpellingsThatCentresUse) {
  for (const char* speed : {"m/s", "m s-1", "m s**-1", "m s^-1", "m.s-1", "meter second-1", "M/S", "ms-1",
                            "meters per second", "m/sec"})
    EXPECT_EQ(conversion_to_rate(speed, "m"), 1) << speed;
  EXPECT_DOUBLE_EQ(conversion_to_rate("Pa s**-1", "millibars").value(), 0.01);
  EXPECT_DOUBLE_EQ(conversion_to_rate("hPa/day", "Pa").value(), 100 / 86400.0);
  EXPECT_DOUBLE_EQ(conversion_to_rate("cm/s", "km").value(), 1e-5);
  EXPECT_DOUBLE_EQ(conversion_to_rate("knots", "m").value(), 1852 / 3600.0);
  EXPECT_EQ(conversion("mbar", "hPa"), 1);
  EXPECT_EQ(conversion("Hours", "s"), 3600);
}

TEST(Units, OfAnotherKindAreNotConverted) {
  EXPECT_FALSE(conversion_to_rate("m/s", "hPa"));
  EXPECT_FALSE(conversion_to_rate("s/m", "m"));
  EXPECT_FALSE(conversion_to_rate("", "m"));
  EXPECT_FALSE(conversion("months", "s"));
}

}  // namespace
}  // namespace tidewright::dataset::cf
