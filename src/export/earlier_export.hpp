// Reads the places in a file that an export is about to replace.
#pragma once

#include <filesystem>
#include <functional>

#include "base/result.hpp"
#include "job/job.hpp"

namespace tidewright::exports {

struct EarlierExport {
  enum class Kind { none, grid, trajectories };  // `none` is data that is no export

  Kind kind = Kind::none;
  std::string seeds;          // its attribute tidewright_seeds
  bool is_selection = false;  // of records, so that a row may not begin with its release
};

// Rows count from 0, and their records come in order. A coordinate that was not recorded is NaN. A record
// at the start of the file's job is a release, in a selection too.
using TakePlace = std::function<void(std::uint64_t row, const field::Vec& place, bool is_at_start)>;

// It reads the places only if they are wanted.
Result<> read_earlier_export(const std::filesystem::path& path,
                             const std::function<bool(const EarlierExport&)>& wants_places,
                             const TakePlace& take);

}  // namespace tidewright::exports
