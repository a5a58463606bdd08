// Takes the pieces of seeds that clients upload, and answers each once it is on two disks.
#pragma once

#include "control/requests.hpp"
#include "store/store.hpp"

namespace tidewright::control {

class SeedIntake {
 public:
  using Done = std::function<void(Answer)>;

  SeedIntake(platform::Clock& clock, store::Store& store) : clock_(clock), store_(store) {}

  // If the piece comes again meanwhile, only the later `done` is called.
  void take(const ask::UploadSeeds& piece, Done done);
  // Takes the uploads' own troubles out of the store's, and gives up on those that have lasted.
  void take_troubles(std::map<JobId, Error>& troubles);

 private:
  struct Upload {
    std::uint32_t piece = 0;
    platform::Instant since;
    Done done;
  };
  void finish(JobId job, Answer answer);

  platform::Clock& clock_;
  store::Store& store_;
  std::map<JobId, Upload> uploads_;
};

}  // namespace tidewright::control
