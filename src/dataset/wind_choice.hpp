// Which variables are the wind, for a job that does not say. docs/producers.md has the rule.
#pragma once

#include "dataset/listing.hpp"
#include "field/decision.hpp"

namespace tidewright::dataset {

struct WindChoice {
  std::vector<std::string> names;  // two or three
  field::Decision decision;
};

// `scalars` are those that the job reads as something else. The error gives the line to add.
Result<WindChoice> choose_wind(const Listing& listing, const std::vector<std::string>& scalars);

}  // namespace tidewright::dataset
