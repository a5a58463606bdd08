// Variables on different sets of levels, as GFS and NCEP have their vertical wind on fewer than the others.
#pragma once

#include <span>

#include "dataset/cf/survey.hpp"
#include "field/description.hpp"

namespace tidewright::dataset {

// Cuts `surveys`, of each variable's first file, to the levels that the winds share, and gives the field's
// layouts the places of those in the files. A scalar takes no levels from the field unless the request allows
// it. Levels that are not among one another, such as a C-grid's, are left as they are.
Result<> share_levels(const Request& request, std::span<std::optional<cf::Survey>> surveys,
                      field::Description& field);

}  // namespace tidewright::dataset
