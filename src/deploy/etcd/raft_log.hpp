// How far an etcd member's log goes. etcd answers no question before it has joined a quorum, which is
// too late for us, so this is read from its files.
#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string_view>

#include "base/result.hpp"

namespace tidewright::deploy {

// Ordered as Raft orders logs. Zero for a member with no log.
struct LogEnd {
  std::uint64_t term = 0, index = 0;

  // The entries of term 1 list the first members. Each member writes them for itself, before any election.
  bool has_been_led() const { return term > 1; }

  auto operator<=>(const LogEnd&) const = default;
  void serialize(auto& archive) { archive(term, index); }
};

// The last entry before any torn or damaged record. Nothing if there is a log that has none.
// An error if the disk does not give its bytes just now, which says nothing of what they are.
Result<std::optional<LogEnd>> read_log_end(const std::filesystem::path& etcd_data);
// Until this is called, a file whose times have not changed is not read again.
void forget_log_ends();

// Each entry that the log knows to be committed, as etcd encodes it, oldest first. One that was replaced
// before that may be among them.
Result<> visit_committed_entries(const std::filesystem::path& etcd_data,
                                 const std::function<void(std::string_view)>& visit);

// etcd's own ids, which stand at the head of each file of a log. Zero if none can be read.
struct LogOwner {
  std::uint64_t seat = 0;
  std::uint64_t founding = 0;  // what etcd calls the cluster's id
};
Result<LogOwner> read_log_owner(const std::filesystem::path& etcd_data);
// Makes a copy of one member's log into another's. It fails if a file lacks records that the next follows on.
Result<> change_log_owner(const std::filesystem::path& etcd_data, LogOwner owner);

}  // namespace tidewright::deploy
