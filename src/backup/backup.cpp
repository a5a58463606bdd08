#include "backup/backup.hpp"

#include <fmt/format.h>

#include "backup/copied_folders.hpp"
#include "backup/errands.hpp"
#include "backup/scrub.hpp"
#include "base/stored.hpp"
#include "control/health.hpp"
#include "control/seed_pieces.hpp"

namespace tidewright::backup {
namespace {

using control::job_id_text;
using control::JobStatus;

// The status is the one that was recorded at done, whatever repair is under way.
Result<Entry> entry_of(client::Client& client, JobId id) {
  Result<client::Client::Snapshot> snapshot = client.snapshot(id);
  TW_TRY(snapshot);
  Entry entry{std::move(snapshot->status), std::move(snapshot->job)};
  if (!entry.status.digest) return unavailable("the nodes that answer do not know that it is done");
  Result<Bytes> outcomes = entry.job.engine == "0.4.0" ? Bytes() : client.outcomes(entry.status);
  TW_TRY(outcomes);
  entry.outcomes = std::move(*outcomes);
  entry.status.state = control::JobState::done;
  entry.status.reason.clear();
  entry.status.share_done = 1;
  entry.status.stored_until = entry.job.timeline.time_at(entry.job.timeline.steps);
  entry.status.shortage.reset();
  return entry;
}

// Returns how many bytes it added. Only a listing of this process's own says that the shards are there. If
// any were there before, they may have rotted since, so all are reread.
Result<std::uint64_t> copy_lacking(client::Client& client, Workforce& workforce, const Place& folder,
                                   const Shards& all, std::uint64_t shard_bytes) {
  std::optional<std::uint64_t> had;
  for (int round = 0; all.end > 0; ++round) {
    const auto files = folder.files();
    TW_TRY(files);
    const Packs packs(*files, all);
    had = had.value_or(packs.bytes());
    const std::vector<std::uint32_t> lacking = packs.lacking_shards();
    if (lacking.empty()) {
      const Result<std::uint64_t> mended = *had > 0 ? scrub(folder, all, packs, &client) : 0;
      TW_TRY(mended);
      return *mended + packs.bytes() - std::min(*had, packs.bytes());
    }
    if (round == 2) return failure(folder.root() + " lacks files that were just written there");
    if (round == 1) workforce.do_without_nodes("it does not see all that the nodes wrote");
    TW_TRY(workforce.copy({folder.root(), all}, lacking, shard_bytes));
  }
  return 0;
}

// Nothing repairs the seeds of another version's job, so the cluster may have lost them.
Result<bool> has_all_seeds(client::Client& client, const Shards& seeds) {
  const Result<control::Locations> where = client.locate(seeds.job, 0, seeds.end, true);
  TW_TRY(where);
  std::set<std::uint32_t> pieces;
  for (const control::Locations::Copy& copy : where->copies) pieces.insert(copy.shard);
  return pieces.size() == seeds.end;
}

Result<> check_whole(const Place& folder, const Entry& entry, const Shards& all) {
  const auto files = folder.files();
  TW_TRY(files);
  const Packs packs(*files, all);
  if (packs.lacking_shards().empty()) return scrub(folder, all, packs, nullptr).map([](std::uint64_t) {});
  if (all.of_seeds && !entry.needs_seeds()) return {};
  return failure(folder.root() + " is unfinished, or some of its files are missing or cut short");
}

Result<std::optional<std::uint64_t>> back_up_job(client::Client& client, Workforce& workforce,
                                                 const Place& place, const JobStatus& done) {
  const Place folder = place.inside(folder_of(done));
  std::uint64_t added = 0;
  Result<Entry> entry = read_entry(place, folder_of(done));
  if (entry ? entry->status.former_ids.size() < done.former_ids.size()
            : entry.error().kind == Error::Kind::bad_input) {
    entry = entry_of(client, done.id);
    TW_TRY(entry);
    const Bytes bytes = stored::encode(*entry);
    TW_TRY(folder.create());
    TW_TRY(folder.write(entry_name, {bytes}));
    added = bytes.size();
  }
  TW_TRY(entry);
  const std::uint64_t shard_bytes = entry->status.stored_bytes / entry->job.shards();
  for (const auto& [shards, bytes] :
       {std::pair(entry->results(), shard_bytes), {entry->seeds(), control::seed_piece_bytes}}) {
    if (shards.of_seeds && shards.end > 0 && !entry->needs_seeds()) {
      const Result<bool> has_all = has_all_seeds(client, shards);
      TW_TRY(has_all);
      if (!*has_all) {
        TW_TRY(check_whole(folder, *entry, shards));
        fmt::print(stderr,
                   "tidewright: warning: the living nodes lack seeds of job {}, which only Tidewright {} "
                   "could use\n",
                   job_id_text(done.id), entry->job.engine);
        continue;
      }
    }
    const Result<std::uint64_t> more = copy_lacking(client, workforce, folder, shards, bytes);
    TW_TRY(more);
    added += *more;
  }
  if (added == 0) return std::nullopt;
  folder.tidy();
  return added;
}

// For the folder of a job that is not being backed up, and may be in no cluster any more.
Result<> check_whole(const Place& place, const std::string& folder) {
  const Result<Entry> entry = read_entry(place, folder);
  TW_TRY(entry);
  for (const Shards& all : {entry->results(), entry->seeds()})
    TW_TRY(check_whole(place.inside(folder), *entry, all));
  return {};
}

// It lists the jobs that have failed too, so that a restore misses them. Another back-up may add folders and
// write the manifest meanwhile, so the folders are listed after each read of it, and again after each write.
Result<> renew_manifest(const Place& place, Manifest manifest) {
  for (bool has_written = false;; has_written = true) {
    const auto earlier = read_manifest(place);
    TW_TRY(earlier);
    const auto folders = job_folders_in(place);
    TW_TRY(folders);
    const auto is_listed = [&](const std::string& folder) { return manifest.contains(folder); };
    if (has_written && std::ranges::all_of(*folders, is_listed)) return {};
    for (const auto& [folder, name] : earlier->value_or(Manifest())) {
      if (std::ranges::count(*folders, folder) > 0)
        manifest.try_emplace(folder, name);
      else if (!is_listed(folder))
        fmt::print(stderr, "tidewright: warning: {} is gone, so the back-up no longer lists it\n",
                   place.path_of(folder));
    }
    for (const std::string& folder : *folders) manifest.try_emplace(folder);
    if (*earlier == manifest) return {};
    TW_TRY(write_manifest(place, manifest));
  }
}

}  // namespace

void Problems::note(JobId job, std::string_view what) {
  fmt::print(stderr, "tidewright: job {}: {}\n", job_id_text(job), what);
  jobs_.insert(job);
}

Result<> Problems::verdict(std::string_view outcome) const {
  if (jobs_.empty()) return {};
  return failure(fmt::format(
      "{} {}", jobs_.size() == 1 ? "1 job was" : fmt::format("{} jobs were", jobs_.size()), outcome));
}

Result<> check_may_write(client::Client& client, std::string_view command) {
  if (!client.connection().cluster().credentials.read_only) return {};
  return bad_input(fmt::format(
      "this cluster file can only read results and status: `{}` needs the cluster's own", command));
}

Result<> back_up(client::Client& client, const Place& place, const std::set<JobId>& jobs,
                 const OnCopied& tell) {
  TW_TRY(check_may_write(client, "backup"));
  std::vector<JobStatus> chosen;
  std::string doubt;
  for (const JobId id : jobs) {
    Result<JobStatus> status = client.status(id);
    TW_TRY(status);
    if (!status->digest)
      return bad_input(fmt::format("job {} is {}, and only one that is done can be backed up",
                                   job_id_text(id), control::name_of(status->state)));
    chosen.push_back(std::move(*status));
  }
  if (jobs.empty()) {
    Result<control::ClusterStatus> cluster = client.cluster_status();
    TW_TRY(cluster);
    if (!cluster->knows_jobs) return unavailable(cluster->trouble);
    doubt = control::doubt_about_jobs(*cluster);
    for (JobStatus& status : cluster->jobs) {
      if (status.digest)
        chosen.push_back(std::move(status));
      else
        fmt::print(stderr, "tidewright: warning: job {} is left out, since it is {}\n",
                   job_id_text(status.id), control::name_of(status.state));
    }
  }
  TW_TRY(read_manifest(place));
  // Nothing there is replaced or removed, so a neighbouring folder that cannot be listed is no obstacle.
  if (const auto copies = data_folders_in(place); copies && !copies->empty())
    return bad_input(place.root() + " holds data folders of nodes; give the back-up a folder of its own");
  TW_TRY(place.create());

  Workforce workforce(client);
  Problems problems;
  Manifest manifest;
  for (const JobStatus& done : chosen) {
    manifest[folder_of(done)] = done.name;
    const auto added = back_up_job(client, workforce, place, done);
    added ? tell({done.id, done.name, *added, done.id}) : problems.note(done.id, added.error().message);
  }
  const auto folders = job_folders_in(place);
  TW_TRY(folders);
  for (const std::string& folder : *folders) {
    if (const Result<> whole = manifest.contains(folder) ? Result<>() : check_whole(place, folder); !whole)
      problems.note(
          *job_named_by(folder),
          whole.error().message + "; back that job up again, or if no cluster has it, remove its folder");
  }
  TW_TRY(renew_manifest(place, std::move(manifest)));
  TW_TRY(problems.verdict("not backed up whole; run this again, and it copies only what is lacking"));
  if (doubt.empty()) return {};
  return unavailable("the cluster may have done jobs that it did not list, so run this again: " + doubt);
}

}  // namespace tidewright::backup
