#include "export/losses.hpp"

#include <fmt/format.h>

#include <cmath>
#include <numeric>

#include "job/grid_reach.hpp"
#include "job/times.hpp"

namespace tidewright::exports {

using enum job::Ending;

namespace {

constexpr double overhang_max = 0.01;  // of a cell that counts as within the field, since axes are rounded

bool overhangs(const job::Job& job, const job::Grid& grid, int axis, std::size_t cell) {
  if (grid.edges[axis].empty()) return false;
  const double from = grid.edges[axis][cell], to = grid.edges[axis][cell + 1],
               rim = overhang_max * (to - from);
  if (axis == 2) return job::is_past_an_open_wall(job, grid, {from + rim, to - rim});
  // A stored job does not have a mesh's points, so any cell may lie beyond them.
  return job.field.mesh || !job::reaches(job.field, axis, {from, from + rim}) ||
         !job::reaches(job.field, axis, {to - rim, to});
}

}  // namespace

Losses::Losses(const job::Job& job, const job::Grid& grid, std::optional<std::uint32_t> only_member)
    : job_(job), grid_(grid), bins_(divide_up(job.timeline.steps, grid.every)) {
  for (std::uint32_t member = 0; job.seeding.outsiders && member < job.field.members; ++member)
    if (only_member.value_or(member) == member)
      outsiders_ += static_cast<double>(job.seeding.outsiders->counts.at(member));
}

void Losses::add(std::span<const job::Track> tracks) {
  for (const job::Track& track : tracks) {
    if (track.ending != missing_data && track.ending != left_domain) continue;
    const Step last = track.steps.empty() ? 0 : track.steps.back();
    std::vector<double>& counts = counts_[{track.ending, track.trajectory / job_.seeding.count}];
    counts.resize(bins_);
    ++counts[std::min(last / grid_.every, bins_ - 1)];  // the bin of the first step that it lacks
    if (track.ending == missing_data) first_missing_ = std::min(first_missing_, last);
  }
}

void Losses::finish() {
  for (auto& [key, counts] : counts_) std::partial_sum(counts.begin(), counts.end(), counts.begin());
  for (int a = 0; a < 3 && total(left_domain) + outsiders_ > 0; ++a) {
    for (std::size_t i = 0; i < grid_.cells(a); ++i) {
      is_beyond_[a].push_back(overhangs(job_, grid_, a, i));
      has_cells_beyond_ |= is_beyond_[a].back();
    }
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

bool Losses::has_any_beyond(std::uint32_t member, std::uint32_t bin) const {
  const std::optional<job::Outsiders>& outsiders = job_.seeding.outsiders;
  return count(left_domain, member, bin) > 0 ||
         (outsiders && outsiders->counts.at(member) > 0 && outsiders->first_release / grid_.every <= bin);
}

bool Losses::has_unknown_cells(std::uint32_t member, std::uint32_t bin) const {
  return count(missing_data, member, bin) > 0 || (has_cells_beyond_ && has_any_beyond(member, bin));
}

void Losses::mark_unknown(std::uint32_t member, std::uint32_t bin, std::size_t layer,
                          std::span<double> cells) const {
  if (!has_unknown_cells(member, bin)) return;
  const bool anywhere = count(missing_data, member, bin) > 0 || is_beyond_[2][layer % grid_.cells(2)];
  for (std::size_t i = 0, width = grid_.cells(0); i < cells.size(); ++i)
    if (cells[i] == 0 && (anywhere || is_beyond_[0][i % width] || is_beyond_[1][i / width])) cells[i] = NAN;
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

void Losses::tell_the_user() const {
  if (total(missing_data) > 0) {
    fmt::print(
        stderr,
        "tidewright: warning: the grid \"{}\" lacks {:.0f} particles that ended as missing_data, on a fill "
        "value, the first at {}. From then on it is too low, and its empty cells are unknown (NaN). "
        "If they only stranded, use .fillna(0), above all before a mean\n",
        grid_.name, total(missing_data), job::moment_text(job_.timeline.time_at(first_missing_), job_.field));
  }
  for (const auto& [number, which] : {std::pair(total(left_domain), "from when they left the field"),
                                      std::pair(outsiders_, "that began outside the field")}) {
    if (number == 0) continue;
    fmt::print(
        stderr, "{}the grid \"{}\" lacks {:.0f} particles {}{}\n",
        has_cells_beyond_ ? "tidewright: warning: " : "", grid_.name, number, which,
        has_cells_beyond_ ? ". Its empty cells that may reach beyond the field are then unknown (NaN)" : "");
  }
}

}  // namespace tidewright::exports
