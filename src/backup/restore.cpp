#include <fmt/format.h>

#include "backup/backup.hpp"
#include "backup/copied_folders.hpp"
#include "backup/errands.hpp"
#include "backup/sender.hpp"
#include "base/arithmetic.hpp"
#include "client/results.hpp"

namespace tidewright::backup {
namespace {

using namespace std::chrono_literals;
using control::job_id_text;
using control::JobState;
using control::JobStatus;

constexpr std::uint32_t shards_located_at_once = 4096;
constexpr int rounds_max = 4;
constexpr platform::Duration reported_within = 10s, damage_known_within = 1s, standstill_max = 2min;

// A job that a back-up has whole, as far as can be told without reading its chunks.
struct Source {
  Entry entry;
  bool has_seeds = false;
  std::function<ChunkSource()> open_seeds;  // for one walk
  std::function<Result<>(JobId as, const std::vector<std::uint32_t>& shards)> bring;
};

class Restorer {
 public:
  Restorer(client::Client& client, const control::ClusterStatus& cluster, const OnCopied& tell)
      : client_(client), tell_(tell), nodes_(store::Ring(cluster.view).size()) {
    for (const JobStatus& job : cluster.jobs) listed_.insert(job.first_id());
  }

  Result<> restore(const Source& source) {
    const Entry& entry = source.entry;
    if (!listed_.contains(entry.status.first_id())) TW_TRY(check_fits(entry));
    const JobId drawn = client_.connection().random();
    const Result<JobId> id = client_.submit_backed_up(drawn, entry.job, entry.status);
    TW_TRY(id);
    Brought brought;
    TW_TRY(bring_lacking(source, *id, false, brought));
    if (*id != drawn) TW_TRY(mend_damage(source, *id, brought));
    Copied copied{.id = entry.status.id, .name = entry.status.name, .id_in_cluster = *id};
    if (brought.shards > 0 || brought.seeds.value_or(true))
      copied.bytes = entry.status.stored_bytes / entry.job.shards() * brought.shards;
    tell_(copied);
    if (brought.seeds) return {};
    return failure("its results are restored, but without its seeds they could not be traced again: " +
                   brought.seeds.error().message);
  }

 private:
  struct Brought {
    std::uint64_t shards = 0;
    Result<bool> seeds = false;  // or why the back-up's are of no use
  };

  // The seeds come first, since the last chunk makes the job done. It is still worth having without them.
  Result<> bring_lacking(const Source& source, JobId id, bool lacks_seeds, Brought& brought) {
    Result<bool> seeds = supply_seeds(source, id, lacks_seeds);
    if (!seeds && seeds.error().kind != Error::Kind::bad_input) return tl::unexpected(seeds.error());
    const Result<std::uint64_t> shards = bring_until_done(source, id);
    TW_TRY(shards);
    brought.shards = std::max(brought.shards, *shards);
    if (seeds && !*seeds) return {};
    // Their holders may have been lost meanwhile.
    brought.seeds =
        seeds.and_then([&](bool) { return supply_seeds(source, id, false); }).map([](bool) { return true; });
    return {};
  }

  // A copy counts until its holder reads it. So the holders reread a job that was here, and drop what is bad.
  Result<> mend_damage(const Source& source, JobId id, Brought& brought) {
    for (int round = 1;; ++round) {
      const auto found = client::Results::open(client_, id).and_then(&client::Results::verify);
      TW_TRY(found);
      const bool lacks_seeds = found->seed_copies == 0U && brought.seeds;
      if (found->chunks_missing + found->chunks_on_one_disk == 0 && !lacks_seeds) return {};
      if (round == rounds_max) {
        return unavailable(
            fmt::format("its copies keep being damaged or out of reach: `tidewright verify {}` says more",
                        job_id_text(id)));
      }
      client_.connection().run_until([] { return false; }, damage_known_within * round);
      TW_TRY(bring_lacking(source, id, lacks_seeds, brought));
    }
  }

  Result<> check_fits(const Entry& entry) {
    const std::uint32_t copies = entry.job.copies;
    if (nodes_ < copies) return unavailable(control::too_few_nodes_for(copies, nodes_));
    const Result<control::DiskRoom> room = client_.room(copies);
    TW_TRY(room);
    if (entry.status.stored_bytes <= std::max(room->usable_bytes(), std::uint64_t{MiB})) return {};
    return failure(fmt::format(
        "{} copies of it take {} MiB, and the nodes' disks have room for {} MiB: delete jobs, or add nodes",
        copies, divide_up(entry.status.stored_bytes * copies, MiB), room->usable_bytes() * copies / MiB));
  }

  // Returns whether the cluster may have lacked them. Bad input if the back-up's are damaged.
  Result<bool> supply_seeds(const Source& source, JobId id, bool are_lacking) {
    if (!source.has_seeds && !source.entry.needs_seeds()) return false;
    const Result<JobStatus> status = client_.status(id);
    if (!status) return unavailable(status.error().message);
    are_lacking |= !status->digest || (status->shortage && status->shortage->seed_copies == 0U);
    if (!are_lacking) return false;
    const auto upload = [&](std::uint64_t piece, const SharedView& chunk) -> Result<> {
      const std::vector<std::uint32_t> offsets = store::slice_offsets(chunk.view());
      const ByteView rows = store::sums_in(chunk.view().subspan(offsets[0], offsets.back() - offsets[0]));
      const auto number = static_cast<std::uint32_t>(piece);
      return client_.upload(
          {id, number, Bytes(rows.begin(), rows.end()), number + 1, source.entry.job.copies});
    };
    return walk(source.entry.seeds(), source.open_seeds(), upload).map([] { return true; });
  }

  // Those with a leg that no living node has. The cluster itself copies what it has once.
  Result<std::vector<std::uint32_t>> lacking_shards(const job::Job& job, JobId id) {
    std::vector<std::uint32_t> reached(job.shards()), lacking;
    for (std::uint32_t first = 0; first < job.shards(); first += shards_located_at_once) {
      auto where = client_.locate(id, first, std::min(first + shards_located_at_once, job.shards()));
      TW_TRY(where);
      std::ranges::sort(where->copies, {}, &control::Locations::Copy::first_leg);
      for (const control::Locations::Copy& copy : where->copies)
        if (std::uint32_t& leg = reached.at(copy.shard); copy.first_leg <= leg)
          leg = std::max(leg, copy.end_leg);
    }
    for (std::uint32_t shard = 0; shard < job.shards(); ++shard)
      if (reached[shard] < job.legs()) lacking.push_back(shard);
    return lacking;
  }

  // Returns how many shards it brought. Both holders of a chunk may be lost meanwhile, hence the rounds.
  Result<std::uint64_t> bring_until_done(const Source& source, JobId id) {
    platform::Clock& clock = client_.connection().clock();
    std::uint64_t brought = 0;
    std::optional<control::Shortage> shortage;
    platform::Instant moved_at = clock.now();
    for (int rounds = 0;;) {
      const auto lacking = lacking_shards(source.entry.job, id);
      TW_TRY(lacking);
      if (!lacking->empty()) {
        if (++rounds > rounds_max)
          return unavailable("the nodes keep losing its results; see `tidewright status`");
        TW_TRY(source.bring(id, *lacking));
        brought = std::max<std::uint64_t>(brought, lacking->size());
        moved_at = clock.now();
      }
      const platform::Instant until = clock.now() + reported_within;
      const Result<JobStatus> status = client_.wait(id, [&](const auto&) { return clock.now() < until; });
      if (!status && status.error().kind != Error::Kind::unavailable) return tl::unexpected(status.error());
      if (status && status->state == JobState::done) return brought;
      if (status && control::has_ended(status->state))
        return failure(fmt::format("it is {} as job {}: {}", control::name_of(status->state), job_id_text(id),
                                   status->reason));
      if (status && std::exchange(shortage, status->shortage) != status->shortage) moved_at = clock.now();
      if (clock.now() - moved_at > standstill_max) {
        return unavailable(fmt::format("the nodes have its results as job {}, but it is not done yet: {}",
                                       job_id_text(id), status ? status->reason : status.error().message));
      }
    }
  }

  client::Client& client_;
  const OnCopied& tell_;
  const std::size_t nodes_;
  std::set<JobId> listed_;  // by their first ids
};

Result<> restore_folder(Restorer& restorer, Workforce& workforce, const Place& place,
                        const std::string& name) {
  const Place folder = place.inside(name);
  Result<Entry> entry = read_entry(place, name);
  TW_TRY(entry);
  const auto files = folder.files();
  TW_TRY(files);
  const Shards all = entry->results();
  const Packs packs(*files, all);
  if (const std::size_t lacking = packs.lacking_shards().size(); lacking > 0) {
    return failure(
        fmt::format("{} is unfinished, or some of its files are missing or cut short: it lacks {} of {} "
                    "shards; if a cluster "
                    "still has the job, run `backup` again",
                    folder.root(), lacking, all.end));
  }
  const auto open_seeds = [&, seeds = entry->seeds()]() -> ChunkSource {
    return std::bind_front(&PackReader::take,
                           std::make_shared<PackReader>(folder, true, Packs(*files, seeds).of(seeds)));
  };
  const auto bring = [&](JobId as, const std::vector<std::uint32_t>& shards) {
    return workforce.copy({folder.root(), all, as}, shards, packs.bytes() / all.end, &packs);
  };
  const bool has_seeds = Packs(*files, entry->seeds()).lacking_shards().empty();
  return restorer.restore({std::move(*entry), has_seeds, open_seeds, bring});
}

Result<> restore_copy(Restorer& restorer, client::Client& client, const CopiedFolders& copies, Entry entry) {
  const Shards all = entry.results();
  const CopiedFolders::Chunks results = copies.chunks_of(all), seeds = copies.chunks_of(entry.seeds());
  TW_TRY(results.check_has_all());
  const auto bring = [&](JobId as, const std::vector<std::uint32_t>& shards) -> Result<> {
    Sender sender(client, as, {});
    for (const std::uint32_t shard : shards) {
      TW_TRY(walk(all.part(shard, shard + 1), std::bind_front(&CopiedFolders::Chunks::take, &results),
                  [&](std::uint64_t, SharedView chunk) { return sender.add(std::move(chunk)); }));
    }
    return sender.finish();
  };
  const auto open_seeds = [&]() -> ChunkSource {
    return std::bind_front(&CopiedFolders::Chunks::take, &seeds);
  };
  return restorer.restore({std::move(entry), seeds.check_has_all().has_value(), open_seeds, bring});
}

// So that the cluster lists them as the original did. Entries may be large, so they are read again later.
template <class Name>
std::vector<Name> oldest_first(const std::set<Name>& names, const auto& entry_of) {
  std::multimap<double, Name> by_time;
  for (const Name& name : names) {
    const Result<Entry> entry = entry_of(name);
    by_time.emplace(entry ? entry->status.submitted_at : 0, name);
  }
  std::vector<Name> sorted;
  for (const auto& [time, name] : by_time) sorted.push_back(name);
  return sorted;
}

Result<> check_holds(const Place& place, const std::set<JobId>& held, const std::set<JobId>& wanted) {
  for (const JobId id : wanted)
    if (!held.contains(id))
      return bad_input(fmt::format("there is no job {} in {}", job_id_text(id), place.root()));
  return {};
}

// Whether a job that is both held and noted as deleted should live is never guessed: it must be named.
Result<> restore_copies(Restorer& restorer, client::Client& client, const Place& place,
                        const std::set<JobId>& jobs) {
  const auto folders = data_folders_in(place);
  TW_TRY(folders);
  if (folders->empty())
    return bad_input(fmt::format("there is no back-up in {}: it has no {}, and no data folders", place.root(),
                                 manifest_name));
  const Result<CopiedFolders> copies = CopiedFolders::open(*folders);
  TW_TRY(copies);
  TW_TRY(check_holds(place, copies->jobs(), jobs));
  Problems problems;
  const auto entry_of = [&](JobId id) { return copies->job(id).entry; };
  for (const JobId id : oldest_first(jobs.empty() ? copies->jobs() : jobs, entry_of)) {
    CopiedJob job = copies->job(id);
    if (jobs.empty() && job.may_be_done && !job.is_deleted) {
      problems.note(id, job.is_deleted.error().message + "; or name the job to restore it all the same");
      continue;
    }
    const bool is_deleted = job.is_deleted == true;
    if (jobs.empty() && (is_deleted || !job.may_be_done)) {
      fmt::print(stderr, "tidewright: warning: job {} is left out, since {}\n", job_id_text(id),
                 is_deleted ? "a folder notes it as deleted; name it to restore it all the same"
                            : job.entry.error().message);
      continue;
    }
    const Result<> restored = std::move(job.entry).and_then(
        std::bind_front(restore_copy, std::ref(restorer), std::ref(client), std::cref(*copies)));
    if (!restored) problems.note(id, restored.error().message);
  }
  return problems.verdict("not restored whole");
}

}  // namespace

Result<> restore(client::Client& client, const Place& place, const std::set<JobId>& jobs,
                 const OnCopied& tell) {
  TW_TRY(check_may_write(client, "restore"));
  const auto manifest = read_manifest(place);
  TW_TRY(manifest);
  const auto found = job_folders_in(place);
  TW_TRY(found);
  const Result<control::ClusterStatus> cluster = client.cluster_status();
  TW_TRY(cluster);
  if (!cluster->knows_jobs) return unavailable(cluster->trouble);
  Restorer restorer(client, *cluster, tell);
  if (!*manifest && found->empty()) return restore_copies(restorer, client, place, jobs);

  Manifest all = manifest->value_or(Manifest());
  for (const std::string& folder : *found) all.try_emplace(folder);
  std::set<JobId> held;
  std::set<std::string> wanted;
  for (const auto& [folder, name] : all) {
    held.insert(*job_named_by(folder));
    if (jobs.empty() || jobs.contains(*job_named_by(folder))) wanted.insert(folder);
  }
  TW_TRY(check_holds(place, held, jobs));
  Workforce workforce(client);
  Problems problems;
  for (const std::string& folder : oldest_first(wanted, std::bind_front(read_entry, place))) {
    if (const Result<> restored = restore_folder(restorer, workforce, place, folder); !restored)
      problems.note(*job_named_by(folder), restored.error().message);
  }
  if (jobs.empty() && *manifest != all) {
    return failure(
        fmt::format("the back-up is unfinished or damaged, so it may lack jobs: {} is missing, cannot be "
                    "read or does not list "
                    "them all. Those that it has whole are restored",
                    place.path_of(manifest_name)));
  }
  return problems.verdict("not restored whole");
}

}  // namespace tidewright::backup
