#include "job/seed_columns.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <nlohmann/json.hpp>

#include "job/attributes.hpp"
#include "job/headings.hpp"
#include "job/places.hpp"
#include "job/times.hpp"

namespace tidewright::job {
namespace {

constexpr int time_role = SeedColumns::time_role;
constexpr double model_levels_max = 200;  // a file may hold only some of them

// The headings of x, y, z and the time, in any capitals. Each begins with its key in particles.columns.
const std::array<std::vector<const char*>, 4> headings = {
    {{"x", "lon", "longitude"}, {"y", "lat", "latitude"}, {"z", "depth", "level"}, {"time"}}};

bool has(const std::vector<std::string>& names, const std::string& name) {
  return std::ranges::count(names, name) > 0;
}

bool is_heading(std::string_view name, int role) {
  return std::ranges::any_of(headings[role], [&](const char* each) { return boost::iequals(name, each); });
}

std::optional<std::string> named_by_the_job(const Section& particles, int role) {
  const Section columns = particles.section("columns");
  if (!columns.has(headings[role][0])) return std::nullopt;
  return columns.text(headings[role][0], "\"the column's heading\"");
}

// "lon" is not x in metres, and "depth" is not a height.
bool suits(std::string_view name, int role, const field::Description& field) {
  if (role < 2) return name.size() == 1 || field.radius > 0 || field.flow != field::Flow::files;
  return !boost::iequals(name, "depth") || field.z_positive != "up";
}

// The other columns that could as well be meant. Beside a longitude, x may count a model's columns.
Table::Names rivals_of(const std::string& chosen, int role, const Table::Names& free,
                       const field::Description& field) {
  Table::Names rivals;
  std::ranges::copy_if(free, std::back_inserter(rivals), [&](const std::string& name) {
    if (name == chosen) return false;
    if (role >= 2) return is_heading(stem_of(name), role) && suits(stem_of(name), role, field);
    if (field.radius == 0)
      return boost::iequals(name, chosen) || (chosen.size() > 1 && is_heading(name, role));
    return is_heading(name, role) || (chosen.size() == 1 && Heading(name).names_degrees(role));
  });
  return rivals;
}

std::string lines_naming(int role, const Table::Names& names) {
  std::string lines;
  for (const std::string& name : names) lines += (lines.empty() ? "" : "\nor") + line_naming(role, name);
  return lines;
}

// Empty unless one column plainly goes with that x.
std::string line_for_its_y(const std::string& x, const Section& particles, Table::Names names) {
  std::erase_if(names, [&](const std::string& name) {
    return x.size() == 1 ? !boost::iequals(name, "y") : !Heading(name).names_degrees(1);
  });
  return names.size() == 1 && !named_by_the_job(particles, 1) ? line_naming(1, names[0]) : "";
}

// Those that neither the job nor its physics has given another meaning.
Table::Names free_names(int role, const Section& particles, Table::Names names, const Job& job) {
  std::erase_if(names, [&](const std::string& name) {
    for (int other = 0; other <= time_role; ++other)
      if (name == named_by_the_job(particles, other)) return true;
    return name != headings[role][0] &&
           (has(job.physics.keywords, name) ||
            (role == time_role && has(job.seeding.columns, name) && !particles.flag("offered")));
  });
  return names;
}

// The job's choice, or else the only column with a name for it.
std::optional<std::string> column_for(int role, const Section& particles, const std::string& path,
                                      const Table::Names& names, const Job& job) {
  if (const std::optional<std::string> named = named_by_the_job(particles, role)) {
    if (has(names, *named)) return named;
    particles.section("columns").refuse(headings[role][0], fmt::format("{} has no column {}; it has {}", path,
                                                                       *named, fmt::join(names, ", ")));
  }
  Table::Names free = free_names(role, particles, names, job), clear, near;
  for (const std::string& name : free) {
    if (is_heading(stem_of(name), role)) near.push_back(name);
    if (is_heading(name, role) && suits(name, role, job.field)) clear.push_back(name);
  }
  if (!clear.empty()) {
    const std::string chosen = std::ranges::min(clear, {}, &std::string::size);
    if (!particles.flag("offered"))
      std::erase_if(free, [&](const std::string& name) { return has(job.seeding.columns, name); });
    const Table::Names rivals = rivals_of(chosen, role, free, job.field);
    if (rivals.empty()) return chosen;
    Table::Names both = {rivals[0], chosen};
    std::ranges::sort(both, {}, [&](const std::string& name) {
      return std::pair(name.size() == 1, std::ranges::find(names, name));
    });
    particles.refuse(
        "file",
        fmt::format("{}: both `{}` and `{}` could give {}. For the one that does, add under "
                    "[particles]{}{}\nor{}{}",
                    path, both[0], both[1], headings[role][0], line_naming(role, both[0]),
                    role == 0 ? line_for_its_y(both[0], particles, free) : "", line_naming(role, both[1]),
                    role == 0 ? line_for_its_y(both[1], particles, free) : ""));
  }
  if (role == time_role) {
    if (near.empty() || job.seeding.release) return std::nullopt;
    particles.refuse("file", fmt::format("{}: the column `{}` is named like the time, but {}", path, near[0],
                                         ways_to_give_times(near[0], job)));
  }
  if (near.empty() && job.field.axes[role].points.size() == 1) return std::nullopt;
  if (role < 2 && !near.empty() && is_heading(near[0], role))
    particles.refuse(
        "file",
        fmt::format("{}: `{}` is named like degrees, but the field is flat; give a column {} "
                    "for {}. If these values are that already, add under [particles]{}{}",
                    path, near[0], axis_names[role], extent_text(job.field, role), line_naming(role, near[0]),
                    role == 0 ? line_for_its_y(near[0], particles, free) : ""));
  if (role == 2 && !near.empty() && !suits(near[0], role, job.field))
    particles.refuse("file",
                     fmt::format("{}: `{}` points down, but the field's z points up; give a column z "
                                 "for {}. If these values are that already, add under [particles]{}",
                                 path, near[0], extent_text(job.field, role), line_naming(role, near[0])));
  particles.refuse("file",
                   fmt::format("{} has no column {}; add one. If another has values for {}, in those "
                               "units, name it under [particles]:{}{}",
                               path, axis_names[role], extent_text(job.field, role),
                               lines_naming(role, near.empty() ? Table::Names{"its heading"} : near),
                               role == 2 && job.field.vertical.has_ground()
                                   ? "\nor, for metres above the ground,\n  columns.height = \"its heading\""
                                   : ""));
}

// The job's choice, or else `height`, if the table has nothing for z and the physics no such keyword.
std::optional<std::string> column_of_heights(const Section& particles, const std::string& path,
                                             const Table::Names& names, const Job& job) {
  const Section columns = particles.section("columns");
  const field::Vertical& vertical = job.field.vertical;
  if (columns.has("height")) {
    const std::string named = columns.text("height", "\"the column's heading\"");
    if (columns.has("z")) columns.refuse("height", "columns.z gives z too; remove one or the other");
    if (!has(names, named))
      columns.refuse("height",
                     fmt::format("{} has no column {}; it has {}", path, named, fmt::join(names, ", ")));
    if (!vertical.has_ground())
      columns.refuse("height", fmt::format("the field has no ground; name it in {}, or give z",
                                           vertical.key_of_ground()));
    return named;
  }
  Table::Names free = free_names(2, particles, names, job);
  if (columns.has("z") || !vertical.has_ground() || job.field.axes[2].points.size() == 1 ||
      std::ranges::any_of(free, [](const std::string& name) { return is_heading(stem_of(name), 2); }))
    return std::nullopt;
  std::erase_if(free, [](const std::string& name) { return !boost::iequals(name, "height"); });
  return free.size() == 1 ? std::optional(free[0]) : std::nullopt;
}

// Other columns are ignored, but "Mass" or "mass [kg]" is surely meant for "mass". "R" and "r" often differ.
void refuse_near_misses(const Section& particles, const std::string& path, const Table& table,
                        const std::vector<std::string>& keywords) {
  for (const std::string& keyword : keywords) {
    if (has(table.names(), keyword)) continue;
    for (std::size_t column = 0; column < table.names().size(); ++column) {
      const std::string& name = table.names()[column];
      const std::string_view stem = stem_of(name);
      if (!table.is_used(column) && (keyword.size() == 1 ? stem == keyword : boost::iequals(stem, keyword)))
        particles.refuse(
            "file", fmt::format("{}: the physics has no `{}`; did you mean `{}`? If not, drop the column",
                                path, name, keyword));
    }
  }
}

}  // namespace

Table open_seed_file(const Section& particles, const std::string& path) {
  particles.section("columns").allow_only({"x", "y", "z", "height", "time"});
  const auto is_header = [&](const Table::Names& names) {
    const auto gives = [&](int role) {
      const std::optional<std::string> named = named_by_the_job(particles, role);
      return std::ranges::any_of(
          names, [&](const std::string& name) { return name == named || is_heading(stem_of(name), role); });
    };
    return gives(0) && gives(1);
  };
  return {
      path, is_header,
      "has no columns x and y, or lon and lat, between commas, semicolons or tabs; begin it with the line "
      "x,y,z or x,y,z,time, or name its own headings under [particles], as in\n"
      "  columns = { x = \"easting\", y = \"northing\" }"};
}

SeedColumns choose_columns(const Section& particles, const std::string& path, Table& table, Job& job) {
  using enum Table::Content;
  std::vector<std::string>& values = job.seeding.columns;
  std::vector<std::string> keywords = job.physics.keywords;
  if (job.physics.builtin == "atmosphere") keywords.emplace_back("mass");
  std::ranges::copy_if(keywords, std::back_inserter(values),
                       [&](const std::string& keyword) { return has(table.names(), keyword); });
  for (const std::string& name :
       particles.has("values") ? particles.texts("values", R"(["mass"])") : std::vector<std::string>()) {
    if (!has(table.names(), name))
      particles.refuse("values", fmt::format("{} has no column {}; add it", path, name));
    if (!has(values, name)) values.push_back(name);
  }
  SeedColumns columns;
  for (const std::string& name : values) columns.values.push_back(table.use(name).value_or(0));

  const auto use = [&](int role, Table::Content content) {
    const std::optional<std::string> name = column_for(role, particles, path, table.names(), job);
    return name ? table.use(*name, content) : std::nullopt;
  };
  for (int a = 0; a < 2; ++a) columns.place[a] = use(a, job.field.radius > 0 ? degrees : numbers);
  const std::optional<std::string> heights = column_of_heights(particles, path, table.names(), job);
  columns.place[2] = heights ? table.use(*heights, numbers) : use(2, numbers);
  columns.time = use(time_role, job.field.flow == field::Flow::files ? text : numbers);
  if (columns.time && job.seeding.release)
    particles.refuse("release", fmt::format("{} gives times too; remove one or the other", path));
  refuse_near_misses(particles, path, table, keywords);

  const field::Description& field = job.field;
  for (int a = 0; a < (heights ? 2 : 3); ++a) {
    if (const std::optional<std::size_t> column = columns.place[a])
      check_along_axis(particles, table.names()[*column], field, a);
  }
  if (heights) {
    check_height(particles, *heights);
    job.seeding.rows_have_heights = true;
    return columns;
  }
  if (const std::optional<std::size_t> z = columns.place[2])
    columns.z_may_lack = field.axes[2].points.size() == 1 && table.names()[*z] != "z";
  if (const std::optional<std::size_t> z = columns.place[2];
      z && boost::iequals(table.names()[*z], "level") && !named_by_the_job(particles, 2))
    columns.level_numbers = field.vertical.is_hybrid() ? model_levels_max
                            : field.vertical.heights   ? static_cast<double>(field.axes[2].points.size())
                                                       : 0;
  return columns;
}

std::string line_naming(int role, const std::string& name) {
  return fmt::format("\n  columns.{} = {}", headings[role][0],
                     nlohmann::json(name).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

std::string line_releasing_all(const Job& job) {
  const char* quote = job.field.flow == field::Flow::files ? "\"" : "";
  return fmt::format("\n  release = {0}{1}{0}", quote, moment_text(job.timeline.start, job.field));
}

std::string ways_to_give_times(const std::string& name, const Job& job) {
  return fmt::format(
      "nothing says when the seeds leave. If that column does, add under [particles]{}\nor, for all to leave "
      "at the start,{}",
      line_naming(time_role, name), line_releasing_all(job));
}

}  // namespace tidewright::job
