#include "dataset/mesh/agreement.hpp"

#include <fmt/format.h>

#include "dataset/formats.hpp"
#include "dataset/parallel.hpp"
#include "field/grids/quad.hpp"

namespace tidewright::dataset {
namespace {

// From the centre of a cell on the sphere to a point, in cells along x and y.
field::Pair cells_to(const field::MeshPoint& point, const Sheet& corners, std::size_t i, std::size_t j) {
  using field::dot;
  field::Vec x{}, y{}, apart = in_space(point);
  for (int k = 0; k < 4; ++k) {
    const field::Vec corner = in_space(corners.at(i + k % 2, j + k / 2));
    for (int a = 0; a < 3; ++a) {
      x[a] += corner[a] * (k % 2 == 0 ? -0.5 : 0.5);
      y[a] += corner[a] * (k / 2 == 0 ? -0.5 : 0.5);
      apart[a] -= corner[a] / 4;
    }
  }
  if (dot(apart, apart) > 4 * (dot(x, x) + dot(y, y))) return {INFINITY, INFINITY};  // as on the far side
  const double square = dot(x, x) * dot(y, y) - dot(x, y) * dot(x, y);
  return {(dot(apart, x) * dot(y, y) - dot(apart, y) * dot(x, y)) / square,
          (dot(apart, y) * dot(x, x) - dot(apart, x) * dot(x, y)) / square};
}

// What one file has of an array: a few of its values, or for a mask, a hash of them all.
struct Print {
  std::string path;
  std::uint64_t count = 0;
  std::vector<double> samples;
  std::size_t mask_hash = 0;

  // Land that the model left out has no coordinates, or zeros, and not always in the same places.
  bool agrees_with(const Print& other) const {
    int balance = 0;
    for (std::size_t n = 0; n < std::min(samples.size(), other.samples.size()); ++n) {
      const double a = samples[n], b = other.samples[n], slack = 4e-5 + 2.5e-7 * std::abs(a);
      if (std::abs(a * b) > 0 && std::abs(a) < 1e12 && std::abs(b) < 1e12)
        balance += std::abs(a - b) <= slack || std::abs(std::abs(a - b) - 360) <= slack ? 1 : -1;
    }
    return count == other.count && mask_hash == other.mask_hash && balance >= 0;
  }
};
using Prints = std::map<std::string, Print>;

Result<Prints> prints_of(platform::Objects& objects, const Request& request, const cf::Survey& wind,
                         const field::File& file, const std::set<std::string>& names) {
  Buffered buffered(objects);
  Purpose purpose{{wind.name}, true};
  if (request.format == field::Format::zarr) purpose = {{names.begin(), names.end()}};
  const OpenContainer container = open_container(buffered, request.format, file, purpose);
  TW_TRY(container);
  Prints prints;
  Pages pages;
  for (const std::string& name : names) {
    const Array* array = (*container)->find(name);
    if (array == nullptr || !array->refusal.empty() || array->type == Type::other) continue;
    Shape shape = array->shape();
    if (shape.size() == 3 && name != roms_mask)  // points may be repeated for each time
      shape[mesh_array({}, request.format, *array, wind).repeated_along.value_or(0)] = 1;
    Print& print = prints[name] = {file.object.path, values_in(shape)};
    if (name != roms_mask) {
      const cf::Variable variable({buffered, pages}, **container, *array, file.object.path, request);
      TW_TRY(variable.add_samples(*array, print.samples));
      continue;
    }
    Sheet mask;
    TW_TRY(add_array(mask, objects, **container, mesh_array(file, request.format, *array, wind)));
    std::vector<bool> is_wet;
    for (const field::MeshPoint& point : mask.points) is_wet.push_back(point.x > 0.5);
    print.mask_hash = std::hash<std::vector<bool>>()(is_wet);
  }
  return prints;
}

}  // namespace

Result<> check_labels(platform::Objects& objects, const Request& request, const cf::Survey& variable,
                      const Sheet& corners, std::optional<std::array<std::int32_t, 2>> of_centres) {
  const std::optional<cf::Curved>& curved = variable.curved;
  if (!curved || !curved->rival.empty() || !corners.units.empty()) return {};
  const bool has_own = !curved->longitudes.empty();
  if (!has_own && !of_centres) return {};
  SheetFiles files(objects, request, variable);
  TW_TRY(files.open(false));
  // Without points of its own, it was cut with the centres in its file.
  const bool is_of_roms = variable.dimension_names[0] == "xi_u" || variable.dimension_names[1] == "eta_v";
  const std::string x = has_own      ? curved->longitudes
                        : is_of_roms ? "lon_rho"
                                     : "XC",
                    y = has_own      ? curved->latitudes
                        : is_of_roms ? "lat_rho"
                                     : "YC";
  if (const auto centres = files.variable(x);
      !has_own && (!centres || !files.has(y) || (!is_of_roms && centres->units_of(centres->array()).empty())))
    return {};
  Result<Sheet> own = files.read(x, y);
  TW_TRY(own);
  if (!own->units.empty()) return {};
  forget_placeholders(*own);
  const std::array shifts = of_centres.value_or(std::array{0, 0});
  std::int64_t balance = 0;
  for (std::size_t j = 0; j + 1 < corners.rows && j + shifts[1] < own->rows; j += corners.rows / 32 + 1)
    for (std::size_t i = 0; i + 1 < corners.columns && i + shifts[0] < own->columns;
         i += corners.columns / 32 + 1) {
      // Merged files label all variables alike: by the centre, a face or the corner that has the same index.
      const field::Pair cells = cells_to(own->at(i + shifts[0], j + shifts[1]), corners, i, j);
      const auto is_near = [&](int a) {
        return of_centres ? std::abs(cells[a] - (shifts[a] > 0 ? 0.25 : -0.25)) < 0.5
                          : std::abs(cells[a] + 0.5) < 0.75;
      };
      if (!std::isnan(cells[0]) && !std::isnan(cells[1])) balance += is_near(0) && is_near(1) ? 1 : -1;
    }
  if (balance >= 0) return {};
  return variable.refuse(fmt::format(
      R"(its "{}" is not {} {}; cut all files to the same columns and rows, or correct [field] mesh or staggering)",
      x, of_centres ? "on the faces or at the centres between" : "at the points of", corners.origin));
}

Result<> check_other_files(platform::Objects& objects, const Request& request, const cf::Survey& wind,
                           const SheetFiles& mesh, const field::Files& files) {
  constexpr std::size_t files_at_once = 512, threads = 16;
  if (files.files.size() < 2 || !wind.curved || request.format == field::Format::grib) return {};
  std::set<std::string> names = mesh.names_read_from_wind();
  if (wind.curved->longitudes.empty() && wind.dimension_names[0] == "xi_u")
    names.insert({"lon_rho", "lat_rho"});
  for (const std::string& compared_already : {wind.curved->longitudes, wind.curved->latitudes})
    names.erase(compared_already);
  Prints firsts;
  for (std::size_t begin = 0; begin < files.files.size() && !names.empty(); begin += files_at_once) {
    std::vector<Result<Prints>> found(std::min(files_at_once, files.files.size() - begin));
    in_parallel(found.size(), threads, [&](std::size_t n) {
      found[n] = prints_of(objects, request, wind, files.files[begin + n], names);
    });
    for (const Result<Prints>& prints : found) {
      TW_TRY(prints);
      for (const auto& [name, print] : *prints)
        if (const Print& first = firsts.try_emplace(name, print).first->second; !print.agrees_with(first))
          return cf::refusal(
              print.path, name,
              fmt::format("the grids disagree: it is not as in {}; supply files of one grid, or "
                          "name the file that has the true one in [field] mesh",
                          first.path));
    }
  }
  return {};
}

}  // namespace tidewright::dataset
