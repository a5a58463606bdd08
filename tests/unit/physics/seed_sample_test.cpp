#include "physics/seed_sample.hpp"

#include "harness.hpp"
#include "physics/prepare.hpp"

namespace tidewright::physics::test {
namespace {

// In a cube of 64 cells a side, whose region is the lower half in x.
std::optional<field::Index> filled_cells(const std::string& seed_body) {
  const field::Axis axis = even_axis(0, 1, 65);
  Case test = gridded({axis, axis, axis}, {0, 10}, {.start = 0, .dt = 1, .steps = 10, .record_every = 10},
                      [](const Vec&, double) { return std::array<double, 4>{}; });
  test.job().field.flow = field::Flow::vortices;
  test.job().seeding = {.count = 100'000, .region = {{{0, 32}, {0, 64}, {0, 64}}}};
  test.use_physics("void seed(tw::Particle<>& p, tw::Random&) const {" + seed_body +
                   "} void step(tw::Particle<>&, const tw::Field&, double, tw::Random&) const {}");
  EXPECT_TRUE(prepare(test.submission));
  test.job().field.flow = field::Flow::files;
  return find_filled_cells(test.submission, 240);  // a busy machine must not pass for a slow physics
}

TEST(SeedSample, TellsAFilledBoxFromClumps) {
  EXPECT_EQ(filled_cells(""), (field::Index{32, 64, 64}));
  EXPECT_EQ(filled_cells("p.position[0] *= 2;"), (field::Index{64, 64, 64}));
  EXPECT_EQ(filled_cells("p.position[0] = p.position[1] = p.id % 4 * 20.0;"), field::Index{});
}

TEST(SeedSample, GivesNothingIfThePhysicsFails) {
  EXPECT_EQ(filled_cells("if (p.id > 50000) throw 1;"), std::nullopt);
}

}  // namespace
}  // namespace tidewright::physics::test
