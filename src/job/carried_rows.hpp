// The rows of an earlier job's particles. There may be billions, so all but the latest lie in a temporary
// file.
#pragma once

#include <cstdio>
#include <memory>
#include <optional>

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "job/particle.hpp"

namespace tidewright::job {

class CarriedRows {
 public:
  explicit CarriedRows(std::size_t values, std::size_t memory_bytes = 64 * MiB)
      : memory_bytes_(memory_bytes), columns_(values) {}

  // Says at once if TMPDIR has no room for so many.
  Result<> check_room(std::uint64_t rows) const;
  Result<> append(std::span<const Seed> seeds);

  std::uint64_t size() const { return size_; }
  // A value that has a flaw in one row has it in all, so that the first particle shows it.
  // Throws std::system_error if the file cannot be read.
  std::vector<Seed> read(std::uint64_t first, std::size_t count) const;
  // The first of greatest magnitude. Nothing, if no row has a number.
  std::optional<std::uint64_t> row_of_greatest(std::size_t value) const;

 private:
  struct Column {
    std::optional<double> flaw;
    std::optional<std::uint64_t> greatest_row;
    double greatest = -1;
  };

  const std::size_t memory_bytes_;
  std::vector<Column> columns_;
  std::uint64_t size_ = 0, filed_bytes_ = 0;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_{nullptr, std::fclose};
  Bytes latest_;
};

}  // namespace tidewright::job
