#include "export/bands.hpp"

#include <fmt/format.h>

#include "base/threads.hpp"

namespace tidewright::exports {
namespace {

template <class T>
void put(Bytes& array, std::uint64_t place, T value) {
  std::memcpy(array.data() + place * sizeof value, &value, sizeof value);
}

// Copies one column out of a track's records, and pads the row. Says whether a record looks like padding.
template <class Word>
bool gather(const std::byte* from, std::size_t stride, std::size_t records, const Variable& variable,
            std::uint64_t obs, std::uint64_t row, Bytes& array) {
  const Word fill = load<Word>(variable.fill_value().data());
  std::size_t fills = 0;
  for (std::size_t i = 0; i < obs; ++i) {
    const Word word = i < records ? load<Word>(from + i * stride) : fill;
    put(array, row * obs + i, word);
    fills += word == fill;
  }
  return fills > obs - records;
}

class Filler {
 public:
  Filler(const job::Job& job, const Layout& layout, BandRange bands, bool partial, const BandSink& sink)
      : job_(job),
        layout_(layout),
        partial_(partial),
        sink_(sink),
        missing_(layout.range_of(bands.first, bands.end)) {
    for (const Variable& variable : layout.variables) {
      const std::uint64_t values = layout.band_rows * (variable.per_record ? layout.obs : 1);
      filling_.arrays.emplace_back(values * variable.value_bytes());
    }
    filling_.index = bands.first;
    full_ = filling_;
    tally_.has_nan.resize(layout.variables.size() - Layout::first_column);
  }

  Result<> add(const job::Track& track) {
    TW_TRY(check(track));
    add_row(track);
    ++missing_.first;
    least_ = track.trajectory + 1;
    if (filling_.rows < layout_.band_rows && missing_.size() > 0) return {};

    TW_TRY(wait_for_sink());
    std::swap(filling_, full_);
    filling_.index = full_.index + 1;
    filling_.rows = 0;
    writing_ = try_async([this] { return sink_(full_); });
    return {};
  }

  Result<Tally> finish() {
    TW_TRY(wait_for_sink());
    if (missing_.size() > 0) return failure(fmt::format("trajectory {} never arrived", missing_.first));
    return tally_;
  }

 private:
  Result<> wait_for_sink() { return writing_.valid() ? writing_.get() : Result<>(); }

  Result<> check(const job::Track& track) const {
    if (missing_.size() == 0 ||
        (layout_.is_of_selection ? track.trajectory < least_ : track.trajectory != missing_.first)) {
      return failure(fmt::format("trajectory {} arrived out of turn", track.trajectory));
    }
    if (track.steps.size() > layout_.obs ||
        track.values.size() != track.steps.size() * layout_.record_bytes) {
      return failure(fmt::format("the records of trajectory {} do not fit its job", track.trajectory));
    }
    if (track.ending == job::Ending::not_yet && !partial_) {
      return failure(fmt::format("trajectory {} is not complete", track.trajectory));
    }
    return {};
  }

  void add_row(const job::Track& track) {
    const std::uint64_t row = filling_.rows++, obs = layout_.obs;
    const std::size_t records = track.steps.size(), stride = layout_.record_bytes;
    std::vector<Bytes>& arrays = filling_.arrays;
    put(arrays[Layout::trajectory], row, static_cast<std::int64_t>(track.trajectory));
    put(arrays[Layout::member], row, static_cast<std::int32_t>(track.trajectory / job_.seeding.count));
    put(arrays[Layout::status], row, track.ending);
    tally_.prefixes += track.ending == job::Ending::not_yet ? 1 : 0;

    const auto no_time = load<double>(layout_.variables[Layout::time].fill_value().data());
    double* const times = reinterpret_cast<double*>(arrays[Layout::time].data()) + row * obs;
    for (std::size_t i = 0; i < obs; ++i)
      times[i] = i < records ? job_.timeline.time_at(track.steps[i]) : no_time;
    tally_.digest.add(track.trajectory, {times, records}, track.values);

    std::size_t offset = 0;
    for (std::size_t v = Layout::first_column; v < arrays.size(); ++v) {
      const Variable& variable = layout_.variables[v];
      const auto copy = variable.value_bytes() == 8 ? gather<std::uint64_t> : gather<std::uint32_t>;
      if (copy(track.values.data() + (records > 0 ? offset : 0), stride, records, variable, obs, row,
               arrays[v]))
        tally_.has_nan[v - Layout::first_column] = 1;
      offset += variable.value_bytes();
    }
  }

  const job::Job& job_;
  const Layout& layout_;
  const bool partial_;
  const BandSink& sink_;
  job::TrajectoryRange missing_;
  Trajectory least_ = 0;  // that may come next
  Tally tally_;
  Band filling_, full_;
  std::future<Result<>> writing_;  // of full_; last, so that it is waited for before the bands go
};

}  // namespace

Tally& Tally::operator+=(const Tally& other) {
  digest += other.digest;
  prefixes += other.prefixes;
  has_nan.resize(std::max(has_nan.size(), other.has_nan.size()));
  for (std::size_t column = 0; column < other.has_nan.size(); ++column)
    has_nan[column] |= other.has_nan[column];
  return *this;
}

Result<Tally> for_each_band(const job::Job& job, const Layout& layout, const job::TrackSource& source,
                            BandRange bands, bool partial, const BandSink& sink) {
  Filler filler(job, layout, bands, partial, sink);
  const job::TrackSink fill = [&](std::span<const job::Track> tracks) -> Result<> {
    for (const job::Track& track : tracks) TW_TRY(filler.add(track));
    return {};
  };
  TW_TRY(source(layout.range_of(bands.first, bands.end), fill));
  return filler.finish();
}

}  // namespace tidewright::exports
