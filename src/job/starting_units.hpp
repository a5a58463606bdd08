// A starting value must come in the units in which the physics takes it up. Nothing is converted, since a
// physics that converts in its seed would then do so twice.
//
// The job's particles.units says what the physics takes up, or else its keyword's units do, or else those in
// which it records that name. The last are known only once the physics is prepared: see
// Submission::undeclared_units.
#pragma once

#include "job/job.hpp"
#include "job/section.hpp"

namespace tidewright::job {

// By particles.units alone, and by that or a keyword. Each is empty if nothing is said.
std::string stated_units(const Section& particles, const std::string& name);
std::string declared_units(const Section& particles, const Physics& physics, const std::string& name);

// For the values of seeds and releases, once all the particles have been read. It throws a Mistake.
void check_declared_units(const Section& particles, Submission& submission);
// Once the job has its columns. `asked_for` says, by starting value, whether a C++ seed was seen to read it.
Result<> check_recorded_units(const Submission& submission, const std::vector<std::uint8_t>& asked_for);

// For refusals: the advice to declare that a value is taken up in these units, and the words for one that is
// not.
std::string how_to_declare(const std::string& name, const std::string& units);
std::string other_units_text(const Physics& physics, const std::string& name, const std::string& given,
                             const std::string& taken);

}  // namespace tidewright::job
