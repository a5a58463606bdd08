#include "store/shelf.hpp"

#include <fmt/format.h>

#include <ranges>

namespace tidewright::store {
namespace {

using namespace std::chrono_literals;
using Kind = Verdict::Kind;

constexpr std::size_t waiters_max = 16;  // for one chunk
constexpr auto stalled_after = 2s;
constexpr auto rewrite_interval = 3s;
// Scanning a file again takes at most this share of the time, and less and less if it is only found damaged.
constexpr int rest_for_each_scan = 20;
constexpr std::uint32_t doublings_max = 12;
// Long enough for every home to hear that the job is gone.
constexpr auto erased_jobs_refused_for = 10s;

}  // namespace

Shelf::Shelf(platform::Platform platform, std::size_t unsynced_bytes_max, std::function<void()> changed)
    : platform_(platform),
      unsynced_bytes_max_(unsynced_bytes_max),
      changed_(std::move(changed)),
      later_(platform.clock),
      log_(platform,
           [this] {
             if (log_.failing()) suspect_();
             changed_();
           }),
      retry_(platform.clock.alarm([this] {
        unwritten_.clear();
        for (const auto& [key, entry] : unsynced_.entries()) unwritten_.push_back(key);
        recover();
      })) {
  log_.open([this](const Log::Listing& listing) {
    listed_(listing);
    write_check_.note_listing(listing);
    for (const auto& [name, file] : log_.files()) unscanned_.push_back(name);
    indexes_.load(listing, std::bind_front(&Shelf::offer, this), [this] { begin_scans(); });
  });
}

void Shelf::offer(Findings::Chunks listed) {
  for (auto& [key, entry] : listed) {
    offered_.insert(entry.place.file);
    if (inventory_.find(key) == nullptr) unsynced_.add(key, std::move(entry));
  }
  changed_();
}

void Shelf::withdraw_offers(const std::string& name) {
  if (offered_.erase(name) == 0) return;
  const JobId job = job_named_by(name).value();
  const auto& entries = unsynced_.entries();
  for (auto next = entries.lower_bound({job}); next != entries.end() && next->first.job == job;) {
    const auto held = next++;
    if (held->second.place.file == name && !doubted_.contains(held->first)) unsynced_.remove(held->first);
  }
}

// Those without a whole index come first, since nothing else tells what is in them.
void Shelf::begin_scans() {
  std::erase_if(unscanned_, [this](const std::string& name) { return !log_.files().contains(name); });
  std::ranges::sort(unscanned_, {}, [this](const std::string& name) {
    return std::pair(!indexes_.covers(name), log_.files().at(name).number);
  });
  recover_next();
}

const std::pair<const ChunkKey, Entry>* Shelf::readable_from(ChunkKey key) const {
  const std::pair<const ChunkKey, Entry>* first = nullptr;
  for (const Inventory* each : {&inventory_, &unsynced_}) {
    const auto found = each->entries().lower_bound(key);
    if (found != each->entries().end() && (first == nullptr || found->first < first->first)) first = &*found;
  }
  return first;
}

std::set<ShardKey> Shelf::take_changed() {
  std::set<ShardKey> changed = inventory_.take_changed();
  changed.merge(unsynced_.take_changed());
  return changed;
}

const Entry* Shelf::readable(ChunkKey key) const {
  const Entry* entry = inventory_.find(key);
  return entry != nullptr ? entry : unsynced_.find(key);
}

void Shelf::recover() {
  if (!std::exchange(recovering_, true)) recover_next();
}

// The newest file first: it is the likeliest to be needed, and it holds what the last start wrote again.
void Shelf::recover_next() {
  while (!unwritten_.empty()) {
    const ChunkKey key = unwritten_.back();
    unwritten_.pop_back();
    if (const Entry* entry = unsynced_.find(key); entry != nullptr && !doubted_.contains(key))
      return rewrite(key, *entry);
  }
  while (!unscanned_.empty()) {
    const std::string name = std::move(unscanned_.back());
    unscanned_.pop_back();
    if (!log_.files().contains(name)) {
      withdraw_offers(name);
      continue;
    }
    const platform::Instant began = platform_.clock.now();
    const std::uint64_t size = log_.files().at(name).size;
    if (checked_) platform_.disk.uncache(name, 0, size);
    return scan_log(platform_.disk, name, size, [this, name, size, began](Findings findings) {
      withdraw_offers(name);
      if (checked_) doubt_missed(name, size, findings);
      if (log_.files().contains(name)) take(name, std::move(findings), platform_.clock.now() - began);
      recover_next();
    });
  }
  recovering_ = false;
  if (!unsynced_.entries().empty() && !retry_->is_set()) retry_->set(rewrite_interval);
  if (std::exchange(checked_, true)) return;
  platform_.log.info("store: checked the disk, and holds {} chunks", inventory_.entries().size());
  changed_();
}

void Shelf::take(const std::string& name, Findings findings, platform::Duration took) {
  const std::size_t held = inventory_.entries().size();
  for (auto& [key, entry] : findings.synced | std::views::reverse) {
    note_twin(key, name);
    if (doubted_.contains(key)) continue;  // perhaps only since the scan passed it
    // Of two runs' chunks under one key, the one that the next leg was begun from.
    const Entry *rival = inventory_.find(key), *next = inventory_.find({key.job, key.shard, key.leg + 1});
    if (rival != nullptr && next != nullptr && rival->tally != entry.tally &&
        next->before == outcome_of(key.shard, entry.tally))
      inventory_.remove(key);
    unsynced_.remove(key);
    inventory_.add(key, std::move(entry));
  }
  for (auto& [key, entry] : findings.unmarked) {
    note_twin(key, name);
    if (doubted_.contains(key)) continue;
    if (const Entry* other = unsynced_.find(key); other != nullptr && offered_.contains(other->place.file))
      unsynced_.remove(key);
    if (readable(key) != nullptr) continue;
    unsynced_.add(key, std::move(entry));
    unwritten_.push_back(key);
  }
  if (checked_ && inventory_.entries().size() > held) {
    platform_.log.info("store: {} chunks in {} count again", inventory_.entries().size() - held, name);
  }
  changed_();
  // A read that failed during the scan has left a doubt that is due, and that stands.
  Doubt& doubt = doubts_[name];
  if (doubt.is_unseen && std::ranges::count(unscanned_, name) > 0) return;
  doubt.is_unseen = false;
  if (doubt.due > platform_.clock.now() - took && doubt.due != platform::Instant::max()) return;
  if (findings.damaged_bytes == 0) return void(doubts_.erase(name));
  if (!findings.unreadable) write_check_.note_damage();
  if (doubt.scans == 0) {
    platform_.log.warn("store: {} has {} {} bytes", name, findings.damaged_bytes,
                       findings.unreadable ? "unreadable" : "torn or damaged");
  }
  const int doubled = findings.unreadable ? 1 : 1 << std::min(doubt.scans, doublings_max);
  doubt = {
      platform_.clock.now() + doubled * std::max<platform::Duration>(rest_min, rest_for_each_scan * took),
      doubt.scans + 1};
}

// The chunk's sync may have failed, and then no later sync saves it. Only writing it again does.
void Shelf::rewrite(ChunkKey key, const Entry& entry) {
  if (ask({.key = key, .fingerprint = entry.fingerprint, .bytes = entry.bytes}).kind == Kind::refused)
    return later_([this] { recover_next(); });
  read(key, [this](std::optional<Bytes> chunk) {
    if (!chunk) return recover_next();
    put(SharedView(std::move(*chunk)), [this](const Verdict&) { recover_next(); });
  });
}

bool Shelf::was_just_erased(JobId job) const {
  const auto erased = erased_.find(job);
  return erased != erased_.end() && platform_.clock.now() < erased->second;
}

Verdict Shelf::ask(const Ticket& ticket) {
  if (!death_.empty()) return {Kind::refused, death_};
  // A chunk that differs is wanted, so that `put` can say where it does.
  if (const Entry* held = inventory_.find(ticket.key)) {
    return {held->fingerprint == ticket.fingerprint ? Kind::stored : Kind::wanted};
  }
  if (!log_.disk() || arriving_.contains(ticket.key) || doubted_.contains(ticket.key) ||
      was_just_erased(ticket.key.job))
    return {Kind::wait};
  if (std::string fault = fault_for(ticket.bytes); !fault.empty()) {
    if (std::exchange(refused_bytes_, ticket.bytes) == 0) changed_();
    return {Kind::refused, std::move(fault)};
  }
  const bool swamped = log_.unsynced_bytes() >= unsynced_bytes_max_ || log_.busy_for() > stalled_after ||
                       write_check_.is_full();
  return {swamped ? Kind::wait : Kind::wanted};
}

void Shelf::put(SharedView chunk, std::function<void(Verdict)> done) {
  const auto header = load<ChunkHeader>(chunk.view().data());
  const auto arrival = arriving_.find(header.key);
  if (arrival != arriving_.end() && arrival->second.fingerprint == header.fingerprint &&
      arrival->second.waiters.size() < waiters_max) {
    return arrival->second.waiters.push_back(std::move(done));
  }
  const Verdict verdict = ask({.key = header.key, .fingerprint = header.fingerprint, .bytes = header.bytes});
  if (verdict.kind != Kind::wanted) return later_([done = std::move(done), verdict] { done(verdict); });

  if (inventory_.find(header.key) != nullptr) {
    return read(header.key, [chunk, done = std::move(done)](std::optional<Bytes> held) {
      const bool differs = held && load<ChunkHeader>(held->data()).fingerprint !=
                                       load<ChunkHeader>(chunk.view().data()).fingerprint;
      done(differs ? Verdict{Kind::differs, describe_difference(*held, chunk.view())} : Verdict{Kind::wait});
    });
  }
  arriving_[header.key] = {header.fingerprint, {std::move(done)}};
  write(header.key, chunk);
}

void Shelf::put(const Ticket& ticket, SharedView chunk, std::function<void(Verdict)> done) {
  const Entry* held = inventory_.find(ticket.key);
  if (ticket.confirmed && held != nullptr && held->fingerprint != ticket.fingerprint)
    drop(ticket.key, Place(held->place), "it differs from the results that were confirmed");
  put(std::move(chunk), std::move(done));
}

std::string Shelf::fault_for(std::size_t bytes) const {
  const std::string fault = write_check_.fault();
  return fault.empty() ? log_.fault(bytes) : fault;
}

void Shelf::write(ChunkKey key, const SharedView& chunk) {
  log_.write(key.job, chunk, [this, key, chunk](Result<Place> place) {
    if (!place) return answer_waiters(key, {Kind::refused, place.error().message});
    const Entry entry = Entry::of(chunk.view(), std::move(*place));
    write_check_.check(key, entry, [this, key, entry](WriteCheck::Finding finding) {
      if (finding == WriteCheck::Finding::intact) return admit(key, entry);
      log_.leave(entry.place.file);
      changed_();
      answer_waiters(key, {Kind::refused, "its disk did not give back what was written"});
    });
  });
}

void Shelf::admit(ChunkKey key, Entry entry) {
  const std::uint64_t fingerprint = entry.fingerprint;
  note_twin(key, entry.place.file);
  doubted_.erase(key);
  unsynced_.remove(key);
  inventory_.add(key, std::move(entry));
  changed_();
  // Recovery may have found another meanwhile. The sender will ask again, and hear of it.
  answer_waiters(key, {inventory_.find(key)->fingerprint == fingerprint ? Kind::stored : Kind::wait});
}

void Shelf::answer_waiters(ChunkKey key, const Verdict& verdict) {
  later_([waiters = std::move(arriving_.extract(key).mapped().waiters), verdict] {
    for (const auto& waiter : waiters) waiter(verdict);
  });
}

void Shelf::erase(JobId job) {
  const platform::Instant now = platform_.clock.now();
  std::erase_if(erased_, [now](const auto& erased) { return erased.second <= now; });
  erased_[job] = now + erased_jobs_refused_for;
  refused_bytes_ = 0;
  inventory_.remove(job);
  unsynced_.remove(job);
  std::erase_if(doubted_, [job](ChunkKey key) { return key.job == job; });
  std::erase_if(twins_, [job](const auto& twin) { return twin.first.job == job; });
  losses_.erase(job);
  indexes_.erase(job);
  log_.erase(job);
  changed_();
}

void Shelf::read(ChunkKey key, std::function<void(std::optional<Bytes>)> done) {
  const Entry* entry = readable(key);
  if (entry == nullptr) return later_([done = std::move(done)] { done(std::nullopt); });
  const Place place = entry->place;
  platform_.disk.read(
      place.file, place.offset, entry->bytes,
      [this, key, place, fingerprint = entry->fingerprint, done = std::move(done)](Result<Bytes> chunk) {
        const std::optional<ChunkHeader> header = chunk ? check_chunk(*chunk) : std::nullopt;
        if (header && header->key == key && header->fingerprint == fingerprint)
          return done(std::move(*chunk));
        lose(key, place, chunk ? "it is damaged" : chunk.error().message);
        done(std::nullopt);
      });
}

void Shelf::uncache(ChunkKey key) {
  if (const Entry* entry = readable(key)) {
    platform_.disk.uncache(entry->place.file, entry->place.offset, entry->bytes);
  }
}

void Shelf::read_slices(ChunkKey key, std::uint32_t first, std::uint32_t end,
                        std::function<void(std::optional<Slices::Leg>)> done) {
  const Entry* entry = readable(key);
  TW_CHECK(entry != nullptr && first < end && end < entry->slice_offsets.size());
  const std::vector<std::uint32_t>& offsets = entry->slice_offsets;
  Slices::Leg leg = Slices::Leg::of(key, *entry);
  for (std::uint32_t i = first; i < end; ++i) leg.sizes.push_back(offsets[i + 1] - offsets[i]);
  const std::size_t size = offsets[end] - offsets[first];

  auto check = [this, key, first, size, place = entry->place, leg = std::move(leg),
                done = std::move(done)](Result<Bytes> bytes) mutable {
    bool intact = bytes && bytes->size() == size;
    for (std::size_t i = 0, at = 0; intact && i < leg.sizes.size(); at += leg.sizes[i++]) {
      intact = check_slice(key, first + i, ByteView(*bytes).subspan(at, leg.sizes[i]));
    }
    if (!intact) {
      lose(key, place, bytes ? "it is damaged" : bytes.error().message);
      return done(std::nullopt);
    }
    leg.bytes = std::move(*bytes);
    done(std::move(leg));
  };
  platform_.disk.read(entry->place.file, entry->place.offset + offsets[first], size, std::move(check));
}

}  // namespace tidewright::store
