#include "dataset/cf/variable.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <cmath>

#include "dataset/cf/packing.hpp"
#include "dataset/cf/units.hpp"
#include "dataset/zarr_labels.hpp"

namespace tidewright::dataset::cf {
namespace {

constexpr std::size_t rank_max = 32;

bool names_members(const std::string& name) {
  return has_any_of(name, {"member", "realization", "realisation", "ensemble", "perturbation"}) ||
         is_any_of(name, {"number", "ens", "ens0", "ens1"});
}

Role role_by_name(const std::string& name) {
  if (boost::istarts_with(name, "lon") || is_any_of(name, {"x", "xc", "xt", "nx", "easting", "west_east"}))
    return x;
  if (boost::istarts_with(name, "lat") || is_any_of(name, {"y", "yc", "yt", "ny", "northing", "south_north"}))
    return y;
  if (has_any_of(name, {"lev", "depth", "height", "pres", "isobaric"}) || is_any_of(name, {"z"})) return z;
  if (names_members(name)) return member;
  return has_any_of(name, {"time"}) || is_any_of(name, {"t", "step"}) ? time : unknown;
}

}  // namespace

bool is_any_of(const std::string& text, Words words) {
  const std::string lower = boost::to_lower_copy(text, std::locale::classic());
  return std::ranges::any_of(words, [&](const char* word) { return lower == word; });
}

bool has_any_of(const std::string& text, Words words) {
  const std::string lower = boost::to_lower_copy(text, std::locale::classic());
  return std::ranges::any_of(words, [&](const char* word) { return lower.find(word) != lower.npos; });
}

bool is_longitude_unit(const std::string& units) {
  return has_any_of(units, {"east", "_e", "degreee", "degreese"});
}

tl::unexpected<Error> refusal(const std::string& path, const std::string& variable,
                              const std::string& problem_and_remedy) {
  return bad_input(fmt::format("{}: variable \"{}\": {}", path, variable, problem_and_remedy));
}

bool spans(const Array& array, const Dimension* dimension) {
  return dimension != nullptr && std::ranges::count(array.dimensions, dimension->name, &Dimension::name) > 0;
}

Variable::Variable(Means means, const Container& container, const Array& array, const std::string& path,
                   const Request& request)
    : means_(means), container_(container), array_(array), path_(path), request_(request) {
  std::vector<std::string> names, listed;
  for (const Dimension& dimension : array.dimensions) names.push_back(dimension.name);
  boost::split(listed, array.text("coordinates"), boost::is_any_of(" \t\n,"));
  names.insert(names.end(), listed.begin(), listed.end());
  for (const std::string& name : names)
    if (const Array* found = container.find(name); found && std::ranges::count(attached_, found) == 0)
      attached_.push_back(found);
}

const Dimension* Variable::dimension(Role role) const {
  return dimensions_[role] < 0 ? nullptr : &array_.dimensions[dimensions_[role]];
}

std::string Variable::units_of(const Array& array) const {
  if (const auto given = request_.units.find(array.name); given != request_.units.end()) return given->second;
  for (const char* attribute : {"units", "Units", "unit", "Unit"})
    if (std::string units = array.text(attribute); !units.empty()) return units;
  return {};
}

const Array* Variable::coordinate_of(const Dimension& dimension) const {
  const Array* found = nullptr;
  for (const Array* other : attached_) {
    if (other->dimensions.size() != 1 || !spans(*other, &dimension) || other->type == Type::other) continue;
    if (found == nullptr || other->name == dimension.name) found = other;
  }
  return found;
}

bool Variable::is_forecast_period(const Array& coordinate) const {
  return coordinate.text("standard_name") == "forecast_period" ||
         (has_any_of(coordinate.name, {"step", "lead", "forecast", "timedelta"}) &&
          conversion(units_of(coordinate), "s"));
}

// CF's signs first, from the surest. Then the names in common use.
Role Variable::role_of(const Array& coordinate) const {
  const std::string axis = coordinate.text("axis"), units = units_of(coordinate),
                    meaning = coordinate.text("standard_name");
  // Some tools must give members an axis, and take any that is free.
  if (meaning == "realization") return member;
  for (const auto& [letter, role] : {std::pair{"x", x}, {"y", y}, {"z", z}, {"t", time}, {"e", member}})
    if (is_any_of(axis, {letter})) return role;
  if (has_any_of(units, {" since "}) || meaning == "time" || is_forecast_period(coordinate)) return time;
  if (is_longitude_unit(units) || has_any_of(meaning, {"longitude", "projection_x"})) return x;
  if (has_any_of(units, {"north", "_n", "degreen", "degreesn"}) ||
      has_any_of(meaning, {"latitude", "projection_y"}))
    return y;
  if (!coordinate.text("positive").empty() || conversion(units, "Pa") ||
      has_any_of(meaning, {"height", "altitude", "depth", "pressure"}))
    return z;
  return role_by_name(coordinate.name);
}

Role Variable::role_of(const Dimension& dimension) const {
  const Array* coordinate = coordinate_of(dimension);
  const Role role = coordinate ? role_of(*coordinate) : unknown;
  if (role != unknown) return role;
  if (topology_ && topology_->dimensions.contains(dimension.name))
    return static_cast<Role>(topology_->dimensions.at(dimension.name).axis);
  return role_by_name(dimension.name);
}

Result<> Variable::find_roles() {
  for (const Array* other : attached_)
    if (!other->refusal.empty() && other->type == Type::other)
      return refuse(fmt::format("its coordinate \"{}\" cannot be read: {}", other->name, other->refusal));
  if (array_.dimensions.size() > rank_max) return refuse("it has too many dimensions; name another variable");
  std::vector<int> left_over;
  // Long dimensions choose first, so that one of length 1 never displaces a real axis.
  for (const bool single : {false, true})
    for (int d = static_cast<int>(array_.dimensions.size()) - 1; d >= 0; --d) {
      if ((array_.dimensions[d].length == 1) != single) continue;
      const Role role = role_of(array_.dimensions[d]);
      if (role != unknown && dimensions_[role] < 0)
        assign(role, d);
      else if (!single)
        left_over.push_back(d);
    }
  // What has no sign is taken to be in CF's order: time, z, y, x.
  for (const int d : left_over) {
    const Dimension& extra = array_.dimensions[d];
    const Role claimed = role_of(extra);
    const auto free = static_cast<Role>(std::ranges::find(dimensions_, -1) - dimensions_.begin());
    if (claimed == time)
      return refuse(
          fmt::format("it has two dimensions of time, \"{}\" and \"{}\"; select one forecast or one step",
                      extra.name, dimension(time)->name));
    const Array* coordinate = coordinate_of(extra);
    const std::string units = coordinate ? units_of(*coordinate) : "";
    const bool counts_time =
        has_any_of(units, {"pentad", "week", "fortnight", "month", "season", "year", "decade"}) ||
        is_any_of(units, {"wk", "wks", "mo", "mon", "mons", "yr", "yrs", "kyr"}) || conversion(units, "s");
    if (free >= member || claimed != unknown || is_any_of(extra.name, {"expver"}) ||
        (counts_time && free != time))
      return refuse(fmt::format(
          "its dimension \"{}\" is not x, y, level, time or member; select one of its values, or if they are "
          "members, give its coordinate the standard_name \"realization\"",
          extra.name));
    assign(free, d);
  }
  if (dimensions_[x] < 0 || dimensions_[y] < 0)
    return refuse("it does not have two horizontal dimensions; name a variable on the wind's grid");
  return {};
}

void Variable::assign(Role role, int d) {
  dimensions_[role] = static_cast<std::int8_t>(d);
  coordinates_[role] = coordinate_of(array_.dimensions[d]);
}

Result<> Variable::add_samples(const Array& coordinate, std::vector<double>& samples, int flat,
                               std::uint64_t place) const {
  constexpr std::size_t count = 7;
  const Result<Packing> packing = Packing::of(coordinate);
  if (!packing || values_in(coordinate.shape()) == 0) return {};
  std::array<std::array<std::byte, 8>, count> stored{};
  std::vector<Selection> selections;
  for (std::size_t n = 0; n < count; ++n) {
    Shape start = coordinate.shape();
    for (std::uint64_t& index : start) index = (2 * n + 1) * index / (2 * count);
    if (flat >= 0) start[flat] = place;
    selections.push_back({start, Shape(start.size(), 1), stored[n].data()});
  }
  TW_TRY(container_.read(means_, coordinate, selections));
  for (const auto& bytes : stored)
    samples.push_back(packing->unpack(with_type(coordinate.type, [&](auto zero) {
      return static_cast<double>(load<decltype(zero)>(bytes.data()));
    })));
  return {};
}

Result<std::vector<std::string>> Variable::labels_of(const Array& text) const {
  return request_.format == field::Format::zarr ? zarr_labels(means_, path_, text)
                                                : container_.labels(means_, text);
}

Result<std::vector<double>> Variable::values_of(const Array& coordinate) const {
  Array trusted = coordinate;
  // Longitudes are often turned to another range, and left with the old one's limits.
  if (role_of(coordinate) == x && has_any_of(units_of(coordinate), {"deg"}))
    trusted.attributes["valid_range"] = {{}, {-720, 720}, Type::f64};
  const Result<Packing> packing = Packing::of(trusted);
  if (!packing)
    return refuse(fmt::format("its coordinate \"{}\": {}", coordinate.name, packing.error().message));
  Result<std::vector<double>> values = stored_values(means_, container_, coordinate);
  if (!values && values.error().kind == Error::Kind::bad_input) return refuse(values.error().message);
  TW_TRY(values);
  for (double& value : *values) {
    // NumPy's "not a time", and NetCDF's fill values, survive a change of type.
    const bool written = std::abs(value) < 9e18 && value != default_fill(Type::i32);
    value = packing->unpack(value);
    if (!written || !std::isfinite(value))
      return refuse(
          fmt::format("its coordinate \"{}\" has missing values; write the file again", coordinate.name));
  }
  return values;
}

const Array* find_lone(const Variable& variable, Role role) {
  const auto found = std::ranges::find_if(variable.attached(), [&](const Array* other) {
    return other->type != Type::other && values_in(other->shape()) == 1 && variable.role_of(*other) == role;
  });
  return variable.dimension(role) || found == variable.attached().end() ? nullptr : *found;
}

}  // namespace tidewright::dataset::cf
