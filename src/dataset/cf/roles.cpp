// Which of a variable's dimensions are x, y, z, time and the member.
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "dataset/cf/levels.hpp"
#include "dataset/cf/prose.hpp"
#include "dataset/cf/rings.hpp"
#include "dataset/cf/units.hpp"
#include "dataset/cf/variable.hpp"

namespace tidewright::dataset::cf {
namespace {

constexpr std::size_t rank_max = 32;

bool names_members(const std::string& name) {
  return has_any_of(name, {"member", "realization", "realisation", "ensemble", "perturbation"}) ||
         is_any_of(name, {"number", "ens", "ens0", "ens1"});
}

// One of its words is a usual name of levels, as in "nav_lev", "depthu", "plev19" or "isobaricInhPa".
bool names_levels(const std::string& name) {
  std::vector<std::string> words(1);
  for (const char sign : name)
    if ((sign | 0x20) >= 'a' && (sign | 0x20) <= 'z')
      words.back() += static_cast<char>(sign | 0x20);
    else
      words.emplace_back();
  return is_any_of(name,
                   {"z", "bottom_top", "bottom_top_stag", "s_rho", "s_w", "siglay", "pfull", "phalf"}) ||
         std::ranges::any_of(words, [](const std::string& word) {
           return has_any_of(word, {"level", "depth", "height", "pressure", "isobaric"}) ||
                  word.ends_with("lev") || word.ends_with("levs") ||
                  is_any_of(word, {"pres", "press", "altitude", "hybrid", "sigma"});
         });
}

Role role_by_name(const std::string& name) {
  if (starts_with_word(name, "lon") || is_any_of(name, {"x", "xc", "xt", "nx", "xlon", "xlong", "rlon",
                                                        "east", "easting", "west_east", "west_east_stag"}))
    return x;
  if (starts_with_word(name, "lat") ||
      is_any_of(name, {"y", "yc", "yt", "ny", "xlat", "ylat", "rlat", "north", "northing", "south_north",
                       "south_north_stag"}))
    return y;
  if (names_levels(name)) return z;
  if (names_members(name)) return member;
  return has_any_of(name, {"time"}) || is_any_of(name, {"t", "step"}) ? time : unknown;
}

// As "xpos" and "ypos", or "grid_xt" and "grid_yt".
bool are_x_and_y(const std::string& a, const std::string& b) {
  const auto [in_a, in_b] = std::ranges::mismatch(a, b);
  return in_a != a.end() && in_b != b.end() && is_any_of({*in_a, *in_b}, {"xy"}) &&
         std::equal(in_a + 1, a.end(), in_b + 1, b.end());
}

// What says that the coordinate which was taken for x is a latitude, or that for y a longitude.
std::string sign_against(const Variable& variable, const Array& coordinate, Role role) {
  const char *ours = role == x ? "longitude" : "latitude", *other = role == x ? "latitude" : "longitude";
  const std::string units = variable.units_of(coordinate);
  if (!has_any_of(units, {"deg"})) return {};
  if (role == x ? has_any_of(units, {"north"}) : is_longitude_unit(units)) return "units";
  if (variable.request().units.contains(coordinate.name) && has_any_of(units, {"east", "north"})) return {};
  if (has_any_of(coordinate.text("standard_name"), {other})) return "standard_name";
  if (starts_with_word(coordinate.name, std::string_view(other, 3))) return "name";
  // Free text does not outweigh units and a name that agree.
  if (has_any_of(units, {"east", "north"}) && (has_any_of(coordinate.text("standard_name"), {ours}) ||
                                               starts_with_word(coordinate.name, std::string_view(ours, 3))))
    return {};
  return description_with(coordinate, {ours}).empty() ? description_with(coordinate, {other}) : "";
}

Result<> check_not_swapped(const Variable& variable) {
  for (const Role role : {x, y}) {
    const Array *coordinate = variable.coordinate(role), *other = variable.coordinate(role == x ? y : x);
    const std::string sign = coordinate && other ? sign_against(variable, *coordinate, role) : "";
    if (sign.empty()) continue;
    return variable.refuse(fmt::format(
        R"("{}" would be its {}, but is a {} by its {}; correct its attributes, or say which is which under )"
        R"([field.units], such as {} = "degrees_east", {} = "degrees_north")",
        coordinate->name, role == x ? "x" : "y", role == x ? "latitude" : "longitude", sign,
        variable.coordinate(y)->name, variable.coordinate(x)->name));
  }
  return {};
}

// Which horizontal axis the words of its name and its attributes speak of, if of just one.
Role role_in_words(const Array& coordinate) {
  std::string words = words_of(coordinate.name);
  for (const auto& [name, attribute] : coordinate.attributes) words += words_of(attribute.text);
  const bool is_x = has_any_of(words, {" x ", " lon ", " longitud", " east", " zonal ", " column"}),
             is_y = has_any_of(words, {" y ", " lat ", " latitud", " north", " meridional ", " row"});
  return is_x == is_y ? unknown : is_x ? x : y;
}

// CF's order decides between two axes only if nothing else tells them apart, or what does is seen to agree.
Result<> check_order(const Variable& variable) {
  const Array *along_x = variable.coordinate(x), *along_y = variable.coordinate(y);
  if (!along_x || !along_y || variable.role_of(*variable.dimension(x)) == x ||
      variable.role_of(*variable.dimension(y)) == y || are_x_and_y(along_x->name, along_y->name))
    return {};
  const std::string units = variable.units_of(*along_x);
  const bool is_in_degrees = has_any_of(units, {"deg"});
  if (!is_in_degrees && !conversion(units, "m")) return {};  // they only count the points of a curved grid
  const auto texts_of = [](const Array& coordinate) {
    std::map<std::string, std::string> texts;
    for (const auto& [name, attribute] : coordinate.attributes)
      if (!attribute.text.empty() && !is_any_of(name, {"units", "bounds", "edges"}) &&
          attribute.text != coordinate.name)
        texts[name] = attribute.text;
    return texts;
  };
  const Role first = role_in_words(*along_x), second = role_in_words(*along_y);
  if (first != y && second != x && (first == x || second == y || texts_of(*along_x) == texts_of(*along_y)))
    return {};
  return variable.refuse(fmt::format(
      R"(only their order says that "{0}" is its x and "{1}" its y, and their attributes may say otherwise; give )"
      R"(one the attribute axis = "X" and the other axis = "Y"{2})",
      along_x->name, along_y->name,
      is_in_degrees ? R"(, or the units "degrees_east" and "degrees_north" under [field.units])" : ""));
}

// The only array along just that dimension which is in degrees east or north, if there is one.
const Array* degrees_along(const Variable& variable, const Dimension& dimension) {
  const auto is_it = [&](const Array& other) {
    if (other.type == Type::other || other.dimensions != std::vector{dimension}) return false;
    const std::string units = variable.units_of(other);
    return has_any_of(units, {"deg"}) && (is_longitude_unit(units) || has_any_of(units, {"north", "_n"}));
  };
  const std::vector<Array>& all = variable.container().arrays();
  return std::ranges::count_if(all, is_it) == 1 ? &*std::ranges::find_if(all, is_it) : nullptr;
}

}  // namespace

// The array of its name. But xarray leaves a bare count there, or nothing, and the levels or degrees beside
// it.
const Array* Variable::coordinate_of(const Dimension& dimension) const {
  const auto rank_of = [&](const Array& other) {
    const bool is_own = other.name == dimension.name;
    const bool is_bare = units_of(other).empty() && !other.has("standard_name") && !other.has("long_name");
    if (is_own && !is_bare) return 4;
    if (names_a_plain_level(other.text("standard_name")) && !units_of(other).empty()) return 3;
    return is_own ? 2 : role_of(other) == z ? 1 : 0;
  };
  const Array* found = nullptr;
  // What lies along time or the members may be a level too, as a moving platform's is.
  const bool may_be_levels = role_by_name(dimension.name) == z || role_by_name(dimension.name) == unknown;
  for (const Array* other : attached_) {
    if (other->dimensions.size() != 1 || !spans(*other, &dimension) || other->type == Type::other) continue;
    const auto is_of_levels = [&](const Array& one) { return role_of(one) == z || role_of(one) == unknown; };
    if (found == nullptr ||
        (may_be_levels && is_of_levels(*found) && is_of_levels(*other) ? rank_of(*other) > rank_of(*found)
                                                                       : other->name == dimension.name))
      found = other;
  }
  const Role named = role_by_name(dimension.name);
  if (!topology_ && (named <= y || named == unknown) &&
      (found == nullptr || is_any_of(units_of(*found), {"", "1"})))
    if (const Array* degrees = degrees_along(*this, dimension)) return degrees;
  return found;
}

// CF's signs first. Then the names in common use.
Role Variable::role_of(const Array& coordinate) const {
  Role role = unknown;
  if (!is_shared(coordinate))
    role = role_by_signs(coordinate);
  else if (const auto [known, is_new] = shared_->roles.try_emplace(&coordinate); is_new)
    role = known->second = role_by_signs(coordinate);
  else
    role = known->second;
  if (role != unknown) return role;
  return coordinate.name == array_.text("GRIB_typeOfLevel") ? z : role_by_name(coordinate.name);
}

// From the surest. Nothing here depends on the variable.
Role Variable::role_by_signs(const Array& coordinate) const {
  const std::string axis = coordinate.text("axis"), units = units_of(coordinate),
                    meaning = coordinate.text("standard_name");
  // Some tools must give members an axis, and take any that is free.
  if (meaning == "realization") return member;
  for (const auto& [letter, role] : {std::pair{"x", x}, {"y", y}, {"z", z}, {"t", time}, {"e", member}})
    if (is_any_of(axis, {letter})) return role;
  for (const char* attribute : {"cartesian_axis", "_CoordinateAxisType"}) {  // GFDL's, and netCDF-Java's
    if (is_any_of(coordinate.text(attribute), {"x", "lon", "geox"})) return x;
    if (is_any_of(coordinate.text(attribute), {"y", "lat", "geoy"})) return y;
  }
  if (has_any_of(units, {" since "}) || meaning == "time" || is_forecast_period(coordinate)) return time;
  if (is_longitude_unit(units) || has_any_of(meaning, {"longitude", "projection_x"})) return x;
  if (has_any_of(units, {"north", "_n", "degreen", "degreesn"}) ||
      has_any_of(meaning, {"latitude", "projection_y"}))
    return y;
  if (!coordinate.text("positive").empty() || conversion(units, "Pa") || names_a_plain_level(meaning) ||
      has_any_of(meaning, {"height", "altitude", "depth", "pressure", "model_level_number"}) ||
      coordinate.has("formula_terms") || is_any_of(coordinate.text("cartesian_axis"), {"z"}))
    return z;
  return unknown;
}

Role Variable::role_of(const Dimension& dimension) const {
  const Array* coordinate = coordinate_of(dimension);
  const Role role = coordinate ? role_of(*coordinate) : unknown;
  if (role != unknown) return role;
  if (topology_ && topology_->dimensions.contains(dimension.name))
    return static_cast<Role>(topology_->dimensions.at(dimension.name).axis);
  return role_by_name(dimension.name);
}

Result<> Variable::find_roles(std::optional<int> cells) {
  for (const Array* other : attached_)
    if (!other->refusal.empty() && other->type == Type::other)
      return refuse(fmt::format("its coordinate \"{}\" cannot be read: {}", other->name, other->refusal));
  if (array_.dimensions.size() > rank_max) return refuse("it has too many dimensions; name another variable");
  std::vector<int> left_over;
  if (cells) dimensions_[x] = static_cast<std::int8_t>(*cells);
  // Long dimensions choose first, so that one of length 1 never displaces a real axis.
  for (const bool single : {false, true})
    for (int d = static_cast<int>(array_.dimensions.size()) - 1; d >= 0; --d) {
      if ((array_.dimensions[d].length == 1) != single || d == cells) continue;
      const Role role = role_of(array_.dimensions[d]);
      if (role != unknown && dimensions_[role] < 0)
        assign(role, d);
      else if (!single)
        left_over.push_back(d);
    }
  TW_TRY(assign_left_over(std::move(left_over), cells.has_value()));
  if (!cells && (dimensions_[x] < 0 || dimensions_[y] < 0))
    return refuse("it does not have two horizontal dimensions; name a variable on the wind's grid" +
                  hint_at_rings(*this));
  TW_TRY(check_not_swapped(*this));
  return check_order(*this);
}

// They come last first. CF's order is time, z, y, x, but a place in it is no evidence of levels.
Result<> Variable::assign_left_over(std::vector<int> left_over, bool has_cells) {
  const auto is_in_metres = [&](int d) {
    const Array* coordinate = coordinate_of(array_.dimensions[d]);
    return coordinate && conversion(units_of(*coordinate), "m");
  };
  for (const int a : left_over)
    for (const int b : left_over)
      if (dimensions_[x] < 0 && dimensions_[y] < 0 && is_in_metres(a) && is_in_metres(b) &&
          are_x_and_y(array_.dimensions[a].name, array_.dimensions[b].name)) {
        assign(x, a);
        assign(y, b);
      }
  std::erase_if(left_over, [&](int d) { return d == dimensions_[x] || d == dimensions_[y]; });
  for (const int d : left_over) {
    const Dimension& extra = array_.dimensions[d];
    const Role claimed = role_of(extra);
    const auto free = static_cast<Role>(
        std::find(dimensions_.begin() + (has_cells ? z : x), dimensions_.end(), -1) - dimensions_.begin());
    if (claimed == time)
      return refuse(
          fmt::format("it has two dimensions of time, \"{}\" and \"{}\"; select one forecast or one step",
                      extra.name, dimension(time)->name));
    const Array* coordinate = coordinate_of(extra);
    const bool is_a_period = coordinate && free != time && conversion(units_of(*coordinate), "s");
    const bool may_be_free = free < member && claimed == unknown && !is_a_period;
    const bool is_told =
        request_.levels_as_labelled || request_.levels_are_hybrid || !request_.level_heights.empty();
    if (!may_be_free || (free == z && !is_told && !is_in_metres(d)))
      return refuse(fmt::format(
          "nothing marks its dimension \"{}\" as {}x, y, level, time or member; select one of its values, or "
          "if "
          "they are members, give its coordinate the standard_name \"realization\"{}",
          extra.name, claimed == unknown ? "" : "its only ",
          may_be_free && coordinate ? ". If they are levels, set [field] levels = \"as labelled\"" : ""));
    assign(free, d);
    if (free == z)
      decide({"z", extra.name, is_in_metres(d) ? "its units" : "[field] levels"});
    else if (free != time)
      decide({free == x ? "x" : "y", extra.name, "its place in CF's order of dimensions"});
  }
  return {};
}

void Variable::assign(Role role, int d) {
  dimensions_[role] = static_cast<std::int8_t>(d);
  coordinates_[role] = coordinate_of(array_.dimensions[d]);
}

}  // namespace tidewright::dataset::cf
