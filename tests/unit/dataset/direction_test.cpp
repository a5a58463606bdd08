#include "dataset/cf/direction.hpp"

#include <gtest/gtest.h>

namespace tidewright::dataset::cf {
namespace {

void expect_all(Said said, Words descriptions) {
  for (const std::string_view description : descriptions)
    EXPECT_EQ(said_in(std::string(description)), said) << description;
}

TEST(Direction, IsNotSaidInWhatMostModelsWrite) {
  expect_all(Said::nothing,
             {"", " ", "z-wind component", "destaggered w-wind component", "w (m s-1)", "Vertical Velocity",
              "time-averaged vertical momentum component", "Vertical Component of Velocity (r_units/s)",
              "dia-surface velocity T-points", "ocean vertical velocity", "w interpolated to scalar points",
              "Velocity in the +z-direction."});
}

TEST(Direction, IsReadFromAListedPhraseAmongListedWords) {
  expect_all(Said::up, {"Upward Water Velocity", "upward_sea_water_velocity", "upward velocity (m s-1)",
                        "Vertical velocity, positive up (model output)", "w, upwards is positive",
                        "upward velocity (negative = down)", "vertical velocity (positive \"up\")",
                        "Vertical velocity at T points, positive upwards [m s**-1]"});
  expect_all(Said::down, {"downward velocity", "w-velocity, positive-down", "w (negative up)"});
}

TEST(Direction, IsUnknownInAnyOtherForm) {
  expect_all(Said::unknown, {"-",
                             "-w",
                             "w (up/down = +/-)",
                             "w: - downward",
                             "w (-1 = upward)",
                             "w, not positive up",
                             "minus upward velocity",
                             "upward velocity multiplied by -1",
                             "upward velocity * (-1)",
                             "upward velocity (−1)",
                             "upward velocity, sign reversed",
                             "upward velocity, positive down",
                             "velocity along -z",
                             "velocity in the -z direction",
                             "w, positiv nach oben",
                             "rate of descent",
                             "sinking velocity",
                             "w, integrated downward",
                             "non-downward velocity",
                             "vertical velocity (z positive down)",
                             "vertical velocity at depth (positive downward)"});
}

}  // namespace
}  // namespace tidewright::dataset::cf
