#include "dataset/second_store.hpp"

#include "dataset/cf/ground.hpp"
#include "dataset/cf/units.hpp"
#include "dataset/formats.hpp"

namespace tidewright::dataset {
namespace {

bool has_ground(const Container& container, const Request& request) {
  return request.surface_pressure.empty() ? !cf::find_surface_pressures(container).empty()
                                          : container.find(request.surface_pressure) != nullptr;
}

bool is_in_pressures(const Container& container, const Dimension& dimension) {
  const Array* coordinate = container.find(dimension.name);
  if (coordinate == nullptr || coordinate->has("formula_terms")) return false;
  return cf::conversion(cf::units_in_file(*coordinate), "Pa").has_value();
}

}  // namespace

std::optional<Dimension> find_levels_without_ground(platform::Objects& objects, const Request& request,
                                                    std::span<const Paths> paths) {
  if (request.half_levels.b.empty() || paths.size() < 2 || request.format == field::Format::grib)
    return std::nullopt;
  // Whatever is wrong with a file is told when all are looked into.
  for (const std::string& path : {paths.front().front(), paths.back().front()}) {
    Buffered buffered(objects);
    const OpenContainer container =
        find_file(buffered, request.format, path).and_then([&](const field::File& file) {
          return open_container(buffered, request.format, file,
                                {{request.wind[0], request.surface_pressure}, true});
        });
    const Array* wind = container ? (*container)->find(request.wind[0]) : nullptr;
    if (wind == nullptr || has_ground(**container, request)) continue;
    Pages pages;
    cf::Variable variable({buffered, pages}, **container, *wind, path, request);
    if (!variable.find_roles()) continue;
    if (const Dimension* levels = variable.dimension(cf::z); levels && !is_in_pressures(**container, *levels))
      return *levels;
  }
  return std::nullopt;
}

const Dimension* levels_to_pass_over(const Container& container, const Request& request) {
  const Array* wind = request.model_levels ? container.find(request.wind[0]) : nullptr;
  if (wind == nullptr || !has_ground(container, request)) return nullptr;
  for (const Dimension& along : wind->dimensions)
    if (along != *request.model_levels && is_in_pressures(container, along)) return &along;
  return nullptr;
}

}  // namespace tidewright::dataset
