#include "dataset/describe.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <chrono>
#include <set>

#include "dataset/admission.hpp"
#include "dataset/cf/grid.hpp"
#include "dataset/excerpt.hpp"
#include "dataset/inspection.hpp"
#include "dataset/mesh/describe.hpp"
#include "dataset/mesh/files.hpp"
#include "dataset/pins.hpp"
#include "dataset/pressures.hpp"
#include "dataset/second_store.hpp"
#include "dataset/shared_levels.hpp"
#include "dataset/snapshots.hpp"
#include "dataset/speed.hpp"
#include "dataset/vertical.hpp"
#include "dataset/watched.hpp"

namespace tidewright::dataset {
namespace {

constexpr std::size_t members_max = 65'536;

class Describer {
 public:
  // `wider` has a longer run, whose times are pinned.
  Describer(platform::Objects& objects, const Request& request, const Request* wider = nullptr,
            std::set<std::string> dated_names = {})
      : objects_(objects), request_(request), wider_(wider), dated_names_(std::move(dated_names)) {
    names_ = request.wind;
    names_.insert(names_.end(), request.scalars.begin(), request.scalars.end());
    field_.files.format = request.format;
    field_.fastest = request.fastest;
    if (request.calm) field_.calm = true;
    field_.wind_components = static_cast<std::uint32_t>(request.wind.size());
  }

  Result<field::Description> run(const Matches& matches) {
    const Result<VerticalNames> vertical = name_vertical(objects_, request_, matches.front().files);
    TW_TRY(vertical);
    field_.vertical.temperature = add_name(request_.temperature);
    field_.vertical.surface_pressure = add_name(vertical->surface_pressure);
    if (!vertical->heights.terms.empty()) {
      field::Heights& heights = field_.vertical.heights.emplace();
      for (const std::string& name : vertical->heights.terms) heights.terms.push_back(*add_name(name));
      heights.terrain = add_name(vertical->heights.terrain);
    }
    if (!request_.level_pressures.empty()) {
      field::Pressures& pressures = field_.vertical.pressures.emplace();
      for (const std::string& name : request_.level_pressures) pressures.terms.push_back(*add_name(name));
      pressures.ground = add_name(request_.ground_pressure);
    }
    firsts_.resize(names_.size());
    const Result<> added = add_patterns(matches);
    // [field] steady is for variables with one snapshot in all, and not with one in each file.
    if (!added && request_.steady && dated_names_.empty() && !seen_.repeated.empty())
      return Describer(objects_, request_, wider_, seen_.repeated).run(matches);
    TW_TRY(added);
    field_.members = static_cast<std::uint32_t>(field_.files.members.size());
    TW_TRY(check_units_named());
    TW_TRY(check_time_named());
    TW_TRY(describe_variables());
    TW_TRY(audit(objects_, request_, firsts_, field_, seen_.grounds, seen_.rivals));
    const Result<std::uint32_t> first_snapshot = snapshots_.check_run(seen_.series);
    TW_TRY(first_snapshot);
    // Each array was pinned by its own times, but the ground and a lagging scalar are read at the wind's.
    if (snapshots_.reads_further() && !wider_ && request_.format == field::Format::zarr) {
      const Request wider = snapshots_.widened_to_snapshots();
      return Describer(objects_, request_, &wider, dated_names_).run(matches);
    }
    TW_TRY(measure_levels(objects_, field_, *first_snapshot));
    TW_TRY(check_pressures(objects_, field_, *first_snapshot));
    // Without a run no snapshot is needed, so none is a gap.
    const std::optional<bool> calm = field_.calm;
    if (!request_.end && request_.runtime == 0) field_.calm = true;
    const Result<field::Vec> speed = estimate_speed_max(objects_, field_, *first_snapshot);
    field_.calm = calm;
    TW_TRY(speed);
    field_.speed_max = *speed;
    TW_TRY(check_ground(objects_, request_, field_, *first_snapshot));
    return std::move(field_);
  }

  bool has_windless_file() const { return seen_.has_windless_file; }

 private:
  std::optional<std::uint32_t> add_name(const std::string& name) {
    if (name.empty()) return std::nullopt;
    const auto scalar =
        std::find(names_.begin() + std::ssize(request_.wind), names_.end(), name) - names_.begin();
    if (scalar == std::ssize(names_)) names_.push_back(name);
    return scalar;
  }

  Result<> add_patterns(const Matches& matches) {
    Inspection inspection(objects_, matches,
                          {names_, wider_ ? *wider_ : request_, files_in(matches), dated_names_});
    for (std::size_t p = 0; p < matches.size(); ++p)
      TW_TRY(add_pattern(request_.patterns[p], matches[p].files.size(), inspection));
    return {};
  }

  Result<> add_pattern(const std::string& pattern, std::size_t files, Inspection& inspection) {
    const auto first_file = static_cast<std::uint32_t>(field_.files.files.size());
    std::vector<Records> records(names_.size());
    std::vector<std::string> others;
    Pairing pairing(request_);
    for (std::size_t file = 0; file < files; ++file) {
      const Result<const Contents*> contents = inspection.next();
      TW_TRY(contents);
      if (file == 0) others = (*contents)->others;
      TW_TRY(admission_.add_file(**contents, pairing, records));
    }
    for (std::size_t v = 0; v < names_.size(); ++v)
      if (records[v].empty())
        return bad_input(
            fmt::format("{}: variable \"{}\" is missing from this and every file that matches \"{}\"; "
                        "correct [field] files, or name one of: {}",
                        draft_.path_of(first_file), names_[v], pattern, fmt::join(others, ", ")));
    std::set<std::optional<MemberId>> numbers;
    for (std::size_t v = 0; v < request_.wind.size(); ++v)
      for (const auto& [number, its_records] : records[v])
        if (number) numbers.insert(number);
    if (numbers.empty()) numbers.emplace();
    TW_TRY(pairing.check(numbers.size()));
    if (field_.files.members.size() + numbers.size() > members_max)
      return bad_input(
          fmt::format("{} makes over {} members; split the job", shown(request_, pattern), members_max));
    for (const std::optional<MemberId> number : numbers)
      TW_TRY(snapshots_.add_member(pattern, pairing, number, numbers, records));
    if (const auto paired = pairing.decision(); paired && numbers.size() > 1)
      field::add(field_.decisions, *paired);
    return {};
  }

  Result<> check_units_named() const {
    for (const auto& [name, units] : request_.units) {
      if (seen_.given_units.contains(name)) continue;
      SheetFiles mesh(objects_, request_, *firsts_[0]);
      if (!request_.mesh.empty()) TW_TRY(mesh.open());
      if (!mesh.has(name))
        return bad_input(fmt::format(
            "field.units.{}: no file has a variable of that name; correct it, or remove it", name));
    }
    return {};
  }

  Result<> check_time_named() const {
    if (request_.time_coordinate.empty() || seen_.is_time_named || !draft_.first) return {};
    return draft_.first->refuse(
        fmt::format("it has no time \"{}\"; correct [field] time_coordinate, or remove it",
                    fmt::join(request_.time_coordinate, "\" plus \"")));
  }

  Result<> describe_variables() {
    if (request_.wind.size() == 3 && firsts_[2]->axes[2].points.size() == 1)
      return firsts_[2]->refuse(fmt::format(
          R"(it has a single level; supply it on the wind's levels, or to keep each particle on its level, )"
          R"(leave it out: [field] wind = ["{}", "{}"])",
          names_[0], names_[1]));
    if (!firsts_[0]->needs_heights) TW_TRY(share_levels(request_, firsts_, field_));
    const auto if_true = [](bool flag) { return flag ? std::optional(true) : std::nullopt; };
    for (std::size_t v = 0; v < names_.size(); ++v)
      field_.variables.push_back({.name = names_[v],
                                  .units = firsts_[v]->units,
                                  .on_surface = v >= request_.wind.size() &&
                                                firsts_[v]->axes[2].points.size() == 1 &&
                                                firsts_[request_.wind.size() - 1]->axes[2].points.size() > 1,
                                  .steady = firsts_[v]->steady,
                                  .datum = firsts_[v]->datum,
                                  .counts_upward = firsts_[v]->flux.counts_upward,
                                  .is_mean_by_bounds = if_true(firsts_[v]->flux.is_mean_by_bounds),
                                  .is_all_rain = if_true(firsts_[v]->flux.is_all_rain)});
    for (auto& [v, periods] : draft_.periods) {
      if (std::ranges::count(periods, periods[0]) == std::ssize(periods)) periods.resize(1);
      field_.variables[v].periods = std::move(periods);
    }
    TW_TRY(stack_levels(request_, firsts_, field_));
    TW_TRY(needs_mesh(request_, firsts_)
               ? describe_mesh(objects_, request_, firsts_, seen_.directions, field_)
               : cf::describe_grid(*firsts_[0], request_.radius, field_));
    fit_to_axes(field_);
    TW_TRY(describe_land(request_, *firsts_[0], field_));
    field_.calendar = name_of(draft_.calendar());
    for (std::size_t v = 0; v < names_.size(); ++v) {
      const bool is_scalar = v >= request_.wind.size();
      if (!field_.mesh) TW_TRY(cf::check_same_grid(*firsts_[0], *firsts_[v], is_scalar));
      if (v == 2 && !is_scalar && firsts_[0]->hybrid && cf::has_any_of(names_[v], {"etadot", "eta_dot"}))
        return firsts_[v]->refuse(
            "it is the speed through the levels, but the third wind must be omega; name that in [field] "
            "wind, or only two");
      if (v == 2 && !is_scalar) TW_TRY(take_speed_as_omega(*firsts_[v], field_));
      const Result<double> factor =
          is_scalar ? 1 : cf::wind_to_grid_units(*firsts_[v], static_cast<int>(v), field_);
      TW_TRY(factor);
      field_.variables[v].to_grid_units *= *factor * admission_.first_direction(v);
    }
    return describe_vertical(firsts_, field_);
  }

  platform::Objects& objects_;
  const Request& request_;
  const Request* wider_;
  const std::set<std::string> dated_names_;  // as in look_into()
  Draft draft_{request_};
  std::vector<std::string>& names_ = draft_.names;
  std::vector<std::optional<cf::Survey>>& firsts_ = draft_.firsts;
  field::Description& field_ = draft_.field;
  Admission admission_{draft_};
  const Admission::Seen& seen_ = admission_.seen();
  Snapshots snapshots_{draft_};
};

Result<field::Description> describe_files(platform::Objects& objects, Request request,
                                          const Matches& matches) {
  request.model_levels = find_levels_without_ground(objects, request, matches.front().files);
  Describer alone(objects, request);
  Result<field::Description> field = alone.run(matches);
  // Files that are split by level never pass alone. Looking for those first would have all others read twice.
  // But a file with "100u" seems to have nothing of "u".
  const bool may_be_split = field ? alone.has_windless_file() && field->axes[2].units == "m"
                                  : field.error().kind == Error::Kind::bad_input;
  if (!may_be_split || request.format != field::Format::grib) return field;
  const Result<Matches> joined = join_levels(objects, request, matches);
  if (field) TW_TRY(joined);
  if (!joined || *joined == matches) return field;
  return Describer(objects, request).run(*joined);
}

}  // namespace

Result<Described> describe(platform::Objects& objects, const Request& request, const Matches& matches) {
  TW_CHECK(!request.patterns.empty() && (request.wind.size() == 2 || request.wind.size() == 3));
  const std::chrono::nanoseconds began = std::chrono::system_clock::now().time_since_epoch();
  Watched watched(objects);
  Result<field::Description> field = watched.vouch_for(describe_files(watched, request, matches));
  if (!field) return bad_input(field.error().message);
  Described described{std::move(*field)};
  if (request.stays_within_run) described.passed_over = leave_out_distant_files(request, described.field);
  if (const Result<> pinned = pin_files(objects, request, began.count(), described.field.files); !pinned)
    return bad_input(pinned.error().message);
  return described;
}

Result<field::Description> describe(platform::Objects& objects, const Request& request) {
  const Result<Matches> matches = match_patterns(objects, request);
  if (!matches) return bad_input(matches.error().message);
  return describe(objects, request, *matches).map([](Described all) { return std::move(all.field); });
}

}  // namespace tidewright::dataset
