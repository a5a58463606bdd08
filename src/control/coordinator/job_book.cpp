#include "control/coordinator/job_book.hpp"

#include <fmt/format.h>

#include "base/arithmetic.hpp"
#include "base/stored.hpp"
#include "base/wire.hpp"

namespace tidewright::control {
namespace {

constexpr std::size_t piece_bytes = 512 * KiB;
constexpr std::size_t cache_bytes_max = 16 * MiB;
constexpr std::size_t fetches_max = 8;
constexpr std::size_t unfinished_jobs_max = 1000;
constexpr std::size_t former_ids_max = 1000;
constexpr std::uint64_t all_definitions_bytes_max = 5 * GiB;
constexpr std::uint64_t all_bytes_max = 7 * GiB;   // with earlier versions' seeds: well within etcd's quota
constexpr std::uint64_t margin_bytes = 512 * KiB;  // for jobs' ends, deletions and etcd's own entries
constexpr Duration reported_within = 3s;
constexpr Duration upload_given_up_after = 10min;
constexpr Duration lacking_after = 500ms, sought_again_after = 2s, miss_forgotten_after = 5s;

Result<> check(const job::Job& job, bool is_traced) {
  if (is_traced && job.engine != TIDEWRIGHT_VERSION) {
    return failure(
        fmt::format("the job was built by Tidewright {}, but the cluster runs {}: submit it with that",
                    job.engine, TIDEWRIGHT_VERSION));
  }
  if (job.seeding.count == 0 || job.field.members == 0 || job.timeline.steps == 0 ||
      job.plan.shard_size == 0 || job.plan.leg_steps == 0 || job.grids.empty() != (job.plan.sum_parts == 0)) {
    return failure("the job is incomplete: it has no particles, no steps or no plan");
  }
  if (divide_up(job.seeding.count, job.plan.shard_size) + job.plan.sum_parts >
      job::shards_max / job.field.members) {
    return failure("the job has too many shards");
  }
  return {};
}

job::Job outline_of(const job::Job& job) {
  job::Job outline{.engine = job.engine, .timeline = job.timeline, .seeding = job.seeding, .plan = job.plan};
  outline.field.members = job.field.members;
  outline.copies = job.copies;
  outline.priority = job.priority;
  outline.overcommit = job.overcommit;
  outline.result_bytes = job.result_bytes;
  outline.seeding.releases = {};  // they may be thousands, and the record is written with every change
  outline.seeding.earlier_sources = {};
  return outline;
}

std::uint64_t seed_bytes_of(const JobRecord& record) {
  return record.seed_bytes > 0 ? record.seed_bytes : record.seed_pieces * piece_bytes;
}

// One of them, if most members of etcd lack that room.
std::optional<NodeId> short_of(const Census& census, std::uint64_t wanted) {
  std::uint32_t lacking = 0;
  for (NodeId node = 0; node < census.nodes.size(); ++node) {
    const EtcdRoom& room = census.nodes[node].etcd_room;
    if (!census.view.alive(node) || room.disks == 0 || room.bytes >= wanted) continue;
    if (++lacking > room.disks / 2) return node;
  }
  return std::nullopt;
}

JobRecord with_status(JobRecord record, const JobStatus& status) {
  record.status = status;
  record.status.share_stepped = record.status.seconds_left = std::nullopt;
  if (has_ended(status.state)) record.backed_up.reset();
  return record;
}

// What it is, or will be once it is restored.
const JobStatus& status_when_done(const JobRecord& record) {
  return record.backed_up ? *record.backed_up : record.status;
}

// The former ids of `job`, with all that `backed_up` has had. The first tells which jobs are copies of one,
// so an original that learns of its copies lists itself. The latest are those that users know.
std::vector<JobId> ids_so_far(const JobStatus& job, const JobStatus& backed_up) {
  std::vector<JobId> ids = job.former_ids;
  const auto add = [&](JobId id) {
    if (id == job.id || std::ranges::count(ids, id) > 0) return;
    if (ids.empty() && id != backed_up.first_id()) ids.push_back(backed_up.first_id());
    ids.push_back(id);
  };
  std::ranges::for_each(backed_up.former_ids, add);
  add(backed_up.id);
  if (ids.size() > former_ids_max) ids.erase(ids.begin() + 1, ids.end() - (former_ids_max - 1));
  return ids;
}

auto busy() { return unavailable("etcd is still writing this job"); }

}  // namespace

JobBook::JobBook(platform::Platform platform, Tenure& tenure, Watch& watch,
                 std::function<void(const JobRecord&)> on_change, std::function<void()> on_data)
    : platform_(platform),
      tenure_(tenure),
      watch_(watch),
      on_change_(std::move(on_change)),
      on_data_(std::move(on_data)) {}

void JobBook::tick() {
  if (!loaded_) return load_records();
  const Duration now = watch_.now();
  std::erase_if(misses_, [&](const auto& miss) { return now - miss.second.asked_at > miss_forgotten_after; });
  for (auto& [id, entry] : entries_) {
    if (entry.busy) continue;
    if (entry.doubtful) {
      read_again(id);
    } else if (entry.record.uploading && !entry.damaged && now - entry.written_at > upload_given_up_after) {
      platform_.log.info("job {}: dropping an upload that its client never finished", job_id_text(id));
      write({.status = {.id = id, .state = JobState::deleted}, .uploading = false, .dropped = true},
            {.erase_prefixes = {keys::data(id)}}, [](Result<>) {});
    }
  }
}

std::set<JobId> JobBook::damaged() const {
  std::set<JobId> jobs;
  for (const auto& [id, entry] : entries_)
    if (entry.damaged) jobs.insert(id);
  return jobs;
}

std::vector<JobId> JobBook::deleted(JobId first) const {
  std::vector<JobId> jobs;
  for (const auto& [id, entry] : entries_)
    if (id >= first && entry.record.status.state == JobState::deleted && !entry.record.dropped)
      jobs.push_back(id);
  return jobs;
}

Result<const JobRecord*> JobBook::find_if(const std::function<bool(const JobRecord&)>& is_sought) const {
  bool is_arriving = false;
  for (const auto& [id, entry] : entries_) {
    if (!is_sought(entry.record)) continue;
    if (!entry.record.uploading) return &entry.record;
    is_arriving |= entry.busy || entry.doubtful;
  }
  if (is_arriving) return busy();
  return nullptr;
}

Result<const JobRecord*> JobBook::find_by_key(const std::string& key) const {
  return find_if([&](const JobRecord& record) { return record.key && record.key->text == key; });
}

Result<const JobRecord*> JobBook::find_copy(const JobStatus& done) const {
  if (const JobRecord* itself = find(done.id);
      itself != nullptr && status_when_done(*itself).is_copy_of(done))
    return itself;
  return find_if([&](const JobRecord& record) { return status_when_done(record).is_copy_of(done); });
}

std::optional<JobId> JobBook::restored_from(JobId former) const {
  const JobRecord* found = nullptr;
  for (const auto& [id, entry] : entries_) {
    const JobStatus& done = status_when_done(entry.record);
    if (entry.record.uploading || !done.digest ||
        std::ranges::count(entry.record.status.former_ids, former) == 0)
      continue;
    if (found != nullptr && !status_when_done(*found).is_copy_of(done)) return std::nullopt;
    if (found == nullptr || found->is_open()) found = &entry.record;
  }
  return found == nullptr ? std::nullopt : std::optional(found->status.id);
}

void JobBook::load_records() {
  if (std::exchange(loading_, true)) return;
  tenure_.get(keys::jobs, [this](const Result<Tenure::Entries>& stored) {
    loading_ = false;
    if (!stored && failed_loads_++ == 0) first_failed_at_ = watch_.now();
    if (!stored) return;
    loaded_ = true;
    for (const auto& each : *stored) take(each);
    on_data_();
  });
}

void JobBook::take(const platform::Registry::Entry& stored) {
  const std::optional<JobId> id = parse_job_id(std::string_view(stored.key).substr(keys::jobs.size()));
  if (!id || stored.key != keys::record(*id)) return platform_.log.error("ignoring a damaged key in etcd");
  Entry& entry = entries_[*id];
  if (entry.revision == stored.revision) return;
  lost_writes_.erase(*id);
  auto record = stored::decode<JobRecord>(stored.value);
  if (!record || record->status.id != *id) {
    platform_.log.error("job {}: its record in etcd is damaged, so it is sought on the nodes",
                        job_id_text(*id));
    // One that was read before still stands.
    entry.damaged = entry.record.uploading;
    entry.revision = stored.revision;
    return;
  }
  record->status.reason = abridged(std::move(record->status.reason));
  // A record that came back from a deed may have the forecast of its last moments.
  entry = {.record = with_status(*record, record->status),
           .revision = stored.revision,
           .written_at = watch_.now()};
  last_place_ = std::max(last_place_, entry.record.place);
  if (!entry.record.uploading) on_change_(entry.record);
}

void JobBook::read_again(JobId id) {
  entries_.at(id).busy = true;
  tenure_.get(keys::record(id), [this, id](const Result<Tenure::Entries>& stored) {
    Entry& entry = entries_.at(id);
    entry.busy = false;
    entry.doubtful = !stored;
    if (!stored) return;
    if (stored->empty()) entry.revision = 0;
    if (stored->empty() || stored->front().revision == entry.revision) return shut_out_late_write(id);
    take(stored->front());
  });
}

// The write that failed is not there, but may yet land, and nobody would look again. Rewriting the
// record as it is makes that write's expectation false.
void JobBook::shut_out_late_write(JobId id) {
  Entry& entry = entries_.at(id);
  entry.busy = true;
  entry.record.status.id = id;
  const std::string key = keys::record(id);
  tenure_.commit({.expect = {{key, entry.revision}}, .put = {{key, stored::encode(entry.record)}}},
                 [this, id](Result<Tenure::Revision> revision) {
                   Entry& written = entries_.at(id);
                   written.busy = false;
                   written.doubtful = !revision;
                   if (!revision) return;
                   written.revision = *revision;
                   ++lost_writes_[id];
                 });
}

bool JobBook::cannot_write() const {
  return std::ranges::any_of(lost_writes_, [](const auto& lost) { return lost.second >= 3; });
}

const JobRecord* JobBook::find(JobId id) const {
  const auto entry = entries_.find(id);
  return entry == entries_.end() || entry->second.record.uploading ? nullptr : &entry->second.record;
}

// By compare-and-swap on the record, so that a write which failed, and takes effect late, undoes nothing.
void JobBook::write(const JobRecord& record, Transaction transaction, Done done) {
  const JobId id = record.status.id;
  Entry& entry = entries_[id];
  if (entry.busy || entry.doubtful) return done(busy());
  entry.busy = true;
  entry.written_at = watch_.now();
  platform::Registry::Entry stored{keys::record(id), stored::encode(record)};
  transaction.expect.emplace_back(stored.key, entry.revision);
  transaction.put.emplace_back(stored.key, stored.value);
  tenure_.commit(std::move(transaction), [this, id, stored, done](Result<Tenure::Revision> revision) mutable {
    entries_.at(id).busy = false;
    entries_.at(id).doubtful = !revision;
    if (!revision) return done(unavailable(revision.error().message));
    stored.revision = *revision;
    take(stored);
    done({});
  });
}

Result<> JobBook::check_count(JobId id) const {
  std::size_t unfinished = 0, arriving = 0;
  for (const auto& [other, each] : entries_) {
    unfinished += each.record.is_open() ? 1 : 0;
    arriving += other != id && each.record.uploading && (each.busy || each.doubtful) ? 1 : 0;
  }
  if (unfinished >= unfinished_jobs_max)
    return failure(fmt::format("{} jobs are unfinished: wait for some, or cancel some", unfinished));
  if (unfinished + arriving >= unfinished_jobs_max)
    return unavailable("other submissions are taking the last places for unfinished jobs");
  return {};
}

Result<> JobBook::check_room(JobId id, const JobRecord& record) const {
  std::uint64_t definitions = record.definition_bytes, seeds = seed_bytes_of(record);
  for (const auto& [other, each] : entries_) {
    if (other == id) continue;
    definitions += each.record.definition_bytes;
    seeds += seed_bytes_of(each.record);
  }
  if (definitions > all_definitions_bytes_max || definitions + seeds > all_bytes_max) {
    return failure(fmt::format("all jobs, with their physics, may take {} GiB together: delete some",
                               all_definitions_bytes_max / GiB));
  }
  return {};
}

// A member whose disk is full dies, and without most of them no job can be deleted to make room.
Result<> JobBook::check_disks(const Census& census, std::uint64_t bytes) {
  const std::uint64_t needed = bytes + margin_bytes;
  if (const std::optional<NodeId> node = short_of(census, needed)) {
    const std::uint64_t lacking = needed - census.nodes[*node].etcd_room.bytes;
    return failure(
        fmt::format("there is no room for a job on the disk of etcd at node {} ({}): free up to {} MiB for "
                    "each member there "
                    "(`up` keeps three in its folder, and `run` in TMPDIR), or delete any old jobs",
                    *node, census.view.members[*node].address, divide_up(2 * lacking + log_file_bytes, MiB)));
  }
  return {};
}

Result<> JobBook::claim_disks(const Census& census, std::uint64_t bytes) {
  TW_TRY(check_disks(census, bytes));
  std::uint64_t needed = bytes + margin_bytes;
  while (!lately_written_.empty() && census.now - lately_written_.front().first > reported_within)
    lately_written_.pop_front();
  for (const auto& [at, written] : lately_written_) needed += 2 * written;
  if (short_of(census, needed)) return unavailable("other uploads are taking the room on etcd's disks");
  lately_written_.emplace_back(census.now, bytes);
  return {};
}

void JobBook::submit(const ask::Submit& submission, const Census& census, Done done) {
  const JobId id = submission.job;
  const job::Job& job = submission.definition;
  const auto entry = entries_.find(id);
  JobRecord record = entry == entries_.end() ? JobRecord{} : entry->second.record;
  if (record.status.state == JobState::deleted) {
    return done(failure("the job was dropped or deleted while it was being submitted: submit it again"));
  }
  if (!record.uploading) return done({});
  if (Result<> fit = check(job, !submission.backed_up); !fit) return done(fit);
  if (Result<> room = check_count(id); !room) return done(room);
  auto definition = std::make_shared<const Bytes>(encode_definition(job));
  if (definition->size() > definition_bytes_max) {
    return done(tl::unexpected(definition_too_large()));
  }
  record.definition_bytes = definition->size();
  if (Result<> room = check_room(id, record); !room) return done(room);
  if (entries_.contains(id) && is_busy(id)) return done(busy());
  if (Result<> room = claim_disks(census, definition->size()); !room) return done(room);

  record.status = {.id = id,
                   .name = job.name.substr(0, character_at(job.name, 200)),
                   .trajectories = job.trajectories(),
                   .submitted_at = platform_.clock.calendar_seconds(),
                   .stored_until = job.timeline.start,
                   .field_bytes = job.field_bytes(),
                   .calendar = job.field.calendar,
                   .priority = job.priority};
  record.place = ++last_place_;
  record.outline = outline_of(job);
  if (submission.backed_up) record.status.former_ids = ids_so_far(record.status, *submission.backed_up);
  // A rival submission must find these before the write lands.
  record.backed_up = entries_[id].record.backed_up = submission.backed_up;
  record.key = entries_[id].record.key = submission.key;
  write_definition({record}, std::move(definition), 0, std::move(done));
}

// A job that is uploading ceases to be so with the last piece.
void JobBook::write_definition(const KeptRecord& kept, SharedBytes definition, std::uint32_t piece,
                               Done done) {
  const ByteView rest = ByteView(*definition).subspan(piece * piece_bytes);
  const ByteView part = rest.first(std::min(rest.size(), piece_bytes));
  const JobId id = kept.record.status.id;
  const bool is_last = part.size() == rest.size() && kept.outcomes.empty();
  JobRecord next = kept.record;
  next.uploading &= !is_last;
  if (part.size() == rest.size()) cache(keys::definition(id), definition);
  write(next, {.put = {{keys::definition(id, piece), Bytes(part.begin(), part.end())}}},
        [this, kept, definition, piece, is_last, done](Result<> written) {
          if (!written || is_last) return done(written);
          if ((piece + 1) * piece_bytes >= definition->size()) return write_with_outcomes(kept, done);
          write_definition(kept, definition, piece + 1, done);
        });
}

void JobBook::write_with_outcomes(const KeptRecord& kept, Done done) {
  JobRecord record = kept.record;
  record.uploading = false;
  if (kept.outcomes.empty()) return write(record, {}, std::move(done));
  write_outcomes(record, std::make_shared<const Bytes>(stored::wrap(kept.outcomes)), 0, std::move(done));
}

// The record changes with the last piece.
void JobBook::write_outcomes(const JobRecord& record, SharedBytes sealed, std::uint32_t piece, Done done) {
  const JobId id = record.status.id;
  const ByteView rest = ByteView(*sealed).subspan(piece * piece_bytes);
  const ByteView part = rest.first(std::min(rest.size(), piece_bytes));
  const bool is_last = part.size() == rest.size();
  write(is_last ? record : entries_.at(id).record,
        {.put = {{keys::outcomes(id, piece), Bytes(part.begin(), part.end())}}}, [=, this](Result<> written) {
          if (written && !is_last) return write_outcomes(record, sealed, piece + 1, done);
          if (written) cache_outcomes(id, *sealed);
          done(written);
        });
}

void JobBook::cache_outcomes(JobId id, ByteView sealed) {
  const ByteView outcomes = stored::unwrap(sealed).value();
  cache(keys::outcomes(id), std::make_shared<const Bytes>(outcomes.begin(), outcomes.end()));
}

void JobBook::end(const JobStatus& status, Done done, const Bytes& outcomes) {
  if (status.state == JobState::deleted) {
    return write({.status = {.id = status.id, .state = JobState::deleted, .tombstone = status.tombstone},
                  .uploading = false},
                 {.erase_prefixes = {keys::data(status.id)}}, std::move(done));
  }
  write_with_outcomes({with_status(*find(status.id), status), outcomes}, std::move(done));
}

void JobBook::stop(const JobStatus& status, DiskSet uncounted, Done done) {
  JobRecord record = with_status(*find(status.id), status);
  record.uncounted = std::move(uncounted);
  write(record, {}, std::move(done));
}

// The value is a time in milliseconds, so that it exceeds any that the registry has lost. Its low bits are
// those of `restore_id`, so that a client's retries wait for one revision of the deeds, and do not each make
// another.
void JobBook::affirm(JobId id, const JobStatus& backed_up, JobId restore_id, Done done) {
  constexpr int tag_bits = 20;
  constexpr std::uint64_t tag_mask = (1U << tag_bits) - 1;
  JobRecord record = *find(id);
  std::vector<JobId> ids = ids_so_far(record.status, backed_up);
  const bool is_retry = record.affirmed > 0 && ((record.affirmed ^ restore_id) & tag_mask) == 0;
  if (is_retry && ids.size() == record.status.former_ids.size()) return done({});
  record.status.former_ids = std::move(ids);
  const auto now_ms =
      static_cast<std::uint64_t>(std::clamp(platform_.clock.calendar_seconds(), 0.0, 1e10) * 1000);
  record.affirmed =
      (std::max((record.affirmed >> tag_bits) + 1, now_ms) << tag_bits) | (restore_id & tag_mask);
  write(record, {}, std::move(done));
}

void JobBook::outrank_plain_notes(JobId id) {
  JobRecord record = *find(id);
  record.affirmed = 1;
  write(record, {}, [](Result<>) {});
}

void JobBook::restore(const KeptRecord& kept, SharedBytes definition, Done done) {
  const JobId id = kept.record.status.id;
  KeptRecord whole = kept;
  whole.record.restored = true;
  if (definition == nullptr) return write_with_outcomes(whole, std::move(done));
  whole.record.uploading = find(id) == nullptr || find(id)->status.state == JobState::deleted;
  write_definition(whole, std::move(definition), 0, std::move(done));
}

SharedBytes JobBook::definition(JobId id) { return fetch(id, keys::definition(id)); }

SharedBytes JobBook::outcomes(JobId id) { return fetch(id, keys::outcomes(id)); }

std::set<JobId> JobBook::lacking() const {
  std::set<JobId> jobs;
  for (const auto& [prefix, miss] : misses_) {
    if (miss.lost_at || miss.asked_at - miss.since > lacking_after) jobs.insert(miss.job);
  }
  return jobs;
}

void JobBook::supply(JobId id, SharedBytes definition, const Bytes& outcomes) {
  if (definition) cache(keys::definition(id), std::move(definition));
  if (!outcomes.empty()) cache(keys::outcomes(id), std::make_shared<const Bytes>(outcomes));
  on_data_();
}

bool JobBook::has_lost(const std::string& prefix) const {
  for (auto miss = misses_.lower_bound(prefix); miss != misses_.end() && miss->first.starts_with(prefix);
       ++miss)
    if (miss->second.lost_at) return true;
  return false;
}

// The values of all keys with the prefix, joined.
SharedBytes JobBook::fetch(JobId id, const std::string& prefix) {
  for (const auto& [key, bytes] : cache_) {
    if (key == prefix) return bytes;
  }
  const Duration now = watch_.now();
  Miss& miss = misses_.try_emplace(prefix, Miss{id, now}).first->second;
  miss.asked_at = now;
  if (miss.lost_at && now - *miss.lost_at < sought_again_after) return nullptr;
  if (fetching_.size() >= fetches_max || !fetching_.insert(prefix).second) return nullptr;
  tenure_.get(prefix, [this, id, prefix](const Result<Tenure::Entries>& pieces) {
    fetching_.erase(prefix);
    if (!pieces) return;
    auto bytes = std::make_shared<Bytes>();
    for (const auto& piece : *pieces) append(*bytes, piece.value);
    const bool is_sealed = prefix == keys::definition(id) || prefix == keys::outcomes(id);
    if (bytes->empty() || (is_sealed && !stored::unwrap(*bytes))) {
      if (misses_.contains(prefix) && !std::exchange(misses_.at(prefix).lost_at, watch_.now()))
        platform_.log.warn("job {}: {} is damaged or absent in etcd", job_id_text(id), prefix);
      return;
    }
    prefix == keys::outcomes(id) ? cache_outcomes(id, *bytes) : cache(prefix, std::move(bytes));
    on_data_();
  });
  return nullptr;
}

void JobBook::cache(const std::string& prefix, SharedBytes bytes) {
  misses_.erase(prefix);
  std::erase_if(cache_, [&](const auto& each) { return each.first == prefix; });
  cache_.emplace_back(prefix, std::move(bytes));
  std::size_t total = 0;
  for (const auto& each : cache_) total += each.second->size();
  for (; total > cache_bytes_max; cache_.pop_front()) total -= cache_.front().second->size();
}

}  // namespace tidewright::control
