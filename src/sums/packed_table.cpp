#include "sums/packed_table.hpp"

#include <utility>

namespace tidewright::sums {
namespace {

constexpr std::size_t block_cells = 8192;

}  // namespace

// It frees the run as it goes.
class PackedTable::Reader {
 public:
  explicit Reader(Run run) : run_(std::move(run)) {}

  // Null at the end.
  const Entry* peek() {
    if (next_ == block_.size() && !run_.blocks.empty()) {
      block_ = decode(run_.blocks.front()).value();
      run_.blocks.pop_front();
      next_ = 0;
    }
    return next_ < block_.size() ? &block_[next_] : nullptr;
  }
  Entry take() { return block_[next_++]; }

 private:
  Run run_;
  Entries block_;
  std::size_t next_ = 0;
};

class PackedTable::Writer {
 public:
  void add(const Entry& entry) {
    block_.add(entry);
    if (++run_.cells % block_cells == 0)
      run_.blocks.push_back(std::exchange(block_, {}).finish(/*hastily=*/true));
  }
  Run finish() && {
    if (!block_.empty()) run_.blocks.push_back(std::move(block_).finish(/*hastily=*/true));
    return std::move(run_);
  }

 private:
  Run run_;
  Encoder block_;
};

void PackedTable::pack() {
  Writer writer;
  for (const Entry& entry : std::exchange(loose_, {}).take_sorted()) writer.add(entry);
  runs_.push_back(std::move(writer).finish());
  while (runs_.size() > 1 && 2 * runs_.back().cells >= runs_[runs_.size() - 2].cells) merge_last_two();
}

void PackedTable::merge_last_two() {
  Reader one(std::move(runs_.back()));
  runs_.pop_back();
  Reader other(std::move(runs_.back()));
  Writer writer;
  while (one.peek() != nullptr || other.peek() != nullptr) {
    const bool is_first = other.peek() == nullptr || (one.peek() && one.peek()->cell <= other.peek()->cell);
    Entry entry = is_first ? one.take() : other.take();
    if (other.peek() && other.peek()->cell == entry.cell) entry.sum += other.take().sum;
    writer.add(entry);
  }
  runs_.back() = std::move(writer).finish();
}

std::size_t PackedTable::cells() const {
  return std::max(loose_.size(), runs_.empty() ? 0 : runs_.front().cells);
}

void PackedTable::drain(const std::function<void(const Entry&)>& take) {
  if (runs_.empty()) {
    for (const Entry& entry : std::exchange(loose_, {}).take_sorted()) take(entry);
    return;
  }
  pack();
  while (runs_.size() > 1) merge_last_two();
  for (Reader all(std::move(std::exchange(runs_, {}).front())); all.peek() != nullptr;) take(all.take());
}

}  // namespace tidewright::sums
