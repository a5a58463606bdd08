// What a footprint is divided by: the weight that its receptor let go.
#pragma once

#include <map>

#include "job/track.hpp"

namespace tidewright::exports {

// Bad input, unless the job says what was released.
Result<> check_footprint(const job::Job& job, const job::Grid& grid);
// By all of one member's particles.
double released(const job::Job& job, const job::Grid& grid);

// Learns from the records what each class released. Classes are receptors if each particle keeps its class,
// and shares it with the rest of its release. Any others are parts of one footprint, which they add up to.
// The records can show that a class changes, but not that it stays the same between them.
class Receptors {
 public:
  Receptors(const job::Job& job, const job::Grid& grid);

  void add(std::span<const job::Track> tracks);  // in order, and whole members in the end
  Result<std::vector<double>> released_by_class(bool is_of_records) const;
  job::Grid::ClassKind kind_of_classes(bool is_of_records) const;
  bool are_the_releases() const { return are_the_releases_; }

 private:
  // For classes that no record shows to change. Unstated, if nothing tells.
  job::Grid::ClassKind kind_of_steady_classes(bool is_of_records) const;
  void end_member();

  const job::Job& job_;
  const job::Grid& grid_;
  const std::vector<std::uint64_t> release_ends_;
  bool are_kept_ = true;
  bool are_the_releases_;  // in every record after a step, the class is the release's number
  bool has_every_step_ = true;
  bool members_differ_ = false;
  double class_of_release_ = 0;
  std::map<std::size_t, std::uint64_t> counts_;  // of the release in hand, by class
  // By each particle's first class.
  std::vector<double> weights_, first_members_weights_;
};

// Unless the weight is known to be a factor, the records must agree with what is taken to have been released.
bool needs_first_weights(const job::Job& job, const job::Grid& grid);
Result<> check_first_weights(const job::Job& job, const job::Grid& grid, std::span<const job::Track> tracks);

}  // namespace tidewright::exports
