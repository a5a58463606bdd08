// Whether a grid was drawn on a sphere or on the Earth's ellipsoid. Many files give only their points, and
// those tell: a conformal map's rows and columns cross at right angles only on its own figure.
#pragma once

#include "dataset/mesh/sheet.hpp"

namespace tidewright::dataset {

// As in field::Mesh. `map` is null if the job ignores it. The error's message goes on from "its projection".
Result<std::optional<double>> oblateness_of(const Sheet& sheet, const cf::Curved* map);

}  // namespace tidewright::dataset
