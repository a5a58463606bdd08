// Reading and checking a job file's [[grid]] tables.
#pragma once

#include "job/job.hpp"
#include "job/section.hpp"

namespace tidewright::job {

constexpr std::string_view how_to_weigh_air_on_heights =
    R"(name its pressure and temperature under [field]: for WRF, level_pressures = ["P", "PB"] and )"
    R"(temperature = "T"; for ICON, level_pressures = "pres" and temperature = "temp")";

// The job has its field, timeline and seeding.
void read_grids(const Section& root, Job& job);
// These two are for samples too.
void check_name(const Section& section, const Grid& grid, const Job& job);
void read_classes(const Section& section, const Job& job, Grid& grid);
// Whether its classes are known, without any record, to be the numbers of Seeding::sources().
bool has_sources_as_classes(const Job& job, const Grid& grid);
// Once the physics' columns are known.
Result<> complete_grids(Job& job);

// What each grid's weight is, from as little of a job file as says so.
field::Decisions decisions_on_weights(const Section& root, const Physics& physics);
bool decays(const Physics& physics);  // or is deposited, which a grid without a weight does not see
// Likewise, or if it is the user's, whose own code may do so.
bool may_decay(const Physics& physics);
std::string_view how_to_get_an_inert_footprint(const Physics& physics);
// An export refuses such a grid's footprint. This says so before the tracing, when its sums may be all that
// is wanted.
void warn_of_unseen_decay(const Job& job);
Grid::WeightKind kind_of_weight(const Job& job, const Grid& grid);
std::string weight_units(const Job& job, const Grid& grid);  // as recorded, or none

// Its place among the job's grids. Bad input, which lists them, if there is none of that name.
Result<std::uint32_t> grid_named(const Job& job, std::string_view name);

// 0, if these are not units of that kind.
double pascals_in(std::string_view units);
double metres_in(std::string_view units);

// Or none. Otherwise the physics has given a position's name to something else.
bool has_units_of_axis(const Column& column, const field::Description& field, int axis);

}  // namespace tidewright::job
