// Adds stored records to a grid.
#pragma once

#include "store/query/pass.hpp"

namespace tidewright::store::query {

// The arguments must outlive it.
Result<std::unique_ptr<Pass>> make_mapper(const Question& question, const Map& map, const Query& query);

}  // namespace tidewright::store::query
