// Where and when some of a job's particles start: a [[release]], or all of [particles].
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>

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

  void fields(auto& visit) {
    visit(1, name);
    visit(2, count);
    visit(3, region);
    visit(4, height);
    visit(5, uniform);
    visit(6, period);
    visit(7, mass);
    visit(8, phase);
  }
};

}  // namespace tidewright::job
