// Finds each trajectory's first record that meets a condition.
#pragma once

#include "store/query/pass.hpp"

namespace tidewright::store::query {

// Refuses a program that reads the field or draws, since there is neither. The arguments must outlive it.
Result<std::unique_ptr<Pass>> make_matcher(const Question& question, const Condition& condition,
                                           const Query& query);

}  // namespace tidewright::store::query
