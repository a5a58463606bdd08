// What the built-in physics "atmosphere", and any physics that calls its parts, needs of the field.
#pragma once

#include "job/job.hpp"
#include "job/section.hpp"

namespace tidewright::job {

// Why a variable cannot serve as that, and the remedy. Empty if it can.
std::string why_not_cape(const field::Variable& variable, const field::Description& field);
std::string why_not_above_ground(const field::Variable& variable);

// Whether a tw::Dispersion takes mass from its particles.
bool deposits(const Physics& physics);
// Whether it also moves them through the air, by their weight.
bool settles(const Physics& physics);
// Whether a parameter, a release, the seeds or an earlier job give diameters, and a tw::Dispersion has no
// density to settle them by.
bool ignores_diameters(const Submission& submission);
constexpr std::string_view lack_of_density =
    "diameter needs the particles' density too, or they would not settle; add one such as density = 2500. If "
    "they are not to settle, or by a law of your own, leave the diameter out or give it another name";

// A cloud's base and top are missing under a clear sky. This tells the variables that a tw::Dispersion takes
// for them.
void allow_clear_skies(Job& job);

// For any physics but the built-in one, the rest do nothing.

// Whether it has a parameter of turbulence, settling or deposition.
bool disperses(const Physics& physics);
// Those that its parameters name.
void add_variables_of(const Physics& physics, std::vector<std::string>& scalars);
// Those of them that may be sums or means, and whose periods are left to the files.
std::vector<std::string> variables_read_by_periods(const Physics& physics, const Section& field);
void check_atmosphere(const Section& physics, const Job& job);
// Empty, unless the physics is "atmosphere", and a starting value that it takes up is not finite.
std::string why_unfit_for_atmosphere(const Job& job, const Seed& seed);

}  // namespace tidewright::job
