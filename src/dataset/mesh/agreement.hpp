// Whether all the variables, in all their files, are on the mesh that was found from the first.
#pragma once

#include "dataset/mesh/files.hpp"

namespace tidewright::dataset {

// A mesh of the right shape may still be another region's, or cut out a column further on. This holds a
// variable's own longitudes and latitudes to it, if it has any. A C-grid gives the shifts of its centres.
Result<> check_labels(platform::Objects& objects, const Request& request, const cf::Survey& variable,
                      const Sheet& corners, std::optional<std::array<std::int32_t, 2>> of_centres);

// Holds each file to the first that has them in the arrays that say where the grid is, and in its mask.
Result<> check_other_files(platform::Objects& objects, const Request& request, const cf::Survey& wind,
                           const SheetFiles& mesh, const field::Files& files);

}  // namespace tidewright::dataset
