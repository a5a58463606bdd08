#include "dataset/mesh/files.hpp"

#include <fmt/format.h>

#include "dataset/cf/units.hpp"
#include "dataset/formats.hpp"
#include "dataset/paths.hpp"

namespace tidewright::dataset {

Result<> SheetFiles::open() {
  std::vector<std::string> paths;
  if (!request_.mesh.empty()) {
    Result<std::vector<std::string>> found = expand(objects_, request_, request_.mesh);
    TW_TRY(found);
    if (found->size() != 1)
      return bad_input(
          fmt::format("{} files match \"{}\"; name one in [field] mesh", found->size(), request_.mesh));
    paths = std::move(*found);
  }
  paths.push_back(wind_.path);
  for (const std::string& path : paths) {
    Buffered buffered(objects_);
    // A store's mesh is often the model's own NetCDF file.
    const field::Format format =
        path != wind_.path && path.ends_with(".nc") ? field::Format::netcdf : request_.format;
    const Result<field::File> file = find_file(buffered, format, path);
    TW_TRY(file);
    const OpenContainer container = open_container(buffered, format, *file, {{wind_.name}, true});
    TW_TRY(container);
    files_.push_back({*file, format, *container});
  }
  return {};
}

SheetFiles SheetFiles::without_mesh() const {
  SheetFiles own = *this;
  own.files_ = {files_.back()};
  return own;
}

bool SheetFiles::has(const std::string& name) const { return find(name).has_value(); }

Result<SheetFiles::Found> SheetFiles::find(const std::string& name) const {
  const auto given = request_.units.find(name);
  for (const Opened& file : files_)
    if (const Array* array = file.container->find(name))
      return Found{&file, array, given != request_.units.end() ? given->second : array->text("units")};
  return wind_.refuse(fmt::format("its grid needs \"{}\"; name the file that has it in [field] mesh", name));
}

Result<> SheetFiles::read_into(Sheet& sheet, const Found& found) const {
  const std::vector<Dimension>& along = found.array->dimensions;
  const bool is_transposed = along.size() >= 2 && (along.end()[-2].name == wind_.dimension_names[0] ||
                                                   along.back().name == wind_.dimension_names[1]);
  // So that nodes can tell a store that is being put back from one that has changed.
  field::File file = found.in->file;
  Result<Bytes> pin = found.in->container->pin(objects_, *found.array, {.pin_bytes_max = 16 * KiB});
  TW_TRY(pin);
  if (!pin->empty()) file.pins[found.array->name] = std::move(*pin);
  return add_array(sheet, objects_, *found.in->container,
                   {std::move(file), found.in->format, found.array->name, is_transposed});
}

Result<Sheet> SheetFiles::read_axes(const Found& x, const Found& y) const {
  std::array<cf::Coordinate, 2> axes;
  Pages pages;
  for (int a = 0; const Found* found : {&x, &y}) {
    const cf::Variable variable({objects_, pages}, *found->in->container, *found->array,
                                found->in->file.object.path, request_);
    Result<std::vector<double>> points = variable.values_of(*found->array);
    TW_TRY(points);
    axes[a++].points = std::move(*points);
  }
  return sheet_of_axes(axes[0], axes[1]);
}

Result<Sheet> SheetFiles::read_mask(const std::string& name) const {
  Sheet sheet;
  TW_TRY(find(name).and_then([&](const Found& found) { return read_into(sheet, found); }));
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
