// What a client asks of stored records, for their holders to work out. It says all that they must know of the
// job, so a node needs nothing but its chunks, and it trusts none of it.
#pragma once

#include <variant>

#include "job/selection.hpp"
#include "store/messages.hpp"

namespace tidewright::store::query {

// Where a column lies in a record.
struct Place {
  std::uint32_t offset = 0;
  job::Column::Type type = job::Column::Type::f64;

  static Place of(const job::Job& job, std::size_t column);
  std::uint32_t bytes() const { return job::Column{.type = type}.bytes(); }
  bool fits(std::uint32_t record_bytes) const {
    return type <= job::Column::Type::i32 && std::uint64_t{offset} + bytes() <= record_bytes;
  }
  void serialize(auto& archive) { archive(offset, type); }
};

// The answer is an excerpt: see excerpt.hpp.
struct AllRecords {
  void serialize(auto&) {}
};

struct Question {
  std::uint32_t slice_trajectories = 0, record_bytes = 0;  // of the job's SliceFormat
  job::Periods periods;                                    // records at other steps are not seen
  std::vector<Place> columns;                              // that an excerpt keeps, ascending
  std::variant<AllRecords> kind;

  static Question about(const job::Job& job, const job::Selection& selection);
  std::size_t kept_bytes() const;  // of a record

  void serialize(auto& archive) { archive(slice_trajectories, record_bytes, periods, columns, kind); }
};

// Works through the first of a query's legs, and as many more as take a moment. Those that were not read have
// no slices. The slices have been checked; the query may be anything.
Finding answer(const Query& query, std::span<const Slices::Leg> legs);

}  // namespace tidewright::store::query
