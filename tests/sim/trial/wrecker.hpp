// A user who takes "healthy" at its word. During the storm, some such answers are kept for a Disaster. Once
// the jobs have ended, the wrecker also empties `copies - 1` drives of the cluster itself as soon as it is
// healthy, again and again.
#pragma once

#include "sim/trial/disaster.hpp"

namespace tidewright::sim {

class Wrecker {
 public:
  Wrecker(const Stage& stage, Findings& findings, Dice dice);

  void let_loose(std::size_t rounds) { rounds_left_ = rounds; }
  bool is_sated() const { return rounds_left_ == 0; }
  const std::vector<Disaster>& disasters() const { return disasters_; }
  const std::vector<std::string>& warnings() const { return warnings_; }  // that it last heard

 private:
  void on_healthy(const control::ClusterStatus& status);
  std::set<std::size_t> choose_victims(const control::ClusterStatus& status, std::size_t count);

  const Stage stage_;
  Findings& findings_;
  Dice dice_;
  std::vector<Disaster> disasters_;
  std::vector<std::string> warnings_;
  // As they were last shown, if the cluster has been healthy since.
  std::vector<control::JobState> states_;
  std::size_t occasions_ = 0, rounds_left_ = 0;
  bool has_emptied_ = false;
  User user_;
};

}  // namespace tidewright::sim
