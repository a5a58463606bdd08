#include "job/samples/finder.hpp"

#include <cstring>
#include <mutex>
#include <numeric>

#include "base/vectors.hpp"
#include "field/maths.hpp"

namespace tidewright::job {
namespace {

namespace maths = field::maths;
using field::LaneMask, field::Lanes;

constexpr double box_degrees_min = 0.02, box_degrees_max = 30;
constexpr int rows_at_once = 8;  // are read from a list, which may be shorter
constexpr float margin = 1e-4F;  // in degrees, for rounding

// Where a batch's lanes are, but for their columns, whose number depends on the band.
struct alignas(64) Boxes {
  Lanes<double> turns;  // of the globe, from 0 to 1
  Lanes<std::int32_t> bands, windows;
};

// Particles, each with a circle that may hold it. So many fail that they are tried without branches.
struct alignas(64) Pairs {
  Lanes<double> lon{}, north{};               // of the particle; the second from the centre
  Lanes<double> own_lon{}, sine{}, cosine{};  // of the circle
  Lanes<float> across{}, up{};
  Lanes<int> lanes;
  Lanes<std::uint32_t> rows;
};

#define TW_VECTOR_LOOPS "job/samples/finder_loops.hpp"
#include "base/vectors/for_each_set.hpp"

}  // namespace

Result<std::shared_ptr<const SampleFinder>> SampleFinder::of(const Job& job, const PackedSamples& packed) {
  using Key = std::tuple<double, double, Step, double, Bytes>;
  struct Shared {
    Key key;
    SampleFinder finder;
  };
  static std::mutex mutex;
  static std::vector<std::weak_ptr<const Shared>> known;
  Key key(job.timeline.start, job.timeline.dt, job.timeline.steps, job.field.radius, packed.bytes);
  const std::lock_guard lock(mutex);
  std::erase_if(known, [](const auto& each) { return each.expired(); });
  for (const auto& each : known)
    if (const auto shared = each.lock(); shared && shared->key == key)
      return std::shared_ptr<const SampleFinder>(shared, &shared->finder);
  Result<Samples> samples = unpack(packed);
  TW_TRY(samples);
  const auto shared = std::make_shared<const Shared>(Shared{std::move(key), {job, std::move(*samples)}});
  known.push_back(shared);
  return std::shared_ptr<const SampleFinder>(shared, &shared->finder);
}

void SampleFinder::for_each_box(const Circle& circle, const auto& take) const {
  const Step window = samples_.window;
  for (std::uint32_t band = band_of(circle.lat - circle.up); band <= band_of(circle.lat + circle.up);
       ++band) {
    const auto columns = static_cast<std::uint32_t>(columns_[band]);
    const auto column_at = [&](double lon) { return static_cast<std::uint32_t>((lon / 360 + 3) * columns); };
    const std::uint32_t first = column_at(circle.lon - circle.across);
    for (std::uint32_t column = first;
         column <= std::min(column_at(circle.lon + circle.across), first + columns - 1); ++column)
      for (std::uint32_t nth = (circle.steps[0] - 1) / window; nth <= (circle.steps[1] - 1) / window; ++nth)
        take(Box{column % columns, band, nth});
  }
}

SampleFinder::SampleFinder(const Job& job, Samples samples)
    : samples_(std::move(samples)),
      chord_squared_(samples_.chord(job.field) * samples_.chord(job.field)),
      bands_per_degree_(1 / std::clamp(2 * samples_.radius / job.field.radius / maths::degree,
                                       box_degrees_min, box_degrees_max)) {
  for (std::uint32_t band = 0; band <= band_of(90); ++band) {
    const double lat = (band + 0.5) / bands_per_degree_ - 90;
    columns_.push_back(std::max(std::floor(360 * bands_per_degree_ * maths::cos(lat * maths::degree)), 1.0));
  }
  for (const Samples::Row& row : samples_.rows) {
    top_ = row.is_column() ? INFINITY : std::max(top_, samples_.layer_of(row)[1]);
    const auto [across, up] = samples_.reach_of(row, job.field);
    circles_.push_back({samples_.steps_of(row, job.timeline), static_cast<float>(across) + margin,
                        static_cast<float>(up) + margin, row.lon, row.lat,
                        maths::sin(row.lat * maths::degree), maths::cos(row.lat * maths::degree)});
  }
  const auto for_each_listing = [&](const auto& take) {
    for (std::uint32_t row = 0; row < circles_.size(); ++row)
      if (!samples_.rows[row].is_dropped) for_each_box(circles_[row], [&](Box box) { take(row, mark_of(box)); });
  };
  words_.resize(std::bit_ceil(4 * circles_.size() + 4096));
  for_each_listing([&](std::uint32_t, std::uint64_t mark) { words_[mark / 32].columns |= 1U << mark % 32; });
  std::uint32_t marked = 0;
  for (Word& word : words_) word.marked_before = std::exchange(marked, marked + std::popcount(word.columns));
  firsts_.resize(marked + 1);
  for_each_listing([&](std::uint32_t, std::uint64_t mark) { ++firsts_[rank_of(mark)]; });
  std::partial_sum(firsts_.begin(), firsts_.end(), firsts_.begin());
  listed_.resize(firsts_.back() + rows_at_once);
  for_each_listing([&](std::uint32_t row, std::uint64_t mark) { listed_[--firsts_[rank_of(mark)]] = row; });
}

LaneMask SampleFinder::near(InstructionSet set, LaneMask lanes, const Particles& particles, Marks& marks) const {
  Boxes boxes;
  TW_IN_VECTORS(set, find_boxes(particles, std::bit_width(lanes), bands_per_degree_, samples_.window, boxes));
  LaneMask found = 0;
  for (; lanes != 0; lanes &= lanes - 1) {
    const int lane = std::countr_zero(lanes);
    const std::uint32_t band = boxes.bands[lane], window = boxes.windows[lane],
                        column = static_cast<std::int32_t>(boxes.turns[lane] * columns_[band]);
    const std::uint64_t mark = mark_of({column, band, window});
    found |= lanes & -lanes & -LaneMask{words_[mark / 32].columns >> mark % 32 & 1};
    marks[lane] = mark;
  }
  return found;
}

// Each pass takes many lanes or pairs with few branches, so that their loads from cold tables overlap.
void SampleFinder::find(InstructionSet set, LaneMask lanes, const Particles& particles, const Marks& marks,
                        std::vector<Hit>& hits) const {
  Lanes<std::array<std::uint32_t, 2>> lists;
  for (LaneMask rest = lanes; rest != 0; rest &= rest - 1) {
    const int lane = std::countr_zero(rest);
    const std::uint32_t rank = rank_of(marks[lane]);
    lists[lane] = {firsts_[rank], firsts_[rank + 1]};
    __builtin_prefetch(&listed_[firsts_[rank]]);
  }
  Pairs pairs;
  Hit last{-1, 0};
  const auto try_pairs = [&](int count) {
    LaneMask due = 0;
    for (int n = 0; n < count; ++n) {
      const Hit pair{pairs.lanes[n], pairs.rows[n]};
      const Circle& circle = circles_[pair.row];
      const Step step = particles.steps[pair.lane];
      pairs.lon[n] = particles.lons[pair.lane], pairs.own_lon[n] = circle.lon;
      pairs.north[n] = particles.lats[pair.lane] - circle.lat;
      pairs.sine[n] = circle.sine, pairs.cosine[n] = circle.cosine;
      pairs.across[n] = circle.across, pairs.up[n] = circle.up;
      // A row comes twice if two of its boxes have one hash.
      const bool is_new = (pair.row != last.row) | (pair.lane != last.lane);
      due |= static_cast<LaneMask>(is_new & (step >= circle.steps[0]) & (step <= circle.steps[1])) << n;
      last = pair;
    }
    for (due &= TW_IN_VECTORS(set, in_their_circles(pairs, count, chord_squared_)); due != 0; due &= due - 1)
      hits.push_back({pairs.lanes[std::countr_zero(due)], pairs.rows[std::countr_zero(due)]});
  };
  int count = 0;
  for (; lanes != 0; lanes &= lanes - 1) {
    const int lane = std::countr_zero(lanes);
    for (auto [first, end] = lists[lane]; first < end; first += rows_at_once) {
      if (count + rows_at_once > field::lanes_max) try_pairs(std::exchange(count, 0));
      using Four = std::int32_t __attribute__((vector_size(16)));
      const Four copies[rows_at_once / 4] = {lane + Four{}, lane + Four{}};
      std::memcpy(&pairs.lanes[count], copies, sizeof copies);
      std::memcpy(&pairs.rows[count], &listed_[first], rows_at_once * sizeof(std::uint32_t));
      count += static_cast<int>(std::min<std::uint32_t>(end - first, rows_at_once));
    }
  }
  try_pairs(count);
}

}  // namespace tidewright::job
