#include "store/shelf.hpp"

#include <fmt/format.h>

namespace tidewright::store {
namespace {

using namespace std::chrono_literals;
using Kind = Verdict::Kind;

constexpr std::size_t unsynced_bytes_max = 32 * MiB;
constexpr std::size_t waiters_max = 16;  // for one chunk
constexpr auto stalled_after = 2s;
constexpr auto rewrite_interval = 3s;
// Long enough for every home to hear that the job is gone.
constexpr auto erased_jobs_refused_for = 10s;

}  // namespace

Shelf::Shelf(platform::Platform platform, std::function<void()> changed)
    : platform_(platform),
      changed_(std::move(changed)),
      later_(platform.clock),
      log_(platform,
           [this] {
             if (log_.failing()) suspect_();
             changed_();
           }),
      retry_(platform.clock.alarm([this] {
        unmarked_ = std::exchange(unwritten_, {});
        recover_next();
      })) {
  log_.open([this] {
    for (const auto& [name, file] : log_.files()) unscanned_.push_back(name);
    std::ranges::sort(unscanned_, {},
                      [this](const std::string& name) { return log_.files().at(name).number; });
    recover_next();
  });
}

// The newest file first: it is the likeliest to be needed, and it holds what the last start wrote again.
void Shelf::recover_next() {
  while (!unmarked_.empty()) {
    auto [key, entry] = std::move(unmarked_.back());
    unmarked_.pop_back();
    if (inventory_.find(key) == nullptr && log_.files().contains(entry.place.file))
      return rewrite(key, entry);
  }
  while (!unscanned_.empty()) {
    const std::string name = std::move(unscanned_.back());
    unscanned_.pop_back();
    if (!log_.files().contains(name)) continue;
    return scan_log(platform_.disk, name, log_.files().at(name).size, [this, name](Findings findings) {
      if (!log_.files().contains(name)) return recover_next();
      if (findings.damaged_bytes > 0) {
        platform_.log.warn("store: {} has {} torn or damaged bytes", name, findings.damaged_bytes);
      }
      for (auto& [key, entry] : findings.synced) inventory_.add(key, std::move(entry));
      unmarked_ = std::move(findings.unmarked);
      changed_();
      recover_next();
    });
  }
  if (!unwritten_.empty()) retry_->set(rewrite_interval);
  if (std::exchange(checked_, true)) return;
  platform_.log.info("store: checked the disk, and holds {} chunks", inventory_.entries().size());
  changed_();
}

// The chunk's sync may have failed, and then no later sync saves it. Only writing it again does.
void Shelf::rewrite(ChunkKey key, const Entry& entry) {
  const auto check = [this, key, entry](Result<Bytes> chunk) {
    if (!chunk || !check_chunk(*chunk) || !log_.files().contains(entry.place.file)) return recover_next();
    put(std::make_shared<const Bytes>(std::move(*chunk)), [this, key, entry](const Verdict& verdict) {
      if (verdict.kind != Kind::stored) unwritten_.emplace_back(key, entry);
      recover_next();
    });
  };
  platform_.disk.read(entry.place.file, entry.place.offset, entry.bytes, check);
}

Verdict Shelf::ask(const Ticket& ticket) {
  // A chunk that differs is wanted, so that `put` can say where it does.
  if (const Entry* held = inventory_.find(ticket.key)) {
    return {held->fingerprint == ticket.fingerprint ? Kind::stored : Kind::wanted};
  }
  const auto erased = erased_.find(ticket.key.job);
  if (!log_.disk() || arriving_.contains(ticket.key) ||
      (erased != erased_.end() && platform_.clock.now() < erased->second)) {
    return {Kind::wait};
  }
  if (std::string fault = log_.fault(ticket.bytes); !fault.empty()) {
    if (std::exchange(refused_bytes_, ticket.bytes) == 0) changed_();
    return {Kind::refused, std::move(fault)};
  }
  const bool swamped = log_.unsynced_bytes() >= unsynced_bytes_max || log_.busy_for() > stalled_after;
  return {swamped ? Kind::wait : Kind::wanted};
}

void Shelf::put(SharedBytes chunk, std::function<void(Verdict)> done) {
  const auto header = load<ChunkHeader>(chunk->data());
  const auto arrival = arriving_.find(header.key);
  if (arrival != arriving_.end() && arrival->second.fingerprint == header.fingerprint &&
      arrival->second.waiters.size() < waiters_max) {
    return arrival->second.waiters.push_back(std::move(done));
  }
  const Verdict verdict = ask({.key = header.key, .fingerprint = header.fingerprint, .bytes = header.bytes});
  if (verdict.kind != Kind::wanted) return later_([done = std::move(done), verdict] { done(verdict); });

  if (inventory_.find(header.key) != nullptr) {
    return read(header.key, [chunk, done = std::move(done)](std::optional<Bytes> held) {
      const bool differs =
          held && load<ChunkHeader>(held->data()).fingerprint != load<ChunkHeader>(chunk->data()).fingerprint;
      done(differs ? Verdict{Kind::differs, describe_difference(*held, *chunk)} : Verdict{Kind::wait});
    });
  }
  arriving_[header.key] = {header.fingerprint, {std::move(done)}};
  write(header.key, chunk);
}

void Shelf::write(ChunkKey key, const SharedBytes& chunk) {
  log_.write(key.job, chunk, [this, key, chunk](Result<Place> place) {
    Verdict verdict{Kind::stored};
    if (!place) {
      verdict = {Kind::refused, place.error().message};
    } else {
      Entry entry = Entry::of(*chunk, std::move(*place));
      const std::uint64_t fingerprint = entry.fingerprint;
      inventory_.add(key, std::move(entry));
      // Recovery may have found another meanwhile. The sender will ask again, and hear of it.
      if (inventory_.find(key)->fingerprint != fingerprint) verdict = {Kind::wait};
      changed_();
    }
    later_([waiters = std::move(arriving_.extract(key).mapped().waiters), verdict] {
      for (const auto& waiter : waiters) waiter(verdict);
    });
  });
}

void Shelf::erase(JobId job) {
  const platform::Instant now = platform_.clock.now();
  std::erase_if(erased_, [now](const auto& erased) { return erased.second <= now; });
  erased_[job] = now + erased_jobs_refused_for;
  refused_bytes_ = 0;
  inventory_.remove(job);
  log_.erase(job);
}

void Shelf::read(ChunkKey key, std::function<void(std::optional<Bytes>)> done) {
  const Entry* entry = inventory_.find(key);
  if (entry == nullptr) return later_([done = std::move(done)] { done(std::nullopt); });
  const Place place = entry->place;
  platform_.disk.read(
      place.file, place.offset, entry->bytes,
      [this, key, place, fingerprint = entry->fingerprint, done = std::move(done)](Result<Bytes> chunk) {
        const std::optional<ChunkHeader> header = chunk ? check_chunk(*chunk) : std::nullopt;
        if (header && header->key == key && header->fingerprint == fingerprint)
          return done(std::move(*chunk));
        drop(key, place, chunk ? "it is damaged" : chunk.error().message);
        done(std::nullopt);
      });
}

void Shelf::uncache(ChunkKey key) {
  if (const Entry* entry = inventory_.find(key)) {
    platform_.disk.uncache(entry->place.file, entry->place.offset, entry->bytes);
  }
}

void Shelf::read_slices(ChunkKey key, std::uint32_t first, std::uint32_t end,
                        std::function<void(std::optional<Slices::Leg>)> done) {
  const Entry* entry = inventory_.find(key);
  TW_CHECK(entry != nullptr && first < end && end < entry->slice_offsets.size());
  const std::vector<std::uint32_t>& offsets = entry->slice_offsets;
  Slices::Leg leg{.leg = key.leg};
  for (std::uint32_t i = first; i < end; ++i) leg.sizes.push_back(offsets[i + 1] - offsets[i]);
  const std::size_t size = offsets[end] - offsets[first];

  auto check = [this, key, first, size, place = entry->place, leg = std::move(leg),
                done = std::move(done)](Result<Bytes> bytes) mutable {
    bool intact = bytes && bytes->size() == size;
    for (std::size_t i = 0, at = 0; intact && i < leg.sizes.size(); at += leg.sizes[i++]) {
      intact = check_slice(key, first + i, ByteView(*bytes).subspan(at, leg.sizes[i]));
    }
    if (!intact) {
      drop(key, place, bytes ? "it is damaged" : bytes.error().message);
      return done(std::nullopt);
    }
    leg.bytes = std::move(*bytes);
    done(std::move(leg));
  };
  platform_.disk.read(entry->place.file, entry->place.offset + offsets[first], size, std::move(check));
}

void Shelf::audit(std::function<void(std::map<JobId, std::uint32_t>)> done) {
  // The sizes are taken first, since files grow while the listing is under way.
  platform_.disk.list([this, expected = log_.files(),
                       done = std::move(done)](Result<std::vector<platform::Disk::File>> listed) {
    if (!listed) return done({});
    std::map<std::string, std::uint64_t> found, shrunk;
    for (const auto& [name, size] : *listed) found[name] = size;
    for (const auto& [name, file] : expected) {
      if (found[name] < file.size) shrunk[name] = found[name];
    }
    if (shrunk.empty()) return done({});

    std::vector<ChunkKey> lost;
    for (const auto& [key, entry] : inventory_.entries()) {
      const auto file = shrunk.find(entry.place.file);
      if (file != shrunk.end() && entry.place.offset + entry.bytes > file->second) lost.push_back(key);
    }
    std::map<JobId, std::uint32_t> counts;
    for (const ChunkKey key : lost) {
      inventory_.remove(key);
      ++counts[key.job];
    }
    for (const auto& [name, size] : shrunk) log_.note_shrunk(name, size);
    if (!lost.empty()) {
      platform_.log.warn("store: lost {} chunks: {} was removed or cut short", lost.size(),
                         shrunk.begin()->first);
      changed_();
    }
    done(std::move(counts));
  });
}

void Shelf::drop(ChunkKey key, const Place& place, std::string_view why) {
  const Entry* entry = inventory_.find(key);
  if (entry == nullptr || entry->place != place) return;
  // One bad file may have thousands of chunks.
  const bool news = std::exchange(last_bad_file_, place.file) != place.file;
  platform_.log.log(news ? spdlog::level::warn : spdlog::level::debug,
                    "store: lost shard {}, leg {}, at {} in {}: {}", key.shard, key.leg, place.offset,
                    place.file, why);
  // If the file was cut short, whatever is appended lands elsewhere than we think.
  log_.leave(place.file);
  inventory_.remove(key);
  suspect_();
  changed_();
}

}  // namespace tidewright::store
