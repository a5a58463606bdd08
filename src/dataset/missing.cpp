#include "dataset/missing.hpp"

#include <fmt/format.h>

#include <charconv>
#include <cmath>

#include "dataset/cf/variable.hpp"
#include "field/calendar.hpp"

namespace tidewright::dataset {
namespace {

using Names = std::set<std::string>;

// The parts of a path down to where `other` ends.
std::string as_deep_as(const std::string& other, const std::string& path) {
  std::size_t end = path.find('/');
  for (std::size_t at = 0; at + 1 < other.size(); ++at)
    if (other[at] == '/' && end != path.npos) end = path.find('/', end + 1);
  return path.substr(0, end) + (other.ends_with('/') ? "/" : "");
}

std::string without_format(const std::string& path) {
  const std::size_t dot = path.rfind('.');
  const bool has_format =
      dot != path.npos &&
      cf::is_any_of(path.substr(dot + 1), {"nc", "nc3", "nc4", "cdf", "netcdf", "h5", "hdf5", "zarr", "grb",
                                           "grb1", "grb2", "grib", "grib1", "grib2"});
  return has_format ? path.substr(0, dot) : path;
}

// Its runs of digits and of letters.
std::vector<std::string> words_in(const std::string& path) {
  const auto kind = [](unsigned char c) { return std::isdigit(c) != 0 ? 1 : std::isalpha(c) != 0 ? 2 : 0; };
  std::vector<std::string> words;
  for (std::size_t at = 0; at < path.size(); ++at) {
    if (kind(path[at]) == 0) continue;
    if (at == 0 || kind(path[at]) != kind(path[at - 1])) words.emplace_back();
    words.back() += path[at];
  }
  return words;
}

// The file that has a variable of the last member, or its folder as deep as `name`.
std::string home_of(const field::Description& field, const std::string& name, std::uint32_t variable,
                    std::size_t snapshot) {
  const auto member = static_cast<std::uint32_t>(field.files.members.size() - 1);
  return as_deep_as(name,
                    field.files.files[field.files.stretch(member, variable, snapshot).file].object.path);
}

// A hole goes unseen only if every component of the wind has it. So where u's files are named as v's but for
// a word, `name` must be u's, and v's must be missing too.
bool may_hold_whole_wind(const field::Description& field, const std::string& name, const Names& missing) {
  Names homes;
  for (std::uint32_t v = 0; v < field.wind_components; ++v) homes.insert(home_of(field, name, v, 0));
  if (missing.size() < homes.size()) return false;
  const auto words_at = [&](std::size_t snapshot) {
    std::string u = home_of(field, name, 0, snapshot), v = home_of(field, name, 1, snapshot);
    while (!u.empty() && !v.empty() && u.back() == v.back()) u.pop_back(), v.pop_back();
    const auto same = std::ranges::mismatch(u, v).in1 - u.begin();
    return std::pair(u.substr(same), v.substr(same));
  };
  const auto words = words_at(0);
  const auto& [of_u, of_v] = words;
  // What lies between two such words, as in "u/12z_u.nc", may differ in the names that are missing.
  if (of_u.empty() || of_v.empty() || words_in(of_u).size() > 1 || words != words_at(field.times.size() - 1))
    return true;
  for (std::size_t at = name.find(of_u); at != name.npos; at = name.find(of_u, at + 1))
    if (missing.contains(std::string(name).replace(at, of_u.size(), of_v))) return true;
  return false;
}

// Whether `name` has one of the words more often than `other` has.
bool adds_any_of(const std::string& name, const std::string& other,
                 std::initializer_list<std::string_view> telling) {
  const std::vector<std::string> words = words_in(name), known = words_in(other);
  return std::ranges::any_of(telling, [&](std::string_view word) {
    return std::ranges::count(words, word) > std::ranges::count(known, word);
  });
}

// As "omega.nc" beside "jan.nc", or "rain.nc" beside "wind.nc".
bool names_another_variable(const std::string& name, const std::string& home) {
  return adds_any_of(name, home, {"w", "omega", "wap", "wo", "t", "temp", "temperature", "q", "sp", "ps"}) ||
         adds_any_of(home, name, {"wind", "winds", "currents", "uv", "uvw", "u", "U", "ua", "uo", "uwnd"});
}

// As "scratch/wind.nc" beside "archive/wind.nc".
bool names_another_copy(const std::string& name, const std::string& home) {
  const std::initializer_list<std::string_view> places{"scratch", "archive", "cache",  "local",
                                                       "remote",  "mirror",  "backup", "tmp",
                                                       "work",    "home",    "data",   "shared"};
  return adds_any_of(name, home, places) && adds_any_of(home, name, places);
}

// If `count` files or folders are missing, of which `name` is one.
bool may_hold_times(const field::Description& field, const std::string& name, std::size_t count,
                    bool is_opener) {
  Names homes{home_of(field, name, 0, 0)};
  double least = INFINITY, most = 0;
  bool has_inner_step = false;
  for (std::size_t t = 1; t < field.times.size(); ++t) {
    const double step = field.times[t] - field.times[t - 1];
    least = std::min(least, step), most = std::max(most, step);
    has_inner_step |= home_of(field, name, 0, t) == home_of(field, name, 0, t - 1);
    homes.insert(home_of(field, name, 0, t));
  }
  // The times of "12z.nc" may lie between those of "00z.nc".
  if (homes.size() == 1)
    return (is_opener && field.times.size() > 1 && !names_another_variable(name, *homes.begin()) &&
            !names_another_copy(name, *homes.begin())) ||
           without_numbers(*homes.begin()) == without_numbers(name);
  // Even steps, as even as months, hide holes only if each of them has one.
  return is_opener || most > 1.2 * least || (!has_inner_step && count + 1 >= homes.size());
}

// The names of files or folders that are split by level. A level may take several words, as "1.5" does.
struct Levels {
  std::set<std::size_t> places;  // of the words in which they differ
  std::set<std::vector<std::string>> known;
  Names names;
  // If some levels take fewer words than others, empty ones fill them up, so that what follows keeps its
  // place.
  std::size_t fill_at = SIZE_MAX, fill_to = 0;

  std::vector<std::string> words_of(const std::string& name) const {
    std::vector<std::string> words = words_in(name);
    if (fill_at <= words.size() && words.size() < fill_to)
      words.insert(words.begin() + static_cast<std::ptrdiff_t>(fill_at), fill_to - words.size(), "");
    return words;
  }

  std::vector<std::string> level_in(const std::string& name) const {
    const std::vector<std::string> words = words_of(name);
    std::vector<std::string> level;
    for (const std::size_t place : places)
      if (place < words.size()) level.push_back(words[place]);
    return level;
  }
};

// In the paths as deep as `name`.
Levels levels_of(const Match& match, const std::string& name) {
  Levels levels;
  const auto for_each_pair = [&](const auto& visit) {
    for (const Paths& paths : match.files)
      for (const std::string& path : paths)
        if (paths.size() > 1) visit(as_deep_as(name, paths.front()), as_deep_as(name, path));
  };
  for_each_pair([&](const std::string& front, const std::string& path) {
    const std::vector<std::string> first = words_in(front), words = words_in(path);
    if (words.size() == first.size()) return;
    levels.fill_at =
        std::min<std::size_t>(levels.fill_at, std::ranges::mismatch(words, first).in1 - words.begin());
    levels.fill_to = std::max({levels.fill_to, words.size(), first.size()});
  });
  for_each_pair([&](const std::string& front, const std::string& path) {
    const std::vector<std::string> first = levels.words_of(front), words = levels.words_of(path);
    for (std::size_t w = 0; w < std::min(words.size(), first.size()); ++w)
      if (words[w] != first[w]) levels.places.insert(w);
  });
  for_each_pair([&](const std::string&, const std::string& path) {
    levels.known.insert(levels.level_in(path));
    levels.names.insert(path);
  });
  return levels;
}

// If it has two digits or more.
std::optional<int> number_in(const std::string& word) {
  int number = 0;
  const bool is_number = std::from_chars(word.data(), word.data() + word.size(), number).ec == std::errc();
  return is_number && word.size() > 1 ? std::optional(number) : std::nullopt;
}

// Whether every file's name has the `number_of` its snapshots at one place, and `name` is one of them with
// another number there, which is below `limit`.
bool has_another_number(const field::Description& field, const std::string& name, int limit,
                        const auto& number_of) {
  const std::vector<std::string> words = words_in(name);
  const auto has_it_at = [&](std::size_t place) {
    bool has_twin = false;
    for (std::size_t t = 0; t < field.times.size(); ++t) {
      std::vector<std::string> known = words_in(home_of(field, name, 0, t));
      if (place >= known.size() || known[place] == words[place] || number_in(known[place]) != number_of(t))
        return false;
      known[place] = words[place];
      has_twin |= known == words;
    }
    return has_twin;
  };
  for (std::size_t place = 0; place < words.size(); ++place)
    if (number_in(words[place]).value_or(limit) < limit && has_it_at(place)) return true;
  return false;
}

// As "jan_12z.nc" beside "jan_00z.nc" and "feb_00z.nc", whose steps are even without it.
bool names_another_hour(const field::Description& field, const std::string& name) {
  const field::Calendar calendar = field::calendar_named(field.calendar).value_or(field::Calendar::standard);
  const auto date_of = [&](std::size_t t) { return date_at(field.times[t], calendar); };
  const field::Date first = date_of(0), last = date_of(field.times.size() - 1);
  // The 12 in the names of December's noons may be the month.
  if (field.times.back() - field.times.front() < 86400 ||
      (first.seconds == 3600 * first.month && last.seconds == 3600 * last.month))
    return false;
  return has_another_number(field, name, 24, [&](std::size_t t) { return date_of(t).seconds / 3600; });
}

// As "jan_850.grib" beside "jan_500.grib". A smaller number may well be a date.
bool names_another_level(const field::Description& field, const std::string& name,
                         std::optional<double> level_hpa) {
  return level_hpa > 31 &&
         has_another_number(field, name, 1100, [&](std::size_t) { return std::round(*level_hpa); });
}

// As "2.5_jan.grib" or "2p5_jan.grib" beside "2_jan.grib" or "2.0_jan.grib", if the 2 is a level.
bool adds_a_fraction(const Levels& levels, const std::string& name) {
  constexpr const char *digits = "0123456789", *points = ".pPd";
  for (std::size_t at = name.find_first_of(points, 1); at != name.npos;
       at = name.find_first_of(points, at + 1)) {
    const std::string whole = name.substr(0, at);
    const std::size_t end = std::min(name.find_first_not_of(digits, at + 1), name.size());
    if (end == at + 1 || whole.find_last_of(digits) != at - 1 ||
        !levels.places.contains(words_in(whole).size() - 1))
      continue;
    if (levels.names.contains(whole + name.substr(end))) return true;
    // A number that differs among those that are there may count the parts of a level.
    const std::size_t place = words_in(name.substr(0, end)).size() - 1;
    for (const std::string& zero : {std::string("0"), std::string(end - at - 1, '0')}) {
      const auto has_it = [&](const std::string& other) {
        const std::vector<std::string> words = words_in(other);
        return place < words.size() && words[place] == zero;
      };
      if (levels.names.contains(name.substr(0, at + 1) + zero + name.substr(end)) &&
          std::ranges::all_of(levels.names, has_it))
        return true;
    }
  }
  return false;
}

bool may_hold_level(const Levels& levels, const std::string& name) {
  const std::vector<std::string> level = levels.level_in(name);
  return !level.empty() && (!levels.known.contains(level) || adds_a_fraction(levels, name));
}

}  // namespace

std::string without_numbers(std::string path) {
  std::ranges::replace_if(
      path, [](unsigned char c) { return std::isdigit(c) != 0; }, '0');
  const auto repeats = std::ranges::unique(path, [](char a, char b) { return a == '0' && b == '0'; });
  path.erase(repeats.begin(), repeats.end());
  return path;
}

Result<> check_missing(const field::Description& field, const Match& match, bool numbered,
                       std::optional<double> lone_level_hpa) {
  if (match.missing.empty()) return {};
  // "w.nc4" is only another name for "w.nc".
  Names stems, missing;
  for (const Paths& paths : match.files)
    for (const std::string& path : paths) stems.insert(without_format(path));
  const Names found = stems;
  for (const std::string& name : match.missing)
    if (!found.contains(without_format(name))) missing.insert(name), stems.insert(without_format(name));

  std::map<std::string, Levels> levels_by_depth;
  std::set<std::tuple<std::string, bool, bool>> kinds;
  for (const std::string& name : missing) {
    const auto [levels, is_new] = levels_by_depth.try_emplace(as_deep_as(name, match.files.front().front()));
    if (is_new) levels->second = levels_of(match, name);
    const bool is_opener = match.openers.contains(name);
    const bool is_amid = may_hold_level(levels->second, name) ||
                         names_another_level(field, name, lone_level_hpa) || names_another_hour(field, name);
    if (may_hold_whole_wind(field, name, missing) &&
        kinds.emplace(without_numbers(name), is_opener, is_amid).second &&
        (numbered || is_amid || may_hold_times(field, name, stems.size() - found.size(), is_opener)))
      return bad_input(fmt::format(
          "{} is missing, and may hold times, levels or members of the wind; restore it, or take it "
          "out of the braces in [field] files",
          name));
  }
  return {};
}

}  // namespace tidewright::dataset
