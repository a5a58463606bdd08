// A folder of etcd's data, as it lies on the disk: whose it is, and how much room it takes.
#pragma once

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "deploy/etcd/raft_log.hpp"

namespace tidewright::deploy {

// Ours, beside etcd's own files. 0.4.0 wrote none.
struct Label {
  std::uint64_t cluster = 0;  // a hash of its certificate
  std::uint32_t member = 0;
  std::uint64_t token = 0;     // if the member was a founder
  std::uint64_t founding = 0;  // once it has voted

  bool operator==(const Label&) const = default;
  void serialize(auto& archive) { archive(cluster, member, token, founding); }
};

// Nothing if there is none, or it is damaged. An error if it cannot be read just now.
Result<std::optional<Label>> read_label(const std::filesystem::path& data);
Result<> write_label(const std::filesystem::path& data, const Label& label);

struct DataFolder {
  std::optional<LogEnd> log;  // nothing if it cannot be read, or has gone missing
  LogOwner owner;
  std::uint64_t token = 0;
  Result<> readable;  // if not, the rest may be less than it holds

  static DataFolder read(const std::filesystem::path& data);
  // Whether it may hold anything that a client wrote.
  bool has_history() const { return !log || log->has_been_led(); }
};

Result<> move_data(const std::filesystem::path& from, const std::filesystem::path& to);
// etcd's own files, durably, from a member that is not writing. They take bytes_to_copy() at most.
Result<> copy_data(const std::filesystem::path& from, const std::filesystem::path& to);
std::uint64_t bytes_to_copy(const std::filesystem::path& data);
bool is_part_of_data(const std::filesystem::path& file);  // and not one that etcd has only begun
// By way of another name, so that a crash leaves no half of it to be taken for data.
Result<> discard_data(const std::filesystem::path& data);
// etcd writes its files in place. So each that has other hard links, as in a copy by `cp -al`, is replaced
// with one of its own.
Result<> unshare_data(const std::filesystem::path& data);

// What a member needs free to copy a database of this size.
std::uint64_t bytes_to_rejoin(std::uint64_t database_bytes);
std::uint64_t database_bytes_in(const std::filesystem::path& data);
// What its log can take before etcd claims more of the disk. It is 0 where the file system does not tell.
std::uint64_t unused_log_bytes_in(const std::filesystem::path& data);
// The size of a database that needs as much room as a copy of another member's files of this size.
std::uint64_t as_database_bytes(std::uint64_t files_bytes);

// The file `reserve` holds the part of that room which etcd has not claimed. It takes only what is free.
// One that `may_copy_files` also holds room for the older of the two files that another's log may have.
void reserve_room(const std::filesystem::path& reserve, const std::filesystem::path& data,
                  bool may_copy_files);
// Gives the database room to grow into, beyond its end. Its size and its bytes stay as they are.
void claim_room_for_database(const std::filesystem::path& data);
// For a member that runs: frees a little of the reserve, or else of its log's next file.
void yield_room(const std::filesystem::path& reserve, const std::filesystem::path& data, std::uint64_t bytes);
// Where etcd's claims have left no room for its database, it gives up half of its log's next file.
void make_do_without_reserve(const std::filesystem::path& reserve, const std::filesystem::path& data);
// Whether etcd may fail here for lack of room, whatever its data.
bool is_nearly_full(const std::filesystem::path& folder);
// For a member that is stopped, and is to start on its data: gives up the reserve, and its log's next file.
void release_room(const std::filesystem::path& reserve, const std::filesystem::path& data);
// For a member that is stopped. If less than `bytes` are free, it gives up the reserve, and the space that
// etcd has claimed but not written to. If even that would be far too little, it changes nothing and says so.
Result<> make_room(const std::filesystem::path& reserve, const std::filesystem::path& data,
                   std::uint64_t bytes);

}  // namespace tidewright::deploy
