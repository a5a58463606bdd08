// Where and when some of a job's particles start: a [[release]], or all of [particles].
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.hpp"

namespace tidewright::job {

using Span = std::array<double, 2>;
using Region = std::array<Span, 3>;

// What particles are spread evenly over.
enum class Uniform : std::uint8_t { coordinates, area, air_mass };

struct Release {
  std::string name;
  std::uint64_t count = 0;
  Region region{};
  std::optional<Span> height;  // in metres above the ground, in place of the region's z
  Uniform uniform = Uniform::area;
  Span period{};
  double mass = 0;     // of them all, in kg
  double phase = 0.5;  // see release_times.hpp
  // If set, its particles were drawn from a flux map at submission. Their rows give x, y, the step and the
  // mass.
  std::optional<bool> is_drawn;
  std::optional<Span> diameter;  // of a lognormal distribution of mass: the median in metres, and its sigma

  void fields(auto& visit) {
    visit(1, name);
    visit(2, count);
    visit(3, region);
    visit(4, height);
    visit(5, uniform);
    visit(6, period);
    visit(7, mass);
    visit(8, phase);
    visit(9, is_drawn);
    visit(10, diameter);
  }
};

// The particles that were drawn from one flux map.
struct Emissions {
  struct Particle {
    double x = 0, y = 0;
    Step step = 0;
  };
  std::vector<Particle> particles;
  std::uint64_t positive =
      0;  // so many come first, and share what is emitted. The rest share what is taken up
  std::array<double, 2> masses{};  // those two, in kg

  double mass_of(std::uint64_t nth) const {
    return nth < positive ? masses[0] / static_cast<double>(positive)
                          : -masses[1] / static_cast<double>(particles.size() - positive);
  }
};

}  // namespace tidewright::job
