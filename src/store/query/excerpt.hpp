// Some records of a query's trajectories, with some of their columns, as they cross the network.
//
// It is rows, end to end. Each has its trajectory's place (2 bytes) and its ending (1); then, if the ending's
// top bit is set, the number of records (4) and their steps, which are otherwise as before; then the records.
#pragma once

#include "store/query/pass.hpp"

namespace tidewright::store::query {

constexpr std::size_t lone_row_bytes = 11;  // beside its one record, if it has a step of its own

class ExcerptWriter {
 public:
  explicit ExcerptWriter(const Question& question);

  // These records of the row, and its ending. `steps_differ` may be false if they are at the last row's
  // steps.
  void add(const SliceRow& row, std::span<const std::uint32_t> records, bool steps_differ = true);
  Bytes finish();

 private:
  struct Run {
    std::uint32_t offset, bytes;
  };
  const std::size_t record_bytes_, kept_bytes_;
  std::vector<Run> runs_;  // of neighbouring columns
  Bytes bytes_;
  std::size_t size_ = 0;  // in use
};

// For AllRecords. The question must outlive it.
std::unique_ptr<Pass> make_excerpter(const Question& question, bool with_endings);

// Adds the records and endings to the tracks of the query's trajectories. False if it is no such excerpt.
bool read_excerpt(ByteView excerpt, std::size_t kept_bytes, std::span<job::Track> tracks);

}  // namespace tidewright::store::query
