// How the shelf finds out what it has lost, and what it can count again.
#include "store/shelf.hpp"

namespace tidewright::store {
namespace {

constexpr std::size_t counted_together_max = 256;

}  // namespace

void Shelf::audit(std::function<void()> done) {
  // The sizes are taken first, since files grow while the listing is under way.
  platform_.disk.list([this, expected = log_.files(),
                       done = std::move(done)](Result<std::vector<platform::Disk::File>> listed) {
    if (!listed) return done();
    listed_(*listed);
    compare(expected, *listed);
    note_editions(*listed);
    const platform::Instant now = platform_.clock.now();
    std::erase_if(doubts_, [this](const auto& doubt) { return !log_.files().contains(doubt.first); });
    for (auto& [name, doubt] : doubts_) {
      if (doubt.due > now) continue;
      doubt.due = platform::Instant::max();  // until it has been scanned
      unscanned_.insert(unscanned_.begin(), name);
    }
    if (!recovering_ && doubted_.empty()) indexes_.update(*listed);
    if (!unscanned_.empty()) recover();
    done();
  });
}

void Shelf::compare(const std::map<std::string, Log::File>& expected, const Log::Listing& listing) {
  std::map<std::string, std::uint64_t> found, shrunk;
  for (const auto& [name, size, edition] : listing) found[name] = size;
  for (const auto& [name, file] : expected) {
    if (file.barren || !log_.files().contains(name)) continue;
    const auto there = found.find(name);
    if (there == found.end()) {
      shrunk[name] = 0;
      log_.note_missing(name);
    } else if (there->second < file.size) {
      shrunk[name] = there->second;
    }
  }
  for (const auto& [name, size] : found) {
    const std::optional<JobId> job = job_named_by(name);
    if (!job || was_just_erased(*job)) continue;
    const auto known = log_.files().find(name);
    const bool is_new = known == log_.files().end() && !expected.contains(name);
    const bool grown = known != log_.files().end() && size > known->second.size && !log_.takes_chunks(name);
    if ((is_new || grown || shrunk.contains(name)) && log_.note_size(name, size))
      doubts_[name] = {.due = platform_.clock.now(), .is_unseen = true};
  }
  if (shrunk.empty()) return;

  std::size_t all = 0;
  for (Inventory* each : {&inventory_, &unsynced_}) {
    std::vector<ChunkKey> lost;
    for (const auto& [key, entry] : each->entries()) {
      const auto file = shrunk.find(entry.place.file);
      if (file != shrunk.end() && entry.place.offset + entry.bytes > file->second) lost.push_back(key);
    }
    for (const ChunkKey key : lost) {
      each->remove(key);
      doubted_.erase(key);
      seek_twins(key);
      ++losses_[key.job];
    }
    all += lost.size();
  }
  if (all > 0) {
    platform_.log.warn("store: lost {} chunks: {} was removed or cut short", all, shrunk.begin()->first);
    changed_();
  }
}

void Shelf::drop(ChunkKey key, const Place& place, std::string_view why) {
  const Entry* entry = readable(key);
  if (entry == nullptr || entry->place != place) return;
  // One bad file may have thousands of chunks.
  const bool news = std::exchange(last_bad_file_, place.file) != place.file;
  platform_.log.log(news ? spdlog::level::warn : spdlog::level::debug,
                    "store: lost shard {}, leg {}, at {} in {}: {}", key.shard, key.leg, place.offset,
                    place.file, why);
  // If the file was cut short, whatever is appended lands elsewhere than we think.
  log_.leave(place.file);
  inventory_.remove(key);
  unsynced_.remove(key);
  doubted_.erase(key);
  const platform::Instant due = platform_.clock.now() + rest_min;
  Doubt& doubt = doubts_.try_emplace(place.file, Doubt{due}).first->second;
  doubt.due = std::min(doubt.due, due);
  suspect_();
  changed_();
}

// A file that is put back over a damaged one may have the same size.
void Shelf::note_editions(const Log::Listing& listing) {
  const auto before = std::exchange(editions_, {});
  for (const auto& [name, size, edition] : listing) {
    const auto doubt = doubts_.find(name);
    if (doubt == doubts_.end() || log_.takes_chunks(name)) continue;
    editions_[name] = edition;
    if (before.contains(name) && before.at(name) != edition)
      doubt->second = {.due = platform_.clock.now(), .is_unseen = true};
  }
}

std::set<JobId> Shelf::unread() const {
  std::set<JobId> ids;
  for (const auto& [name, doubt] : doubts_) ids.insert(job_named_by(name).value());
  return ids;
}

bool Shelf::has_unseen_file(JobId job) const {
  return std::ranges::any_of(doubts_, [job](const auto& doubt) {
    return doubt.second.is_unseen && job_named_by(doubt.first) == job;
  });
}

std::uint32_t Shelf::take_losses(JobId job) {
  const auto lost = losses_.extract(job);
  return lost ? lost.mapped() : 0;
}

const std::pair<const ChunkKey, Entry>* Shelf::synced_from(ChunkKey key) const {
  const auto* held = readable_from(key);
  while (held != nullptr && !is_synced(held->first))
    held = readable_from({held->first.job, held->first.shard, held->first.leg + 1});
  return held;
}

void Shelf::lose(ChunkKey key, const Place& place, std::string_view why) {
  const Entry* entry = readable(key);
  if (entry == nullptr || entry->place != place) return;
  const bool counted = inventory_.find(key) != nullptr;
  write_check_.note_damage();
  drop(key, place, why);
  ++losses_[key.job];
  seek_twins(key);
  if (counted) doubt(key.job, [&](const Entry& other) { return other.place.file == place.file; });
}

// A scan that cannot read strides over sound chunks too, so it shows nothing about those that it missed.
void Shelf::doubt_missed(const std::string& name, std::uint64_t scanned_bytes, const Findings& findings) {
  if (findings.unreadable) return;
  std::set<std::pair<std::uint64_t, std::uint64_t>> found;
  for (const Findings::Chunks* chunks : {&findings.synced, &findings.unmarked})
    for (const auto& [key, entry] : *chunks) found.emplace(entry.place.offset, entry.fingerprint);
  doubt(job_named_by(name).value(), [&](const Entry& entry) {
    return entry.place.file == name && entry.place.offset + entry.bytes <= scanned_bytes &&
           !found.contains({entry.place.offset, entry.fingerprint});
  });
}

void Shelf::set_dead(std::string why) {
  if (!std::exchange(death_, std::move(why)).empty() && death_.empty()) doubt_all();
}

void Shelf::doubt_all() {
  for (const auto& [name, file] : log_.files()) doubt(file.job, [](const Entry&) { return true; });
}

void Shelf::doubt(JobId job, const std::function<bool(const Entry&)>& is_suspect) {
  std::set<std::string> files;
  const auto& entries = inventory_.entries();
  for (auto next = entries.lower_bound({job}); next != entries.end() && next->first.job == job;) {
    const auto& [key, entry] = *next++;
    if (!is_suspect(entry)) continue;
    files.insert(entry.place.file);
    doubted_.insert(key);
    unsynced_.add(key, entry);
    inventory_.remove(key);
  }
  if (files.empty()) return;
  for (const std::string& name : files)
    if (log_.files().contains(name)) platform_.disk.uncache(name, 0, log_.files().at(name).size);
  reread_.clear();
  changed_();
  if (!std::exchange(rereading_, true)) later_([this] { reread_next(); });
}

void Shelf::reread_next() {
  if (reread_.size() >= counted_together_max) count_reread();
  if (doubted_.lower_bound(reread_from_) == doubted_.end()) {
    count_reread();
    reread_from_ = {};
  }
  rereading_ = !doubted_.empty();
  if (!rereading_) return;
  const ChunkKey key = *doubted_.lower_bound(reread_from_);
  reread_from_ = {key.job, key.shard, key.leg + 1};
  read(key, [this, key](const std::optional<Bytes>& chunk) {
    if (chunk) reread_.push_back(key);
    reread_next();
  });
}

void Shelf::count_reread() {
  for (const ChunkKey key : std::exchange(reread_, {})) {
    if (doubted_.erase(key) == 0) continue;
    inventory_.add(key, unsynced_.entries().at(key));
    unsynced_.remove(key);
  }
  changed_();
}

void Shelf::note_twin(ChunkKey key, const std::string& file) {
  const Entry* held = readable(key);
  if (held != nullptr && held->place.file != file) twins_[key].insert({file, held->place.file});
}

void Shelf::seek_twins(ChunkKey key) {
  const auto twins = twins_.extract(key);
  if (!twins) return;
  for (const std::string& name : twins.mapped()) doubts_[name].due = platform_.clock.now();
}

}  // namespace tidewright::store
