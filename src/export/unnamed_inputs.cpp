#include "export/unnamed_inputs.hpp"

#include <fmt/format.h>

#include <cmath>
#include <cstring>
#include <fstream>

#include "export/earlier_export.hpp"
#include "job/inputs.hpp"

namespace tidewright::exports {
namespace {

namespace fs = std::filesystem;

constexpr double near = 0.05;  // of the way that a particle has come

bool holds_data(const fs::path& path) {
  std::error_code ignored;
  if (fs::is_directory(path, ignored)) return !fs::is_empty(path, ignored);
  std::string start(4, ' ');
  std::ifstream(path, std::ios::binary).read(start.data(), std::ssize(start));
  return start.starts_with("CDF") || start == "\211HDF" || start == "GRIB" || start == "PAR1";
}

// As people type them. An even wind takes particles from one such place to another.
bool is_round(double x) { return std::strtod(fmt::format("{:.6g}", x).c_str(), nullptr) == x; }

// Looks for the job's sample of its seeds among an export's records.
class Search {
 public:
  explicit Search(const job::Job& job) : job_(job) {
    for (const field::Vec& place : job.sampled_seeds) {
      by_x_.emplace_back(static_cast<float>(wrapped(place)[0]), seeds_.size());
      if (job.seeding.releases.empty())
        by_row_[job::sampled_row(job.seeding.count, seeds_.size())] = seeds_.size();
      seeds_.push_back({.place = wrapped(place)});
    }
    std::ranges::sort(by_x_);
  }

  void take(std::uint64_t row, const field::Vec& given, bool rows_begin_at_release) {
    const field::Vec place = wrapped(given);
    const bool is_first = std::exchange(rows_, row + 1) == row;
    if (is_first) {
      const auto found = by_row_.find(row);
      of_this_row_ = found == by_row_.end() ? nullptr : &seeds_[found->second];
    }
    if (of_this_row_) (is_first ? of_this_row_->rows_first : of_this_row_->rows_last) = place;
    const auto x = static_cast<float>(place[0]);
    for (const auto& each : std::ranges::equal_range(by_x_, x, {}, &std::pair<float, std::size_t>::first))
      compare(seeds_[each.second], place, is_first && rows_begin_at_release);
  }

  bool has_found_them() const {
    std::size_t recorded = 0, reached = 0, unlikely = 0, near_the_end = 0;
    for (const Sought& seed : seeds_) {
      const bool across = seed.is_reached && !seed.is_released, up = seed.z_is_reached && !seed.z_is_released;
      const bool is_unlikely = (across && !(is_round(seed.place[0]) && is_round(seed.place[1]))) ||
                               (up && !is_round(seed.place[2]));
      if (is_unlikely && seed.is_exact) return true;
      recorded += seed.is_reached || seed.is_released ? 1 : 0;
      reached += across || up ? 1 : 0;
      unlikely += is_unlikely ? 1 : 0;
      near_the_end +=
          distance(seed.place, seed.rows_last) < near * distance(seed.rows_first, seed.rows_last) ? 1 : 0;
    }
    // Among many records, a few may equal a seed as floats by chance.
    return (reached > 0 && recorded == seeds_.size()) || 4 * unlikely >= seeds_.size() ||
           (rows_ % job_.seeding.count == 0 && 2 * near_the_end > seeds_.size());
  }

 private:
  struct Sought {
    field::Vec place;
    bool is_released = false, is_reached = false;      // some first, or some later, record has its x and y
    bool z_is_released = false, z_is_reached = false;  // and its z too
    bool is_exact = false;                             // a later record has x and y as doubles
    field::Vec rows_first{NAN, NAN, NAN}, rows_last{NAN, NAN, NAN};  // of the row that has its number
  };

  static void compare(Sought& seed, const field::Vec& place, bool is_release) {
    const auto has = [&](int a) { return static_cast<float>(seed.place[a]) == static_cast<float>(place[a]); };
    if (!has(1) && !std::isnan(place[1])) return;
    (is_release ? seed.is_released : seed.is_reached) = true;
    (is_release ? seed.z_is_released : seed.z_is_reached) |= has(2);
    seed.is_exact |= !is_release && seed.place[0] == place[0] && seed.place[1] == place[1];
  }

  field::Vec wrapped(field::Vec place) const {
    if (job_.field.radius > 0 && std::abs(place[0]) >= 180)
      place[0] -= 360 * std::floor(place[0] / 360 + 0.5);
    return place;
  }

  double distance(const field::Vec& from, const field::Vec& to) const {
    return std::hypot(wrapped({to[0] - from[0], 0, 0})[0], to[1] - from[1]);
  }

  const job::Job& job_;
  std::vector<Sought> seeds_;
  std::vector<std::pair<float, std::size_t>> by_x_;
  std::map<std::uint64_t, std::size_t> by_row_;
  std::uint64_t rows_ = 0;
  Sought* of_this_row_ = nullptr;
};

}  // namespace

bool is_older(const job::Job& job) {
  return !job.engine.empty() && strverscmp(job.engine.c_str(), "0.13.0") < 0;
}

bool may_have_unnamed_inputs(const job::Job& job) { return job.has_unnamed_inputs || is_older(job); }

std::string mark_of_seeds(const job::Job& job) { return fmt::format("{:016x}", job.seeds_hash); }

std::string mark_of_older_job(JobId id) { return fmt::format("{:016x}", id); }

Result<> check_is_no_unnamed_input(const fs::path& path, const job::Job& job) {
  if (!may_have_unnamed_inputs(job) || !holds_data(path)) return {};
  EarlierExport earlier;
  Search search(job);
  const auto may_hold_seeds = [&] {
    return earlier.kind == EarlierExport::Kind::trajectories && !job.sampled_seeds.empty() &&
           earlier.seeds != mark_of_seeds(job);
  };
  const Result<> read = read_earlier_export(
      path,
      [&](const EarlierExport& found) {
        earlier = found;
        return may_hold_seeds();
      },
      [&](std::uint64_t row, const field::Vec& place, bool is_at_start) {
        search.take(row, place, !earlier.is_selection || (is_at_start && is_older(job)));
      });
  if (!read || earlier.kind == EarlierExport::Kind::none)
    return bad_input(
        "it holds data that may be the job's own input, since arrays do not say where they came from");
  if (may_hold_seeds() && search.has_found_them())
    return bad_input("its trajectories lead to this job's seeds, so it may be the job's own input");
  return {};
}

}  // namespace tidewright::exports
