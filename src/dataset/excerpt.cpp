#include "dataset/excerpt.hpp"

#include <algorithm>
#include <cmath>

#include "dataset/inspection.hpp"

namespace tidewright::dataset {
namespace {

constexpr std::size_t series_files_min = 64, sampled_share = 16;
constexpr double files_beside_run = 2;
constexpr int splits_max = 3;

struct Name {
  std::size_t file;
  std::vector<double> numbers;
};

// The files of one pattern, in the order of their numbers.
struct Sequence {
  std::size_t match;
  std::vector<Name> names;
};

// The times of a series that has proved even.
struct Beat {
  std::vector<double> first;  // file's
  double step;
  field::Calendar calendar;
  bool has_wind;
};

// The path with a 0 for each of its numbers, and those.
std::pair<std::string, std::vector<double>> letters_and_numbers(const std::string& path) {
  std::string letters;
  std::vector<double> numbers;
  for (const char sign : path) {
    const bool is_digit = sign >= '0' && sign <= '9';
    if (is_digit && letters.ends_with('0')) {
      numbers.back() = 10 * numbers.back() + (sign - '0');
      continue;
    }
    letters += is_digit ? '0' : sign;
    if (is_digit) numbers.push_back(sign - '0');
  }
  return {std::move(letters), std::move(numbers)};
}

std::vector<Sequence> series_in(const Matches& all, std::size_t match) {
  std::map<std::string, std::size_t> by_letters;
  std::vector<Sequence> series;
  for (std::size_t file = 0; file < all[match].files.size(); ++file) {
    auto [letters, numbers] = letters_and_numbers(all[match].files[file].front());
    Name name{file, std::move(numbers)};
    const auto [place, is_new] = by_letters.try_emplace(letters, series.size());
    (is_new ? series.emplace_back(Sequence{match}) : series[place->second]).names.push_back(std::move(name));
  }
  for (Sequence& each : series) std::ranges::stable_sort(each.names, {}, &Name::numbers);
  return series;
}

// By the first number in which they differ, which may be a member's or a year.
void split(const Sequence& series, std::vector<Sequence>& to) {
  const std::vector<double>&first = series.names.front().numbers, &last = series.names.back().numbers;
  const auto n = static_cast<std::size_t>(std::ranges::mismatch(first, last).in1 - first.begin());
  for (std::size_t i = 0; n < first.size() && i < series.names.size(); ++i) {
    if (i == 0 || series.names[i].numbers[n] != series.names[i - 1].numbers[n]) to.push_back({series.match});
    to.back().names.push_back(series.names[i]);
  }
}

// Of the first, second and last files. All their variables that have times must have the same.
std::optional<Beat> beat_of(const std::array<Contents, 3>& ends, std::size_t files) {
  const auto is_dated = [](const std::optional<Contents::Variable>& each) {
    return each && !each->survey.steady;
  };
  const auto dated = std::ranges::find_if(ends[0].variables, is_dated);
  if (dated == ends[0].variables.end()) return std::nullopt;
  const cf::Times& times = (*dated)->survey.times;
  const std::optional<Contents::Variable>& second = ends[1].variables[dated - ends[0].variables.begin()];
  if (!is_dated(second) || times.seconds.empty() || second->survey.times.seconds.empty()) return std::nullopt;
  const double step = second->survey.times.seconds.front() - times.seconds.front();
  if (!std::ranges::is_sorted(times.seconds) || !(step > times.seconds.back() - times.seconds.front()))
    return std::nullopt;
  for (const auto& [end, steps] : {std::pair(0, 0.0), {1, 1.0}, {2, static_cast<double>(files - 1)}}) {
    const auto is_later = [shift = steps * step](double own, double first) { return own == first + shift; };
    for (std::size_t v = 0; v < ends[0].variables.size(); ++v) {
      const std::optional<Contents::Variable>& variable = ends[end].variables[v];
      if (is_dated(variable) != is_dated(ends[0].variables[v])) return std::nullopt;
      if (is_dated(variable) && !std::ranges::equal(variable->survey.times.seconds, times.seconds, is_later))
        return std::nullopt;
    }
  }
  return Beat{times.seconds, step, times.calendar, is_dated(ends[0].variables[0])};
}

using Beats = std::vector<std::pair<Sequence, Beat>>;

// Of those series, or of their parts. None if a file cannot be looked into.
Beats find_beats(platform::Objects& objects, const Request& request, const Matches& all,
                 std::vector<Sequence> open) {
  std::vector<std::string> names = request.wind;
  names.insert(names.end(), request.scalars.begin(), request.scalars.end());
  for (const std::string& name : {request.temperature, request.surface_pressure})
    if (!name.empty()) names.push_back(name);
  Beats beats;
  for (int splits = 0; splits <= splits_max; ++splits) {
    std::erase_if(open, [](const Sequence& each) { return each.names.size() < series_files_min; });
    Match ends;
    for (const auto& [match, its] : open)
      for (const Name& name : {its[0], its[1], its.back()}) ends.files.push_back(all[match].files[name.file]);
    Inspection inspection(objects, {&ends, 1}, {names, request, files_in(all)});
    for (Sequence& series : std::exchange(open, {})) {
      std::array<Contents, 3> contents;
      for (Contents& each : contents) {
        const Result<const Contents*> next = inspection.next();
        if (!next) return {};
        each = **next;
      }
      if (std::optional<Beat> beat = beat_of(contents, series.names.size()))
        beats.emplace_back(std::move(series), std::move(*beat));
      else
        split(series, open);
    }
  }
  return beats;
}

// Its earlier end first. `data` has the wind's first and last times.
std::optional<std::array<double, 2>> span_of_run(const Request& request, std::array<double, 2> data,
                                                 field::Calendar calendar) {
  const std::optional<double> start =
      request.start ? seconds_since_1970(*request.start, calendar) : data[request.runtime < 0 ? 1 : 0];
  if (!start) return std::nullopt;
  const std::optional<double> end =
      request.end ? seconds_since_1970(*request.end, calendar) : *start + request.runtime;
  if (!end) return std::nullopt;
  return {{std::min(*start, *end), std::max(*start, *end)}};
}

// Marks the files that are not needed, and returns their number.
std::size_t pass_over(const Beats& beats, Excerpt& excerpt, std::vector<std::vector<bool>>& is_passed_over) {
  std::size_t count = 0;
  for (const auto& [series, beat] : beats) {
    if (beat.has_wind && series.match == 0) excerpt.times.emplace_back();
    for (std::size_t i = 0; i < series.names.size(); ++i) {
      const double shift = static_cast<double>(i) * beat.step, margin = files_beside_run * beat.step;
      if (i > 1 && i + 1 < series.names.size() &&
          (beat.first.back() + shift + margin < excerpt.covered[0] ||
           beat.first.front() + shift - margin > excerpt.covered[1])) {
        is_passed_over[series.match][series.names[i].file] = true;
        ++count;
      } else if (beat.has_wind && series.match == 0) {
        for (const double time : beat.first) excerpt.times.back().push_back(time + shift);
      }
    }
  }
  return count;
}

}  // namespace

std::optional<Excerpt> Excerpt::of(platform::Objects& objects, const Request& request, const Matches& all) {
  if (request.format == field::Format::zarr || all.front().files.size() < series_files_min)
    return std::nullopt;
  // The first pattern shows whether the others are worth a look.
  const Beats firsts = find_beats(objects, request, all, series_in(all, 0));
  std::array<double, 2> data{INFINITY, -INFINITY};
  for (const auto& [series, beat] : firsts) {
    if (!beat.has_wind) continue;
    data[0] = std::min(data[0], beat.first.front());
    data[1] = std::max(data[1], beat.first.back() + static_cast<double>(series.names.size() - 1) * beat.step);
  }
  const auto run =
      data[0] < data[1] ? span_of_run(request, data, firsts.front().second.calendar) : std::nullopt;
  if (!run) return std::nullopt;
  Excerpt excerpt{.covered = *run};
  std::vector<std::vector<bool>> is_passed_over;
  for (const Match& match : all) is_passed_over.emplace_back(match.files.size());
  if (2 * pass_over(firsts, excerpt, is_passed_over) < all.front().files.size()) return std::nullopt;

  std::vector<Sequence> others;
  for (std::size_t match = 1; match < all.size(); ++match)
    std::ranges::move(series_in(all, match), std::back_inserter(others));
  pass_over(find_beats(objects, request, all, std::move(others)), excerpt, is_passed_over);
  for (std::size_t m = 0; m < all.size(); ++m) {
    Match& kept = excerpt.matches.emplace_back(Match{.pattern = all[m].pattern});
    for (std::size_t file = 0; file < all[m].files.size(); ++file) {
      const std::string& path = all[m].files[file].front();
      if (is_passed_over[m][file]) {
        excerpt.passed_over.push_back(path);
        continue;
      }
      kept.files.push_back({path});
      if (const auto listed = all[m].listed.find(path); listed != all[m].listed.end())
        kept.listed.insert(*listed);
    }
  }
  return excerpt;
}

bool Excerpt::is_borne_out_by(const field::Description& field, const Request& request) const {
  const auto run =
      span_of_run(request, {field.times.front(), field.times.back()}, *field::calendar_named(field.calendar));
  return run == covered && std::ranges::all_of(times, [&](const std::vector<double>& expected) {
           return std::ranges::equal(expected,
                                     std::span(std::ranges::lower_bound(field.times, expected.front()),
                                               std::ranges::upper_bound(field.times, expected.back())));
         });
}

// An excerpt keeps the first two and the last of each series.
bool may_be_passed_over(const field::Files& kept, const std::string& path) {
  const std::string letters = letters_and_numbers(path).first;
  return std::ranges::count_if(kept.files, [&](const field::File& file) {
           return letters_and_numbers(file.object.path).first == letters;
         }) >= 3;
}

void cut_to_run(const Request& request, field::Description& field) {
  std::vector<double>& times = field.times;
  const auto run =
      span_of_run(request, {times.front(), times.back()}, *field::calendar_named(field.calendar));
  if (!run || (!request.end && request.runtime == 0)) return;
  auto [early, late] = *run;
  for (const field::Variable& variable : field.variables) {
    early = std::min(early, (*run)[0] - variable.lag.value_or(0));
    late = std::max(late, (*run)[1] - variable.lag.value_or(0));
  }
  const auto first = static_cast<std::uint32_t>(
      std::max<std::ptrdiff_t>(std::ranges::upper_bound(times, early) - times.begin() - 2, 0));
  const auto end = static_cast<std::uint32_t>(
      std::min(std::ranges::lower_bound(times, late) - times.begin() + 2, std::ssize(times)));
  for (field::Files::Member& member : field.files.members) {
    for (std::vector<field::Stretch>& stretches : member) {
      std::erase_if(stretches, [&](const field::Stretch& each) { return each.first_snapshot >= end; });
      stretches.erase(stretches.begin(),
                      std::ranges::upper_bound(stretches, first, {}, &field::Stretch::first_snapshot) - 1);
      stretches.front().first_record = stretches.front().record_of(first);
      stretches.front().first_snapshot = first;
      for (field::Stretch& stretch : stretches) stretch.first_snapshot -= first;
    }
  }
  for (field::Variable& variable : field.variables)
    if (auto& periods = variable.periods; periods && periods->size() > 1)
      periods = std::vector(periods->begin() + first, periods->begin() + end);
  times = {times.begin() + first, times.begin() + end};
}

std::optional<Matches> first_of_each_series(const Matches& all) {
  Match firsts;
  std::set<std::size_t> files;
  for (const Sequence& series : series_in(all, 0))
    files.insert(std::ranges::min(series.names, {}, &Name::file).file);
  for (const std::size_t file : files) firsts.files.push_back(all.front().files[file]);
  return files.size() * sampled_share <= files_in(all) ? std::optional(Matches{firsts}) : std::nullopt;
}

}  // namespace tidewright::dataset
