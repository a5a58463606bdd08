#include "deploy/etcd/raft_log.hpp"

#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <boost/crc.hpp>
#include <chrono>
#include <fstream>
#include <map>
#include <mutex>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

#include "base/bytes.hpp"
#include "platform/real/files.hpp"

namespace tidewright::deploy {
namespace {

namespace fs = std::filesystem;

// From etcd's wal and walpb packages. A file is a series of protocol buffers, each after its length.
enum class RecordType : std::uint8_t { owner = 1, entry = 2, state = 3, checksum = 4, snapshot = 5 };
constexpr std::uint64_t record_bytes_max = 16 * MiB;

struct Record {
  std::uint64_t type = 0;
  std::uint32_t checksum = 0;  // CRC-32C of the data of all records so far
  std::string data;

  bool is(RecordType which) const { return type == std::uint64_t(which); }
};

std::optional<Record> next_record(std::istream& file) {
  std::uint64_t word = 0;
  file.read(reinterpret_cast<char*>(&word), sizeof word);
  const std::uint64_t size = word << 8 >> 8, padding = word >> 56 & 7;
  if (!file || size == 0 || size > record_bytes_max) return std::nullopt;
  std::string bytes(size + padding, '\0');
  if (!file.read(bytes.data(), std::streamsize(bytes.size()))) return std::nullopt;
  Record record;
  for (protozero::pbf_reader fields(bytes.data(), size); fields.next();) {
    using enum protozero::pbf_wire_type;
    switch (fields.tag_and_type()) {
      case protozero::tag_and_type(1, varint): record.type = fields.get_uint64(); break;
      case protozero::tag_and_type(2, varint): record.checksum = fields.get_uint32(); break;
      case protozero::tag_and_type(3, length_delimited): record.data = fields.get_bytes(); break;
      default: fields.skip();
    }
  }
  return record;
}

void append_record(std::string& segment, const Record& record) {
  std::string bytes;
  protozero::pbf_writer fields(bytes);
  fields.add_uint64(1, record.type);
  fields.add_uint32(2, record.checksum);
  if (!record.data.empty()) fields.add_bytes(3, record.data);
  const std::uint64_t padding = (8 - bytes.size() % 8) % 8;
  const std::uint64_t word = bytes.size() | (padding == 0 ? 0 : (0x80 | padding) << 56);
  segment.append(reinterpret_cast<const char*>(&word), sizeof word).append(bytes).append(padding, '\0');
}

Result<> check_read(const std::ifstream& file, const fs::path& path) {
  if (file.is_open() && !file.bad()) return {};
  return unavailable(platform::system_failure("read", path).value().message);
}

std::uint64_t number_in(const std::string& message, protozero::pbf_tag_type tag) {
  protozero::pbf_reader fields(message);
  return fields.next(tag, protozero::pbf_wire_type::varint) ? fields.get_uint64() : 0;
}

std::uint32_t extend_checksum(std::uint32_t so_far, const std::string& data) {
  constexpr std::uint32_t castagnoli = 0x1edc6f41, ones = 0xffffffff;
  // Boost wants its first remainder in the opposite order of bits.
  std::uint32_t remainder = 0;
  for (int bit = 0; bit < 32; ++bit) remainder |= (~so_far >> bit & 1) << (31 - bit);
  boost::crc_optimal<32, castagnoli, ones, ones, true, true> crc(remainder);
  crc.process_bytes(data.data(), data.size());
  return crc.checksum();
}

// Up to the first that is torn or damaged.
Result<> visit_records(const fs::path& segment, const auto& visit) {
  std::ifstream file(segment, std::ios::binary);
  std::uint32_t checksum = 0;
  try {
    while (auto record = next_record(file)) {
      checksum =
          record->is(RecordType::checksum) ? record->checksum : extend_checksum(checksum, record->data);
      if (checksum != record->checksum) break;
      visit(*record);
    }
  } catch (const protozero::exception&) {
    return {};
  }
  return check_read(file, segment);
}

Result<std::optional<LogEnd>> end_of_segment(const fs::path& path) {
  std::optional<LogEnd> end;
  TW_TRY(visit_records(path, [&](const Record& record) {
    // A later entry replaces those from its index on. A snapshot from the leader may lie beyond them all.
    if (record.is(RecordType::entry)) end = LogEnd{number_in(record.data, 2), number_in(record.data, 3)};
    if (record.is(RecordType::snapshot))
      end = std::max(end, {{number_in(record.data, 2), number_in(record.data, 1)}});
  }));
  return end;
}

std::atomic<bool> forgets_ends = false;

// A segment may have 64 MB, and every survey asks for its end. File times are coarse and reads may fail, so
// an end is remembered only once it has been found twice, over a second apart, in a file that has not
// changed.
Result<std::optional<LogEnd>> remembered_end_of_segment(const fs::path& path) {
  using Clock = std::chrono::steady_clock;
  struct Memory {
    std::array<std::uint64_t, 5> stamp{};
    std::optional<LogEnd> end;
    Clock::time_point found_at;
    bool sure = false;
  };
  constexpr std::size_t memories_max = 32;
  static std::mutex mutex;
  static std::map<fs::path, Memory> memories;

  struct stat status {};
  if (::stat(path.c_str(), &status) != 0) return end_of_segment(path);
  const std::array<std::uint64_t, 5> stamp{status.st_dev, status.st_ino, std::uint64_t(status.st_size),
                                           std::uint64_t(status.st_ctim.tv_sec),
                                           std::uint64_t(status.st_ctim.tv_nsec)};
  const std::scoped_lock lock(mutex);
  if (forgets_ends.exchange(false) || memories.size() >= memories_max) memories.clear();
  Memory& memory = memories[path];
  if (memory.sure && memory.stamp == stamp) return memory.end;
  const Clock::time_point began = Clock::now();
  const auto end = end_of_segment(path);
  TW_TRY(end);
  if (memory.stamp != stamp || memory.end != *end) memory = {stamp, *end, began};
  memory.sure = *end && began - memory.found_at > std::chrono::milliseconds(1100);
  return end;
}

Result<std::optional<LogOwner>> owner_of_segment(const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  try {
    const auto first = next_record(file), second = next_record(file);
    if (first && second && second->is(RecordType::owner) &&
        second->checksum == extend_checksum(first->checksum, second->data)) {
      return LogOwner{number_in(second->data, 1), number_in(second->data, 2)};
    }
  } catch (const protozero::exception&) {
    return std::nullopt;
  }
  TW_TRY(check_read(file, path));
  return std::nullopt;
}

// Newest first.
Result<std::vector<fs::path>> segments_in(const fs::path& etcd_data) {
  std::error_code error;
  std::vector<fs::path> segments;
  for (fs::directory_iterator at(etcd_data / "member/wal", error), end; !error && at != end;
       at.increment(error)) {
    if (at->path().extension() == ".wal") segments.push_back(at->path());
  }
  if (error && error != std::errc::no_such_file_or_directory)
    return unavailable("cannot read " + (etcd_data / "member/wal").string() + ": " + error.message());
  std::ranges::sort(segments, std::greater());
  return segments;
}

}  // namespace

Result<LogOwner> read_log_owner(const fs::path& etcd_data) {
  const auto segments = segments_in(etcd_data);
  TW_TRY(segments);
  for (const fs::path& segment : *segments) {
    const auto owner = owner_of_segment(segment);
    TW_TRY(owner);
    if (*owner) return **owner;
  }
  return LogOwner();
}

Result<std::optional<LogEnd>> read_log_end(const fs::path& etcd_data) {
  const auto segments = segments_in(etcd_data);
  TW_TRY(segments);
  if (segments->empty()) return LogEnd();
  std::optional<LogEnd> end;
  // The newest segment may hold no entry, or only a snapshot of older ones.
  for (std::size_t i = 0; i < std::min<std::size_t>(segments->size(), 2); ++i) {
    const auto found = remembered_end_of_segment((*segments)[i]);
    TW_TRY(found);
    end = std::max(end, *found);
  }
  return end;
}

void forget_log_ends() { forgets_ends = true; }

Result<> visit_committed_entries(const fs::path& etcd_data,
                                 const std::function<void(std::string_view)>& visit) {
  auto segments = segments_in(etcd_data);
  TW_TRY(segments);
  std::ranges::reverse(*segments);
  std::uint64_t committed = 0;
  for (const fs::path& path : *segments) {
    TW_TRY(visit_records(path, [&](const Record& record) {
      if (record.is(RecordType::state)) committed = number_in(record.data, 3);
    }));
  }
  for (const fs::path& path : *segments) {
    TW_TRY(visit_records(path, [&](const Record& record) {
      if (record.is(RecordType::entry) && number_in(record.data, 3) <= committed) visit(record.data);
    }));
  }
  return {};
}

Result<> change_log_owner(const fs::path& etcd_data, LogOwner owner) {
  auto segments = segments_in(etcd_data);
  TW_TRY(segments);
  std::ranges::reverse(*segments);
  std::string ids;
  protozero::pbf_writer fields(ids);
  fields.add_uint64(1, owner.seat);
  fields.add_uint64(2, owner.founding);
  std::optional<std::uint32_t> old_checksum;  // the first file goes on from one that has been removed
  std::uint32_t checksum = 0;
  for (const fs::path& path : *segments) {
    std::string segment;
    bool follows = true;
    TW_TRY(visit_records(path, [&](Record& record) {
      if (record.is(RecordType::checksum))
        follows &= old_checksum.value_or(record.checksum) == record.checksum;
      old_checksum = record.checksum;
      if (record.is(RecordType::owner)) record.data = ids;
      record.checksum = checksum = extend_checksum(checksum, record.data);
      append_record(segment, record);
    }));
    if (!follows || segment.empty()) return failure("etcd's log is damaged before " + path.string());
    TW_TRY(platform::write_private(path, segment));
  }
  return {};
}

}  // namespace tidewright::deploy
