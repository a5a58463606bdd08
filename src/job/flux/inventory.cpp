#include "job/flux/inventory.hpp"

#include <cmath>
#include <numeric>
#include <tidewright/detail/random.hpp>

#include "field/maths.hpp"
#include "job/release_times.hpp"

namespace tidewright::job::flux {
namespace {

namespace maths = field::maths;

// Sign 0 is what a cell emits, and 1 what it takes up.
double part_of(double kg, int sign) { return std::max(sign == 0 ? kg : -kg, 0.0); }

// Four sums of each sign run side by side, in an order that no processor changes.
std::array<double, 2> sums_of(std::span<const double> kg) {
  double sums[2][4] = {};
  const auto add = [&](double value, std::size_t lane) {
    const double size = std::abs(value);
    sums[0][lane] += size + value;
    sums[1][lane] += size - value;
  };
  std::size_t i = 0;
  for (; i + 4 <= kg.size(); i += 4)
    for (std::size_t lane = 0; lane < 4; ++lane) add(kg[i + lane], lane);
  for (; i < kg.size(); ++i) add(kg[i], 0);
  return {std::accumulate(sums[0], sums[0] + 4, 0.0) / 2, std::accumulate(sums[1], sums[1] + 4, 0.0) / 2};
}

// Evenly by area.
double latitude_in(Span degrees, double fraction) {
  const double sine =
      std::lerp(maths::sin(degrees[0] * maths::degree), maths::sin(degrees[1] * maths::degree), fraction);
  return std::clamp(maths::atan2(sine, std::sqrt((1 - sine) * (1 + sine))) / maths::degree, degrees[0],
                    degrees[1]);
}

}  // namespace

// The particles of one sign that stand for one period. The record's mass, cell by cell and row by row, is cut
// into as many equal strata, and one is drawn from each.
struct Inventory::Batch {
  int sign;
  std::span<Emissions::Particle> particles;  // in order of time
  std::uint64_t seed;
  double total;
  // A stride near the golden section spreads neighbouring strata evenly over the period.
  std::uint64_t stride = static_cast<std::uint64_t>(0.6180339887 * static_cast<double>(particles.size()));
  std::uint64_t shift = Random(seed, 0, 1).bits() % particles.size();

  Emissions::Particle& particle(std::uint64_t stratum) const {
    return particles[(stratum * stride + shift) % particles.size()];
  }

  // Calls take(stratum, mass, random) for each that is drawn from [from, to) of the record's mass, in order.
  void for_each_within(double from, double to, const auto& take) const {
    const auto count = static_cast<double>(particles.size());
    if (!(from < to)) return;
    for (auto stratum = static_cast<std::uint64_t>(std::max(from / total * count - 1e-6, 0.0));
         stratum < particles.size() && static_cast<double>(stratum) <= to / total * count + 1e-6; ++stratum) {
      Random random(seed, stratum, 0);
      const double mass =
          std::min((static_cast<double>(stratum) + random.uniform()) / count, 1 - 0x1p-52) * total;
      if (mass >= from && mass < to) take(stratum, mass, random);
    }
  }
};

Inventory::Inventory(const Section& keys, const std::filesystem::path& folder,
                     const field::Description& field, const Release& release)
    : map_(keys, folder, field, release) {
  const std::size_t width = map_.rows().cells.size() + 1;
  sums_.resize(map_.records() * width);
  map_.read_and_check([&](std::size_t record, std::size_t row,
                          std::span<const double> kg) { sums_[record * width + row + 1] = sums_of(kg); },
                      [](std::size_t) { return true; });
  for (const int sign : {0, 1}) {
    for (std::size_t at = 0; at < sums_.size(); ++at)
      if (at % width > 0) sums_[at][sign] += sums_[at - 1][sign];
    for (const Period& period : map_.periods()) masses_[sign] += period.share * total(sign, period.record);
  }
  if (!(masses_[0] + masses_[1] < 1e200))
    keys.refuse("units", "the flux adds up to over 1e200 kg; correct its units or its values");
  if (masses_[0] + masses_[1] < 1e-200)
    keys.refuse("variable",
                "it is 0 throughout the release's region and period; remove the release, or name another");
}

void Inventory::time(int sign, std::span<Emissions::Particle> particles, const Timeline& timeline,
                     std::uint64_t seed, std::vector<std::vector<Batch>>& by_record) const {
  const auto in_steps = [&](double time) { return (time - timeline.start) / timeline.dt; };
  const std::vector<Period>& periods = map_.periods();
  const double middle = in_steps((periods.front().time[0] + periods.back().time[1]) / 2);
  // Masses are counted in particles here, so the nth stands for [n, n + 1).
  double kg = 0, to = 0, mean_step = 0;
  for (std::uint64_t number = 0; const Period& period : periods) {
    kg += period.share * total(sign, period.record);
    const double from = std::exchange(to, kg / masses_[sign] * static_cast<double>(particles.size()));
    for (double at = from; at < to;) {
      const double nth = std::floor(at), until = std::min(nth + 1, to);
      mean_step += (until - at) * std::lerp(in_steps(period.time[0]), in_steps(period.time[1]),
                                            ((at + until) / 2 - from) / (to - from));
      if (until == nth + 1)
        particles[static_cast<std::size_t>(nth)].step =
            nearest_step(timeline, std::exchange(mean_step, 0), middle);
      at = until;
    }
    // A slice that spans periods has its place from the one that holds its middle.
    const auto first = static_cast<std::size_t>(std::round(from)),
               end = static_cast<std::size_t>(std::round(to));
    const std::uint64_t own_seed = Random(seed, number++, sign).bits();
    if (first == end) continue;
    Batch batch{sign, particles.subspan(first, end - first), own_seed, total(sign, period.record)};
    while (std::gcd(batch.stride, batch.particles.size()) != 1) ++batch.stride;
    by_record[period.record].push_back(batch);
  }
}

Emissions Inventory::draw(std::uint64_t count, const Timeline& timeline, std::uint64_t seed) const {
  Emissions emissions{.particles = std::vector<Emissions::Particle>(count), .masses = masses_};
  const auto by_mass = static_cast<std::uint64_t>(
      std::round(masses_[0] / (masses_[0] + masses_[1]) * static_cast<double>(count)));
  emissions.positive =
      std::clamp<std::uint64_t>(by_mass, masses_[0] > 0 ? 1 : 0, count - (masses_[1] > 0 ? 1 : 0));
  std::vector<std::vector<Batch>> batches(map_.records());
  const std::span all(emissions.particles);
  if (masses_[0] > 0) time(0, all.first(emissions.positive), timeline, seed, batches);
  if (masses_[1] > 0) time(1, all.subspan(emissions.positive), timeline, seed, batches);

  const auto for_each_in_row = [&](const Batch& batch, std::size_t record, std::size_t row,
                                   const auto& take) {
    batch.for_each_within(before(batch.sign, record, row), before(batch.sign, record, row + 1), take);
  };
  const auto wants = [&](std::size_t record, std::size_t row) {
    bool has_any = false;
    for (const Batch& batch : batches[record])
      for_each_in_row(batch, record, row, [&](auto&&...) { has_any = true; });
    return has_any;
  };
  const auto place = [&](std::size_t record, std::size_t row, std::span<const double> kg) {
    for (const Batch& batch : batches[record]) {
      std::size_t next = 0, column = 0;  // the latter is the last one with any of this sign
      double passed = 0;
      for_each_in_row(batch, record, row, [&](std::uint64_t stratum, double mass, Random& random) {
        for (const double within = mass - before(batch.sign, record, row);
             next < kg.size() && passed <= within; ++next)
          if (const double part = part_of(kg[next], batch.sign); part > 0) passed += part, column = next;
        const Span across = map_.columns().cells[column].degrees;
        Emissions::Particle& particle = batch.particle(stratum);
        particle.x = std::lerp(across[0], across[1], random.uniform());
        particle.y = latitude_in(map_.rows().cells[row].degrees, random.uniform());
      });
    }
  };
  map_.read(place, wants);
  return emissions;
}

}  // namespace tidewright::job::flux
