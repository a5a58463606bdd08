#include "dataset/listing.hpp"

#include "dataset/cf/rings.hpp"
#include "dataset/cf/units.hpp"
#include "dataset/formats.hpp"
#include "dataset/grib/grib.hpp"
#include "dataset/parallel.hpp"
#include "dataset/paths.hpp"
#include "dataset/watched.hpp"

namespace tidewright::dataset {
namespace {

constexpr std::size_t threads = 16, files_at_once = 512;

bool has_levels(const cf::Variable& variable) {
  // Nothing is known of it, so it may have.
  if (!variable.array().refusal.empty() && variable.array().dimensions.empty())
    return variable.request().format != field::Format::grib;
  return std::ranges::count_if(variable.array().dimensions, [&](const Dimension& along) {
           const cf::Role role = variable.role_of(along);
           return along.length > 1 && role != cf::time && role != cf::member;
         }) >= (cf::find_cells(variable) ? 2 : 3);
}

Result<Listing> list_file(platform::Objects& objects, const Request& request, const std::string& path) {
  Buffered buffered(objects);
  const Result<field::File> file = find_file(buffered, request.format, path);
  TW_TRY(file);
  const OpenContainer container =
      open_container(buffered, request.format, *file, {.with_others = true, .with_attributes = true});
  TW_TRY(container);
  Pages pages;
  return list_variables({buffered, pages}, **container, request);
}

// GRIB files that each have one level are read as one, and so are "u" and "100u".
void add_grib_levels(const Array& array, Listing::Variable& to) {
  for (const auto& [name, attribute] : array.attributes)
    if (name.starts_with(grib::levels_on))
      for (const double level : attribute.numbers)
        to.add_grib_level(name.substr(grib::levels_on.size()), level);
}

Result<Listing> list_files(platform::Objects& objects, const Request& request) {
  const Result<Matches> matches = match_patterns(objects, request);
  TW_TRY(matches);
  std::vector<std::string> paths;
  for (const Match& match : *matches)
    for (const Paths& file : match.files) paths.push_back(file.front());
  Listing listing;
  for (std::size_t first = 0; first < paths.size(); first += files_at_once) {
    std::vector<Result<Listing>> some(std::min(files_at_once, paths.size() - first));
    in_parallel(some.size(), threads,
                [&](std::size_t i) { some[i] = list_file(objects, request, paths[first + i]); });
    for (const Result<Listing>& one : some) {
      TW_TRY(one);
      listing.add(*one);
    }
  }
  for (const auto& [name, variable] : listing.variables) {
    const auto whole = listing.variables.find(variable.text(grib::level_of));
    if (whole != listing.variables.end() && whole->second.grib_levels.contains("heightAboveGround"))
      add_grib_levels(variable, whole->second);
  }
  return listing;
}

}  // namespace

void Listing::Variable::add_grib_level(const std::string& kind, double level) {
  has_levels |= grib_levels.try_emplace(kind, level).first->second != level || kind == "isobaricInhPa" ||
                kind == "hybrid";
}

void Listing::add(const Listing& later) {
  is_whole &= later.is_whole;
  may_be_stale |= later.may_be_stale;
  for (const auto& [name, variable] : later.variables) {
    Variable& first = variables.try_emplace(name, variable).first->second;
    first.has_levels |= variable.has_levels;
    for (const auto& [kind, level] : variable.grib_levels) first.add_grib_level(kind, level);
  }
}

Listing list_variables(Means means, const Container& container, const Request& request) {
  const std::string path;
  Listing listing{.is_whole = container.is_listed(), .may_be_stale = container.may_hide_arrays()};
  for (const Array& array : container.arrays()) {
    const cf::Variable variable(means, container, array, path, request);
    const bool is_a_map = array.dimensions.size() == 1 &&
                          cf::conversion_to_rate(variable.units_of(array), "m") && cf::find_cells(variable);
    if (array.dimensions.size() < 2 && array.refusal.empty() && !is_a_map) continue;
    listing.variables[array.name] = {array, variable.units_of(array), has_levels(variable),
                                     cf::producers_of(container, array)};
    add_grib_levels(array, listing.variables[array.name]);
  }
  return listing;
}

Result<Listing> list_variables(platform::Objects& objects, const Request& request) {
  Watched watched(objects);
  return watched.vouch_for(list_files(watched, request));
}

Result<field::Format> detect_format(platform::Objects& objects, const Request& request) {
  const Result<Matches> matches = match_patterns(objects, request);
  TW_TRY(matches);
  return format_of(objects, matches->front().files.front().front());
}

}  // namespace tidewright::dataset
