#include "dataset/witness.hpp"

#include <algorithm>

namespace tidewright::dataset {
namespace {

constexpr std::size_t ranges_max = 32, range_bytes_max = 256 * KiB;

}  // namespace

Witness::Witness(platform::Objects& store, const std::string& path, std::uint64_t head_bytes)
    : store_(store), path_(path) {
  Bytes head(head_bytes);
  found_ = store.stat_with_head(path, head);
  if (object() && !head.empty()) read_.try_emplace({0, head.size()}, std::move(head));
}

std::optional<Testimony> Witness::testimony() {
  const std::lock_guard lock(mutex_);
  if (!is_sound_ || !is_whole_ || read_.empty()) return std::nullopt;
  Testimony testimony;
  std::vector<Fingerprint> each;
  for (const auto& [range, bytes] : read_) {
    testimony.ranges.push_back(range);
    each.push_back(fingerprint_of(bytes));
  }
  testimony.of_bytes = fingerprint_of(std::as_bytes(std::span(each)));
  return testimony;
}

bool Witness::confirms(const Testimony& earlier) {
  if (!object() || earlier.ranges.empty()) return false;
  std::vector<Fingerprint> each;
  for (const auto& [offset, length] : earlier.ranges) {
    if (length > range_bytes_max) return false;
    Bytes bytes(length);
    if (!read(*object(), offset, bytes)) return false;
    each.push_back(fingerprint_of(bytes));
  }
  return fingerprint_of(std::as_bytes(std::span(each))) == earlier.of_bytes;
}

Result<std::optional<platform::Object>> Witness::stat(const std::string& path) {
  if (path == path_) return found_;
  is_sound_ = false;
  return store_.stat(path);
}

Result<> Witness::read(const platform::Object& from, std::uint64_t offset, std::span<std::byte> to) {
  if (!object() || from != *object() || offset > from.bytes) {
    is_sound_ = false;
    return store_.read(from, offset, to);
  }
  std::unique_lock lock(mutex_);
  for (const auto& [range, bytes] : read_) {
    if (range.first > offset || offset + to.size() > range.first + range.second) continue;
    std::copy_n(bytes.data() + (offset - range.first), to.size(), to.data());
    return {};
  }
  lock.unlock();
  Result<> outcome = store_.read(from, offset, to);
  lock.lock();
  if (!outcome)
    is_sound_ = false;
  else if (read_.size() == ranges_max || to.size() > range_bytes_max)
    is_whole_ = false;
  else
    read_.try_emplace({offset, to.size()}, to.begin(), to.end());
  return outcome;
}

Result<std::vector<platform::Object>> Witness::list(const std::string& prefix) {
  is_sound_ = false;
  return store_.list(prefix);
}

Result<platform::Globbed> Witness::glob(const std::string& pattern) {
  is_sound_ = false;
  return store_.glob(pattern);
}

}  // namespace tidewright::dataset
