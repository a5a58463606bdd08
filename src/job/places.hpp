// Places and periods as a job file gives them, checked against the field and the run.
#pragma once

#include "job/job.hpp"
#include "job/section.hpp"

namespace tidewright::job {

constexpr std::int64_t trajectories_max = std::int64_t{1} << 40;
constexpr double start_height_max = 100'000;  // in metres above the ground
inline constexpr std::array axis_names = {"x", "y", "z"};

// Where there is a ground, z reaches as deep as that could lie.
Span extent_of(const field::Description& field, int axis);
bool covers(const field::Description& field, int axis, Span span);
// A box that each axis covers may still reach beyond the cells of a curved grid. The text is empty if it does
// not.
std::string why_off_grid(const field::Description& field, Span x, Span y);
void check_on_grid(const Section& section, const field::Description& field, const Region& region);
// The same for the box round the whole grid, in which seeds are drawn until they fall in a cell.
void check_whole_grid(const Section& section, const field::Description& field, const Region& box);
std::string extent_text(const field::Description& field, int axis);
std::string run_text(const Job& job);

// These read the keys `region`, `height` and `uniform`, and leave as it is what the section lacks.
void read_region(const Section& section, const field::Description& field, Region& region);
void read_height(const Section& section, const field::Description& field, std::optional<Span>& height);
void read_uniform(const Section& section, const field::Description& field, Uniform& uniform);
// A moment, or [from, until].
Span period_in(const Section& section, std::string_view key, const Job& job);

}  // namespace tidewright::job
