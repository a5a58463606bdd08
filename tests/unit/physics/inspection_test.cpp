// Nothing that a damaged worker writes gets past its owner.
#include "physics/worker/inspection.hpp"

#include "physics/prepare.hpp"
#include "unit/physics/harness.hpp"

namespace tidewright::physics::test {
namespace {

using job::ParticleHeader;

// Two particles, in a window of steps 25 to 50 and a leg that ends at 35. One departs, and one goes home.
struct Answer {
  std::array<ParticleHeader, 2> particles = {
      {{.trajectory = 7, .step = 30, .home = 1}, {.trajectory = 9, .step = 35, .home = 2}}};
  std::array<Destination, 2> destinations = {{{1, 3}, Destination::home()}};
  Records records = {.places = {{0, 30}, {1, 30}}};
};

TEST(Inspection, RefusesWhatCouldNotHaveHappened) {
  Case test = synthetic("jet");
  ASSERT_TRUE(prepare(test.submission));
  const Stage stage{std::make_shared<job::Job>(test.job())};
  const std::array<ParticleHeader, 2> given = {
      {{.trajectory = 7, .step = 25, .home = 1}, {.trajectory = 9, .step = 28, .home = 2}}};
  const Visit visit{1, 0, bytes_of(given)};
  const auto steps_after = [&](void (*damage)(Answer&)) {
    Answer answer;
    damage(answer);
    worker::Inspection inspection(stage);
    inspection.expect(given.size());
    for (std::size_t i = 0; i < given.size(); ++i)
      inspection.note_given(i, &visit.particles[i * visit.particles.size() / given.size()]);
    std::array<RecordKey, 2> keys;
    if (!inspection.find_keys(answer.records.places, given.size(), keys.data()))
      return std::optional<std::uint64_t>();
    return inspection.steps_of(visit, 0, bytes_of(answer.particles), answer.destinations);
  };
  EXPECT_EQ(steps_after([](Answer&) {}), 12u);

  void (*const damages[])(Answer&) = {
      [](Answer& a) { a.particles[1].trajectory = 7; },
      [](Answer& a) { a.particles[0].home = 2; },
      [](Answer& a) { a.particles[0].flags = ParticleHeader::audit; },
      [](Answer& a) { a.particles[0].position[1] = NAN; },
      [](Answer& a) { a.particles[0].ending = job::Ending::stopped; },
      [](Answer& a) { a.particles[1].ending = job::Ending{9}; },
      [](Answer& a) { a.particles[0].step = 24, a.records = {}; },
      [](Answer& a) { a.particles[0].step = 51, a.destinations[0].window = 2; },
      [](Answer& a) { a.particles[1].step = 34; },
      [](Answer& a) { a.destinations[0].window = 2; },
      [](Answer& a) { a.destinations[0].window = 99; },
      [](Answer& a) { a.destinations[0].brick = 999; },
      [](Answer& a) { a.records.places[0].particle = 2; },
      [](Answer& a) { a.records.places[0].step = 31; },
      [](Answer& a) { a.records.places[1].particle = 0; }};
  for (int i = 0; const auto damage : damages) EXPECT_FALSE(steps_after(damage)) << i++;
}

}  // namespace
}  // namespace tidewright::physics::test
