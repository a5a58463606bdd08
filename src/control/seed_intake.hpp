// Takes the pieces of seeds that clients upload, and answers each once it is on two disks and in the vault.
#pragma once

#include "control/requests.hpp"
#include "control/seed_vault.hpp"
#include "store/store.hpp"

namespace tidewright::control {

class SeedIntake {
 public:
  using Done = std::function<void(Answer)>;

  // There may be no vault.
  SeedIntake(platform::Clock& clock, store::Store& store, SeedVault* vault)
      : clock_(clock), store_(store), vault_(vault) {}

  // If the piece comes again meanwhile, only the later `done` is called.
  void take(const ask::UploadSeeds& piece, Done done);
  // The same for an ask::Offer of a piece, which is Wanted unless it is being stored.
  void offer(JobId job, std::uint32_t piece, Done done);
  // Stores these pieces again from the vault, unless it is still busy with others.
  void recall(const std::vector<std::pair<JobId, std::uint32_t>>& pieces);
  // Stores a piece again that came by the ferry, unless it is busy with that job's.
  void restore(const ask::UploadSeeds& piece);
  // Takes the uploads' own troubles out of the store's, and gives up on those that have lasted.
  void take_troubles(std::map<JobId, Error>& troubles);

 private:
  struct Upload {
    platform::Instant since;
    Done done;
    Bytes rows;  // while the vault lacks them
  };
  Upload* find(JobId job, std::uint32_t piece);
  bool has_room_for(JobId job) const;
  void on_stored(JobId job, std::uint32_t piece);
  void recall_next();
  void finish(JobId job, std::uint32_t piece, Answer answer);

  platform::Clock& clock_;
  store::Store& store_;
  SeedVault* vault_;
  std::map<JobId, std::map<std::uint32_t, Upload>> uploads_;  // by piece. No job has none
  std::vector<std::pair<JobId, std::uint32_t>> recalled_;     // the last is under way
};

}  // namespace tidewright::control
