#include "job/carried_rows.hpp"

#include <cmath>

#include "job/packed_seeds.hpp"

namespace tidewright::job {

CarriedRows::CarriedRows(std::size_t values, std::uint64_t rows, Fetch fetch, std::size_t memory_bytes)
    : width_(packed_seed_bytes(values)),
      rows_(rows),
      kept_rows_(fetch ? std::min<std::uint64_t>(rows, memory_bytes / width_) : rows),
      fetched_rows_max_(memory_bytes / 8 / width_ + 1),
      stride_(rows / fetched_rows_max_ * 2 + 1),  // odd, since seeds often follow a pattern in their ids
      fetch_(kept_rows_ < rows ? std::move(fetch) : nullptr),
      columns_(values) {
  kept_.reserve(kept_rows_ * width_);
}

void CarriedRows::append(std::span<const Seed> seeds) {
  if (appended_ < kept_rows_)
    tidewright::append(kept_, pack_seeds(seeds.first(std::min(seeds.size(), kept_rows_ - appended_))));
  for (const Seed& seed : seeds) {
    for (std::size_t index = 0; index < columns_.size(); ++index) {
      Column& column = columns_[index];
      const double value = seed.values[index];
      if (!column.flaw && !Seed::flaw_of(value).empty()) column.flaw = value;
      if (!std::isfinite(value) || std::abs(value) <= column.greatest) continue;
      column.greatest = std::abs(value);
      column.greatest_row = appended_;
    }
    if (fetch_ && appended_ % stride_ == 0) tidewright::append(sample_, pack_seeds({&seed, 1}));
    ++appended_;
  }
}

// One row at least.
ByteView CarriedRows::rows_from(std::uint64_t first, std::size_t wanted) const {
  if (first < kept_rows_) return ByteView(kept_).subspan(first * width_);
  if (wanted == 1 && first % stride_ == 0) return ByteView(sample_).subspan(first / stride_ * width_, width_);
  if (first < fetched_first_ || first >= fetched_first_ + fetched_.size() / width_) {
    const std::uint64_t count =
        first == read_until_ ? fetched_rows_max_ : std::min(wanted, fetched_rows_max_);
    const Result<std::vector<Seed>> seeds = fetch_(first, std::min(first + count, rows_));
    if (!seeds) throw Error(seeds.error());
    TW_CHECK(!seeds->empty());
    fetched_first_ = first;
    fetched_ = pack_seeds(*seeds);
  }
  return ByteView(fetched_).subspan((first - fetched_first_) * width_);
}

std::vector<Seed> CarriedRows::read(std::uint64_t first, std::size_t count) const {
  TW_CHECK(first + count <= appended_);
  std::vector<Seed> seeds;
  seeds.reserve(count);
  for (const std::scoped_lock lock(mutex_); seeds.size() < count; read_until_ = first + seeds.size()) {
    const std::size_t wanted = count - seeds.size();
    const ByteView rows = rows_from(first + seeds.size(), wanted);
    unpack_seeds(rows.first(std::min(rows.size(), wanted * width_)), columns_.size(), seeds);
  }
  for (std::size_t index = 0; index < columns_.size(); ++index) {
    if (!columns_[index].flaw) continue;
    for (Seed& seed : seeds) seed.values[index] = *columns_[index].flaw;
  }
  return seeds;
}

std::optional<std::uint64_t> CarriedRows::row_of_greatest(std::size_t value) const {
  return value >= columns_.size() || columns_[value].flaw ? std::nullopt : columns_[value].greatest_row;
}

}  // namespace tidewright::job
