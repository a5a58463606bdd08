#include "control/coordinator/forecast.hpp"

#include <gtest/gtest.h>

namespace tidewright::control {
namespace {

TEST(Forecast, MovesWithTheStepsBeforeAnythingIsStored) {
  Forecast forecast;
  for (int second = 0; second < 20; ++second) forecast.note({0, 0, 1000}, true, second * 1s);
  EXPECT_EQ(forecast.share_stepped(), 0);
  EXPECT_FALSE(forecast.seconds_left());
  for (std::uint64_t second = 1; second <= 25; ++second)
    forecast.note({10 * second, 0, 1000}, true, 20s + second * 1s);
  EXPECT_EQ(forecast.share_stepped(), 0.25);
  EXPECT_DOUBLE_EQ(forecast.seconds_left().value(), 75);
}

TEST(Forecast, GivesNoTimeForAJobThatIsPausedOrStandsStill) {
  Forecast forecast;
  forecast.note({10, 0, 1000}, true, 1s);
  forecast.note({20, 0, 1000}, true, 2s);
  forecast.note({20, 0, 1000}, false, 3s);
  EXPECT_FALSE(forecast.seconds_left());
  forecast.note({30, 0, 1000}, true, 100s);
  forecast.note({40, 0, 1000}, true, 101s);
  EXPECT_DOUBLE_EQ(forecast.seconds_left().value(), 96);
  for (int second = 102; second < 140; ++second) forecast.note({40, 0, 1000}, true, second * 1s);
  EXPECT_FALSE(forecast.seconds_left());
}

TEST(Forecast, GoesOnFromWhatIsStoredWhenCountsStartAgain) {
  Forecast forecast;
  forecast.note({0, 600, 400}, true, 1s);
  forecast.note({100, 600, 400}, true, 2s);
  EXPECT_EQ(forecast.share_stepped(), 0.7);
  forecast.note({20, 600, 400}, true, 3s);
  forecast.note({70, 600, 400}, true, 4s);
  EXPECT_EQ(forecast.share_stepped(), 0.75);
}

TEST(Forecast, NeitherRepeatsNorEarlyEndingsTakeItBeyondTheWhole) {
  Forecast forecast;
  forecast.note({300, 0, 1000}, true, 1s);
  forecast.note({300, 200, 200}, true, 2s);
  EXPECT_EQ(forecast.share_stepped(), 0.75);
  forecast.note({900, 200, 200}, true, 3s);
  EXPECT_EQ(forecast.share_stepped(), 0.99);
  EXPECT_FALSE(forecast.seconds_left());
}

TEST(Forecast, StepsThatAreAllTakenTwiceCountOnce) {
  Forecast forecast;
  for (std::uint64_t second = 1; second <= 32; ++second)
    forecast.note({16 * second, 0, 1024, static_cast<double>(second) / 128}, true, second * 1s);
  EXPECT_EQ(forecast.share_stepped(), 0.25);
  EXPECT_DOUBLE_EQ(forecast.seconds_left().value(), 96);
}

}  // namespace
}  // namespace tidewright::control
