// One kind of question, at work on some legs of some trajectories.
#pragma once

#include "store/query/question.hpp"

namespace tidewright::store::query {

class Pass {
 public:
  virtual ~Pass() = default;
  // Rows of one leg. A row's index is its trajectory's place among the query's chosen ones.
  virtual Result<> take(std::span<const SliceRow> rows) = 0;
  virtual void finish(Finding& finding) = 0;
};

inline auto malformed() { return failure("a node was asked a question that does not fit its job"); }

// What it brings for its chosen trajectories, which is zeros at the first leg. Nothing, if that does not fit.
inline std::optional<Bytes> carried_by(const Query& query, std::size_t bytes_each) {
  std::size_t bytes = 0;
  for (std::uint32_t row = 0; row < query.trajectories; ++row)
    bytes += query.has_chosen(row) ? bytes_each : 0;
  if (bytes > Query::carried_bytes_max || query.carried.size() != (query.first_leg == 0 ? 0 : bytes))
    return std::nullopt;
  return query.first_leg == 0 ? Bytes(bytes) : query.carried;
}

inline std::size_t records_in(const SliceRow& row) { return row.steps.size() / sizeof(Step); }
inline Step step_of(const SliceRow& row, std::size_t record) {
  return load<Step>(row.steps.data() + record * sizeof(Step));
}

// Tells which of a row's records lie in the periods. Most rows share their steps with the one before.
class Sieve {
 public:
  explicit Sieve(const job::Periods& periods) : periods_(periods) {}

  // Says whether the records differ from the last row's.
  bool move_to(const SliceRow& row) {
    if (row.steps.size() == steps_.size() &&
        (steps_.empty() || std::memcmp(row.steps.data(), steps_.data(), steps_.size()) == 0))
      return false;
    steps_.assign(row.steps.begin(), row.steps.end());
    records_.clear();
    for (std::uint32_t record = 0; record < records_in(row); ++record)
      if (job::includes(periods_, step_of(row, record))) records_.push_back(record);
    return true;
  }
  const std::vector<std::uint32_t>& records() const { return records_; }

 private:
  const job::Periods& periods_;
  Bytes steps_;  // a copy, since the next slice may be unpacked where the last one was
  std::vector<std::uint32_t> records_;
};

}  // namespace tidewright::store::query
