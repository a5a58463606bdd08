#include "sim/world/disk.hpp"

namespace tidewright::sim {

Disk::Disk(Scheduler& scheduler, EventLoop& loop, Drive& drive, const DiskConditions& conditions, Dice dice)
    : scheduler_(scheduler), loop_(loop), drive_(drive), conditions_(conditions), dice_(dice) {}

Duration Disk::time_for(Duration latency, std::size_t bytes) {
  const Duration transfer = scaled(1s, bytes / conditions_.bytes_per_second * loop_.cores().usual().disk);
  return scaled(dice_.between(latency / 2, latency * 3 / 2) + transfer, slowdown_);
}

Duration Disk::occupy(Duration time) {
  free_at_ = std::max(free_at_, scheduler_.now()) + time;
  return free_at_ - scheduler_.now();
}

void Disk::list(Done<std::vector<File>> done) {
  const Duration time = std::max(time_for(conditions_.latency, 0), thaws_at_ - scheduler_.now());
  loop_.after(time, [this, done = std::move(done)] {
    std::vector<File> files;
    for (const auto& [name, file] : drive_.files()) files.push_back({name, file.bytes.size()});
    dice_.shuffle(files);
    done(std::move(files));
  });
}

void Disk::read(const std::string& name, std::uint64_t offset, std::size_t size, Done<Bytes> done) {
  const auto known = drive_.files().find(name);
  const std::size_t expected = known == drive_.files().end() ? 0 : std::min(size, known->second.bytes.size());
  loop_.after(time_for(conditions_.latency, expected), [=, this, done = std::move(done)] {
    const auto found = drive_.files().find(name);
    if (found == drive_.files().end()) return done(failure(name + ": No such file or directory"));
    if (drive_.unreadable) return done(failure(name + ": Too many open files"));
    const ByteView all = found->second.bytes;
    const ByteView rest = all.subspan(std::min<std::uint64_t>(offset, all.size()));
    const std::size_t bytes = std::min(size, rest.size());
    if (const auto bad = drive_.bad_sectors.find(name); bad != drive_.bad_sectors.end() && bytes > 0) {
      if (offset / (4 * KiB) <= bad->second && bad->second <= (offset + bytes - 1) / (4 * KiB))
        return done(failure(name + ": Input/output error"));
    }
    done(Bytes(rest.begin(), rest.begin() + bytes));
  });
}

void Disk::append(const std::string& name, SharedView bytes, Done<> done) {
  ask({Change::Kind::append, name, std::move(bytes), std::move(done)});
}

void Disk::sync(const std::string& name, Done<> done) {
  ask({Change::Kind::sync, name, {}, std::move(done)});
}

void Disk::remove(const std::string& name, Done<> done) {
  ask({Change::Kind::remove, name, {}, std::move(done)});
}

void Disk::ask(Change change) {
  if (loop_.stopped()) return;
  changes_.push_back(std::move(change));
  if (changes_.size() == 1) begin_next();
}

void Disk::begin_next() {
  const Change& change = changes_.front();
  const Duration latency = change.kind == Change::Kind::sync ? conditions_.sync_latency : conditions_.latency;
  scheduler_.after(
      occupy(time_for(latency, change.bytes.size())), [this] { finish_first(); }, this);
}

void Disk::finish_first() {
  Change change = std::move(changes_.front());
  changes_.pop_front();
  Result<> result;
  switch (change.kind) {
    case Change::Kind::append:
      scheduler_.note(change.bytes.size());
      result = append_now(change.name, change.bytes.view());
      break;
    case Change::Kind::sync: result = sync_now(change.name); break;
    case Change::Kind::remove:
      drive_.remove(change.name);
      sizes_.erase(change.name);
      break;
  }
  if (!changes_.empty()) begin_next();
  loop_.deliver([result, done = std::move(change.done)] { done(result); });
}

std::uint64_t Disk::size_of(const std::string& name) const {
  const auto found = drive_.files().find(name);
  return found == drive_.files().end() ? 0 : found->second.bytes.size();
}

Result<> Disk::append_now(const std::string& name, ByteView bytes) {
  std::uint64_t& size = sizes_.try_emplace(name, size_of(name)).first->second;
  Result<> result = drive_.append(name, bytes);
  size = result ? size + bytes.size() : size_of(name);
  return result;
}

Result<> Disk::sync_now(const std::string& name) {
  TW_TRY(drive_.sync(name));
  if (sizes_.try_emplace(name, size_of(name)).first->second == size_of(name)) return {};
  sizes_.erase(name);
  return failure(name + " was removed or changed by another program");
}

void Disk::stop() {
  scheduler_.cancel_all_of(this);
  if (!changes_.empty() && changes_.front().kind == Change::Kind::append) {
    const ByteView bytes = changes_.front().bytes.view();
    std::ignore = drive_.append(changes_.front().name, bytes.first(dice_.below(bytes.size() + 1)));
  }
  changes_.clear();
}

}  // namespace tidewright::sim
