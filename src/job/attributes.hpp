// particles.attributes: the units and directions that came with the values which a job was given in Python.
// They are never converted, since arithmetic on an array may leave it with its old attributes.
#pragma once

#include "job/job.hpp"
#include "job/section.hpp"

namespace tidewright::job {

// Those that came with a seed column; empty if none did.
std::string units_given(const Section& particles, const std::string& name);

// Each throws a Mistake if those of `name`, a seed column's heading or a key, say something else.
void check_units(const Section& particles, const std::string& name, const std::string& units);
void check_along_axis(const Section& particles, const std::string& name, const field::Description& field,
                      int axis);
void check_height(const Section& particles, const std::string& name);  // in metres above the ground
// Of the job's own keys, such as "release.place[2]".
void check_attributes_of_keys(const Section& particles, const field::Description& field);

}  // namespace tidewright::job
