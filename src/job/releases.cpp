#include "job/releases.hpp"

#include <fmt/format.h>

#include <cmath>
#include <set>

#include "job/flux/release.hpp"
#include "job/places.hpp"
#include "job/release_table.hpp"
#include "job/release_times.hpp"
#include "job/samples/samples.hpp"
#include "job/surface_inputs.hpp"
#include "job/toml_text.hpp"

namespace tidewright::job {
namespace {

constexpr std::size_t releases_max = 200'000;
constexpr double lone_share_max = 0.1;  // of the mass. Its pulse then puts the burden out by a twentieth

void read_place(const Section& section, const field::Description& field, Region& region) {
  const std::vector<double> place = section.numbers("place", "[7.0, 51.5]");
  const bool needs_z = !section.has("height") && field.axes[2].points.size() > 1;
  if (place.size() < 2 || place.size() > 3 || (place.size() == 2 && needs_z) ||
      (place.size() == 3 && section.has("height")))
    section.refuse("place", "must be [x, y, z]; or [x, y], with a height");
  for (int a = 0; a < std::ssize(place); ++a) {
    region[a] = {place[a], place[a]};
    if (!covers(field, a, region[a]))
      section.refuse("place", fmt::format("{} is outside {}; move it", place[a], extent_text(field, a)));
  }
}

// Its mass is 0 if it has none, and so is its count.
Release release_in(const Section& section, const Job& job) {
  section.allow_only({"name", "place", "region", "height", "uniform", "period", "mass", "rate", "count",
                      "file", "flux", "diameter"});
  const job::Timeline& timeline = job.timeline;
  const bool has_flux = section.has("flux");
  if (has_flux && !section.value("flux", "").is_table())
    section.refuse("flux", R"(must be a table, such as flux = { files = ["edgar_*.nc"], variable = "co2" })");
  Release release{.name = has_flux && !section.has("name")
                              ? section.section("flux").text("variable", "\"co2\"")
                              : section.text("name", "\"ruhr\""),
                  .period = {timeline.start, timeline.start}};
  if (release.name.find('\n') != std::string::npos ||
      release.name.find_first_not_of(" \t\r") == std::string::npos)
    section.refuse("name", "must be one line of text, since exports list the names a line each");
  if (!is_utf8(release.name)) section.refuse("name", "is not in UTF-8; save the table as CSV in UTF-8");
  if (!has_flux && section.has("place") == section.has("region"))
    section.refuse("place", "give either this or a region, such as place = [7.0, 51.5]");
  for (int a = 0; a < 3; ++a) release.region[a] = extent_of(job.field, a);
  if (section.has("place")) read_place(section, job.field, release.region);
  read_region(section, job.field, release.region);
  check_on_grid(section, job.field, release.region);
  read_height(section, job.field, release.height);
  read_uniform(section, job.field, release.uniform);
  release.diameter = diameter_in(section);
  if (release.diameter && !job.physics.builtin.empty() && !job.physics.parameters.contains("density"))
    section.refuse("diameter", R"(needs the physics "atmosphere", with a density among its parameters)");

  if (section.has("rate") || has_flux) release.period[1] = timeline.time_at(timeline.steps);
  if (section.has("period")) release.period = period_in(section, "period", job);
  if (section.has("mass") && section.has("rate"))
    section.refuse("rate", "the mass is given too; remove one or the other");
  if (section.has("mass")) release.mass = section.positive("mass", "1e9");
  if (section.has("rate")) {
    release.mass = section.positive("rate", "500.0") * std::abs(release.period[1] - release.period[0]);
    if (release.mass == 0) section.refuse("period", "must be [from, until] for a rate; or give a mass");
  }
  if (!(release.mass < 1e200))
    section.refuse(section.has("mass") ? "mass" : "rate", "is too large; it is in kg");
  if (section.has("count")) release.count = section.whole("count", 1, trajectories_max);
  return release;
}

// One each, and the rest in proportion to their masses, so that particles weigh about the same.
void share_out(std::uint64_t particles, std::span<Release* const> releases) {
  const bool by_mass =
      std::ranges::all_of(releases, [](const Release* release) { return release->mass > 0; });
  const std::uint64_t spare = particles - releases.size();
  double whole = 0, so_far = 0;
  for (const Release* release : releases) whole += by_mass ? release->mass : 1;
  for (std::uint64_t given = 0; Release * release : releases) {
    so_far += by_mass ? release->mass : 1;
    const auto until = static_cast<std::uint64_t>(std::round(so_far / whole * static_cast<double>(spare)));
    release->count = 1 + until - std::exchange(given, until);
  }
}

}  // namespace

field::Decisions decisions_on_fluxes(const Section& root, const std::filesystem::path& folder, Job& job) {
  field::Decisions decisions;
  for (const Section& section : root.sections("release")) {
    if (!section.has("flux")) continue;
    Release release = release_in(section, job);
    const flux::Inventory inventory = flux::read_inventory(section, folder, job, release);
    std::ranges::move(flux::summary_of(inventory, job, release, section), std::back_inserter(decisions));
  }
  return decisions;
}

void check_lone_particles(const Section& root, const Job& job) {
  // stagger() has given the rows of inventories their phases.
  const auto is_lone = [](const Release& each) { return each.count == 1 && each.phase != Release().phase; };
  if (std::ranges::none_of(job.seeding.releases, is_lone)) return;
  Step finest = job.timeline.record_every;
  for (const Grid& grid : job.grids)
    finest = std::min<Step>(finest, grid.samples ? unpack(*grid.samples)->window : grid.every);
  double whole = 0, lone = 0;
  for (const Release& release : job.seeding.releases) {
    whole += std::abs(release.mass);
    if (is_lone(release) &&
        std::abs(release.period[1] - release.period[0]) > (finest + 0.5) * std::abs(job.timeline.dt))
      lone += release.mass;
  }
  if (lone > lone_share_max * whole)
    root.refuse(
        "release",
        fmt::format("{:.0f}% of the mass is in releases of one particle, which would all leave at the "
                    "middle of their period; give each a count of 2 or more, or for a pulse, make the "
                    "period a single time",
                    100 * lone / whole));
}

void read_releases(const Section& root, const Section& particles, const std::filesystem::path& folder,
                   Submission& submission) {
  Job& job = submission.job;
  Seeding& seeding = job.seeding;
  std::set<std::string> names;
  const auto add = [&](const Section& section) {
    if (names.size() == releases_max)
      root.refuse("release",
                  fmt::format("a job may have {} at most; split it, or use a seed file", releases_max));
    seeding.releases.push_back(release_in(section, job));
    if (!names.insert(seeding.releases.back().name).second)
      section.refuse("name", "is another release's too; change one");
  };
  std::map<std::size_t, std::pair<Section, flux::Inventory>> inventories;  // by their release
  for (const Section& section : root.sections("release")) {
    if (section.has("file") && section.has("flux"))
      section.refuse("flux", "the file places them too; remove one or the other");
    section.has("file") ? for_each_row(section, folder, job, add) : add(section);
    if (!section.has("flux")) continue;
    flux::Inventory inventory = flux::read_inventory(section, folder, job, seeding.releases.back());
    for (const auto& [subject, choice, evidence] :
         flux::summary_of(inventory, job, seeding.releases.back(), section))
      fmt::print(stderr, "{}: {}, by {}\n", subject, choice, evidence);
    inventories.try_emplace(seeding.releases.size() - 1, section, std::move(inventory));
  }
  std::uint64_t counted = 0;
  std::vector<Release*> uncounted;
  for (Release& release : seeding.releases) {
    counted += release.count;
    if (release.count == 0) uncounted.push_back(&release);
  }
  const std::uint64_t count =
      uncounted.empty() && !particles.has("count") ? counted : particles.whole("count", 1, trajectories_max);
  if (uncounted.empty() && count != counted)
    particles.refuse("count", fmt::format("the releases have {} in all; leave it out", counted));
  if (count < counted + uncounted.size())
    particles.refuse("count",
                     fmt::format("the releases need {} at least; raise it", counted + uncounted.size()));
  if (seeding.count + count > std::uint64_t{trajectories_max} / job.field.members)
    particles.refuse("count", "is too large; split the job");
  share_out(count - counted, uncounted);
  seeding.count += count;
  stagger(seeding.releases);
  for (Release& release : seeding.releases)
    if (release.mass == 0) release.mass = static_cast<double>(release.count);
  for (std::uint64_t nth = 0, first = seeding.continued; Release & release : seeding.releases) {
    if (const auto found = inventories.extract(nth++))
      submission.drawn[first] = flux::draw(found.mapped().second, found.mapped().first, job, release);
    first += release.count;
  }
  seeding.listed |= !submission.drawn.empty();
  std::vector columns = {"mass", "source"};
  if (std::ranges::any_of(seeding.releases, [](const Release& each) { return each.diameter.has_value(); }))
    columns.push_back("diameter");
  for (const char* column : columns) {
    if (std::ranges::count(seeding.columns, column) > 0) continue;
    if (seeding.continued > 0)
      particles.refuse(
          "from",
          fmt::format("that job recorded no \"{}\", which a release gives; record it, or remove the releases",
                      column));
    seeding.columns.emplace_back(column);
  }
}

}  // namespace tidewright::job
