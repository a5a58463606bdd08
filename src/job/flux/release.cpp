#include "job/flux/release.hpp"

#include <fmt/format.h>

#include <tidewright/detail/random.hpp>

#include "job/times.hpp"

namespace tidewright::job::flux {
namespace {

constexpr std::uint64_t particles_max = 200'000'000;  // the client holds 24 bytes for each

void check_keys(const Section& section, const Job& job, const Release& release) {
  const field::Description& field = job.field;
  if (field.radius == 0)
    section.refuse("flux", "needs winds on longitudes and latitudes; give a place or a region");
  if (job.timeline.dt < 0)
    section.refuse("flux", "needs a job that is traced forward; put time.start before time.end");
  for (const char* key : {"place", "mass", "rate"})
    if (section.has(key)) section.refuse(key, "the flux map gives that; remove it");
  if (release.uniform == Uniform::coordinates)
    section.refuse("uniform",
                   R"(a flux is spread over the area of its cells; remove it, or give "air mass")");
  if (!(release.period[0] < release.period[1])) section.refuse("period", "must be [from, until] for a flux");
  const bool has_z = section.has("region") && section.value("region", "").as_array()->size() == 3;
  if (!release.height && field.vertical.has_uneven_walls())
    section.refuse("height",
                   "is needed for a flux; add the metres above the ground at which it enters the air, such "
                   "as height = [0, 100]");
  if (!release.height && !has_z && field.axes[2].points.size() > 1)
    section.refuse(
        "region",
        fmt::format(
            "must give the z at which the flux enters the air; or name the ground in {}, and give a height",
            field.vertical.key_of_ground()));
}

}  // namespace

Inventory read_inventory(const Section& section, const std::filesystem::path& folder, Job& job,
                         Release& release) {
  check_keys(section, job, release);
  Inventory inventory(section.section("flux"), folder, job.field, release);
  const Map& map = inventory.map();
  if (!section.has("region") && (map.columns().is_cut || map.rows().is_cut))
    fmt::print(stderr,
               "tidewright: warning: the flux of \"{}\" reaches beyond the wind's grid, and only what lies "
               "within is released; "
               "give the release a region to say so\n",
               release.name);
  std::ranges::copy_if(map.paths(), std::back_inserter(job.inputs), [](const std::string& path) {
    return !platform::is_url(path) || platform::is_in_bucket(path);
  });
  release.is_drawn = true;
  release.mass = inventory.masses()[0] + inventory.masses()[1];
  return inventory;
}

field::Decisions summary_of(const Inventory& inventory, const Job& job, const Release& release,
                            const Section& section) {
  const Map& map = inventory.map();
  const Section keys = section.section("flux");
  const auto subject = [&](const char* what) {
    return fmt::format(R"({} of the flux "{}")", what, release.name);
  };
  return {
      {subject("mass"),
       fmt::format("{:.6g} kg emitted and {:.6g} kg taken up", inventory.masses()[0], inventory.masses()[1]),
       map.reading().of_mass},
      {subject("sign"),
       map.meaning().kg > 0 ? "values above 0 enter the air" : "values above 0 leave the air",
       map.reading().of_sign},
      {subject("periods"),
       fmt::format("{} {}{} from {} to {}", map.records(),
                   map.meaning().per == Per::record ? "amount" : "rate", map.records() == 1 ? "" : "s",
                   moment_text(map.periods().front().time[0], job.field),
                   moment_text(map.periods().back().time[1], job.field)),
       keys.has("start")   ? "the keys start and every"
       : keys.has("dated") ? "its times and the key dated"
                           : "its bounds, or the run if it has no times"}};
}

Emissions draw(const Inventory& inventory, const Section& section, const Job& job, Release& release) {
  if (release.count < inventory.particles_min())
    section.refuse("count",
                   "a flux with both signs needs a particle for each; give the release a count of 2 or more");
  if (release.count > particles_max)
    section.refuse(
        "count",
        fmt::format("a flux may have {} particles at most; give fewer, or split it by region or period",
                    particles_max));
  release.mass = inventory.masses()[0] - inventory.masses()[1];
  // No step has this number, so no physics draws the same.
  const auto nth = static_cast<std::uint64_t>(&release - job.seeding.releases.data());
  return inventory.draw(release.count, job.timeline,
                        Random(job.seeding.seed, nth, std::uint64_t{1} << 40).bits());
}

}  // namespace tidewright::job::flux
