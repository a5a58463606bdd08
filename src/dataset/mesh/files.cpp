#include "dataset/mesh/files.hpp"

#include <fmt/format.h>

#include "dataset/cf/units.hpp"
#include "dataset/formats.hpp"
#include "dataset/paths.hpp"
#include "dataset/witness.hpp"

namespace tidewright::dataset {

std::array<std::size_t, 2> horizontal_dimensions(const Array& array, const cf::Survey& wind) {
  const std::vector<Dimension>& along = array.dimensions;
  const auto place_of = [&](int a) -> std::size_t {
    // ROMS's and WRF's faces and centres share their first word.
    const std::string& name = wind.dimension_names[a];
    const std::string word = name.substr(0, name.find('_') + 1);
    const bool is_shared = cf::is_any_of(word, {"xi_", "eta_", "west_", "south_"});
    return std::ranges::find_if(
               along,
               [&](const Dimension& d) { return is_shared ? d.name.starts_with(word) : d.name == name; }) -
           along.begin();
  };
  const std::size_t x = place_of(0), y = place_of(1), last = along.size() - 1;
  if (x <= last && y <= last && x != y) return {x, y};
  return x == last - 1 || y == last ? std::array{last - 1, last} : std::array{last, last - 1};
}

field::MeshArray mesh_array(field::File file, field::Format format, const Array& array,
                            const cf::Survey& wind) {
  field::MeshArray where{std::move(file), format, array.name};
  if (array.dimensions.size() < 2) return where;
  const auto [x, y] = horizontal_dimensions(array, wind);
  where.is_transposed = x < y;
  if (array.dimensions.size() == 3 && x + y < 3) where.repeated_along = static_cast<std::uint8_t>(3 - x - y);
  return where;
}

Result<> SheetFiles::open(bool with_mesh) {
  std::vector<std::string> paths;
  if (with_mesh && !request_.mesh.empty()) {
    Result<platform::Globbed> found = expand(objects_, request_, request_.mesh);
    TW_TRY(found);
    if (found->paths.size() != 1)
      return bad_input(
          fmt::format("{} files match \"{}\"; name one in [field] mesh", found->paths.size(), request_.mesh));
    paths = std::move(found->paths);
  }
  paths.push_back(wind_.path);
  for (const std::string& path : paths) {
    std::optional<Witness> witness;  // which saves a request
    if (path == wind_.path && request_.format == field::Format::netcdf)
      witness.emplace(objects_, path, Buffered::usual_block_bytes);
    Buffered buffered(witness ? *witness : objects_);
    const field::Format format = path == wind_.path ? request_.format : format_of(buffered, path);
    const Result<field::File> file = find_file(buffered, format, path);
    TW_TRY(file);
    const OpenContainer container = open_container(buffered, format, *file, {{wind_.name}, true});
    TW_TRY(container);
    files_.push_back({*file, format, *container});
  }
  return {};
}

Result<Array> SheetFiles::header_of_wind() const {
  Buffered buffered(objects_);
  const OpenContainer container = open_container(buffered, files_.back().format, files_.back().file,
                                                 {.variables = {wind_.name}, .with_attributes = true});
  TW_TRY(container);
  return Array{.attributes = (*container)->attributes()};
}

bool SheetFiles::has(const std::string& name) const { return find(name).has_value(); }

Result<SheetFiles::Found> SheetFiles::find(const std::string& name) const {
  const auto given = request_.units.find(name);
  for (const Opened& file : files_)
    if (const Array* array = file.container->find(name))
      return Found{&file, array, given != request_.units.end() ? given->second : array->text("units")};
  return wind_.refuse(fmt::format("its grid needs \"{}\"; name the file that has it in [field] mesh", name));
}

std::optional<cf::Variable> SheetFiles::variable(const std::string& name) const {
  const Result<Found> found = find(name);
  if (!found || found->array->type == Type::other) return std::nullopt;
  return cf::Variable({objects_, pages_}, *found->in->container, *found->array, found->in->file.object.path,
                      request_);
}

std::vector<std::string> SheetFiles::names() const {
  std::vector<std::string> all;
  for (const Opened& file : files_)
    for (const Array& array : file.container->arrays()) all.push_back(array.name);
  return all;
}

Result<Plane> SheetFiles::read_plane(const cf::Variable& variable, const Dimension* levels,
                                     std::uint64_t level) const {
  constexpr std::uint64_t values_max = 1 << 25;
  const Array& array = variable.array();
  const Shape shape = array.shape();
  if (shape.size() < 2 || values_in(shape) == 0) return {};
  const auto [x, y] = horizontal_dimensions(array, wind_);
  Shape start(shape.size(), 0), count(shape.size(), 1);
  if (levels) start[levels - array.dimensions.data()] = level;
  count[x] = shape[x], count[y] = shape[y];
  if (values_in(count) > values_max) return {};
  Result<std::vector<float>> values = variable.box_of(array, start, count);
  TW_TRY(values);
  if (x > y) return Plane{shape[x], shape[y], std::move(*values)};
  Plane plane{shape[x], shape[y], std::vector<float>(values->size())};
  for (std::size_t n = 0; n < values->size(); ++n)
    plane.values[n % plane.rows * plane.columns + n / plane.rows] = (*values)[n];
  return plane;
}

void SheetFiles::note_read(const Found& found) const {
  if (found.in == &files_.back()) names_read_from_wind_.insert(found.array->name);
}

Result<> SheetFiles::read_into(Sheet& sheet, const Found& found) const {
  constexpr std::size_t pin_bytes_max = 128 * KiB;
  note_read(found);
  field::MeshArray where = mesh_array(found.in->file, found.in->format, *found.array, wind_);
  if (found.array->dimensions.size() == 3) {
    Pages pages;
    const cf::Variable variable({objects_, pages}, *found.in->container, *found.array,
                                found.in->file.object.path, request_);
    TW_TRY(cf::check_fixed(variable, *found.array,
                           found.array->dimensions[where.repeated_along.value_or(0)].name));
  }
  if (where.format != field::Format::zarr || !found.array->refusal.empty() ||
      found.array->type == Type::other)
    return add_array(sheet, objects_, *found.in->container, std::move(where));

  // Without a pin, a node would take a chunk that is out of reach for fill values.
  Buffered buffered(objects_);
  const OpenContainer own = open_container(buffered, where.format, where.file, {{where.name}});
  TW_TRY(own);
  if (const Array* array = (*own)->find(where.name); array != nullptr && array->refusal.empty()) {
    Result<Bytes> pin = (*own)->pin(objects_, *array, {.pin_bytes_max = pin_bytes_max});
    TW_TRY(pin);
    where.file.pins[where.name] = std::move(*pin);
  }
  return add_array(sheet, objects_, **own, std::move(where));
}

Result<Sheet> SheetFiles::read_axes(const Found& x, const Found& y) const {
  std::array<cf::Coordinate, 2> axes;
  Pages pages;
  for (int a = 0; const Found* found : {&x, &y}) {
    note_read(*found);
    const cf::Variable variable({objects_, pages}, *found->in->container, *found->array,
                                found->in->file.object.path, request_);
    Result<std::vector<double>> points = variable.values_of(*found->array);
    TW_TRY(points);
    axes[a++].points = std::move(*points);
  }
  Sheet sheet = sheet_of_axes(axes[0], axes[1]);
  if (sheet.points.empty())
    return wind_.refuse("its grid has too few points, or too many for a mesh; supply another region");
  return sheet;
}

Result<Sheet> SheetFiles::read_mask(const std::string& name) const {
  Sheet sheet;
  const Result<Found> found = find(name);
  TW_TRY(found);
  // A few samples cannot show that a coast stays where it is.
  if (const Shape shape = found->array->shape(); shape.size() == 3 && shape[0] > 1)
    return cf::refusal(
        found->in->file.object.path, name,
        "it is not one number for each point of a grid; name a file that has it once in [field] mesh");
  TW_TRY(read_into(sheet, *found));
  sheet.origin = fmt::format("\"{}\"", name);
  return sheet;
}

Result<Sheet> SheetFiles::read(const std::string& x, const std::string& y) const {
  const Result<Found> east = find(x), north = find(y);
  TW_TRY(east);
  TW_TRY(north);
  Result<Sheet> sheet;
  if (east->array->dimensions.size() == 1 && north->array->dimensions.size() == 1 &&
      east->array->dimensions != north->array->dimensions) {
    sheet = read_axes(*east, *north);
    TW_TRY(sheet);
  } else {
    TW_TRY(read_into(*sheet, *east));
    TW_TRY(read_into(*sheet, *north));
  }
  sheet->origin = fmt::format("\"{}\" and \"{}\" in {}", x, y, east->in->file.object.path);
  const bool is_flat = cf::conversion(east->units, "m") && cf::conversion(north->units, east->units) == 1;
  sheet->units = is_flat ? east->units : "";
  if (is_flat) return sheet;

  const auto refuse = [&](const std::string& why) {
    return cf::refusal(north->in->file.object.path, y, why);
  };
  const auto in_degrees = [](const Found& found) {
    return cf::has_any_of(found.units, {"deg"}) ||
           (found.units.empty() && cf::has_any_of(found.array->name, {"lon", "lat", "glam", "gphi"}));
  };
  if (!in_degrees(*east) || !in_degrees(*north))
    return refuse(fmt::format(
        "it and \"{}\" are not both in degrees, or both in metres; give their units under [field.units]", x));
  if (std::ranges::any_of(sheet->points, [](const field::MeshPoint& p) { return std::abs(p.y) > 90.001; }))
    return refuse("it goes beyond a pole; if the grid is flat, give its units under [field.units]");
  return sheet;
}

}  // namespace tidewright::dataset
