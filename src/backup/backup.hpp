// `backup` and `restore`. Each goes on with the other jobs after one has failed, and then fails itself. Each
// is safe to stop and to repeat, and a repeat copies only what is lacking.
#pragma once

#include "backup/place.hpp"
#include "client/client.hpp"

namespace tidewright::backup {

// Told of each job once it is whole, in the back-up or in the cluster.
struct Copied {
  JobId id = 0;  // in the back-up
  std::string name;
  std::optional<std::uint64_t> bytes;  // nothing if it was there already
  JobId id_in_cluster = 0;             // another, once it has been restored
};
using OnCopied = std::function<void(const Copied&)>;

// With no `jobs`, all that are done. It removes nothing from the place.
Result<> back_up(client::Client& client, const Place& place, const std::set<JobId>& jobs,
                 const OnCopied& tell);

// With no `jobs`, all that the place has. It only reads the place, which may also hold copied data folders.
Result<> restore(client::Client& client, const Place& place, const std::set<JobId>& jobs,
                 const OnCopied& tell);

// What went wrong with single jobs. Each is printed as it is met.
class Problems {
 public:
  void note(JobId job, std::string_view what);
  // Fails if there were any, with "... jobs " and `outcome`.
  Result<> verdict(std::string_view outcome) const;

 private:
  std::set<JobId> jobs_;
};

Result<> check_may_write(client::Client& client, std::string_view command);

}  // namespace tidewright::backup
