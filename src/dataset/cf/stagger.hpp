// WRF's horizontal winds lie on the faces of its cells, along dimensions such as west_east_stag.
#pragma once

#include "dataset/cf/variable.hpp"

namespace tidewright::dataset::cf {

struct Stagger {
  Role across;
  Array centred;  // the variable's header, as it would be at the centres
};

// Nothing if it is at the centres. It refuses faces that are not those around the file's centres.
Result<std::optional<Stagger>> find_stagger(const Variable& variable);

}  // namespace tidewright::dataset::cf
