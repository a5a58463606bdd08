// The file of a [[sample]]: a row for each observation, or without times, for each station.
#pragma once

#include "job/samples/samples.hpp"

namespace tidewright::job {

constexpr std::size_t samples_max = 1'000'000;

// Gives the samples their rows and names, and any kernels that the file has. They have all else. Rows outside
// the field or the run are refused, unless it `drops` them. It throws Table::Malformed.
void read_sample_table(const std::string& path, const Job& job, bool drops, Samples& samples);

}  // namespace tidewright::job
