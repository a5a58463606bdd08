#include "dataset/paths.hpp"

#include <fmt/format.h>

#include <boost/pending/disjoint_sets.hpp>

#include "dataset/formats.hpp"
#include "dataset/grib/grib.hpp"
#include "dataset/missing.hpp"
#include "dataset/parallel.hpp"
#include "platform/real/objects/patterns.hpp"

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

// "**/" is one level of folders here, and any number of them in other programs.
Result<> check_double_stars(platform::Objects& objects, const Request& request, const std::string& pattern) {
  constexpr int depth_max = 6;
  const auto refuse = [&](const std::string& missed) {
    return bad_input(fmt::format(
        R"("**" in "{}" is only one level of folders, and {}; write "*/" for each level in [field] files, )"
        R"(as in "{{*,*/*}}/*.nc")",
        shown(request, pattern), missed));
  };
  for (std::size_t at = pattern.find("**/"); at != pattern.npos; at = pattern.find("**/", at + 1)) {
    if (at > 0 && std::string_view("/{,").find(pattern[at - 1]) == pattern.npos) continue;
    if (platform::is_url(pattern)) return refuse("may miss files");
    std::string levels;
    for (int depth = 0; depth <= depth_max; ++depth, levels += "*/") {
      if (depth == 1) continue;
      const auto found = expand(objects, request, std::string(pattern).replace(at, 3, levels));
      if (found && !found->paths.empty()) return refuse("misses " + found->paths.front());
    }
  }
  return {};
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
      TW_TRY(check_double_stars(objects, request, pattern));
      Result<platform::Globbed> found = expand(objects, request, pattern);
      TW_TRY(found);
      if (found->paths.empty())
        return bad_input(
            fmt::format("no file matches \"{}\", the pattern of member {}; correct [field] files",
                        shown(request, pattern), member));
      for (std::string& path : found->paths) matches[member].files.push_back({std::move(path)});
      if (!found->missing.empty()) matches[member].lacking.push_back(pattern);
      std::ranges::move(found->missing, std::back_inserter(matches[member].missing));
      if (!request.start)
        std::ranges::move(request.runtime < 0 ? found->trailing : found->leading,
                          std::inserter(matches[member].openers, matches[member].openers.end()));
    }
  }
  return matches;
}

Result<> add_hidden_openers(platform::Objects& objects, const Request& request,
                            const std::map<std::string, double>& openings, Match& match) {
  const auto opening_of = [&](const platform::Globbed& found) {
    double first = INFINITY;
    for (const std::string& path : found.paths)
      if (const auto its = openings.find(path); its != openings.end()) first = std::min(first, its->second);
    return first;
  };
  // "t_0.nc" is as free of wind as "t_1.nc".
  std::set<std::string> others;
  for (const Paths& paths : match.files) others.insert(without_numbers(paths.front()));
  for (const auto& [path, opening] : openings) others.erase(without_numbers(path));

  for (const std::string& pattern : match.lacking) {
    const Result<platform::Globbed> all = expand(objects, request, pattern);
    TW_TRY(all);
    if (std::isinf(opening_of(*all))) continue;
    Result<std::vector<std::string>> alternatives = platform::expand_braces(pattern);
    TW_TRY(alternatives);
    if (request.runtime < 0) std::ranges::reverse(*alternatives);
    std::vector<std::string> missing;
    for (const std::string& alternative : *alternatives) {
      // Only a pattern with braces tells what is missing.
      const Result<platform::Globbed> found = expand(objects, request, alternative + "{,}");
      TW_TRY(found);
      if (const double opening = opening_of(*found); !std::isinf(opening)) {
        if (opening != opening_of(*all)) missing = all->missing;  // their order tells nothing
        break;
      }
      missing.insert(missing.end(), found->missing.begin(), found->missing.end());
    }
    for (const std::string& name : missing)
      if (!others.contains(without_numbers(name))) match.openers.insert(name);
  }
  return {};
}

std::optional<Matches> join_levels(platform::Objects& objects, const Request& request, const Matches& alone) {
  std::vector<std::string> variables = request.wind;
  variables.insert(variables.end(), request.scalars.begin(), request.scalars.end());
  variables.push_back(request.temperature);
  Matches matches = alone;
  for (Match& match : matches) {
    Result<std::vector<Paths>> joined =
        match.files.size() == 1 ? match.files : join(objects, variables, match.files);
    if (!joined) return std::nullopt;
    match.files = std::move(*joined);
  }
  return matches == alone ? std::nullopt : std::optional(std::move(matches));
}

}  // namespace tidewright::dataset
