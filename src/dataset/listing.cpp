#include "dataset/listing.hpp"

#include "dataset/cf/rings.hpp"
#include "dataset/cf/units.hpp"
#include "dataset/formats.hpp"
#include "dataset/grib/grib.hpp"
#include "dataset/grib/likeness.hpp"
#include "dataset/inspection.hpp"
#include "dataset/watched.hpp"

namespace tidewright::dataset {
namespace {

bool may_be_field(const cf::Variable& variable) {
  const Array& array = variable.array();
  return array.dimensions.size() >= 2 || !array.refusal.empty() ||
         (array.dimensions.size() == 1 && cf::conversion_to_rate(variable.units_of(array), "m") &&
          cf::find_cells(variable));
}

bool has_levels(const cf::Variable& variable) {
  // Nothing is known of it, so it may have.
  if (!variable.array().refusal.empty() && variable.array().dimensions.empty())
    return variable.request().format != field::Format::grib;
  return std::ranges::count_if(variable.array().dimensions, [&](const Dimension& along) {
           const cf::Role role = variable.role_of(along);
           return along.length > 1 && role != cf::time && role != cf::member;
         }) >= (cf::find_cells(variable) ? 2 : 3);
}

Result<Listing> list_file(platform::Objects& objects, const Request& request, const std::string& path,
                          HeadBytes& heads, grib::Likeness* likeness) {
  std::optional<Witness> witness;  // which saves a request
  if (request.format != field::Format::zarr)
    witness.emplace(objects, path, Buffered::first_request_bytes(heads));
  Buffered buffered(witness ? *witness : objects, heads);
  Result<field::File> file = find_file(buffered, request.format, path);
  TW_TRY(file);
  const Purpose purpose{.with_others = true, .with_attributes = true};
  const OpenContainer container = likeness
                                      ? grib::open_by_likeness(buffered.store(), *file, purpose, *likeness)
                                      : open_container(buffered, request.format, *file, purpose);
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

Result<Listing> list_files(platform::Objects& objects, const Request& request, const Matches& matches) {
  std::vector<std::string> paths;
  for (const Match& match : matches)
    for (const Paths& file : match.files) paths.push_back(file.front());
  const auto bytes_of = [](const Result<Listing>& one) {
    std::size_t bytes = sizeof one;
    if (one)
      for (const auto& [name, variable] : one->variables) bytes += variable.memory_bytes();
    return bytes;
  };
  HeadBytes heads = 0;
  const auto likeness = grib::Likeness::for_job(objects, request, {}, paths.size());
  Ahead<Result<Listing>> ahead(
      paths.size(),
      {[&](std::size_t i) { return list_file(objects, request, paths[i], heads, likeness.get()); }, bytes_of,
       [&](std::size_t i) { return openers_wanted(objects, request, paths[i]); }});
  Listing listing;
  for (std::size_t file = 0; file < paths.size(); ++file) {
    const Result<Listing> one = ahead.next();
    TW_TRY(one);
    listing.add(*one);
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
    if (!may_be_field(variable)) continue;
    listing.variables[array.name] = {array, variable.units_of(array), has_levels(variable),
                                     cf::producers_of(container, array)};
    add_grib_levels(array, listing.variables[array.name]);
  }
  return listing;
}

Result<Listing> list_variables(platform::Objects& objects, const Request& request, const Matches& matches) {
  Watched watched(objects);
  return watched.vouch_for(list_files(watched, request, matches));
}

std::map<std::string, bool> names_and_levels_in(const Listing& listing) {
  std::map<std::string, bool> all;
  for (const auto& [name, variable] : listing.variables) all[name] = variable.has_levels;
  return all;
}

bool has_more_than_sampled(Means means, const Container& container, const Request& request) {
  const std::string path;
  return std::ranges::any_of(container.arrays(), [&](const Array& array) {
    const auto sampled = request.sampled_variables->find(array.name);
    const bool is_known = sampled != request.sampled_variables->end();
    if (is_known && sampled->second) return false;
    const cf::Variable variable(means, container, array, path, request);
    return may_be_field(variable) && (!is_known || has_levels(variable));
  });
}

}  // namespace tidewright::dataset
