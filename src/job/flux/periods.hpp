// The periods for which a flux map's records hold. Times are seconds since 1970, in the wind's calendar.
#pragma once

#include "dataset/cf/times.hpp"
#include "job/flux/meaning.hpp"
#include "job/release.hpp"

namespace tidewright::job::flux {

// What one file says of its records.
struct Dates {
  std::string path;
  std::uint64_t records = 1;
  std::optional<dataset::cf::Times> times;  // its `means` are the bounds, if it has any
};

// `along` is the dimension of its records, if it has several. With the key `start`, it may have no times.
Result<Dates> read_dates(dataset::cf::Variable variable, const dataset::Dimension* along,
                         const Section& keys);

// A stretch of time over which the flux is constant.
struct Period {
  std::size_t file = 0;
  std::uint64_t record = 0;
  Span time{};
  double share = 0;  // how many of the flux's units of time it lasts
};

// They cover `wanted` once and in order, or it throws a Mistake.
std::vector<Period> periods_within(Span wanted, std::span<const Dates> files, const Meaning& meaning,
                                   field::Calendar calendar, const Section& keys);

}  // namespace tidewright::job::flux
