// Puts each member's records in the order of time, and holds those times against each other and the run.
#pragma once

#include <set>

#include "dataset/draft.hpp"
#include "dataset/series.hpp"

namespace tidewright::dataset {

class Snapshots {
 public:
  explicit Snapshots(Draft& draft) : draft_(draft) {}

  // `all` has the pattern's records by variable, and `traced` all of its members.
  Result<> add_member(const std::string& pattern, const Pairing& pairing, std::optional<MemberId> number,
                      const std::set<std::optional<MemberId>>& traced, const std::vector<Records>& all);
  // Returns a snapshot at the start of the run.
  Result<std::uint32_t> check_run(const Series& series);

  // Whether a variable is read at other times than those of its own that are round the run.
  bool reads_further() const { return is_ground_thinned_ || longest_lag() > 0; }
  Request widened_to_snapshots() const;

 private:
  Result<> fill_all_times(std::size_t v, std::vector<Record>& records);
  void keep_those_of_the_wind(std::vector<Record>& records);
  std::optional<double> lag_of(std::size_t v, const std::vector<Record>& records) const;
  Result<> check_times(std::size_t v, const std::vector<Record>& records, const std::string& pattern,
                       const Pairing& pairing);
  Result<> add_lags(double early, double late);
  double longest_lag() const;
  std::optional<double> start_of_run() const;
  const std::string& first_path_at(std::size_t snapshot) const {
    return draft_.path_of(field_.files.stretch(0, dated_, snapshot).file);
  }

  Draft& draft_;
  const Request& request_ = draft_.request;
  const std::vector<std::string>& names_ = draft_.names;
  std::vector<std::optional<cf::Survey>>& firsts_ = draft_.firsts;
  std::optional<cf::Survey>& first_ = draft_.first;
  field::Description& field_ = draft_.field;
  std::size_t dated_ = 0;               // the first variable with times, if any has
  bool is_ground_thinned_ = false;      // it has times that the wind lacks
  std::map<std::size_t, double> lags_;  // by variable. All members must agree
  std::size_t first_lagging_ = 0;       // the snapshot from which they hold
};

}  // namespace tidewright::dataset
