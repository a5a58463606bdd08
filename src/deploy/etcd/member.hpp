// One etcd process on this machine. It starts when it is told to: warden.hpp decides when that is safe.
#pragma once

#include <array>
#include <chrono>
#include <functional>

#include "deploy/etcd/data_folder.hpp"
#include "deploy/etcd/database.hpp"
#include "deploy/etcd/start_rule.hpp"
#include "deploy/process.hpp"
#include "platform/real/cluster_file.hpp"

namespace tidewright::deploy {

std::string peer_url(const platform::ClusterFile::EtcdMember& member);

// Its folder holds `data`, and while it is being replaced also `data.old`. Neither is ever set aside or
// removed if it is another cluster's, another member's, or of another founding.
class EtcdMember {
 public:
  EtcdMember(platform::ClusterFile cluster, std::size_t index, const std::filesystem::path& folder,
             bool ends_with_caller, const Process::Census& census = {});

  std::size_t index() const { return index_; }
  Process& process() { return process_; }
  Sighting sighting();
  LogOwner owner() const { return read_log_owner(process_.data()).value_or(LogOwner()); }

  // Bad input, naming the folder, if that is another user's, another cluster's or another member's.
  Result<> check_folder() const;
  // The same, and also if it is of another founding than this one.
  Result<> check_founding(std::uint64_t founding) const;
  // All foundings by 0.4.0 on the same addresses have one id. But no member's log can be of a later term than
  // its own cluster has reached.
  Result<> check_term(std::uint64_t term) const;
  // Nor is data of 0.4.0 taken to be the others' if it has jobs, and its first are not theirs, which `known`
  // gives.
  Result<> check_jobs(const std::function<Result<std::vector<std::string>>()>& known) const;
  Result<> check_readable() const;
  // All that must hold before it gives up its seat or its data: those checks, that no process has its ports
  // or its files, and that there is room for a database of this size.
  Result<> prepare_to_copy(std::uint64_t founding, std::uint64_t database_bytes);

  Result<> start_new_cluster(std::uint64_t token);
  Result<> start_on_own_disk();
  // With no data, in the place that `seats` gives it. Call prepare_to_copy() first.
  Result<> start_blank(const std::vector<Seat>& seats, std::optional<LogEnd> set_aside = std::nullopt);
  // Sets its data aside for another member's, which `fetch` writes into the folder that it is given, and
  // which must have this log. It is not started. Call prepare_to_copy() first.
  Result<> take_copy(LogOwner owner, LogEnd log,
                     const std::function<Result<>(const std::filesystem::path&)>& fetch);
  Result<> stop();
  bool has_stopped(pid_t pid) const { return pid == stopped_pid_; }  // by stop(), the last time

  // What the warden has found out about its data.
  void note_damaged() { known_as_ = Known::damaged; }
  void note_learner() { known_as_ = Known::learner; }
  Result<> note_folder_of(std::size_t member);
  Result<> note_vote();
  bool may_have_voted() const;  // with the data that it has now

  // They last while the process runs without a quorum.
  void note_seats(std::vector<Seat> seats) { seats_ = std::move(seats); }

  void make_way() { ++passes_; }
  void note_copy_from_afar() { copies_from_afar_ = true; }
  void note_quorum(bool in_it);

  std::filesystem::path old_data() const { return process_.folder() / "data.old"; }
  bool has_old_data() const;
  // That, and within it the last data that was checked, if a copy was replaced before it had been.
  std::array<std::filesystem::path, 2> all_old_data() const { return {old_data(), old_data() / "older"}; }
  // To be called once the new data has been read and checked.
  Result<> drop_old_data();
  void keep_room();

 private:
  enum class Known : std::uint8_t { nothing, learner, damaged };

  std::filesystem::path reserve() const { return process_.folder() / "reserve"; }
  Label own_label() const;
  bool is_failing() const;
  bool old_data_is_better() const;
  Database database_in(const std::filesystem::path& data, LogEnd log, bool running);
  Result<> check_stopped();
  Result<> keep_only_better_data();
  Result<> begin_new_data(std::uint64_t token);
  Result<> write_credentials() const;
  Result<> launch(const char* state, const std::vector<Seat>& seats, std::uint64_t token = 0);

  platform::ClusterFile cluster_;
  std::size_t index_;
  bool ends_with_caller_;
  Process process_;
  std::uint64_t drawn_token_;
  Known known_as_ = Known::nothing;
  unsigned failed_starts_ = 0;  // counting one that has not voted yet
  std::uint32_t passes_ = 0;
  bool in_quorum_ = false;
  bool copies_from_afar_ = false;
  std::vector<Seat> seats_;
  // As of its last change, and of whether the member ran.
  std::optional<std::pair<std::pair<std::filesystem::file_time_type, bool>, Database>> database_;
  std::optional<LogEnd> set_aside_;
  std::optional<std::chrono::steady_clock::time_point> unread_since_;
  pid_t stopped_pid_ = 0;
  std::chrono::steady_clock::time_point last_start_;
};

}  // namespace tidewright::deploy
