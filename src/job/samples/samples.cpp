#include "job/samples/samples.hpp"

#include <protozero/varint.hpp>

#include "base/schema.hpp"
#include "field/maths.hpp"

namespace tidewright::job {
namespace {

namespace maths = field::maths;
using Row = Samples::Row;

constexpr double per_degree = 1e6, per_second = 1e3, per_metre = 100, per_kernel = 1e4;

// Whole numbers, each as its difference from the one before. Tracks, series and kernels are all smooth.
struct Numbers {
  std::string bytes;
  std::int64_t last = 0;
  std::size_t taken = 0;

  void put(double number) {
    const std::int64_t whole = std::llround(number);
    protozero::add_varint_to_buffer(&bytes, protozero::encode_zigzag64(whole - std::exchange(last, whole)));
  }
  bool is_empty() const { return taken == bytes.size(); }
  double take() {  // it throws at the end
    const char* at = bytes.data() + taken;
    const std::int64_t step =
        protozero::decode_zigzag64(protozero::decode_varint(&at, bytes.data() + bytes.size()));
    taken = at - bytes.data();
    static_cast<void>(__builtin_add_overflow(last, step, &last));
    return static_cast<double>(last);
  }
  void fields(auto& visit) { visit(1, bytes); }
};

struct Stored {
  Samples samples;  // without its rows and kernels
  Numbers lons, lats, times, heights, sites, dropped, kernels;
  struct Names {
    std::vector<std::string> all;
    void fields(auto& visit) { visit(1, all); }
  } names;

  void fields(auto& visit) {
    visit(1, samples.radius);
    visit(2, samples.depth);
    visit(3, samples.molar_mass);
    visit(4, samples.window);
    visit(5, samples.levels);
    visit(6, samples.are_levels_in_pascals);
    visit.compressed(7, names);
    visit.compressed(8, lons);
    visit.compressed(9, lats);
    visit.compressed(10, times);
    visit.compressed(11, heights);
    visit.compressed(12, sites);
    visit.compressed(13, dropped);
    visit.compressed(14, kernels);
    visit(15, samples.drops);
  }
};

}  // namespace

std::array<Step, 2> Samples::steps_of(const Row& row, const Timeline& timeline) const {
  // A tie goes to the later step, so a window that is a grid's time bin has that bin's steps.
  const double first = std::floor((row.time - timeline.start) / timeline.dt - window / 2.0 + 1 + 1e-6);
  const auto within_the_run = [&](double step) {
    return static_cast<Step>(std::clamp<double>(step, 1, timeline.steps));
  };
  return {within_the_run(first), within_the_run(first + window - 1)};
}

double Samples::kernel_at(std::size_t row, double pascals, double ground_pascals) const {
  if (levels.empty()) return 1;
  const double* const values = &kernels[kernels.size() == levels.size() ? 0 : row * levels.size()];
  const double level = are_levels_in_pascals ? pascals : pascals / ground_pascals;
  const std::size_t below = std::ranges::upper_bound(levels, level) - levels.begin();
  if (below == 0 || below == levels.size()) return values[below == 0 ? 0 : below - 1];
  const double part = (level - levels[below - 1]) / (levels[below] - levels[below - 1]);
  return values[below - 1] + part * (values[below] - values[below - 1]);
}

double Samples::chord(const field::Description& field) const {
  return 2 * maths::sin(radius / field.radius / 2);
}

Span Samples::reach_of(const Row& row, const field::Description& field) const {
  const double angle = radius / field.radius, degrees = angle / maths::degree;
  if (std::abs(row.lat) + degrees >= 90) return {180, degrees};
  return {maths::asin(std::min(maths::sin(angle) / maths::cos(row.lat * maths::degree), 1.0)) / maths::degree,
          degrees};
}

PackedSamples pack(const Samples& samples) {
  Stored stored{.samples = samples, .names = {samples.names}};
  for (const Row& row : samples.rows) {
    stored.lons.put(row.lon * per_degree);
    stored.lats.put(row.lat * per_degree);
    stored.times.put(row.time * per_second);
    stored.heights.put(row.is_column() ? -1 : row.height * per_metre);
    stored.sites.put(row.site);
    stored.dropped.put(row.is_dropped ? 1 : 0);
  }
  for (const double value : samples.kernels) stored.kernels.put(value * per_kernel);
  return {static_cast<std::uint32_t>(samples.rows.size()), schema::encode(stored)};
}

Result<Samples> unpack(const PackedSamples& packed) try {
  using schema::detail::demand;
  Result<Stored> stored = schema::decode<Stored>(packed.bytes);
  TW_TRY(stored);
  Samples& samples = stored->samples;
  samples.names = std::move(stored->names.all);
  while (samples.rows.size() < packed.count) {
    const double height = stored->heights.take(), site = stored->sites.take();
    demand(site == 0 || (site > 0 && site < static_cast<double>(samples.names.size())));
    const Row& row = samples.rows.emplace_back(
        Row{stored->lons.take() / per_degree, stored->lats.take() / per_degree,
            stored->times.take() / per_second, height < 0 ? NAN : height / per_metre,
            static_cast<std::uint32_t>(site), stored->dropped.take() != 0});
    demand(std::abs(row.lon) <= 720 && std::abs(row.lat) <= 90);
  }
  while (!stored->kernels.is_empty()) samples.kernels.push_back(stored->kernels.take() / per_kernel);
  const std::size_t levels = samples.levels.size();
  demand(samples.window > 0 && samples.radius > 0 &&
         (samples.kernels.size() == levels || samples.kernels.size() == levels * samples.rows.size()));
  return std::move(samples);
} catch (const std::exception&) {
  return failure("the job's samples are damaged");
}

}  // namespace tidewright::job
