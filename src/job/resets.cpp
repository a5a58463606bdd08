#include "job/resets.hpp"

#include <fmt/format.h>

#include "dataset/dataset.hpp"
#include "job/surface_inputs.hpp"
#include "job/times.hpp"
#include "platform/real/objects/objects.hpp"

namespace tidewright::job {
namespace {

constexpr std::size_t slabs_at_once_max = 256;

// A snapshot of a variable without levels, x fastest. Values that are refused are NaN, since they fail only a
// job that needs them.
class Planes {
 public:
  Planes(const field::Description& field, std::uint32_t variable)
      : field_(field), dataset_({std::shared_ptr<void>(), &field}), variable_(variable) {}

  std::vector<float> read(std::uint32_t snapshot) {
    const field::Slabs slabs(field_, {0, snapshot, variable_});
    std::ptrdiff_t width = 0, rows = 0;
    for (std::uint32_t slab = 0; slab < slabs.count(); ++slab) {
      const field::Box box = slabs.box(slab);
      width = std::max<std::ptrdiff_t>(width, box.first[0] + box.size[0]);
      rows = std::max<std::ptrdiff_t>(rows, box.first[1] + box.size[1]);
    }
    std::vector<float> plane(width * rows, NAN);
    for (std::uint32_t next = 0; next < slabs.count();) {
      std::vector<field::SlabKey> keys;
      while (next < slabs.count() && keys.size() < slabs_at_once_max)
        keys.push_back({0, snapshot, variable_, next++});
      const Result<dataset::JudgedSlabs> judged = dataset_.read_each(*objects_, keys, pages_);
      if (!judged) throw Mistake{judged.error().message, judged.error().kind};
      for (const Result<field::SharedSlab>& each : *judged) {
        if (!each) continue;
        const field::Slab& slab = **each;
        for (std::ptrdiff_t y = 0; y < slab.box.size[1]; ++y)
          for (std::ptrdiff_t x = 0; x < slab.box.size[0]; ++x)
            plane[(slab.box.first[1] + y) * width + slab.box.first[0] + x] =
                slab.values.get()[slab.origin + y * slab.strides[1] + x * slab.strides[0]];
      }
    }
    return plane;
  }

 private:
  const field::Description& field_;
  const std::unique_ptr<platform::Objects> objects_ = platform::make_paced_objects();
  const dataset::Dataset dataset_;
  dataset::Pages pages_;
  std::uint32_t variable_;
};

}  // namespace

void check_running_totals(const Section& field, const Job& job) {
  const std::vector<double>& times = job.field.times;
  const auto [early, late] = std::minmax({job.timeline.start, job.timeline.time_at(job.timeline.steps)});
  for (const std::string& name : field.section("periods").keys()) {
    const Result<Reading> total = reading_of(job.field, "rain", name);
    if (!total || !total->has_periods || std::isinf(total->fall_max)) continue;
    const double lag = total->variable->lag.value_or(0);
    Planes planes(job.field, static_cast<std::uint32_t>(total->variable - job.field.variables.data()));
    std::vector<float> before;
    for (std::uint32_t k = 1; k < times.size(); ++k) {
      if (times[k] + lag <= early || times[k - 1] + lag >= late) continue;
      if (before.empty()) before = planes.read(k - 1);
      std::vector<float> now = planes.read(k);
      for (std::size_t n = 0; n < std::min(now.size(), before.size()); ++n)
        if (double{before[n]} - now[n] > total->fall_max)
          field.section("periods").refuse(
              name, fmt::format("it falls from {:g} to {:g} at {}, so it was reset, and is no running total; "
                                "correct the key, or supply the differences",
                                before[n], now[n], moment_text(times[k] + lag, job.field)));
      before = std::move(now);
    }
  }
}

}  // namespace tidewright::job
