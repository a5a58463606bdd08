#include "store/log.hpp"

#include <fmt/format.h>

#include <charconv>

#include "base/stored.hpp"
#include "store/seeds.hpp"

namespace tidewright::store {
namespace {

using namespace std::chrono_literals;

constexpr auto retry_interval = 1s;
// Copying a small chunk costs less than an append of its own.
constexpr std::size_t joined_chunk_bytes_max = 32 * KiB, joined_bytes_max = 256 * KiB;
// Part of the room is left free: etcd may share the disk, and without it no job could be deleted.
constexpr std::uint64_t reserve_share = 16;
constexpr std::uint64_t reserve_bytes_min = 64 * KiB, reserve_bytes_max = 128 * MiB;

std::uint64_t hex_at(std::string_view name, std::size_t at) {
  std::uint64_t value = 0;
  if (at < name.size()) std::from_chars(name.data() + at, name.data() + name.size(), value, 16);
  return value;
}

SharedView share(ByteView bytes) { return SharedView(Bytes(bytes.begin(), bytes.end())); }

}  // namespace

std::string identity_name(DiskId disk, std::uint32_t format) {
  return format == 0 ? fmt::format("{:016x}.disk", disk) : fmt::format("{:016x}.v{:x}.disk", disk, format);
}

std::optional<std::uint32_t> format_named_by(const std::string& name) {
  for (const auto format : {0U, static_cast<std::uint32_t>(hex_at(name, 18))}) {
    if (name == identity_name(hex_at(name, 0), format)) return format;
  }
  return std::nullopt;
}

// Seeds are named for their job, and so that a person can tell them from what can be traced again.
std::string log_name(JobId id, std::uint64_t number, bool of_seeds) {
  return fmt::format("{:016x}-{:08x}{}", of_seeds ? seeds_id(id) : id, number,
                     of_seeds ? seeds_suffix : ".chunks");
}

std::optional<JobId> job_named_by(const std::string& name) {
  const bool of_seeds = name.ends_with(seeds_suffix);
  const JobId id = of_seeds ? seeds_id(hex_at(name, 0)) : hex_at(name, 0);
  return name == log_name(id, hex_at(name, 17), of_seeds) ? std::optional(id) : std::nullopt;
}

Log::Log(platform::Platform platform, std::function<void()> changed)
    : platform_(platform),
      changed_(std::move(changed)),
      retry_(platform.clock.alarm([this] { disk_ ? probe() : open(opened_); })) {}

void Log::open(std::function<void(const Listing&)> opened) {
  opened_ = std::move(opened);
  platform_.disk.list([this](Result<std::vector<platform::Disk::File>> found) {
    if (!found) return fail(found.error());
    adopt(*found);
    failure_.clear();
    probe();
    changed_();
    opened_(*found);
  });
}

void Log::adopt(const std::vector<platform::Disk::File>& found) {
  std::uint64_t room_bytes = platform_.disk.free_bytes();
  // Files that are out of sight now may come back, and must not find their names taken.
  next_number_ = static_cast<std::uint64_t>(std::clamp(platform_.clock.calendar_seconds(), 0.0, 1e12) * 1000);
  for (const auto& [name, size, edition] : found) {
    room_bytes += size;
    const std::uint64_t id = hex_at(name, 0);
    if (format_named_by(name)) disk_ = std::min(id, disk_.value_or(id));
    note_size(name, size);
  }
  reserve_bytes_ = std::clamp(room_bytes / reserve_share, reserve_bytes_min, reserve_bytes_max);
  if (disk_) return;
  disk_ = platform_.random() | 1;  // 0 is no disk
  platform_.log.info("store: a new data folder, now disk {:016x}", *disk_);
}

std::string Log::identity() const { return identity_name(disk_.value(), stored::format); }

// No chunk is written until this has worked, so none outlives the identity of its disk.
void Log::probe() {
  if (after_step_) return retry_->set(retry_interval);
  const std::string name = identity();
  start_step([this] {
    if (!step_errors_.empty()) {
      fail(step_errors_.begin()->second);
    } else if (!failure_.empty()) {
      platform_.log.info("store: the disk works again");
      failure_.clear();
      changed_();
    }
    next();
  });
  platform_.disk.append(name, share(bytes_of('\n')), part_of_step(name));
  platform_.disk.sync(name, part_of_step(name));
}

std::string Log::fault(std::size_t bytes) const {
  return platform_.disk.free_bytes() < bytes + reserve_bytes_ ? "its disk is full" : failure_;
}

platform::Duration Log::busy_for() const {
  return after_step_ ? platform_.clock.now() - step_began_ : platform::Duration{};
}

void Log::write(JobId job, SharedView chunk, platform::Disk::Done<Place> done) {
  TW_CHECK(disk_);
  unsynced_bytes_ += chunk.size();
  waiting_.push_back({job, std::move(chunk), std::move(done)});
  next();
}

void Log::erase(JobId job) {
  current_.erase(job);
  const auto erased = std::erase_if(files_, [&](const auto& file) {
    if (file.second.job == job) unwanted_.insert(file.first);
    return file.second.job == job;
  });
  if (erased > 0) changed_();
  std::vector<Write> dropped;
  for (Write& write : std::exchange(waiting_, {}))
    (write.job == job ? dropped : waiting_).push_back(std::move(write));
  for (const Write& write : dropped) {
    unsynced_bytes_ -= write.chunk.size();
    write.done(unavailable("the job was deleted"));
  }
  next();
}

bool Log::note_size(const std::string& name, std::uint64_t size) {
  const std::optional<JobId> job = job_named_by(name);
  if (!job || unwanted_.contains(name)) return false;
  const std::uint64_t number = hex_at(name, 17);
  next_number_ = std::max(next_number_, number + 1);
  if (files_.insert_or_assign(name, File{*job, number, size}).second) changed_();
  leave(name);
  return true;
}

void Log::note_missing(const std::string& name) {
  leave(name);
  if (files_.erase(name) > 0) changed_();
}

bool Log::takes_chunks(const std::string& name) const {
  return std::ranges::any_of(current_, [&](const auto& current) { return current.second == name; });
}

void Log::next() {
  if (after_step_) return;
  for (const std::string& name : std::exchange(unwanted_, {})) {
    platform_.disk.remove(name, [this, name](Result<> removed) {
      if (!removed) platform_.log.warn("store: cannot remove {}: {}", name, removed.error().message);
    });
  }
  if (failure_.empty()) return waiting_.empty() ? void() : append_group();
  for (const Write& write : std::exchange(waiting_, {})) {
    unsynced_bytes_ -= write.chunk.size();
    write.done(unavailable(failure_));
  }
}

void Log::append_group() {
  group_ = std::exchange(waiting_, {});
  start_step([this] { finish_group(); });
  std::map<std::string, std::uint64_t> ends;
  std::map<std::string, Bytes> joined;
  const auto append_joined = [&](const std::string& name) {
    if (auto some = joined.extract(name))
      platform_.disk.append(name, SharedView(std::move(some.mapped())), part_of_step(name));
  };
  for (Write& write : group_) {
    const std::string name = file_for(write);
    std::uint64_t& end = ends.try_emplace(name, files_.at(name).size).first->second;
    write.place = {name, end};
    end += write.chunk.size();
    if (write.chunk.size() < joined_chunk_bytes_max) {
      append(joined[name], write.chunk.view());
      if (joined[name].size() >= joined_bytes_max) append_joined(name);
      continue;
    }
    append_joined(name);
    platform_.disk.append(name, write.chunk, part_of_step(name));
  }
  for (const auto& [name, end] : ends) append_joined(name);
  for (const auto& [name, end] : ends) platform_.disk.sync(name, part_of_step(name));
}

void Log::finish_group() {
  const auto errors = step_errors_;
  for (const auto& [name, error] : errors) {
    leave(name);
    fail(error);
  }
  const std::vector<Write> group = std::exchange(group_, {});
  std::set<std::string> synced;
  for (const Write& write : group) {
    unsynced_bytes_ -= write.chunk.size();
    const auto current = current_.find(write.job);
    if (current == current_.end() || current->second != write.place.file) continue;
    File& file = files_.at(write.place.file);
    file.size = write.place.offset + write.chunk.size();
    if (std::exchange(file.barren, false)) begun_(write.job);
    synced.insert(write.place.file);
  }

  if (!synced.empty()) {
    start_step([this, synced] {
      for (const std::string& name : synced) {
        if (const auto error = step_errors_.find(name); error != step_errors_.end()) {
          leave(name);
          fail(error->second);
        } else if (const auto file = files_.find(name); file != files_.end()) {
          file->second.size += sizeof(Mark);
        }
      }
      next();
    });
    for (const std::string& name : synced) {
      platform_.disk.append(name, share(bytes_of(Mark{.offset = files_.at(name).size})), part_of_step(name));
    }
  }
  for (const Write& write : group) {
    if (synced.contains(write.place.file) && files_.contains(write.place.file)) {
      write.done(write.place);
    } else {
      write.done(unavailable(failure_.empty() ? "its file was removed" : failure_));
    }
  }
  next();
}

std::string Log::file_for(const Write& write) {
  const JobId job = write.job;
  const auto [current, fresh] = current_.try_emplace(job);
  if (fresh) {
    current->second =
        log_name(job, next_number_, holds_seeds(load<ChunkHeader>(write.chunk.view().data()).tally));
    files_[current->second] = {.job = job, .number = next_number_++, .barren = true};
    changed_();
  }
  return current->second;
}

void Log::leave(const std::string& name) {
  const auto file = files_.find(name);
  if (file == files_.end()) return;
  std::erase_if(current_, [&](const auto& current) { return current.second == name; });
  if (!file->second.barren) return;
  files_.erase(file);
  unwanted_.insert(name);
  changed_();
}

void Log::fail(const Error& error) {
  const bool news = failure_.empty();
  failure_ = "its disk is failing: " + error.message;
  retry_->set(retry_interval);
  if (!news) return;
  platform_.log.warn("store: taking no chunks until the disk works again: {}", error.message);
  changed_();
}

void Log::start_step(std::function<void()> then) {
  after_step_ = std::move(then);
  step_errors_.clear();
  step_began_ = platform_.clock.now();
}

platform::Disk::Done<> Log::part_of_step(const std::string& name) {
  ++step_parts_;
  return [this, name](Result<> result) {
    if (!result) step_errors_.try_emplace(name, result.error());
    if (--step_parts_ == 0) std::exchange(after_step_, nullptr)();
  };
}

}  // namespace tidewright::store
