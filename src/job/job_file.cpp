#include "job/job_file.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cmath>
#include <sstream>

#include "dataset/describe.hpp"
#include "dataset/excerpt.hpp"
#include "dataset/formats.hpp"
#include "dataset/formula/flows.hpp"
#include "dataset/wind_choice.hpp"
#include "job/atmosphere.hpp"
#include "job/grids.hpp"
#include "job/inputs.hpp"
#include "job/levels.hpp"
#include "job/ocean.hpp"
#include "job/releases.hpp"
#include "job/resets.hpp"
#include "job/samples/sample_keys.hpp"
#include "job/seeds.hpp"
#include "job/series.hpp"
#include "job/settings.hpp"
#include "job/starting_units.hpp"
#include "job/surface_inputs.hpp"
#include "job/times.hpp"
#include "job/toml_text.hpp"
#include "job/windows.hpp"
#include "platform/real/objects/objects.hpp"

namespace tidewright::job {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t program_bytes_max = 256 * MiB;  // with its tables; a cluster takes less
constexpr std::int64_t members_max = 65'536;
constexpr std::int64_t cells_in_all_max = std::int64_t{1} << 36;  // so that 32 bits count even small bricks
constexpr double snapshots_max = 50'000;  // of a synthetic field; the job carries each one's time

void read_synthetic(const Section& field, const Section& time, field::Flow flow, Job& job) {
  field.allow_only({"source", "cells", "interval", "members", "top_and_bottom"});
  field::Index cells{};
  std::ranges::copy(field.wholes("cells", flow == field::Flow::double_gyre ? 2 : 3, 1, 16'384),
                    cells.begin());
  if (std::int64_t{1} * cells[0] * cells[1] * cells[2] > cells_in_all_max)
    field.refuse("cells", "makes more cells than [4096, 4096, 4096] does; use fewer");
  job.field = dataset::describe_flow(flow, cells);
  if (field.has("members")) job.field.members = field.whole("members", 1, members_max);
  const double interval = field.positive("interval", "0.25");
  job.timeline = timeline_in(time, job.field);

  const auto [early, late] = std::minmax({job.timeline.start, job.timeline.time_at(job.timeline.steps)});
  const double slack = rounding_slack(job.timeline);
  const double first = std::min(0.0, std::floor((early + slack) / interval));
  const double last = std::max(first + 1, std::ceil((late - slack) / interval));
  if (!(last - first < snapshots_max)) {
    field.refuse("interval",
                 fmt::format("makes more than {} snapshots from time 0; use a longer one", snapshots_max));
  }
  for (double k = first; k <= last; ++k) job.field.times.push_back(k * interval);
}

// An entry is a pattern, or a list of them.
void read_patterns(const Section& field, dataset::Request& request) {
  const toml::node& files = field.value("files", R"(["winds/*.nc"])");
  const auto text_of = [&](const toml::node& node) {
    if (!node.is_string()) field.refuse("files", R"(must be a list of texts, such as ["winds/*.nc"])");
    return node.as_string()->get();
  };
  if (!files.is_array()) return request.patterns.push_back(text_of(files));
  for (const toml::node& entry : *files.as_array()) {
    const toml::array* list = entry.as_array();
    for (std::size_t i = 1; list && i < list->size(); ++i)
      request.more_patterns[request.patterns.size()].push_back(text_of((*list)[i]));
    request.patterns.push_back(text_of(list && !list->empty() ? list->front() : entry));
  }
}

template <class T>
T or_mistake(Result<T> result) {
  if (!result) throw Mistake{result.error().message};
  return std::move(*result);
}

// Gives the request its wind, which the files may tell if the job does not.
field::Decision read_wind(const Section& field, const std::function<dataset::Listing()>& list,
                          dataset::Request& request) {
  if (field.has("wind")) {
    request.wind = field.texts("wind", R"(["u", "v", "w"])");
    if (request.wind.size() != 2 && request.wind.size() != 3)
      field.refuse("wind", R"(must name two or three variables, such as ["u", "v", "w"])");
    return {"wind", fmt::format("{}", fmt::join(request.wind, ", ")), "[field] wind"};
  }
  std::vector<std::string> others = request.scalars;
  others.push_back(request.temperature);
  const dataset::WindChoice choice = or_mistake(dataset::choose_wind(list(), others));
  request.wind = choice.names;
  for (const std::string& name : request.wind) std::erase(request.scalars, name);
  return choice.decision;
}

// Each pattern is matched once. The wind is chosen by the first of each series of files, unless a later one
// turns out to have other variables, or anything else goes wrong.
dataset::Described describe_files(const Section& field, std::optional<field::Format> format,
                                  dataset::Request request) {
  const auto objects = platform::make_paced_objects();
  std::optional<dataset::Matches> matched;
  const auto matches = [&]() -> const dataset::Matches& {
    return matched ? *matched : matched.emplace(or_mistake(dataset::match_patterns(*objects, request)));
  };
  request.format = format ? *format : dataset::format_of(*objects, matches().front().files.front().front());
  const auto describe = [&](const std::optional<dataset::Matches>& sample) {
    dataset::Request whole = request;
    const auto list = [&] {
      dataset::Listing listing =
          or_mistake(dataset::list_variables(*objects, request, sample ? *sample : matches()));
      if (sample) whole.sampled_variables = dataset::names_and_levels_in(listing);
      return listing;
    };
    const field::Decision wind = read_wind(field, list, whole);
    read_ocean_keys(field, whole);
    read_series_keys(field, whole);
    dataset::Described described = or_mistake(dataset::describe(*objects, whole, matches()));
    described.field.decisions.insert(described.field.decisions.begin(), wind);
    return described;
  };
  const bool may_sample = !field.has("wind") && request.format == field::Format::netcdf;
  if (const auto sample = may_sample ? dataset::first_of_each_series(matches()) : std::nullopt) {
    try {
      return describe(sample);
    } catch (const Mistake&) {
      return describe(std::nullopt);
    }
  }
  return describe(std::nullopt);
}

// An outline is of all the files.
void read_files(const Section& field, const Section& time, std::optional<field::Format> format,
                const fs::path& folder, bool is_outline, Job& job) {
  field.allow_only(field_keys());
  dataset::Request request{.folder = folder,
                           .start = date_in(time, "start"),
                           .end = date_in(time, "end"),
                           .runtime = time.keys().empty() ? 0 : runtime_in(time, true)};
  read_patterns(field, request);
  if (request.patterns.empty()) field.refuse("files", "is empty; give a pattern for each member");
  if (field.has("scalars")) request.scalars = field.texts("scalars", R"(["temperature"])");
  add_variables_of(job.physics, request.scalars);
  request.read_by_periods = variables_read_by_periods(job.physics, field);
  request.methods = job.physics.methods;
  if (field.has("radius")) request.radius = field.positive("radius", "6371229");
  if (field.has("calendar")) request.calendar = field.text("calendar", "\"noleap\"");
  const Section units = field.section("units");
  for (const std::string& name : units.keys()) request.units[name] = units.text(name, "\"m/s\"");
  read_levels(field, request);
  request.uneven_axes = field.flag("uneven_axes");
  if (field.has("fastest")) request.fastest = field.positive("fastest", "600");
  request.calm = field.flag("calm");
  request.pins_bytes = field.has("pin");
  if (request.pins_bytes && field.text("pin", "\"bytes\"") != "bytes")
    field.refuse("pin",
                 R"(must be "bytes"; leave it out to know a large wind by its files' sizes and times)");
  if (field.has("healpix_order")) {
    const std::string order = field.text("healpix_order", "\"nested\"");
    if (order != "nested" && order != "ring") field.refuse("healpix_order", R"(must be "nested" or "ring")");
    request.is_healpix_nested = order == "nested";
  }

  request.scans_all = field.flag("scan_all");
  request.stays_within_run =
      (field.flag("cut_to_run") || !job.physics.builtin.empty()) && !is_outline && !request.scans_all;
  dataset::Described described = describe_files(field, format, std::move(request));
  job.field = std::move(described.field);
  read_flux_keys(field, job.field);
  // Those whose names do not fit are still known by their series: see input_at(). The times of all
  // files share their room.
  for (std::size_t bytes = job.field.times.size() * sizeof(double);
       std::string & path : described.passed_over)
    if (!platform::is_url(path) && (bytes += path.size()) <= 3 * MiB) job.inputs.push_back(std::move(path));
  if (field.has("members") && field.whole("members", 1, members_max) != job.field.members) {
    field.refuse("members",
                 fmt::format("differs from the {} in field.files; leave it out", job.field.members));
  }
  for (const field::Axis& axis : job.field.axes) {
    if (axis.cells() <= field::cells_max) continue;
    field.refuse("files",
                 fmt::format("an axis has more than {} cells; use a part of the grid", field::cells_max));
  }
}

std::optional<field::Format> format_named(const std::string& source) {
  static const std::map<std::string, field::Format> formats = {
      {"netcdf", field::Format::netcdf}, {"zarr", field::Format::zarr}, {"grib", field::Format::grib}};
  return formats.contains(source) ? std::optional(formats.at(source)) : std::nullopt;
}

// A synthetic field's snapshots depend on the run, so that sets the timeline too.
void read_any_field(const Section& field, const Section& time, const fs::path& folder, bool is_outline,
                    Job& job) {
  static const std::map<std::string, field::Flow> flows = {{"double-gyre", field::Flow::double_gyre},
                                                           {"jet", field::Flow::jet},
                                                           {"vortices", field::Flow::vortices}};
  const std::string source =
      field.has("files") && !field.has("source") ? "" : field.text("source", "\"netcdf\"");
  if (source.empty() || format_named(source)) {
    read_files(field, time, format_named(source), folder, is_outline, job);
  } else if (flows.contains(source)) {
    read_synthetic(field, time, flows.at(source), job);
  } else {
    field.refuse("source", R"(must be "netcdf", "zarr", "grib", "double-gyre", "jet" or "vortices")");
  }
  const std::string rule = field.has("top_and_bottom") ? field.text("top_and_bottom", "\"leave\"") : "hold";
  if (rule != "hold" && rule != "leave" && rule != "reflect")
    field.refuse("top_and_bottom", R"(must be "hold", "leave" or "reflect")");
  using enum field::Boundary;
  job.field.vertical.top_and_bottom = rule == "leave" ? leave : rule == "reflect" ? reflect : hold;
}

Physics::Parameter parameter_in(const Section& parameters, const std::string& name) {
  const toml::node& node = parameters.value(name, "");
  if (node.is_boolean()) return node.as_boolean()->get();
  if (node.is_string()) return node.as_string()->get();
  const auto number = [&](const toml::node& item) {
    const std::optional<double> finite = finite_number(item);
    if (!finite)
      parameters.refuse(name, "must be a finite number, a list of them, true, false or text in quotes");
    if (const auto* whole = item.as_integer(); whole && static_cast<long double>(whole->get()) != *finite)
      parameters.refuse(name,
                        "a double would round this whole number; write it with .0, or give it in two parts");
    return *finite;
  };
  if (!node.is_array()) return number(node);
  std::vector<double> numbers;
  for (const toml::node& item : *node.as_array()) numbers.push_back(number(item));
  return numbers;
}

Physics physics_in(const Section& section, const fs::path& folder) {
  Physics physics;
  const Section parameters = section.section("parameters");
  const bool is_compiled = section.has("compiled");
  if (is_compiled && !section.text("source", "\"physics.json\"").ends_with(".json"))
    section.refuse("compiled", "is only for a physics that Python has compiled; remove it");
  // Python has built the parameters, of any type, into a compiled physics. Its numbers still tell what it
  // does.
  for (const std::string& name : parameters.keys()) {
    if (!is_compiled) {
      physics.parameters[name] = parameter_in(parameters, name);
    } else if (const auto number = finite_number(parameters.value(name, ""))) {
      physics.parameters[name] = *number;
    }
  }
  if (section.has("step_seconds_max")) physics.step_seconds_max = section.positive("step_seconds_max", "10");
  // A file overrules a name, so that --set physics.source=... works on any job.
  if (section.has("source")) {
    physics.path = folder / section.text("source", "\"physics.cpp\"");
    if (physics.path.ends_with(".json") && !is_compiled && !physics.parameters.empty())
      section.refuse("parameters", "that physics is compiled already; remove them");
    Result<std::string> source =
        read_text(physics.file(), physics.path.ends_with(".json") ? program_bytes_max : text_bytes_max);
    if (!source) section.refuse("source", source.error().message);
    physics.source = std::move(*source);
    return physics;
  }
  physics.builtin = section.text("name", "\"rk4\"");
  if (physics.builtin == "atmosphere") {
    physics.keywords = {"mass", "source"};
    physics.keyword_units = {{"mass", "kg"}};
    if (disperses(physics))
      physics.keywords.emplace_back("diameter"), physics.keyword_units["diameter"] = "m";
    return physics;
  }
  if (physics.builtin != "rk4" && physics.builtin != "midpoint" && physics.builtin != "euler") {
    section.refuse(
        "name",
        R"(must be "rk4", "midpoint", "euler" or "atmosphere"; for your own, use source = "FILE.py" or "FILE.cpp")");
  }
  if (!physics.parameters.empty())
    section.refuse("parameters", "only the built-in \"atmosphere\" has any; remove them");
  return physics;
}

Physics shown_physics_in(const Section& section, const fs::path& folder, const OnPhysics& on_physics) {
  Physics physics = physics_in(section, folder);
  if (const Result<> seen = on_physics ? on_physics(physics) : Result<>(); !seen)
    section.refuse("source", fmt::format("{}: {}", physics.path, seen.error().message));
  return physics;
}

Plan plan_in(const Section& tuning, const field::Description& field) {
  Plan plan;
  const auto read_sizes = [&](std::string_view key, field::Index& sizes) {
    if (!tuning.has(key)) return;
    const toml::array* list = tuning.value(key, "").as_array();
    const bool two = field.axes[2].points.size() == 1 && list && list->size() == 2;
    std::ranges::copy(tuning.wholes(key, two ? 2 : 3, 0, 4096), sizes.begin());
  };
  read_sizes("brick", plan.bricks.cells);
  read_sizes("halo", plan.bricks.halo);
  if (tuning.has("shard_size")) plan.shard_size = tuning.whole("shard_size", 0, 1'000'000'000);
  if (tuning.has("leg_steps")) plan.leg_steps = tuning.whole("leg_steps", 0, 1'000'000'000);
  if (tuning.has("teams")) plan.teams = tuning.whole("teams", 0, 1'000'000);
  if (tuning.has("pool_nodes")) plan.pool_nodes = tuning.whole("pool_nodes", 0, 1'000'000);
  if (tuning.has("sum_parts")) plan.sum_parts = tuning.whole("sum_parts", 0, 1024);
  return plan;
}

void refuse_unknown_sections(const Section& root) {
  root.allow_only({"name", "copies", "priority", "overcommit", "field", "time", "particles", "release",
                   "physics", "grid", "sample", "tuning", "inputs", "unnamed_inputs"});
}

Submission submission_in(const toml::table& table, const fs::path& file, const OnPhysics& on_physics,
                         const JobReader& read_job) {
  const Section root(table);
  refuse_unknown_sections(root);
  const Section time = root.section("time"), particles = root.section("particles");
  const Section physics = root.section("physics"), tuning = root.section("tuning");
  time.allow_only({"start", "end", "runtime", "step", "record_every"});
  particles.allow_only({"count", "seed", "same_randoms", "region", "file", "release", "height", "uniform",
                        "from", "values", "outside", "dropped", "packed", "columns", "units", "attributes",
                        "offered"});
  physics.allow_only({"name", "source", "parameters", "step_seconds_max", "compiled"});
  tuning.allow_only({"brick", "halo", "shard_size", "leg_steps", "teams", "pool_nodes", "sum_parts"});

  Submission submission;
  Job& job = submission.job;
  const fs::path folder = fs::absolute(file).parent_path();
  job.name = root.has("name") ? root.text("name", "\"co2\"") : file.stem().string();
  job.engine = TIDEWRIGHT_VERSION;
  if (root.has("copies")) job.copies = root.whole("copies", 2, 3);
  if (root.has("priority")) job.priority = static_cast<std::int32_t>(root.whole("priority", -100, 100));
  job.overcommit = root.flag("overcommit");
  job.physics = shown_physics_in(physics, folder, on_physics);
  read_any_field(root.section("field"), time, folder, false, job);
  job.timeline = timeline_in(time, job.field);
  allow_clear_skies(job);
  check_atmosphere(physics, job);
  check_running_totals(root.section("field"), job);
  // Before the list of dropped seeds is written.
  std::ranges::move(inputs_in(root, file), std::back_inserter(job.inputs));
  read_particles(root, folder, read_job, submission);
  keep_list_of_dropped(particles, folder, job);
  check_declared_units(particles, submission);
  read_grids(root, job);
  read_samples(root, folder, job);
  check_lone_particles(root, job);
  job.plan = plan_in(tuning, job.field);
  job.has_unnamed_inputs = root.flag("unnamed_inputs");
  return submission;
}

// Gives the job file's table to `read`, and returns its mistakes.
template <class Read>
Result<std::invoke_result_t<Read, toml::table>> parsed(std::string_view text, const fs::path& file,
                                                       const std::vector<std::string>& settings, Read read) {
  try {
    toml::table table = parse_toml(text);
    apply_settings(settings, table);
    return read(table);
  } catch (const toml::parse_error& error) {
    return bad_input(fmt::format("{}, line {}: {}; correct the TOML there", file.string(),
                                 error.source().begin.line, error.description()));
  } catch (const Mistake& mistake) {
    return tl::unexpected(Error{mistake.kind, fmt::format("{}: {}", file.string(), mistake.message)});
  }
}

}  // namespace

std::vector<std::string_view> field_keys() {
  return {"source",           "files",         "wind",
          "scalars",          "units",         "calendar",
          "radius",           "members",       "top_and_bottom",
          "projection",       "levels",        "half_levels",
          "surface_pressure", "temperature",   "land",
          "steady",           "mesh",          "coordinates",
          "staggering",       "wind_along",    "time_coordinate",
          "longest_interval", "pair_members",  "w_positive",
          "level_one",        "z_positive",    "shared_levels",
          "healpix_order",    "level_heights", "level_pressures",
          "ground_height",    "fastest",       "calm",
          "uneven_axes",      "z_above",       "pin",
          "positive",         "periods",       "cut_to_run",
          "scan_all"};
}

Result<Submission> parse_job(std::string_view text, const fs::path& file,
                             const std::vector<std::string>& settings, const OnPhysics& on_physics,
                             const JobReader& read_job) {
  return parsed(text, file, settings, [&](const toml::table& table) {
    Submission submission = submission_in(table, file, on_physics, read_job);
    submission.job.text =
        settings.empty() ? without_comments(text) : (std::ostringstream() << table << '\n').str();
    return submission;
  });
}

Result<Outline> read_outline(const fs::path& file, const std::vector<std::string>& settings,
                             const OnPhysics& on_physics) {
  const Result<std::string> text = read_text(file);
  TW_TRY(text);
  return parsed(*text, file, settings, [&](const toml::table& table) {
    const Section root(table);
    refuse_unknown_sections(root);
    Job job;
    const fs::path folder = fs::absolute(file).parent_path();
    if (root.has("physics")) job.physics = shown_physics_in(root.section("physics"), folder, on_physics);
    read_any_field(root.section("field"), root.section("time"), folder, true, job);
    Outline outline{job.field, job.field.decisions};
    std::ranges::copy(job.physics.decisions, std::back_inserter(outline.decisions));
    std::ranges::copy(decisions_on_weights(root, job.physics), std::back_inserter(outline.decisions));
    const auto has_flux = [](const Section& release) { return release.has("flux"); };
    if (root.section("time").has("step") && std::ranges::any_of(root.sections("release"), has_flux)) {
      job.timeline = timeline_in(root.section("time"), job.field);
      std::ranges::copy(decisions_on_fluxes(root, folder, job), std::back_inserter(outline.decisions));
    }
    return outline;
  });
}

Result<Submission> read_job_file(const fs::path& file, const std::vector<std::string>& settings,
                                 const OnPhysics& on_physics, const JobReader& read_job) {
  return read_text(file).and_then(
      [&](const std::string& text) { return parse_job(text, file, settings, on_physics, read_job); });
}

}  // namespace tidewright::job
