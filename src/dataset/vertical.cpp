#include "dataset/vertical.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "dataset/cf/units.hpp"
#include "dataset/contents.hpp"
#include "dataset/dataset.hpp"
#include "dataset/parallel.hpp"

namespace tidewright::dataset {
namespace {

constexpr std::size_t threads = 16, files_at_once_max = 256;

Result<> describe_ground(const cf::Survey& ground, const cf::Survey& wind, field::Description& field) {
  field::Variable& variable = field.variables[*field.vertical.surface_pressure];
  if (field.vertical.pascals_per_unit == 0) {
    return wind.refuse(
        fmt::format("it is not on several levels of pressure, so \"{}\" cannot be its ground; leave out "
                    "[field] surface_pressure",
                    ground.name));
  }
  if (!variable.on_surface)
    return ground.refuse("it has levels; name another variable in [field] surface_pressure");
  variable.logarithmic = ground.holds_logarithms.value_or(ground.is_logarithm);
  if (variable.logarithmic) variable.units = std::string("Pa");
  const std::optional<double> factor = cf::conversion(variable.units, field.axes[2].units);
  if (!factor) {
    return ground.refuse(
        fmt::format("its units \"{}\" are not a pressure's; correct [field] surface_pressure, or give "
                    "them under [field.units]",
                    ground.units));
  }
  variable.to_grid_units = *factor;
  return {};
}

}  // namespace

Result<std::string> name_surface_pressure(platform::Objects& objects, const Request& request,
                                          std::span<const Paths> paths) {
  if (!request.surface_pressure.empty()) return request.surface_pressure;
  std::optional<cf::Survey> wind;
  std::vector<std::string> seen;
  std::string likely;
  for (std::size_t done = 0; done < paths.size();) {
    std::vector<Result<Contents>> some(std::min({done + 1, files_at_once_max, paths.size() - done}));
    in_parallel(some.size(), threads, [&](std::size_t i) {
      some[i] = look_into(objects, paths[done + i], {request.wind[0]}, request, paths.size());
    });
    done += some.size();
    for (const Result<Contents>& contents : some) {
      TW_TRY(contents);
      if (!wind && contents->variables[0]) wind = contents->variables[0]->survey;
      if (likely.empty()) likely = contents->surface_pressure;
      for (const std::string& name : contents->others)
        if (std::ranges::count(seen, name) == 0) seen.push_back(name);
    }
    if (!wind) continue;
    if (!wind->hybrid) return "";
    const std::string& named = wind->hybrid->surface_pressure;
    if (std::ranges::count(seen, named) > 0) return named;
    if (named.empty() && !likely.empty()) return likely;
  }
  if (!wind || !likely.empty()) return wind ? likely : "";
  return wind->refuse(fmt::format(
      "it is on hybrid levels, but no file has their surface pressure{}; add its files to [field] files, or "
      "name it "
      "in [field] surface_pressure",
      wind->hybrid->surface_pressure.empty() ? "" : fmt::format(" \"{}\"", wind->hybrid->surface_pressure)));
}

Result<> describe_vertical(std::span<const std::optional<cf::Survey>> surveys, field::Description& field) {
  field::Vertical& vertical = field.vertical;
  const cf::Survey& wind = *surveys[0];
  if (field.axes[2].points.size() > 1)
    vertical.pascals_per_unit = cf::conversion(field.axes[2].units, "Pa").value_or(0);
  if (wind.hybrid) {
    vertical.ap = wind.hybrid->ap;
    vertical.b = wind.hybrid->b;
    for (std::vector<double>* values : {&vertical.ap, &vertical.b})
      if (field.axes[2].reversed) std::ranges::reverse(*values);
  }
  if (vertical.surface_pressure) TW_TRY(describe_ground(*surveys[*vertical.surface_pressure], wind, field));
  if (!vertical.temperature) return {};
  const cf::Survey& temperature = *surveys[*vertical.temperature];
  if (vertical.pascals_per_unit == 0)
    return wind.refuse("it is not on several levels of pressure; leave out [field] temperature");
  if (cf::is_any_of(temperature.units, {"k", "kelvin", "degk", "deg_k", "degrees_k", "degree_k"})) return {};
  return temperature.refuse(
      fmt::format("its units are \"{}\", but [field] temperature must be in K; name another "
                  "variable, or correct them under [field.units]",
                  temperature.units));
}

Result<> check_ground(platform::Objects& objects, const Request& request, const field::Description& field,
                      std::uint32_t snapshot) {
  constexpr double least_pa = 10'000, most_pa = 200'000, least_mark = 1e9;
  constexpr std::uint64_t slabs_max = 8;
  const std::optional<std::uint32_t> ground = field.vertical.surface_pressure;
  if (!ground || std::abs(request.radius / Request().radius - 1) > 0.01) return {};
  const field::Variable& variable = field.variables[*ground];
  const Dataset dataset({std::shared_ptr<void>(), &field});
  const field::Slabs slabs(field, {0, snapshot, *ground});
  const std::uint64_t count = slabs.count(), sampled = std::min(count, slabs_max);
  Pages pages;
  std::optional<double> absurd;
  for (std::uint64_t i = 0; i < sampled; ++i) {
    const field::SlabKey key{0, snapshot, *ground,
                             static_cast<std::uint32_t>((2 * i + 1) * count / (2 * sampled))};
    const auto read = dataset.read(objects, std::span(&key, 1), pages);
    if (!read && read.error().kind == Error::Kind::unavailable) TW_TRY(read);
    if (!read) return {};  // a job may never come to a piece that is damaged
    const field::Slab& slab = *read->front();
    std::vector<float> values(slab.box.points());
    slab.cut(slab.box, reinterpret_cast<std::byte*>(values.data()));
    for (const double value : values) {
      if (!(value > 0 && value < least_mark)) continue;
      const double pascals = (variable.logarithmic ? std::exp(value) : value) * variable.to_grid_units *
                             field.vertical.pascals_per_unit;
      if (pascals >= least_pa && pascals <= most_pa) return {};
      absurd = pascals;
    }
  }
  if (!absurd) return {};
  return cf::refusal(
      slabs.file().path, variable.name,
      fmt::format(
          "it gives surface pressures such as {:.4g} Pa. If it is a pressure, correct its units under "
          "[field.units]. If it is a logarithm, it must be the natural one of Pa, and be called lnsp. For "
          "another planet, set [field] radius",
          *absurd));
}

}  // namespace tidewright::dataset
