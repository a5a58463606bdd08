#include "job/seeds.hpp"

#include <fmt/format.h>

#include <charconv>
#include <cmath>
#include <fstream>
#include <limits>
#include <unordered_map>

#define CSV_IO_NO_THREAD
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wstringop-truncation"
#include <libfccp/csv.h>
#pragma GCC diagnostic pop

#include "field/sphere.hpp"
#include "job/times.hpp"

namespace tidewright::job {
namespace {

constexpr std::int64_t trajectories_max = std::int64_t{1} << 40;
constexpr std::array axis_names = {"x", "y", "z"};

using Span = std::array<double, 2>;

Span extent_of(const field::Description& field, int a) {
  const field::Axis& axis = field.axes[a];
  if (a == 1 && field.radius > 0) return field::latitudes_covered(field);
  if (const field::Vertical& vertical = field.vertical; a == 2 && vertical.surface_pressure) {
    constexpr double deepest_ground_pa = 115'000;
    return {vertical.is_hybrid() ? vertical.ap[0] : axis.points.front(),
            std::max(1.1 * axis.points.back(), deepest_ground_pa / vertical.pascals_per_unit)};
  }
  return {axis.points.front(), axis.period > 0 ? axis.points.front() + axis.period : axis.points.back()};
}

bool covers(const field::Description& field, int a, Span span) {
  const auto [low, high] = extent_of(field, a);
  if (field.axes[a].points.size() == 1) return true;                    // a single level stands for any z
  const double slack = 1e-7 * std::max(std::abs(low), std::abs(high));  // files keep coordinates as floats
  if (a == 0 && field.radius > 0) {
    if (field::circles_the_globe(field)) return span[0] >= -360 && span[1] <= 720;
    const double turns = std::floor((span[0] - (low - slack)) / 360);
    span = {span[0] - 360 * turns, span[1] - 360 * turns};
  }
  return span[0] >= low - slack && span[1] <= high + slack;
}

std::string extent_text(const field::Description& field, int a) {
  const auto [low, high] = extent_of(field, a);
  const std::string& units = field.axes[a].units;
  return fmt::format("the grid, whose {} runs from {} to {}{}{}", axis_names[a], low, high,
                     units.empty() ? "" : " ", units);
}

std::string run_text(const Job& job) {
  return fmt::format("the run, from {} to {}", moment_text(job.timeline.start, job.field),
                     moment_text(job.timeline.time_at(job.timeline.steps), job.field));
}

std::optional<Span> pair_of(const toml::node& node, auto number_of) {
  const toml::array* list = node.as_array();
  if (!list || list->size() != 2) return std::nullopt;
  const std::optional<double> first = number_of((*list)[0]), second = number_of((*list)[1]);
  if (!first || !second) return std::nullopt;
  return Span{*first, *second};
}

void read_region(const Section& particles, Job& job) {
  auto& region = job.seeding.region;
  for (int a = 0; a < 3; ++a) region[a] = extent_of(job.field, a);
  if (!particles.has("region")) return;
  const toml::array* list = particles.value("region", "").as_array();
  const bool flat = job.field.axes[2].points.size() == 1;
  const auto refuse_shape = [&] {
    particles.refuse("region", "must give finite [low, high] for each axis, as in [[0, 1], [0, 1], [0, 1]]");
  };
  if (!list || !(list->size() == 3 || (flat && list->size() == 2))) refuse_shape();
  for (std::size_t a = 0; a < list->size(); ++a) {
    const std::optional<Span> span = pair_of((*list)[a], finite_number);
    if (!span) refuse_shape();
    const auto [from, to] = *span;
    if (from > to) {
      particles.refuse(
          "region",
          fmt::format("{} runs from {} down to {}; put the lower first{}", axis_names[a], from, to,
                      a == 0 && job.field.radius > 0 ? ", as in [170, 190] to cross the date line" : ""));
    }
    if (!std::isfinite(to - from) || !covers(job.field, a, *span)) {
      particles.refuse("region", fmt::format("[{}, {}] is outside {}; keep it within that", from, to,
                                             extent_text(job.field, a)));
    }
    region[a] = *span;
  }
}

void read_release(const Section& particles, Job& job) {
  const auto moment = [&](const toml::node& node) { return moment_of(node, job.field); };
  const toml::node& node = particles.value("release", "");
  const std::optional<double> once = moment(node);
  job.seeding.release = once ? Span{*once, *once} : pair_of(node, moment);
  if (!job.seeding.release) particles.refuse("release", "must be a time like time.start, or [from, until]");
  for (const double time : *job.seeding.release) {
    if (job.timeline.release_step(time)) continue;
    particles.refuse("release", fmt::format("{} is outside {}; keep it within that",
                                            moment_text(time, job.field), run_text(job)));
  }
}

// By the text of a time. Reading a date takes ten times as long as the rest of its row, and most repeat.
using Releases = std::unordered_map<std::string, Step>;
constexpr std::size_t releases_max = 1 << 18;

// The columns are x, y, z, time and the starting values. Those that the file lacks are null.
constexpr std::size_t starting_values_max = 32;
using Row = std::array<char*, 4 + starting_values_max>;

template <unsigned columns>
using Reader = io::CSVReader<columns, io::trim_chars<' ', '\t'>, io::double_quote_escape<',', '"'>,
                             io::throw_on_overflow, io::single_and_empty_line_comment<'#'>>;
constexpr io::ignore_column any_columns = io::ignore_extra_column | io::ignore_missing_column;

std::optional<double> number_in(std::string_view text) {
  if (text.starts_with('+')) text.remove_prefix(1);
  double number = 0;
  const auto [rest, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || rest != text.data() + text.size()) return std::nullopt;
  return number;
}

// Empty if it is inside the grid.
std::string why_outside(const Seed& seed, const field::Description& field) {
  for (int a = 0; a < 3; ++a) {
    if (const double x = seed.position[a]; !covers(field, a, {x, x}))
      return fmt::format("{} is outside {}", x, extent_text(field, a));
  }
  return {};
}

Result<Seed> seed_of(const Row& row, const Job& job, Releases& known) {
  Seed seed;
  for (int a = 0; a < 3; ++a) {
    const std::optional<double> x = row[a] ? number_in(row[a]) : job.field.axes[a].points.front();
    if (!x || !std::isfinite(*x))
      return bad_input(fmt::format("{} is '{}'; make it a finite number", axis_names[a], row[a]));
    seed.position[a] = *x;
  }
  for (const std::string& name : job.seeding.columns) {
    const char* text = row[4 + seed.values.size()];
    const std::optional<double> value = number_in(text);
    if (!value) return bad_input(fmt::format("{} is '{}'; make it a number", name, text));
    seed.values.push_back(*value);
  }
  if (!row[3] || row[3][0] == '\0') return seed;
  if (const auto found = known.find(row[3]); found != known.end())
    return Seed{seed.position, found->second, std::move(seed.values)};
  const std::optional<double> time = moment_of(row[3], job.field);
  if (!time) {
    return bad_input(fmt::format("the time '{}' cannot be read; write it like {}", row[3],
                                 moment_text(job.timeline.start, job.field)));
  }
  const std::optional<Step> release = job.timeline.release_step(*time);
  if (!release) {
    return bad_input(
        fmt::format("the time {} is outside {}; change or remove that seed", row[3], run_text(job)));
  }
  seed.release = *release;
  if (known.size() < releases_max) known.emplace(row[3], *release);
  return seed;
}

bool has_column(const std::string& path, const std::string& name) {
  Reader<1> reader(path);
  reader.read_header(any_columns, name);
  return reader.has_column(name);
}

bool drops_outsiders(const Section& particles) {
  const std::string rule = particles.has("outside") ? particles.text("outside", "\"drop\"") : "refuse";
  if (rule != "refuse" && rule != "drop") particles.refuse("outside", R"(must be "refuse" or "drop")");
  return rule == "drop";
}

void report_dropped(const Section& particles, const std::filesystem::path& folder,
                    const std::vector<std::size_t>& rows) {
  if (!rows.empty())
    fmt::print(stderr, "tidewright: warning: seeds outside the grid were dropped: {}\n", rows.size());
  if (!particles.has("dropped")) return;
  std::ofstream list(folder / particles.text("dropped", "\"dropped.txt\""));
  for (const std::size_t row : rows) list << row << '\n';
  if (!list.flush()) particles.refuse("dropped", "cannot be written; give a file in a folder of your own");
}

// Also finds which of the physics' keywords the file gives. Adds the numbers of the rows that it drops.
std::vector<Seed> read_seed_file(const Section& particles, const std::string& path, Job& job,
                                 std::vector<std::size_t>& dropped) {
  std::vector<Seed> seeds;
  const bool drops = drops_outsiders(particles);
  std::error_code ignored;
  if (!std::filesystem::is_regular_file(path, ignored)) {
    particles.refuse("file",
                     fmt::format("there is no file {}; give its path from the job file's folder", path));
  }
  try {
    std::ranges::copy_if(job.physics.keywords, std::back_inserter(job.seeding.columns),
                         [&](const std::string& keyword) { return has_column(path, keyword); });
    if (job.seeding.columns.size() > starting_values_max)
      particles.refuse("file",
                       fmt::format("{} gives over {} starting values; use fewer", path, starting_values_max));
    std::array<std::string, Row().size()> names = {"x", "y", "z", "time"};
    std::ranges::fill(std::ranges::copy(job.seeding.columns, names.begin() + 4).out, names.end(),
                      "\n");  // no column's
    Reader<Row().size()> reader(path);
    std::apply([&](const auto&... each) { reader.read_header(any_columns, each...); }, names);
    for (int a = 0; a < 3; ++a) {
      if (reader.has_column(axis_names[a]) || job.field.axes[a].points.size() == 1) continue;
      particles.refuse("file", fmt::format("{} has no column {}; begin it with the line x,y,z or x,y,z,time",
                                           path, axis_names[a]));
    }
    if (reader.has_column("time") && job.seeding.release) {
      particles.refuse("release", fmt::format("{} gives times too; remove one or the other", path));
    }
    Releases known;
    const auto refuse_row = [&](const std::string& why) {
      particles.refuse("file", fmt::format("{}, line {}: {}", path, reader.get_file_line(), why));
    };
    for (Row row{}; std::apply([&](auto&... each) { return reader.read_row(each...); }, row);) {
      Result<Seed> seed = seed_of(row, job, known);
      if (!seed) refuse_row(seed.error().message);
      if (const std::string why = why_outside(*seed, job.field); why.empty()) {
        seeds.push_back(std::move(*seed));
      } else if (drops) {
        dropped.push_back(seeds.size() + dropped.size());
      } else {
        refuse_row(why + R"(; move or remove that seed, or set particles.outside = "drop")");
      }
    }
  } catch (const io::error::base& error) {
    particles.refuse("file",
                     fmt::format("{} It must be CSV with the columns x,y,z and perhaps time", error.what()));
  }
  if (seeds.empty() && !dropped.empty())
    particles.refuse("outside", fmt::format("every seed was dropped; look at {}", extent_text(job.field, 0)));
  if (seeds.empty()) particles.refuse("file", fmt::format("{} has no rows; add one for each particle", path));
  return seeds;
}

}  // namespace

void read_particles(const Section& particles, const std::filesystem::path& folder, Submission& submission) {
  Job& job = submission.job;
  Seeding& seeding = job.seeding;
  if (particles.has("seed"))
    seeding.seed = particles.whole("seed", 0, std::numeric_limits<std::int64_t>::max());
  if (particles.has("release")) read_release(particles, job);
  read_region(particles, job);
  seeding.listed = particles.has("file");
  if (!seeding.listed || particles.has("count")) {
    seeding.count = particles.whole("count", 1, trajectories_max / job.field.members);
  }
  if (!seeding.listed) return;

  if (particles.has("region"))
    particles.refuse("region", "particles.file places them too; remove one or the other");
  const std::string path = folder / particles.text("file", "\"seeds.csv\"");
  std::vector<std::size_t> dropped;
  submission.seeds = read_seed_file(particles, path, job, dropped);
  report_dropped(particles, folder, dropped);
  if (particles.has("count") && seeding.count != submission.seeds.size()) {
    particles.refuse("count", fmt::format("is {}, but {} has {} rows; leave it out", seeding.count, path,
                                          submission.seeds.size()));
  }
  seeding.count = submission.seeds.size();
}

}  // namespace tidewright::job
