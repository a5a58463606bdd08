// What the users of a trial do. Each script may be killed and begun again, and tells the judge all it hears.
#pragma once

#include "sim/cluster/user.hpp"
#include "sim/trial/judge.hpp"

namespace tidewright::sim {

class Scripts {
 public:
  Scripts(const Scenario::Errand& errand, Judge& judge, Findings& findings, Dice dice)
      : errand_(errand), judge_(judge), findings_(findings), dice_(dice) {}

  // Submits until it has an id. Then waits for the job and reads all of it, or cancels or deletes it.
  void own(client::Client& client);
  // Reads ranges until the owner has finished, and once more.
  void peek(client::Client& client);

 private:
  void submit(client::Client& client);
  void regret(client::Client& client);
  bool wait(client::Client& client);

  const Scenario::Errand& errand_;
  Judge& judge_;
  Findings& findings_;
  Dice dice_;
  std::optional<JobId> id_;
  bool owner_finished_ = false;
};

// Whether it gave every trajectory of the range, and took them for whole.
bool read_range(client::Client& client, Judge& judge, JobId id, job::TrajectoryRange range);

}  // namespace tidewright::sim
