#include "export/losses.hpp"

#include <fmt/format.h>

#include <cmath>
#include <numeric>

#include "job/grid_reach.hpp"
#include "job/grids.hpp"
#include "job/times.hpp"

namespace tidewright::exports {

using enum job::Ending;

namespace {

constexpr double overhang_max = 0.01;  // of a cell that counts as within the field, since axes are rounded

bool overhangs(const job::Job& job, const job::Grid& grid, int axis, std::size_t cell) {
  if (grid.edges[axis].empty()) return axis == 2;  // the one layer is the whole column
  const double from = grid.edges[axis][cell], to = grid.edges[axis][cell + 1],
               rim = overhang_max * (to - from);
  if (axis == 2) return job::is_past_an_open_wall(job, grid, {from + rim, to - rim});
  // A stored job does not have a mesh's points, so only `submit` could tell.
  if (job.field.mesh) return !grid.is_within_the_mesh;
  return !job::reaches(job.field, axis, {from, from + rim}) || !job::reaches(job.field, axis, {to - rim, to});
}

}  // namespace

void Losses::Onsets::include(const Onsets& other) {
  anywhere = std::min(anywhere, other.anywhere);
  beyond_the_sides = std::min(beyond_the_sides, other.beyond_the_sides);
  past_the_levels = std::min(past_the_levels, other.past_the_levels);
}

Losses::Losses(const job::Job& job, const job::Grid& grid, std::optional<std::uint32_t> only_member,
               bool is_deposit, bool is_product)
    : job_(job),
      grid_(grid),
      bins_(divide_up(job.timeline.steps, grid.every)),
      is_deposit_(is_deposit),
      has_records_(needs_records(job, grid, is_product)) {
  const std::optional<job::Outsiders>& outsiders = job.seeding.outsiders;
  for (std::uint32_t member = 0; outsiders && member < job.field.members; ++member) {
    if (only_member.value_or(member) != member || outsiders->counts.at(member) == 0) continue;
    outsiders_ += static_cast<double>(outsiders->counts[member]);
    const bool is_past = outsiders->is_past_the_levels || (job::has_open_walls(job.field) && !has_records_);
    const Step first = std::min(outsiders->first_release, job.timeline.steps - 1);
    by_class_[{member, any_class}] = {outsiders->may_be_within ? first : never, first,
                                      is_past ? first : never};
  }
}

bool Losses::needs_records(const job::Job& job, const job::Grid& grid, bool is_product) {
  return job::has_open_walls(job.field) &&
         (grid.edges[2].empty() || (is_product && overhangs(job, grid, 2, 0)));
}

double Losses::last_value(const job::Track& track, std::string_view column) const {
  const std::size_t bytes = job_.record_bytes();
  if (track.steps.empty() || track.values.size() != track.steps.size() * bytes) return NAN;
  const std::byte* place = ByteView(track.values).last(bytes).data();
  for (const job::Column& each : job_.physics.columns) {
    if (each.name == column)
      return column != "z" || job::has_units_of_axis(each, job_.field, 2) ? each.number_at(place) : NAN;
    place += each.bytes();
  }
  return NAN;
}

void Losses::add(std::span<const job::Track> tracks) {
  for (const job::Track& track : tracks) {
    if (track.ending != missing_data && track.ending != left_domain) continue;
    const Step last = std::min(track.steps.empty() ? 0 : track.steps.back(), job_.timeline.steps);
    const auto member = static_cast<std::uint32_t>(track.trajectory / job_.seeding.count);
    std::vector<double>& counts = counts_[{track.ending, member}];
    counts.resize(bins_);
    ++counts[std::min(last / grid_.every, bins_ - 1)];  // the bin of the first step that it lacks

    Onsets own;
    if (track.ending == missing_data) {
      own.anywhere = last;
      first_missing_ = std::min(first_missing_, last);
    } else {
      own.beyond_the_sides = last;
      // Layers have bounds of their own, which keep those near the ground known.
      if (has_records_ ? job::may_be_past_the_levels(job_.field, last_value(track, "z"))
                       : job::has_open_walls(job_.field))
        own.past_the_levels = last;
    }
    // A physics of the user's may set the class only in its first step.
    const double number =
        track.steps.size() > 1 || !job_.physics.builtin.empty() ? last_value(track, grid_.class_column) : NAN;
    const bool is_a_class = number >= 0 && number < grid_.classes;
    by_class_[{member, is_a_class ? static_cast<std::uint32_t>(number) : any_class}].include(own);
  }
}

void Losses::finish(bool classes_are_kept) {
  classes_are_kept_ = classes_are_kept;
  for (auto& [key, counts] : counts_) std::partial_sum(counts.begin(), counts.end(), counts.begin());
  for (const auto& [key, onsets] : by_class_) by_member_[key.first].include(onsets);
  for (int a = 0; a < 3 && !by_member_.empty() && !grid_.samples; ++a) {
    for (std::size_t i = 0; i < grid_.cells(a); ++i)
      is_beyond_[a].push_back(!(a == 2 && is_deposit_) && overhangs(job_, grid_, a, i));
    has_any_beyond_[a] = std::ranges::count(is_beyond_[a], true) > 0;
  }
}

double Losses::count(job::Ending kind, std::uint32_t member, std::uint32_t bin) const {
  const auto found = counts_.find({kind, member});
  return found == counts_.end() ? 0 : found->second[bin];
}

double Losses::total(job::Ending kind) const {
  double total = 0;
  for (const auto& [key, counts] : counts_) total += key.first == kind ? counts.back() : 0;
  return total;
}

Losses::Reach Losses::reach(std::uint32_t member, Step last, std::optional<std::uint32_t> of_class) const {
  Onsets onsets;
  const auto include = [&](const auto& all, const auto& key) {
    if (const auto found = all.find(key); found != all.end()) onsets.include(found->second);
  };
  if (of_class && classes_are_kept_) {
    include(by_class_, std::pair(member, *of_class));
    include(by_class_, std::pair(member, any_class));
  } else {
    include(by_member_, member);
  }
  return {onsets.anywhere < last, onsets.beyond_the_sides < last, onsets.past_the_levels < last};
}

// The last bin also answers for a particle that is lost at the very end.
Step Losses::last_step_of(std::uint32_t bin) const {
  return bin + 1 < bins_ ? (bin + 1) * grid_.every : never;
}

bool Losses::reaches(Reach reach, std::size_t layer, std::size_t column) const {
  const std::size_t width = grid_.cells(0);
  return reach.anywhere || (reach.past_the_levels && is_beyond_[2][layer % grid_.cells(2)]) ||
         (reach.beyond_the_sides && (is_beyond_[0][column % width] || is_beyond_[1][column / width]));
}

bool Losses::has_unknown_cells(std::uint32_t member, std::uint32_t bin) const {
  const Reach found = reach(member, last_step_of(bin));
  return found.anywhere || (found.past_the_levels && has_any_beyond_[2]) ||
         (found.beyond_the_sides && (has_any_beyond_[0] || has_any_beyond_[1]));
}

void Losses::mark_unknown(std::uint32_t member, std::uint32_t bin, std::size_t layer,
                          std::span<double> cells) const {
  if (!has_unknown_cells(member, bin)) return;
  const Reach found = reach(member, last_step_of(bin));
  for (std::size_t i = 0; i < cells.size(); ++i)
    if (cells[i] == 0 && reaches(found, layer, i)) cells[i] = NAN;
}

bool Losses::has_cells_beyond() const {
  const bool may_be_within = job_.seeding.outsiders && job_.seeding.outsiders->may_be_within;
  return std::ranges::any_of(by_member_, [&](const auto& each) {
    return may_be_within || has_any_beyond_[0] || has_any_beyond_[1] ||
           (has_any_beyond_[2] && each.second.past_the_levels != never);
  });
}

Attributes Losses::attributes() const {
  Attributes attributes;
  for (const job::Ending kind : kinds) {
    if (total(kind) > 0)
      attributes.emplace_back(fmt::format("tidewright_{}", job::ending_names[job::index_of(kind)]),
                              total(kind));
  }
  if (outsiders_ > 0) attributes.emplace_back("tidewright_began_outside", outsiders_);
  return attributes;
}

void Losses::tell_the_user(std::string_view unknown, bool is_affected) const {
  const std::string subject = fmt::format(R"(the {} "{}")", grid_.samples ? "sample" : "grid", grid_.name);
  if (total(missing_data) > 0) {
    fmt::print(
        stderr,
        "tidewright: warning: {} lacks {:.0f} particles that ended as missing_data, on a fill value, the "
        "first at {}. From then on it is too low, and its {} that they may have reached are unknown "
        "(NaN). If they only stranded, use .fillna(0) on a map, above all before a mean\n",
        subject, total(missing_data), job::moment_text(job_.timeline.time_at(first_missing_), job_.field),
        unknown);
  }
  for (const auto& [number, which] : {std::pair(total(left_domain), "from when they left the field"),
                                      std::pair(outsiders_, "that began outside the field")}) {
    if (number == 0) continue;
    if (is_affected)
      fmt::print(
          stderr,
          "tidewright: warning: {} lacks {:.0f} particles {}. Its {} that may reach beyond the field are "
          "then unknown (NaN)\n",
          subject, number, which, unknown);
    else
      fmt::print(stderr, "{} lacks {:.0f} particles {}\n", subject, number, which);
  }
}

}  // namespace tidewright::exports
