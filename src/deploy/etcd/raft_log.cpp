#include "deploy/etcd/raft_log.hpp"

#include <sys/stat.h>

#include <boost/crc.hpp>
#include <chrono>
#include <fstream>
#include <map>
#include <mutex>
#include <protozero/pbf_reader.hpp>
#include <set>

#include "base/bytes.hpp"

namespace tidewright::deploy {
namespace {

namespace fs = std::filesystem;

// From etcd's wal and walpb packages. A file is a series of protocol buffers, each after its length.
enum class RecordType : std::uint8_t { owner = 1, entry = 2, checksum = 4, snapshot = 5 };
constexpr std::uint64_t record_bytes_max = 16 * MiB;

struct Record {
  std::uint64_t type = 0;
  std::uint32_t checksum = 0;  // CRC-32C of the data of all records so far
  std::string data;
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

std::optional<LogEnd> end_of_segment(const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::optional<LogEnd> end;
  std::uint32_t checksum = 0;
  try {
    while (const auto record = next_record(file)) {
      const auto is = [&](RecordType type) { return record->type == std::uint64_t(type); };
      checksum = is(RecordType::checksum) ? record->checksum : extend_checksum(checksum, record->data);
      if (checksum != record->checksum) break;
      // A later entry replaces those from its index on. A snapshot from the leader may lie beyond them all.
      if (is(RecordType::entry)) end = LogEnd{number_in(record->data, 2), number_in(record->data, 3)};
      if (is(RecordType::snapshot))
        end = std::max(end, {{number_in(record->data, 2), number_in(record->data, 1)}});
    }
  } catch (const protozero::exception&) {
    return end;
  }
  return end;
}

// A segment may have 64 MB, and every survey asks for its end. File times are coarse and reads may fail, so
// an end is remembered only once it has been found twice, over a second apart, in a file that has not
// changed.
std::optional<LogEnd> remembered_end_of_segment(const fs::path& path) {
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
  if (memories.size() >= memories_max) memories.clear();
  Memory& memory = memories[path];
  if (memory.sure && memory.stamp == stamp) return memory.end;
  const Clock::time_point began = Clock::now();
  const std::optional<LogEnd> end = end_of_segment(path);
  if (memory.stamp != stamp || memory.end != end) memory = {stamp, end, began};
  memory.sure = end && began - memory.found_at > std::chrono::milliseconds(1100);
  return end;
}

std::optional<LogOwner> owner_of_segment(const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  try {
    const auto first = next_record(file), second = next_record(file);
    if (first && second && second->type == std::uint64_t(RecordType::owner) &&
        second->checksum == extend_checksum(first->checksum, second->data)) {
      return LogOwner{number_in(second->data, 1), number_in(second->data, 2)};
    }
  } catch (const protozero::exception&) {
    return std::nullopt;
  }
  return std::nullopt;
}

// Newest first.
std::set<fs::path, std::greater<>> segments_in(const fs::path& etcd_data, std::error_code& error) {
  std::set<fs::path, std::greater<>> segments;
  for (fs::directory_iterator at(etcd_data / "member/wal", error), end; !error && at != end;
       at.increment(error)) {
    if (at->path().extension() == ".wal") segments.insert(at->path());
  }
  return segments;
}

}  // namespace

LogOwner read_log_owner(const fs::path& etcd_data) {
  std::error_code ignored;
  for (const fs::path& segment : segments_in(etcd_data, ignored)) {
    if (const auto owner = owner_of_segment(segment)) return *owner;
  }
  return {};
}

std::optional<LogEnd> read_log_end(const fs::path& etcd_data) {
  std::error_code error;
  const auto segments = segments_in(etcd_data, error);
  if (error && error != std::errc::no_such_file_or_directory) return std::nullopt;
  if (segments.empty()) return LogEnd();
  // The newest segment may hold no entry, or only a snapshot of older ones.
  std::optional<LogEnd> end = remembered_end_of_segment(*segments.begin());
  if (segments.size() > 1) end = std::max(end, remembered_end_of_segment(*std::next(segments.begin())));
  return end;
}

}  // namespace tidewright::deploy
