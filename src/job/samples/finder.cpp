#include "job/samples/finder.hpp"

#include <mutex>
#include <numeric>

#include "base/vectors.hpp"
#include "field/maths.hpp"

namespace tidewright::job {
namespace {

namespace maths = field::maths;
using field::LaneMask, field::Lanes;

constexpr double box_degrees_min = 0.02, box_degrees_max = 30;
constexpr float margin = 1e-4F;  // in degrees, for rounding

// Where a batch's lanes are, but for their columns, whose number depends on the band.
struct alignas(64) Boxes {
  Lanes<double> turns;  // of the globe, from 0 to 1
  Lanes<std::int32_t> bands, windows;
};

// Particles, each with a circle that may hold it. So many fail that they are tried without branches.
struct alignas(64) Pairs {
  Lanes<double> east{}, north{}, sine{}, cosine{};  // the first two from the centre
  Lanes<float> across{}, up{};
  Lanes<SampleFinder::Hit> hits;
  int count = 0;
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
      if (!samples_.rows[row].is_dropped)
        for_each_box(circles_[row], [&](Box box) { take(row, mark_of(box)); });
  };
  words_.resize(std::bit_ceil(4 * circles_.size() + 4096));
  for_each_listing([&](std::uint32_t, std::uint64_t mark) { words_[mark / 32].columns |= 1U << mark % 32; });
  std::uint32_t marked = 0;
  for (Word& word : words_) word.marked_before = std::exchange(marked, marked + std::popcount(word.columns));
  firsts_.resize(marked + 1);
  for_each_listing([&](std::uint32_t, std::uint64_t mark) { ++firsts_[rank_of(mark)]; });
  std::partial_sum(firsts_.begin(), firsts_.end(), firsts_.begin());
  listed_.resize(firsts_.back());
  for_each_listing([&](std::uint32_t row, std::uint64_t mark) { listed_[--firsts_[rank_of(mark)]] = row; });
}

LaneMask SampleFinder::near(InstructionSet set, LaneMask lanes, const Particles& particles,
                            Marks& marks) const {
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

void SampleFinder::find(InstructionSet set, LaneMask lanes, const Particles& particles, const Marks& marks,
                        std::vector<Hit>& hits) const {
  Pairs pairs;
  const auto try_pairs = [&] {
    for (LaneMask rest = TW_IN_VECTORS(set, in_their_circles(pairs, chord_squared_)); rest != 0;
         rest &= rest - 1)
      hits.push_back(pairs.hits[std::countr_zero(rest)]);
    pairs.count = 0;
  };
  for (; lanes != 0; lanes &= lanes - 1) {
    const int lane = std::countr_zero(lanes);
    const std::uint32_t rank = rank_of(marks[lane]), end = firsts_[rank + 1];
    const double lon = std::clamp(particles.lons[lane], -1000.0, 1000.0), lat = particles.lats[lane];
    const Step step = particles.steps[lane];
    for (std::uint32_t nth = firsts_[rank], last = ~0U; nth < end; last = listed_[nth++]) {
      const std::uint32_t row = listed_[nth];
      const Circle& circle = circles_[row];
      const int n = pairs.count;
      pairs.hits[n] = {lane, row};
      pairs.east[n] = lon - circle.lon, pairs.north[n] = lat - circle.lat;
      pairs.sine[n] = circle.sine, pairs.cosine[n] = circle.cosine;
      pairs.across[n] = circle.across, pairs.up[n] = circle.up;
      // A row comes twice if two of its boxes have one hash.
      pairs.count += (step >= circle.steps[0]) & (step <= circle.steps[1]) & (row != last);
      if (pairs.count == field::lanes_max) try_pairs();
    }
  }
  try_pairs();
}

}  // namespace tidewright::job
