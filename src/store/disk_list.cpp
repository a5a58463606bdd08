#include "store/disk_list.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <sstream>
#include <utility>

#include "store/paper_files.hpp"

namespace tidewright::store {
namespace {

constexpr std::uint64_t scrubbed_bytes_each_listing = 4 * KiB;

std::string text_of(const DiskList& list, std::uint64_t seal) {
  std::string text = fmt::format("{:x} {:x}", list.version.founding, list.version.serial);
  for (const auto& [disk, address] : list.disks) text += fmt::format(" {:016x}@{}", disk, address);
  return fmt::format("{} {:016x}", text, XXH3_64bits_withSeed(text.data(), text.size(), seal));
}

}  // namespace

std::string list_name(std::uint64_t serial, std::uint64_t seal) {
  return fmt::format("disks-{:016x}-{:x}.list", seal, serial);
}

std::optional<std::uint64_t> list_named_by(const std::string& name, std::uint64_t seal) {
  if (!is_list(name)) return std::nullopt;
  const std::uint64_t serial = serial_named_by(name);
  return name == list_name(serial, seal) ? std::optional(serial) : std::nullopt;
}

bool is_list(const std::string& name) { return name.starts_with("disks-") && name.ends_with(".list"); }

std::uint64_t serial_named_by(const std::string& name) {
  return std::strtoull(name.c_str() + name.rfind('-') + 1, nullptr, 16);
}

Bytes list_line(const DiskList& list, std::uint64_t seal) {
  const std::string text = '\n' + text_of(list, seal) + '\n';  // the last write may have been torn
  const ByteView bytes = std::as_bytes(std::span(text));
  return {bytes.begin(), bytes.end()};
}

std::optional<DiskList> list_in(ByteView file, std::uint64_t seal) {
  std::istringstream lines(std::string(reinterpret_cast<const char*>(file.data()), file.size()));
  std::optional<DiskList> last;
  for (std::string line; std::getline(lines, line);) {
    DiskList list;
    std::istringstream words(line);
    words >> std::hex >> list.version.founding >> list.version.serial;
    for (std::string word; words >> word && word.find('@') == 16;)
      list.disks[std::strtoull(word.c_str(), nullptr, 16)] = word.substr(17);
    if (line == text_of(list, seal)) last = std::move(list);
  }
  return last;
}

void DiskListFile::keep(DiskList list) {
  if (!is_read_ || list.version.serial <= list_.version.serial) return;
  list_ = std::move(list);
  is_written_ = is_synced_ = predates_lists_ = false;
  lost_serial_ = 0;
  write();
}

void DiskListFile::on_listing(const std::vector<platform::Disk::File>& listing) {
  if (busy_) return;
  files_.clear();
  bool has_papers = false;
  std::uint64_t size = 0;
  for (const platform::Disk::File& file : listing) {
    const std::optional<std::uint64_t> serial = list_named_by(file.name, seal_);
    if (serial) files_.insert(*serial);
    if (serial == list_.version.serial) size = file.size;
    has_papers = has_papers || file.name == burials_name || deed_named_by(file.name);
  }
  if (!is_read_) predates_lists_ = files_.empty() && has_papers;
  if (!is_read_ && !files_.empty()) lost_serial_ = *files_.rbegin();  // until some list has been read
  if (!files_.contains(list_.version.serial)) {
    is_damaged_ |= is_synced_;
    is_written_ = is_synced_ = false;
  } else if (is_damaged_) {
    return replace();
  }
  if (is_synced_ && (scrub_credit_bytes_ += scrubbed_bytes_each_listing) >= size) return scrub();
  read({is_read_ ? files_.upper_bound(list_.version.serial) : files_.begin(), files_.end()});
}

// The latest of these that is whole.
void DiskListFile::read(std::set<std::uint64_t> serials) {
  busy_ = !serials.empty();
  if (!busy_) {
    if (!std::exchange(is_read_, true)) changed_();
    return write();
  }
  const std::uint64_t serial = serials.extract(*serials.rbegin()).value();
  const std::string name = list_name(serial, seal_);
  disk_.read(name, 0, platform::Disk::unshared_bytes_max, [this, serial, serials](const Result<Bytes>& file) {
    std::optional<DiskList> found = file ? list_in(*file, seal_) : std::nullopt;
    if (found && found->version.serial >= list_.version.serial) {
      list_ = std::move(*found);
      lost_serial_ = 0;
      is_synced_ = false;  // its writer may have died first
      is_written_ = serial == list_.version.serial;
    }
    read(found ? std::set<std::uint64_t>() : serials);
  });
}

void DiskListFile::scrub() {
  busy_ = true;
  scrub_credit_bytes_ = 0;
  const std::uint64_t serial = list_.version.serial;
  const std::string name = list_name(serial, seal_);
  disk_.uncache(name, 0, platform::Disk::unshared_bytes_max);
  disk_.read(name, 0, platform::Disk::unshared_bytes_max, [this, serial](const Result<Bytes>& file) {
    if (serial != list_.version.serial || (file && list_in(*file, seal_)))
      return read({files_.upper_bound(list_.version.serial), files_.end()});
    is_damaged_ = true;
    is_synced_ = false;
    changed_();
    replace();
  });
}

// A file with a bad sector cannot be mended by appending, so it is removed and written again. Meanwhile the
// list lies in the file of serial 0, which a start falls back on. So the folder is never without one.
void DiskListFile::replace() {
  busy_ = true;
  const std::uint64_t serial = list_.version.serial;
  const std::string spare = list_name(0, seal_);
  const auto rewrite = [this](const Result<>& removed) {
    busy_ = is_written_ = false;
    if (removed) write();
  };
  if (serial == 0) return disk_.remove(spare, rewrite);
  const auto remove = [this, serial, rewrite](const Result<>& synced) {
    files_.insert(0);
    synced ? disk_.remove(list_name(serial, seal_), rewrite) : rewrite(synced);
  };
  disk_.append(spare, SharedView(list_line(list_, seal_)), [this, spare, remove](const Result<>& appended) {
    appended ? disk_.sync(spare, remove) : remove(appended);
  });
}

// A new folder gets an empty list before any deed, so that it never passes for one of an earlier version.
void DiskListFile::write() {
  if (is_synced_ || predates_lists_ || lost_serial_ > 0 || std::exchange(busy_, true)) return;
  const std::uint64_t serial = list_.version.serial;
  const std::string name = list_name(serial, seal_);
  const auto end = [this, serial](const Result<>& synced) {
    busy_ = false;
    files_.insert(serial);
    if (serial != list_.version.serial) return write();
    is_written_ = is_synced_ = synced.has_value();
    if (!is_synced_) return;
    is_damaged_ = false;
    for (; *files_.begin() < serial; files_.erase(files_.begin()))
      disk_.remove(list_name(*files_.begin(), seal_), [](const Result<>&) {});
    changed_();
  };
  if (is_written_) return disk_.sync(name, end);
  disk_.append(name, SharedView(list_line(list_, seal_)), [this, name, end](const Result<>& appended) {
    appended ? disk_.sync(name, end) : end(appended);
  });
}

}  // namespace tidewright::store
