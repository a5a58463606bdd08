// The format of a back-up, which docs/storage.md describes: a folder for each job, and a manifest of those.
#pragma once

#include <deque>
#include <future>

#include "backup/place.hpp"
#include "backup/walk.hpp"
#include "control/status.hpp"
#include "platform/real/transfers.hpp"

namespace tidewright::backup {

inline const std::string manifest_name = "tidewright-backup.json", entry_name = "job";

// The jobs' names, by their folders.
using Manifest = std::map<std::string, std::string>;
// Nothing if there is none, or it is damaged. Bad input if it is of a later format.
Result<std::optional<Manifest>> read_manifest(const Place& place);
Result<> write_manifest(const Place& place, const Manifest& manifest);

// It names the results too, so that two runs under one id never share a folder.
std::string folder_of(const control::JobStatus& done);
std::optional<JobId> job_named_by(const std::string& folder);
Result<std::vector<std::string>> job_folders_in(const Place& place);

// All of a done job but its chunks and seeds.
struct Entry {
  control::JobStatus status;
  job::Job job;
  Bytes outcomes;  // as store::Outcomes reads them

  Shards results() const;
  Shards seeds() const;
  // Only the version that began a job traces it again. Back-ups of other jobs are whole without seeds.
  bool needs_seeds() const;
  void fields(auto& visit) {
    visit(1, status);
    visit(2, job);
    visit(3, outcomes);
  }
};
Result<Entry> read_entry(const Place& place, const std::string& folder);

// A file that holds the chunks [first, end) end to end. Its name says so, and gives its size.
struct Pack {
  std::uint64_t first = 0, end = 0, bytes = 0;

  std::string name(bool of_seeds) const;
  void serialize(auto& archive) { archive(first, end, bytes); }
};

// The packs of a job's folder that have their whole size. Those of different runs of `backup` may overlap.
class Packs {
 public:
  Packs(const std::map<std::string, std::uint64_t>& files, const Shards& all);

  std::vector<std::uint32_t> lacking_shards() const;
  // In order. They have all that the folder has of those shards.
  std::vector<Pack> of(const Shards& shards) const;
  std::uint64_t bytes() const;

 private:
  Shards all_;
  std::vector<Pack> packs_;  // both `first` and `end` rise
};

// The sink of a walk.
class PackWriter {
 public:
  PackWriter(Place folder, bool of_seeds) : folder_(std::move(folder)), of_seeds_(of_seeds) {}
  Result<> add(std::uint64_t number, SharedView chunk);
  Result<> finish();

 private:
  Result<> write_pack();

  const Place folder_;
  const bool of_seeds_;
  Pack pack_;
  std::deque<SharedView> chunks_;
  platform::Transfers writes_{8, 48 * MiB};
};

// The source of a walk. It reads a few packs ahead. Damage is bad input.
class PackReader {
 public:
  PackReader(Place folder, bool of_seeds, std::vector<Pack> packs)
      : folder_(std::move(folder)), of_seeds_(of_seeds), unread_(std::move(packs)) {}
  Result<SharedView> take(std::uint64_t number, const Proof& proof);
  const Pack& last_opened() const { return pack_; }

 private:
  Result<> open_next();
  tl::unexpected<Error> damaged() const;

  const Place folder_;
  const bool of_seeds_;
  std::vector<Pack> unread_;
  std::deque<std::pair<Pack, std::future<Result<std::optional<Bytes>>>>> reads_;
  Pack pack_;
  std::vector<SharedView> chunks_;  // of that
};

}  // namespace tidewright::backup
