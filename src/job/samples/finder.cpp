#include "job/samples/finder.hpp"

#include <mutex>
#include <numeric>

#include "field/maths.hpp"

namespace tidewright::job {
namespace {

namespace maths = field::maths;

constexpr double box_degrees_min = 0.02, box_degrees_max = 30;
constexpr float margin = 1e-4F;  // in degrees, for rounding

// Of half an angle of up to 180 degrees, to 1e-9. It is several times as fast as the library.
double half_sine(double degrees) {
  const double x = degrees * (maths::degree / 2), s = x * x;
  return x * (1 + s * (-1.0 / 6 +
                       s * (1.0 / 120 +
                            s * (-1.0 / 5040 + s * (1.0 / 362'880 +
                                                    s * (-1.0 / 39'916'800 + s * (1.0 / 6'227'020'800)))))));
}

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
      if (!samples_.rows[row].is_dropped) for_each_box(circles_[row], [&](Box box) { take(row, box); });
  };
  words_.resize(std::bit_ceil(4 * circles_.size() + 4096));
  for_each_listing([&](std::uint32_t, Box box) { words_[word_of(box)].columns |= 1U << box.column % 32; });
  std::uint32_t marked = 0;
  for (Word& word : words_) word.marked_before = std::exchange(marked, marked + std::popcount(word.columns));
  firsts_.resize(marked + 1);
  for_each_listing([&](std::uint32_t, Box box) { ++firsts_[rank_of(box)]; });
  std::partial_sum(firsts_.begin(), firsts_.end(), firsts_.begin());
  listed_.resize(firsts_.back());
  for_each_listing([&](std::uint32_t row, Box box) { listed_[--firsts_[rank_of(box)]] = row; });
}

void SampleFinder::find(double lon, double lat, Step step, std::vector<std::uint32_t>& rows) const {
  const std::uint32_t rank = rank_of(box_of(lon, lat, step));
  for (std::uint32_t nth = firsts_[rank]; nth < firsts_[rank + 1]; ++nth) {
    const std::uint32_t row = listed_[nth];
    const Circle& circle = circles_[row];
    const double north = lat - circle.lat, further = std::clamp(lon, -1000.0, 1000.0) - circle.lon;
    const double east = further - 360.0 * (static_cast<std::int32_t>(further * (1.0 / 360) + 8.5) - 8);
    if ((step < circle.steps[0]) | (step > circle.steps[1]) | (std::abs(north) > circle.up) |
        (std::abs(east) > circle.across))
      continue;
    if (nth > firsts_[rank] && listed_[nth - 1] == row) continue;  // two of its boxes have one hash
    // The haversine formula.
    const double up = half_sine(north), across = half_sine(east);
    const double cosine = circle.cosine * (1 - 2 * up * up) - circle.sine * 2 * up * std::sqrt(1 - up * up);
    if (4 * (up * up + circle.cosine * cosine * across * across) <= chord_squared_) rows.push_back(row);
  }
}

}  // namespace tidewright::job
