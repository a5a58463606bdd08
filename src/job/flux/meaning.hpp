// The one place that decides what a flux map's numbers mean: what is counted, which way, and whether each is
// a rate or a total. Every question follows the same rules; journal/what-a-flux-map-means.md has the reasons.
//
// A declaration from a closed set settles it. Any other words can only leave doubt, which is refused. The
// job's key settles doubt, but is refused if the file plainly says otherwise. A bare header has the manual's
// meaning.
#pragma once

#include "dataset/cf/variable.hpp"
#include "job/flux/units.hpp"
#include "job/section.hpp"

namespace tidewright::job::flux {

struct Meaning {
  double kg = 1;  // that a value of 1 emits; negative if the map counts downward
  bool is_per_square_metre = false;
  Per per = Per::second;
  // If the file has amounts and the key `units` makes them rates: the seconds that each record must then
  // last.
  std::optional<double> record_s;
  // Likewise, if the file has sums over time in the units of a rate.
  std::optional<double> summed_s;
  double molar_mass =
      0;  // of the gas in g/mol, if the key gives that, and not only its share for a carbon atom

  bool operator==(const Meaning&) const = default;
};

struct Reading {
  Meaning meaning;
  std::string of_mass, of_sign;  // the evidence, for `describe`
};

// `keys` is the release's table `flux`. It throws a Mistake.
Reading meaning_of(const dataset::cf::Variable& variable, bool has_time_bounds, const Section& keys);

}  // namespace tidewright::job::flux
