// The rows of an earlier job's particles. There may be billions, so only the first are kept, and a thin
// sample of the rest. The others are fetched again from that job when they are wanted.
#pragma once

#include <functional>
#include <mutex>
#include <optional>

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "job/particle.hpp"

namespace tidewright::job {

class CarriedRows {
 public:
  using Fetch = std::function<Result<std::vector<Seed>>(std::uint64_t first, std::uint64_t end)>;

  // So many `rows` will be appended. Without `fetch`, all are kept.
  CarriedRows(std::size_t values, std::uint64_t rows, Fetch fetch, std::size_t memory_bytes = 64 * MiB);

  void append(std::span<const Seed> seeds);

  // A value that has a flaw in one row has it in all, so that the first particle shows it.
  // Safe on any thread. Throws an Error if the earlier job can no longer be read.
  std::vector<Seed> read(std::uint64_t first, std::size_t count) const;
  // How far back the nearest row is that needs no fetch.
  std::uint64_t distance_to_kept(std::uint64_t row) const { return row < kept_rows_ ? 0 : row % stride_; }
  // The first of greatest magnitude. Nothing, if no row has a number.
  std::optional<std::uint64_t> row_of_greatest(std::size_t value) const;

 private:
  struct Column {
    std::optional<double> flaw;
    std::optional<std::uint64_t> greatest_row;
    double greatest = -1;
  };

  ByteView rows_from(std::uint64_t first, std::size_t wanted) const;

  const std::size_t width_;
  const std::uint64_t rows_, kept_rows_, fetched_rows_max_, stride_;
  const Fetch fetch_;
  std::vector<Column> columns_;
  std::uint64_t appended_ = 0;
  Bytes kept_, sample_;

  mutable std::mutex mutex_;  // for all that follows
  mutable std::uint64_t fetched_first_ = 0, read_until_ = 0;
  mutable Bytes fetched_;
};

}  // namespace tidewright::job
