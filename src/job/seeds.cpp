#include "job/seeds.hpp"
#include "job/inputs.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <charconv>
#include <cmath>
#include <fstream>
#include <limits>
#include <utility>

#include "base/huge_pages.hpp"
#include "job/atmosphere.hpp"
#include "job/attributes.hpp"
#include "job/buried.hpp"
#include "job/continuation.hpp"
#include "job/outsiders.hpp"
#include "job/packed_rows.hpp"
#include "job/places.hpp"
#include "job/release_times.hpp"
#include "job/releases.hpp"
#include "job/seed_columns.hpp"
#include "job/times.hpp"
#include "job/totals.hpp"
#include "job/unused_columns.hpp"
#include "job/written_dates.hpp"

namespace tidewright::job {
namespace {

// By the text of a time. Reading a date may take ten times as long as the rest of its row, and most repeat.
// The table is flat and holds only hashes, since a look-up that misses the cache thrice takes longer still.
class Releases {
 public:
  Result<Step> find_or_read(std::string_view text, const auto& read) {
    if (texts_.size() == texts_max) return read();  // few repeat
    const XXH128_hash_t hash = XXH3_128bits(text.data(), text.size());
    Slot wanted{hash.low64, hash.high64 | 1};
    if (const Slot& known = slot_for(wanted); known.high != 0) return known.release;
    const Result<Step> release = read();
    TW_TRY(release);
    wanted.release = *release;
    slot_for(wanted) = wanted;
    texts_.emplace_back(text);
    if (2 * texts_.size() > slots_.size())
      for (const Slot& slot : std::exchange(slots_, std::vector<Slot>(2 * slots_.size())))
        if (slot.high != 0) slot_for(slot) = slot;
    return release;
  }

  const std::vector<std::string>& texts() const { return texts_; }  // the first that differ

 private:
  static constexpr std::size_t texts_max = 1 << 18;

  struct Slot {
    std::uint64_t low = 0, high = 0;  // the latter is 0 only if it is free
    Step release = 0;
  };

  // Its own, or else a free one.
  Slot& slot_for(const Slot& wanted) {
    for (std::uint64_t at = wanted.low;; ++at)
      if (Slot& slot = slots_[at & (slots_.size() - 1)];
          slot.high == 0 || (slot.high == wanted.high && slot.low == wanted.low))
        return slot;
  }

  std::vector<Slot> slots_ = std::vector<Slot>(64);
  std::vector<std::string> texts_;
};

// To ask the grid about each seed takes longer than to read it, and most are plainly inside.
class Bounds {
 public:
  Bounds(const field::Description& field, bool has_z)
      : field_(field), has_z_(has_z), has_axes_(field::Grid::of(field)->has_axes()) {
    for (int a = 0; a < 3; ++a) {
      const Span extent = extent_of(field, a), turned = {extent[0] - 360, extent[1] + 360};
      covered_[a] = covers(field, a, turned) ? turned : covers(field, a, extent) ? extent : Span{NAN, NAN};
    }
  }

  // Empty if it is inside the grid.
  std::string why_outside(const field::Vec& at) const {
    for (int a = 0; a < (has_z_ ? 3 : 2); ++a) {
      const bool is_plain = has_axes_ && at[a] >= covered_[a][0] && at[a] <= covered_[a][1];
      if (!is_plain && !covers(field_, a, {at[a], at[a]}))
        return fmt::format("{} is outside {}", at[a], extent_text(field_, a));
    }
    return has_axes_ ? std::string() : why_off_grid(field_, {at[0], at[0]}, {at[1], at[1]});
  }

 private:
  const field::Description& field_;
  const bool has_z_, has_axes_;
  Region covered_{};
};

// Whether it is written as a whole number, and `value` is not that number. Beyond 64 bits, a double's digits
// that are padded with zeros, such as a count of molecules, stand for that double.
bool was_rounded(std::string_view text, double value) {
  if (!(std::abs(value) >= 0x1p53)) return false;
  if (text.starts_with('+') || text.starts_with('-')) text.remove_prefix(1);
  std::uint64_t whole = 0;
  const auto [rest, error] = std::from_chars(text.begin(), text.end(), whole);
  if (rest != text.end()) return false;
  if (error == std::errc()) return static_cast<long double>(whole) != std::abs(value);
  text.remove_prefix(text.find_first_not_of('0'));
  return text.find_last_not_of('0') >= std::numeric_limits<double>::max_digits10 &&
         text != fmt::format("{:.0f}", std::abs(value));
}

Result<Step> release_in(std::string_view text, const Job& job, Releases& known) {
  if (text.empty()) return 0;
  return known.find_or_read(text, [&]() -> Result<Step> {
    const Result<double> time = time_in(text, job);
    TW_TRY(time);
    if (const std::optional<Step> release = job.timeline.release_step(*time)) return *release;
    return bad_input(
        fmt::format("the time {} is outside {}; change or remove that seed", text, run_text(job)));
  });
}

Result<Seed> seed_of(const Table& row, const SeedColumns& columns, const Job& job, Releases& known) {
  Seed seed;
  for (int a = 0; a < 3; ++a) {
    const std::optional<std::size_t> column = columns.place[a];
    std::optional<double> x = column ? number_in(row.cell(*column)) : std::nullopt;
    if (!column || (a == 2 && columns.z_may_lack &&
                    row.cell(*column).find_first_of("0123456789") == std::string_view::npos))
      x = job.field.axes[a].points.front();
    if (!x || !std::isfinite(*x)) {
      return bad_input(
          fmt::format("{} is '{}'; make it a finite number, with no units or separator of thousands",
                      row.names()[column.value_or(0)], row.cell(column.value_or(0))));
    }
    seed.position[a] = *x;
  }
  for (const std::string& name : job.seeding.columns) {
    const std::string_view text = row.cell(columns.values[seed.values.size()]);
    const std::optional<double> value = number_in(text);
    if (!value) return bad_input(fmt::format("{} is '{}'; make it a number", name, text));
    // A keyword that is a float may be rounded, and an int beyond 2^53 is refused when it is seeded.
    const bool is_rounded = was_rounded(text, *value);
    const bool is_keyword = is_rounded && std::ranges::count(job.physics.keywords, name) > 0;
    if (is_keyword && std::abs(*value) == 0x1p53)
      return bad_input(fmt::format("{} is {}, which a double would round; give it in two parts", name, text));
    seed.values.push_back(is_rounded && !is_keyword ? Seed::too_long : *value);
  }
  const Result<Step> release = release_in(columns.time ? row.cell(*columns.time) : "", job, known);
  TW_TRY(release);
  seed.release = *release;
  return seed;
}

Result<Seed> seed_of(std::span<const double> row, const PackedRows& rows, const SeedColumns& columns,
                     const Job& job, Releases& known) {
  Seed seed;
  for (int a = 0; a < 3; ++a) {
    seed.position[a] = columns.place[a] ? row[*columns.place[a]] : job.field.axes[a].points.front();
    if (a == 2 && columns.z_may_lack && std::isnan(seed.position[a]))
      seed.position[a] = job.field.axes[a].points.front();
    if (!std::isfinite(seed.position[a])) return bad_input("its place is not finite; remove that seed");
  }
  for (std::size_t v = 0; v < job.seeding.columns.size(); ++v) seed.values.push_back(row[columns.values[v]]);
  if (!columns.time) return seed;
  const Result<Step> release = release_in(rows.text(row[*columns.time]), job, known);
  TW_TRY(release);
  seed.release = *release;
  return seed;
}

// "drop" lets a job run though some of its seeds are outside the field. It is off, since such a seed is often
// a mistake of units or axes. Turn it on for a list of seeds that is known to reach beyond the field. No gain
// was measured. See journal/bugs/bug-science-04-seeds-above-the-top-hybrid-level.md.
bool drops_outsiders(const Section& particles) {
  const std::string rule = particles.has("outside") ? particles.text("outside", "\"drop\"") : "refuse";
  if (rule != "refuse" && rule != "drop") particles.refuse("outside", R"(must be "refuse" or "drop")");
  return rule == "drop";
}

// Any file but an earlier list of rows may be an input: the seeds, a wind, or a module of the physics.
bool holds_more_than_rows(const std::filesystem::path& path) {
  if (std::error_code ignored; !std::filesystem::is_regular_file(path, ignored)) return false;
  std::ifstream file(path, std::ios::binary);
  return std::any_of(std::istreambuf_iterator<char>(file), {},
                     [](char each) { return (each < '0' || each > '9') && each != '\n' && each != '\r'; });
}

void report_dropped(const Section& particles, const std::filesystem::path& folder, const Job& job,
                    const std::vector<std::size_t>& rows) {
  if (!rows.empty())
    fmt::print(stderr, "tidewright: warning: seeds outside the grid were dropped: {}\n", rows.size());
  if (!particles.has("dropped")) return;
  const std::filesystem::path path = folder / particles.text("dropped", "\"dropped.txt\"");
  if (holds_more_than_rows(path)) {
    particles.refuse(
        "dropped",
        fmt::format("{} would be overwritten, and is no earlier list of dropped rows; choose another name",
                    path.string()));
  }
  if (const auto input = input_at(job, path); !input || *input)
    particles.refuse("dropped", "that may overwrite one of the job's own inputs; choose another name");
  std::ofstream list(path);
  for (const std::size_t row : rows) list << row << '\n';
  if (!list.flush()) particles.refuse("dropped", "cannot be written; give a file in a folder of your own");
}

// Adds the numbers of those that it drops.
void refuse_or_drop_buried(const Section& particles, const std::string& path, Job& job,
                           std::vector<std::array<std::uint32_t, 2>> lines_and_numbers,
                           std::vector<Seed>& seeds, std::vector<std::size_t>& dropped) {
  const auto set_releases = [&](std::vector<Seed> all) {
    for (std::size_t id = 0; id < all.size(); ++id)
      all[id].release = release_step_in(job.timeline, *job.seeding.release, id, all.size());
    return all;
  };
  // The times of a period depend on how many seeds are left, so those must be looked at again.
  for (bool again = true; again;) {
    const Result<std::vector<Buried>> buried =
        job.seeding.release ? find_buried(job, set_releases(seeds)) : find_buried(job, seeds);
    if (!buried) particles.refuse("file", buried.error().message);
    for (const Buried& one : *buried) {
      auto& [line, number] = lines_and_numbers[one.row];
      if (!drops_outsiders(particles)) {
        particles.refuse(
            "file",
            fmt::format(R"({}, line {}: {}; move or remove that seed, or set particles.outside = "drop")",
                        path, line, why_buried(job, seeds[one.row], one)));
      }
      dropped.push_back(number);
      note_outsider(job, seeds[one.row], std::nullopt, &one);
      seeds[one.row].release = Seed::ended;
      line = 0;
    }
    std::erase_if(seeds, [](const Seed& seed) { return seed.release == Seed::ended; });
    std::erase_if(lines_and_numbers, [](const auto& each) { return each[0] == 0; });
    again = !buried->empty() && job.seeding.release && (*job.seeding.release)[0] != (*job.seeding.release)[1];
  }
  std::ranges::sort(dropped);
}

// Also finds which of the physics' keywords the file gives. Adds the numbers of the rows that it drops.
std::vector<Seed> read_seed_file(const Section& particles, const std::string& path, Job& job,
                                 std::vector<std::size_t>& dropped) {
  std::vector<Seed> seeds;
  std::vector<std::array<std::uint32_t, 2>> lines_and_numbers;  // in the file
  const bool drops = drops_outsiders(particles);
  std::error_code ignored;
  if (!std::filesystem::is_regular_file(path, ignored)) {
    particles.refuse("file",
                     fmt::format("there is no file {}; give its path from the job file's folder", path));
  }
  try {
    Table table = open_seed_file(particles, path);
    const SeedColumns columns = choose_columns(particles, path, table, job);
    Releases known;
    const Bounds bounds(job.field, !job.seeding.rows_have_heights);
    UnusedColumns unused(particles, table, columns, job);
    Totals totals;
    const auto refuse_summary = [&](std::uint32_t line) {
      table.refuse(line,
                   "this row holds the totals or the means of those above it; remove it, or if it is a "
                   "seed, put it first, and call it no total");
    };
    std::optional<std::uint32_t> suspect;  // the line of a seed that must be repeated
    int repeats_owed = 0;                  // two, since a grand total repeats a subtotal
    const auto add = [&](Result<Seed> seed, std::uint32_t line) {
      if (!seed) table.refuse(line, seed.error().message);
      if (const std::string why = why_unfit_for_atmosphere(job, *seed); !why.empty()) table.refuse(line, why);
      if (const double metres = seed->position[2];
          job.seeding.rows_have_heights && !(metres >= 0 && metres <= start_height_max))
        table.refuse(line, fmt::format("the height is {}; make it metres above the ground, from 0 to {}",
                                       metres, start_height_max));
      if (suspect &&
          (seed->position[0] != seeds.back().position[0] || seed->position[1] != seeds.back().position[1]))
        refuse_summary(*suspect);
      if (suspect && --repeats_owed == 0) suspect.reset();
      const Totals::Row row = totals.judge(seed->position, line == table.line() ? &table : nullptr);
      unused.note_place(seed->position);
      if (const double z = seed->position[2]; z >= 1 && z <= columns.level_numbers && z == std::floor(z))
        table.refuse(line, fmt::format("the level {} may be a model level's number, but z is in {}; give the "
                                       "seeds' z in those units, and call it z",
                                       z, job.field.axes[2].units));
      if (const std::string why = bounds.why_outside(seed->position); why.empty()) {
        if (row == Totals::Row::summary) refuse_summary(line);
        if (row == Totals::Row::summary_unless_repeated) {
          suspect = line;
          repeats_owed = 2;
        }
        if (job.field.vertical.has_uneven_walls())
          lines_and_numbers.push_back({line, static_cast<std::uint32_t>(seeds.size() + dropped.size())});
        seeds.push_back(std::move(*seed));
      } else if (drops) {
        dropped.push_back(seeds.size() + dropped.size());
        note_outsider(job, *seed);
      } else {
        table.refuse(line, why + R"(; move or remove that seed, or set particles.outside = "drop")");
      }
    };
    while (table.next_row()) {
      unused.check_row();
      add(seed_of(table, columns, job, known), table.line());
    }
    if (particles.has("packed")) {
      PackedRows rows(
          std::filesystem::path(path).replace_filename(particles.text("packed", "\"seeds.bin\"")));
      for (std::size_t column = rows.width(); column < table.names().size(); ++column)
        if (table.is_used(column))
          particles.refuse("packed", fmt::format("it lacks the column {}", table.names()[column]));
      seeds.reserve(seeds.size() + rows.count());
      prefer_huge_pages(seeds.data(), seeds.capacity() * sizeof(Seed));
      std::uint32_t line = table.line();
      for (std::span row = rows.next(); !row.empty(); row = rows.next()) {
        unused.check_packed_row(row);
        add(seed_of(row, rows, columns, job, known), ++line);
      }
    }
    if (suspect) refuse_summary(*suspect);
    if (const auto line = totals.summary_at_the_top(); line && (dropped.empty() || dropped[0] != 0))
      table.refuse(*line, Totals::refusal_at_the_top);
    unused.finish([&](double seconds) {
      return std::ranges::all_of(known.texts(), [&](const std::string& text) {
        const std::optional<field::Date> date = field::parse_typed_date(in_iso_order(text));
        return date && std::fmod(date->seconds, seconds) == 0;
      });
    });
  } catch (const Table::Malformed& malformed) {
    particles.refuse("file", malformed.message);
  }
  if (job.field.vertical.has_uneven_walls() && !job.seeding.rows_have_heights)
    refuse_or_drop_buried(particles, path, job, std::move(lines_and_numbers), seeds, dropped);
  if (seeds.empty() && !dropped.empty())
    particles.refuse("outside", fmt::format("every seed was dropped; look at {}", extent_text(job.field, 0)));
  if (seeds.empty()) particles.refuse("file", fmt::format("{} has no rows; add one for each particle", path));
  return seeds;
}

// An earlier job's particles, and then the releases'.
void read_sources(const Section& root, const std::filesystem::path& folder, const JobReader& read_job,
                  Submission& submission) {
  const Section particles = root.section("particles");
  Seeding& seeding = submission.job.seeding;
  for (const char* key : {"file", "region", "height", "uniform", "release", "values"})
    if (particles.has(key))
      particles.refuse(key, "particles.from or a [[release]] places them; remove one or the other");
  const bool has_releases = !root.sections("release").empty();
  if (particles.has("from"))
    report_dropped(
        particles, folder, submission.job,
        read_continuation(particles, folder, read_job, has_releases, drops_outsiders(particles), submission));
  if (has_releases) {
    read_releases(root, particles, folder, submission);
  } else if (particles.has("count") &&
             std::cmp_not_equal(particles.whole("count", 1, trajectories_max), seeding.count)) {
    particles.refuse("count", fmt::format("that job has {}; leave it out", seeding.count));
  }
}

// They would have no effect.
void refuse_keys_of_a_file(const Section& particles) {
  const auto refuse = [&](const char* key) {
    particles.refuse(key, "is only for the rows of particles.file, and there is none; remove it");
  };
  if (drops_outsiders(particles)) refuse("outside");
  if (particles.has("dropped")) refuse("dropped");
  if (particles.has("values") && !particles.texts("values", R"(["mass"])").empty()) refuse("values");
}

}  // namespace

void read_particles(const Section& root, const std::filesystem::path& folder, const JobReader& read_job,
                    Submission& submission) {
  const Section particles = root.section("particles");
  Job& job = submission.job;
  Seeding& seeding = job.seeding;
  check_attributes_of_keys(particles, job.field);
  if (particles.has("seed"))
    seeding.seed = particles.whole("seed", 0, std::numeric_limits<std::int64_t>::max());
  // Identical members then have no spread, so what is left is the wind's. It is off since the members' mean
  // then has the noise of one. Turn it on to measure a spread. See journal/samples.md.
  if (particles.flag("same_randoms")) seeding.same_randoms = true;
  for (const char* key : {"columns", "packed", "offered"})
    if (!particles.has("file") && particles.has(key))
      particles.refuse(key, "is only for particles.file, and there is none; remove it");
  if (!particles.has("file") && !particles.has("from")) refuse_keys_of_a_file(particles);
  if (particles.has("from") || !root.sections("release").empty())
    return read_sources(root, folder, read_job, submission);
  if (particles.has("release")) seeding.release = period_in(particles, "release", job);
  for (int a = 0; a < 3; ++a) seeding.region[a] = extent_of(job.field, a);
  read_region(particles, job.field, seeding.region);
  read_height(particles, job.field, seeding.height);
  read_uniform(particles, job.field, seeding.uniform);
  seeding.listed = particles.has("file");
  if (!seeding.listed || particles.has("count")) {
    seeding.count = particles.whole("count", 1, trajectories_max / job.field.members);
  }
  if (!seeding.listed)
    return (particles.has("region") ? check_on_grid : check_whole_grid)(particles, job.field, seeding.region);

  for (const char* key : {"region", "height", "uniform"})
    if (particles.has(key)) particles.refuse(key, "particles.file places them too; remove one or the other");
  const std::string path = folder / particles.text("file", "\"seeds.csv\"");
  std::vector<std::size_t> dropped;
  submission.seeds = read_seed_file(particles, path, job, dropped);
  report_dropped(particles, folder, job, dropped);
  if (particles.has("count") && seeding.count != submission.seeds.size()) {
    particles.refuse("count", fmt::format("is {}, but {} has {} rows; leave it out", seeding.count, path,
                                          submission.seeds.size()));
  }
  seeding.count = submission.seeds.size();
}

}  // namespace tidewright::job
