#include "sim/world/drive.hpp"

#include <algorithm>

namespace tidewright::sim {
namespace {

constexpr std::size_t sector_bytes = 512;

void clear(Bytes& bytes, std::size_t first, std::size_t end) {
  end = std::min(end, bytes.size());
  if (first < end) std::fill(bytes.begin() + first, bytes.begin() + end, std::byte{});
}

}  // namespace

Bytes Drive::File::once_synced() const {
  Bytes kept = bytes;
  for (const auto& [first, end] : unwritten) clear(kept, first, end);
  return kept;
}

Bytes Drive::File::durable() const {
  Bytes kept = once_synced();
  kept.resize(name_synced ? synced_bytes : 0);
  return kept;
}

std::uint64_t Drive::used_bytes() const {
  std::uint64_t used = 0;
  for (const auto& [name, file] : files_) used += file.bytes.size();
  return used;
}

std::uint64_t Drive::free_bytes() const { return capacity_bytes - std::min(capacity_bytes, used_bytes()); }

Result<> Drive::append(const std::string& name, ByteView bytes) {
  const std::size_t fits = std::min<std::uint64_t>(bytes.size(), free_bytes());
  tidewright::append(files_[name].bytes, bytes.first(fits));
  if (fits < bytes.size()) return failure(name + ": No space left on device");
  return {};
}

Result<> Drive::sync(const std::string& name) {
  const auto found = files_.find(name);
  if (found == files_.end()) return failure(name + ": No such file or directory");
  if (sync_lies) return {};
  File& file = found->second;
  const std::size_t first_unsynced = std::exchange(file.synced_bytes, file.bytes.size());
  if (dice_.chance(sync_failure_chance)) {
    file.unwritten.emplace_back(first_unsynced, file.bytes.size());
    return failure(name + ": Input/output error");
  }
  file.name_synced = true;
  removed_.clear();
  return {};
}

void Drive::remove(const std::string& name) {
  auto removed = files_.extract(name);
  if (removed && removed.mapped().name_synced) removed_.insert(std::move(removed));
}

void Drive::uncache(const std::string& name, std::size_t first, std::size_t end) {
  if (keeps_cache || !files_.contains(name)) return;
  File& file = files_.at(name);
  for (const auto& lost : file.unwritten)
    clear(file.bytes, std::max(first, lost.first), std::min(end, lost.second));
}

void Drive::lose_power() {
  std::erase_if(files_, [&](const auto& entry) { return !entry.second.name_synced && dice_.chance(0.6); });
  for (auto& [name, file] : std::exchange(removed_, {})) {
    if (dice_.chance(0.5)) files_.emplace(name, std::move(file));
  }
  for (auto& [name, file] : files_) lose_unsynced(file);
}

void Drive::lose_unsynced(File& file) {
  for (const auto& [first, end] : std::exchange(file.unwritten, {})) clear(file.bytes, first, end);
  switch (dice_.below(4)) {
    case 0: file.bytes.resize(dice_.between(file.synced_bytes, file.bytes.size())); break;
    case 1:
      for (std::size_t at = file.synced_bytes; at < file.bytes.size();) {
        const std::size_t end = (at / sector_bytes + 1) * sector_bytes;
        if (dice_.chance(0.5)) clear(file.bytes, at, end);
        at = end;
      }
      break;
    default: file.bytes.resize(file.synced_bytes);
  }
  file.synced_bytes = file.bytes.size();
  file.name_synced = true;
}

Drive::File* Drive::any_file_with_bytes() {
  std::vector<File*> candidates;
  for (auto& [name, file] : files_) {
    if (!file.bytes.empty()) candidates.push_back(&file);
  }
  return candidates.empty() ? nullptr : dice_.one_of(candidates);
}

bool Drive::flip_a_bit() {
  File* file = any_file_with_bytes();
  if (!file) return false;
  const std::uint64_t bit = dice_.below(8 * file->bytes.size());
  file->bytes[bit / 8] ^= std::byte{1} << bit % 8;
  return true;
}

bool Drive::tear_a_file() {
  File* file = any_file_with_bytes();
  if (!file) return false;
  file->bytes.resize(dice_.below(file->bytes.size()));
  file->synced_bytes = std::min(file->synced_bytes, file->bytes.size());
  // What is appended in place of the torn part has not failed to sync.
  for (auto& [first, end] : file->unwritten) end = std::min(end, file->bytes.size());
  return true;
}

void Drive::replace_with(Files files) {
  files_ = std::move(files);
  removed_.clear();
  lose_power();
}

}  // namespace tidewright::sim
