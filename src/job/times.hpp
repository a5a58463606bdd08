// Moments and durations, as job files and seed files write them.
#pragma once

#include "field/calendar.hpp"
#include "job/job.hpp"
#include "job/section.hpp"

namespace tidewright::job {

// A TOML date, or one in quotes: TOML itself refuses the 30th of February.
// Nothing, if the key is not there.
std::optional<field::Date> date_in(const Section& section, std::string_view key);

// time.runtime, or 0. It is negative if the run is backward, which a negative step says too.
double runtime_in(const Section& time, bool has_dates);

// On a synthetic field a moment is a number. On files it is a date in their calendar.
std::optional<double> moment_of(std::string_view text, const field::Description& field);
std::optional<double> moment_of(const toml::node& node, const field::Description& field);
std::string moment_text(double time, const field::Description& field);

// A duration other than 0, in the field's unit of time.
double duration_in(const Section& section, std::string_view key, const field::Description& field);
// The same on files, in seconds.
double seconds_in(const Section& section, std::string_view key);
// A duration that is a whole number of the job's steps.
Step steps_in(const Section& section, std::string_view key, const Job& job);

// Reads [time].
Timeline timeline_in(const Section& time, const field::Description& field);

}  // namespace tidewright::job
