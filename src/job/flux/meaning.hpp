// What a flux map's numbers mean: their units and their sign. Both come from the file's attributes or the
// job's keys.
#pragma once

#include "dataset/cf/variable.hpp"
#include "job/section.hpp"

namespace tidewright::job::flux {

struct Meaning {
  // A month and a year are the calendar's. An amount is spread over its record's period.
  enum class Per : std::uint8_t { second, month, year, record };

  double kg = 1;  // that a value of 1 emits; negative if the map counts downward
  bool is_per_square_metre = false;
  Per per = Per::second;

  bool operator==(const Meaning&) const = default;
};

// `keys` is the release's table `flux`. It throws a Mistake.
Meaning meaning_of(const dataset::cf::Variable& variable, const Section& keys);

}  // namespace tidewright::job::flux
