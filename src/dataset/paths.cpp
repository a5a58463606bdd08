#include "dataset/paths.hpp"

#include <fmt/format.h>

#include <boost/pending/disjoint_sets.hpp>

#include "dataset/ahead.hpp"
#include "dataset/cf/producers.hpp"
#include "dataset/formats.hpp"
#include "dataset/grib/grib.hpp"
#include "dataset/grib/likeness.hpp"
#include "dataset/parallel.hpp"
#include "platform/real/objects/patterns.hpp"
#include "platform/url.hpp"

namespace tidewright::dataset {
namespace {

constexpr std::size_t patterns_at_once = 64;

Result<std::vector<Paths>> join(platform::Objects& objects, const std::vector<std::string>& variables,
                                const std::vector<Paths>& files, grib::Likeness* likeness) {
  struct First {
    std::size_t file;
    double level;
  };
  std::map<std::tuple<std::string, double, double>, First> firsts;
  boost::disjoint_sets_with_storage<> sets(files.size());
  using Places = Result<std::vector<grib::Place>>;
  const auto look = [&](std::size_t i) {
    return find_file(objects, field::Format::grib, files[i].front()).and_then([&](const auto& file) {
      return grib::places_in(objects, file.object, variables, likeness);
    });
  };
  Ahead<Places> ahead(files.size(),
                      {look, [](const Places& some) { return some ? std::span(*some).size_bytes() : 0; },
                       [&](std::size_t i) { return objects.callers_wanted(files[i].front()); }});
  for (std::size_t file = 0; file < files.size(); ++file) {
    const Places places = ahead.next();
    TW_TRY(places);
    for (const auto& [parameter, member, time, level] : *places) {
      const First first = firsts.try_emplace({parameter, member, time}, file, level).first->second;
      if (first.level != level) sets.union_set(first.file, file);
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

// "**" is one level of folders here, and any number of them in other programs. So it is refused wherever the
// two would differ. The pattern has no braces.
std::string missed_by_double_stars(platform::Objects& objects, const Request& request,
                                   const std::string& pattern) {
  constexpr int depth_max = 16;
  const auto matches_of = [&](const std::string& other) {
    const auto found = glob(objects, request, other);
    if (!found) objects.allow_for(found.error());  // it lies outside the pattern
    return found ? found->paths : Paths();
  };
  for (std::size_t at = pattern.find("**"); at != pattern.npos; at = pattern.find("**", at + 2)) {
    if (at > 0 && pattern[at - 1] == '\\') continue;
    if (platform::is_url(pattern)) return "may miss files";
    const std::string after = pattern.substr(at + 2);
    std::string levels = pattern.substr(0, at);
    if (after.starts_with('/') && (levels.empty() || levels.ends_with('/')))
      if (const Paths missed = matches_of(levels + after.substr(1)); !missed.empty())
        return "misses " + missed[0];
    for (int depth = 1; !matches_of((levels += "*/") + "*").empty(); ++depth) {
      if (depth > depth_max) return "may miss files";
      if (const Paths missed = matches_of(levels + "*" + after); !missed.empty())
        return "misses " + missed[0];
    }
  }
  return "";
}

Result<> check_double_stars(platform::Objects& objects, const Request& request, const std::string& pattern) {
  if (pattern.find("**") == pattern.npos) return {};
  const auto check = [&](const std::string& alternative) -> Result<Paths> {
    const std::string missed = missed_by_double_stars(objects, request, alternative);
    if (missed.empty()) return Paths();
    return bad_input(
        fmt::format(R"("**" in "{}" is only one level of folders, and {}; write "*/" for each level, as in )"
                    R"([field] files = ["{{*,*/*}}/*.nc"])",
                    shown(request, pattern), missed));
  };
  TW_TRY(platform::match_alternatives(pattern, check));
  return {};
}

}  // namespace

Result<platform::Globbed> glob(platform::Objects& objects, const Request& request,
                               const std::string& pattern) {
  std::string whole;
  if (!pattern.starts_with('/') && !platform::has_scheme(pattern))
    for (const char c :
         (std::filesystem::absolute(request.folder.empty() ? "." : request.folder) / "").string()) {
      if (std::string_view("*?[]{}\\").find(c) != std::string_view::npos) whole += '\\';
      whole += c;
    }
  return objects.glob(whole + pattern);
}

Result<platform::Globbed> expand(platform::Objects& objects, const Request& request,
                                 const std::string& pattern) {
  TW_TRY(platform::check_pattern(pattern));  // before any message repeats it
  TW_TRY(check_double_stars(objects, request, pattern));
  Result<platform::Globbed> found = glob(objects, request, pattern);
  if (!found || found->paths.empty() || found->missing.empty()) return found;
  return bad_input(fmt::format(
      "{} is missing, and may hold times, levels or members of the wind; restore it, or take it out of the "
      "braces in \"{}\", since every alternative must match",
      found->missing.front(), pattern));
}

std::size_t files_in(const Matches& matches) {
  std::size_t files = 0;
  for (const Match& match : matches) files += match.files.size();
  return files;
}

std::string shown(const Request& request, const std::string& pattern) {
  return platform::is_url(pattern) ? pattern : (request.folder / pattern).string();
}

Result<Matches> match_patterns(platform::Objects& objects, const Request& request) {
  Matches matches(request.patterns.size());
  const auto match = [&](std::size_t member) -> Result<> {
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
      for (const std::string& path : found->paths)
        if (auto listed = found->listed.extract(path)) matches[member].listed.insert(std::move(listed));
      for (std::string& path : found->paths) matches[member].files.push_back({std::move(path)});
    }
    matches[member].pattern = shown(request, patterns.front());
    return {};
  };
  const bool is_remote = !matches.empty() && platform::is_url(request.patterns.front());
  TW_TRY(try_in_parallel(matches.size(), patterns_at_once, match, is_remote ? 1 : 4));
  return matches;
}

Result<Matches> join_levels(platform::Objects& objects, const Request& request, const Matches& alone) {
  std::vector<std::string> variables = request.wind;
  variables.insert(variables.end(), request.scalars.begin(), request.scalars.end());
  variables.push_back(request.temperature);
  variables.insert(variables.end(), request.level_heights.begin(), request.level_heights.end());
  for (const cf::Producer& producer : cf::known_producers())
    variables.insert(variables.end(), producer.heights.of_faces.begin(), producer.heights.of_faces.end());
  const auto likeness = grib::Likeness::for_job(objects, request, variables, files_in(alone));
  Matches matches = alone;
  for (Match& match : matches) {
    Result<std::vector<Paths>> joined =
        match.files.size() == 1 ? match.files : join(objects, variables, match.files, likeness.get());
    TW_TRY(joined);
    match.files = std::move(*joined);
  }
  return matches;
}

}  // namespace tidewright::dataset
