#include "dataset/cf/direction.hpp"

#include <gtest/gtest.h>

namespace tidewright::dataset::cf {
namespace {

void expect_on_either_axis(const std::string& description, const std::string& direction) {
  for (const char* axis : {"up", "down"})
    EXPECT_EQ(direction_described(description, axis), direction)
        << description << ", on an axis that runs " << axis;
}

TEST(Direction, IsNotFoundInWhatMostModelsWrite) {
  for (const char* description :
       {"",
        "-",
        "z-wind component",
        "destaggered w-wind component",
        "Vertical velocity [Pa s**-1]",
        "w (m s-1)",
        "w (m s^{-1})",
        "w (m s^(-1))",
        "w (m s\u22121)",
        "w [1e+6 m s -1]",
        "Vertical velocity (pressure) ( omega=dp/dt )",
        "Vertical velocity (geometric) @ Isobaric surface",
        "time-averaged vertical momentum component",
        "Vertical Component of Velocity (r_units/s)",
        "Gent-McWilliams velocity in the model +z direction",
        "dia-surface velocity T-points",
        "Residual (Eulerian + GM) vertical velocity",
        " w-veloc. [93.0H]",
        "vertical velocity defined at center (horizontally) and top (vertically) of cell",
        "Vertical velocity (m/s) - monthly mean, 1993-2020",
        "non-hydrostatic w at T+6 (not filtered)",
        "vertical velocity at -100 m",
        "w at the position of the tracer",
        "w, positive along the z axis"})
    expect_on_either_axis(description, "");
}

TEST(Direction, IsReadFromASignBesideItOrFromTheWindsName) {
  for (const char* description :
       {"Upward Water Velocity", "upward_sea_water_velocity", "Sea water upward velocity - daily mean",
        "upward velocity (m s-1)", "w (m s-1 upward)", "Upwelling rate", "w (up)", "w +up",
        "w (+ = upwelling)", "upward velocity (negative for descent)", "integrated upward velocity",
        "w - positive up", "Vertical velocity - upward positive", "w (positive up / negative down)",
        "w (-ve down)", "w<0: sinking", "positive up (towards the surface)"})
    expect_on_either_axis(description, "up");
  for (const char* description : {"downward velocity", "w (- = up)", "w, downwards is positive"})
    expect_on_either_axis(description, "down");
}

TEST(Direction, IsInDoubtInAnyOtherForm) {
  for (const char* description : {"w (up/down = +/-)",
                                  "w (down/up: +/-)",
                                  "w (-/+ = up/down)",
                                  "w (-/+ = down/up)",
                                  "w (+ / - = up / down)",
                                  "w: - downward",
                                  "w:- upward",
                                  "w - upward",
                                  "w (-1 = upward)",
                                  "w (0 > w: upward)",
                                  "w (below zero if upward)",
                                  "w (negative/positive = up/down)",
                                  "w (+ = to the surface)",
                                  "w (-)",
                                  "w, not positive up",
                                  "minus upward velocity",
                                  "upward velocity multiplied by -1",
                                  "upward velocity * (-1)",
                                  "w times -100",
                                  "upward velocity, sign reversed",
                                  "velocity towards the surface",
                                  "velocity along -z",
                                  "w, negative along z",
                                  "w, positive along gravity",
                                  "w, positiv nach oben",
                                  "updraft and downdraft"})
    expect_on_either_axis(description, up_or_down);
}

TEST(Direction, ThatIsOnlyMentionedTurnsNoWindRound) {
  for (const char* description :
       {"rate of descent", "sinking velocity", "w (+ = descent)", "w (+ downdraft)",
        "w (negative for ascent)", "w (resolved + subsidence)", "w (+ subsidence)", "w plus downwelling",
        "w (sinking + turbulence)", "resolved + downward eddy velocity", "top-down vertical velocity",
        "w, integrated downward", "w, summed downward from the surface", "w of a downward-looking ADCP"}) {
    EXPECT_EQ(direction_described(description, "down"), "") << description;
    EXPECT_EQ(direction_described(description, "up"), up_or_down) << description;
  }
  for (const char* description : {"w (+ = ascent)", "w (+ updraft)", "w (+ updraft, - downdraft)",
                                  "w (positive for ascent)", "bottom-up velocity"}) {
    EXPECT_EQ(direction_described(description, "up"), "") << description;
    EXPECT_EQ(direction_described(description, "down"), up_or_down) << description;
  }
}

TEST(Direction, TurnsAWindRoundOnlyIfAllOfItIsPlain) {
  for (const char* description :
       {"accumulated downward", "vertical velocity (z downward)", "vertical velocity (z positive down)",
        "vertical velocity at depth (positive downward)", "w, levels counted downwards",
        "w (averaged downward)", "w, downward averaged", "w less the downward velocity of the float",
        "non-downward velocity", "downward velocity, mirrored", "w on a downward axis", "w (k: downward)",
        "downward z"}) {
    EXPECT_EQ(direction_described(description, "down"), "down") << description;
    EXPECT_EQ(direction_described(description, "up"), up_or_down) << description;
  }
  for (const char* description :
       {"time-averaged upward sea water velocity", "upward velocity at the base of the mixed layer (cm/day)",
        "Upward component of the current", "Vertical velocity at T points, positive upwards [m s**-1]",
        "z-velocity (positive up)", "Monthly mean ocean vertical velocity (upward)", "upward z velocity",
        "vertical velocity (m s\u207b\u00b9, upward)", "upward velocity from NEMO 4.2",
        "upward wind (m s -1)"})
    expect_on_either_axis(description, "up");
}

TEST(Direction, IsReadAmongCommonWordsForTheWindAndItsPlace) {
  for (const char* description :
       {"time-averaged vertical velocity (positive up)", "vertical momentum component (positive upward)",
        "Vertical velocity at top of cell, positive up", "vertical velocity anomaly (positive upward)",
        "Ekman upwelling velocity", "upward velocity (m s<sup>-1</sup>)"})
    expect_on_either_axis(description, "up");
  for (const char* description : {"downward averaged vertical velocity", "vertical velocity (top downward)",
                                  "vertical velocity, layer downward"})
    EXPECT_EQ(direction_described(description, "up"), up_or_down) << description;
}

TEST(Direction, IsNotInDoubtForTheExponentOfAUnit) {
  for (const char* description : {"Vertical velocity (m s<sup>-1</sup>)", "Vertical velocity (m s~S~-1~N~)",
                                  "Vertical velocity (meters seconds -1)", "w (cm days -1)"})
    expect_on_either_axis(description, "");
}

TEST(Direction, IsInDoubtBesideANegativeFactor) {
  for (const char* description :
       {"-1 x upward velocity", "(-1)*w", "-100 upward velocity", "upward velocity (factor -1)",
        "upward velocity, scale = -1.0", "upward velocity (\u22121)", "w = -0.01 * upward velocity"})
    expect_on_either_axis(description, up_or_down);
  for (const char* description :
       {"w - 1 day mean", "w at -1 m", "w (m day -1)", "w (m s-1 x 100)", "w (10^-1 m/s)", "w (m s -1 * 100)",
        "w at level k-1", "w (cm s**(-1))", "w, z = -1.5 m"})
    expect_on_either_axis(description, "");
}

}  // namespace
}  // namespace tidewright::dataset::cf
