#include "dataset/paths.hpp"

#include <fmt/format.h>

#include <boost/pending/disjoint_sets.hpp>
#include <set>

#include "dataset/formats.hpp"
#include "dataset/grib/grib.hpp"
#include "dataset/parallel.hpp"

namespace tidewright::dataset {
namespace {

constexpr std::size_t files_at_once = 512, threads_max = 32;

Result<std::vector<Paths>> join(platform::Objects& objects, const std::vector<std::string>& variables,
                                const std::vector<Paths>& files) {
  struct First {
    std::size_t file;
    double level;
  };
  std::map<std::tuple<std::string, double, double>, First> firsts;
  boost::disjoint_sets_with_storage<> sets(files.size());
  for (std::size_t begin = 0; begin < files.size(); begin += files_at_once) {
    std::vector<Result<std::vector<grib::Place>>> places(std::min(files_at_once, files.size() - begin));
    const auto look = [&](std::size_t i) {
      places[i] =
          find_file(objects, field::Format::grib, files[begin + i].front()).and_then([&](const auto& file) {
            return grib::places_in(objects, file.object, variables);
          });
    };
    in_parallel(places.size(), threads_max, look);
    for (std::size_t i = 0; i < places.size(); ++i) {
      TW_TRY(places[i]);
      for (const auto& [parameter, member, time, level] : *places[i]) {
        const First first = firsts.try_emplace({parameter, member, time}, begin + i, level).first->second;
        if (first.level != level) sets.union_set(first.file, begin + i);
      }
    }
  }
  std::vector<Paths> joined;
  std::map<std::size_t, std::size_t> place_of_set;
  for (std::size_t file = 0; file < files.size(); ++file) {
    const auto [place, is_new] = place_of_set.try_emplace(sets.find_set(file), joined.size());
    (is_new ? joined.emplace_back() : joined[place->second]).push_back(files[file].front());
  }
  return joined;
}

// The parts of a path down to where `other` ends.
std::string as_deep_as(const std::string& other, const std::string& path) {
  std::size_t end = path.find('/');
  for (std::size_t at = 0; at + 1 < other.size(); ++at)
    if (other[at] == '/' && end != path.npos) end = path.find('/', end + 1);
  return path.substr(0, end) + (other.ends_with('/') ? "/" : "");
}

std::string without_numbers(std::string path) {
  std::ranges::replace_if(
      path, [](unsigned char c) { return std::isdigit(c) != 0; }, '0');
  const auto repeats = std::ranges::unique(path, [](char a, char b) { return a == '0' && b == '0'; });
  path.erase(repeats.begin(), repeats.end());
  return path;
}

// If `count` files or folders are missing, of which `name` is one. A home is one that is there in its stead.
bool may_leave_hole(const field::Description& field, const std::string& name, std::size_t count,
                    bool numbered) {
  const auto home_of = [&](std::uint32_t variable, std::size_t snapshot) {
    const auto member = static_cast<std::uint32_t>(field.files.members.size() - 1);
    return as_deep_as(name,
                      field.files.files[field.files.stretch(member, variable, snapshot).file].object.path);
  };
  // A hole goes unseen only if every component of the wind has it.
  std::set<std::string> homes;
  for (std::uint32_t v = 0; v < field.wind_components; ++v) homes.insert(home_of(v, 0));
  if (count < homes.size()) return false;
  if (numbered) return true;

  homes = {home_of(0, 0)};
  double least = INFINITY, most = 0;
  bool has_inner_step = false;
  for (std::size_t t = 1; t < field.times.size(); ++t) {
    const double step = field.times[t] - field.times[t - 1];
    least = std::min(least, step), most = std::max(most, step);
    has_inner_step |= home_of(0, t) == home_of(0, t - 1);
    homes.insert(home_of(0, t));
  }
  // The times of "12z.nc" may lie between those of "00z.nc".
  if (homes.size() == 1) return without_numbers(*homes.begin()) == without_numbers(name);
  // Even steps, as even as months, hide holes only if each of them has one.
  return most > 1.2 * least || (!has_inner_step && count + 1 >= homes.size());
}

}  // namespace

Result<platform::Globbed> expand(platform::Objects& objects, const Request& request,
                                 const std::string& pattern) {
  std::string whole;
  if (!pattern.starts_with('/') && !platform::is_url(pattern))
    for (const char c :
         (std::filesystem::absolute(request.folder.empty() ? "." : request.folder) / "").string()) {
      if (std::string_view("*?[]{}\\").find(c) != std::string_view::npos) whole += '\\';
      whole += c;
    }
  return objects.glob(whole + pattern);
}

std::string shown(const Request& request, const std::string& pattern) {
  return platform::is_url(pattern) ? pattern : (request.folder / pattern).string();
}

Result<Matches> match_patterns(platform::Objects& objects, const Request& request) {
  Matches matches(request.patterns.size());
  for (std::size_t member = 0; member < matches.size(); ++member) {
    std::vector<std::string> patterns{request.patterns[member]};
    if (const auto more = request.more_patterns.find(member); more != request.more_patterns.end())
      patterns.insert(patterns.end(), more->second.begin(), more->second.end());
    for (const std::string& pattern : patterns) {
      Result<platform::Globbed> found = expand(objects, request, pattern);
      TW_TRY(found);
      if (found->paths.empty())
        return bad_input(
            fmt::format("no file matches \"{}\", the pattern of member {}; correct [field] files",
                        shown(request, pattern), member));
      for (std::string& path : found->paths) matches[member].files.push_back({std::move(path)});
      std::ranges::move(found->missing, std::back_inserter(matches[member].missing));
    }
  }
  return matches;
}

Result<> check_missing(const field::Description& field, const std::vector<std::string>& missing,
                       bool numbered) {
  std::set<std::string> kinds;
  for (const std::string& name : missing)
    if (kinds.insert(without_numbers(name)).second && may_leave_hole(field, name, missing.size(), numbered))
      return bad_input(
          fmt::format("{} is missing, and may hold times or members of the wind; restore it, or take it out "
                      "of the braces in "
                      "[field] files",
                      name));
  return {};
}

std::optional<Matches> join_levels(platform::Objects& objects, const Request& request, const Matches& alone) {
  std::vector<std::string> variables = request.wind;
  variables.insert(variables.end(), request.scalars.begin(), request.scalars.end());
  variables.push_back(request.temperature);
  Matches matches;
  for (const auto& [files, missing] : alone) {
    Result<std::vector<Paths>> joined = files.size() == 1 ? files : join(objects, variables, files);
    if (!joined) return std::nullopt;
    matches.push_back({std::move(*joined), missing});
  }
  return matches == alone ? std::nullopt : std::optional(std::move(matches));
}

}  // namespace tidewright::dataset
