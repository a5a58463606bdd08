#include "deploy/etcd/member.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <csignal>
#include <limits>
#include <random>

#include "deploy/etcd/headroom.hpp"
#include "deploy/etcd_program.hpp"
#include "deploy/folders.hpp"
#include "deploy/ports.hpp"
#include "platform/real/files.hpp"

namespace tidewright::deploy {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr unsigned failed_starts_max = 3;
constexpr auto failures_forgotten_after = 20s;  // the cause, such as a full disk, may have passed
constexpr auto patience_with_reading = 30s;

Result<std::string> listen_url(const std::string& address) {
  const auto local = platform::Address::parse(address).and_then(platform::listening_address);
  TW_TRY(local);
  if (!can_listen(*local))
    return unavailable("etcd cannot listen on " + address + "; is another program using it?");
  return "https://" + local->text();
}

std::vector<std::string> security_flags(const fs::path& folder) {
  const std::string certificate = folder / "certificate.pem", key = folder / "key.pem";
  std::vector<std::string> flags{
      // etcd 3.4 cannot be told to refuse TLS 1.2. This leaves TLS 1.2 only a suite that needs an RSA
      // key, which we do not have. TLS 1.3 has suites of its own.
      "--cipher-suites=TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256",
      // The certificate is the proof; a machine may dial from any of its addresses.
      "--experimental-peer-skip-client-san-verification"};
  for (const char* port : {"", "peer-"}) {
    flags.push_back(fmt::format("--{}client-cert-auth", port));
    flags.push_back(fmt::format("--{0}cert-file={1}/{0}certificate.pem", port, folder.string()));
    flags.push_back(fmt::format("--{}key-file={}", port, key));
    flags.push_back(fmt::format("--{}trusted-ca-file={}", port, certificate));
  }
  return flags;
}

std::vector<Seat> first_seats(std::size_t members) {
  std::vector<Seat> seats(members);
  for (std::size_t i = 0; i < members; ++i) seats[i].member = i;
  return seats;
}

std::uint64_t draw_token() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>(1)(device);
}

auto refusal(const fs::path& data, const std::string& whose) {
  return bad_input(fmt::format(
      "{} holds etcd's data of {}, and is left as it is; put the right folders back, or move this one away",
      data.string(), whose));
}

// True also if that cannot be told, so that the next step reads the path, and fails.
bool may_exist(const fs::path& path) {
  std::error_code error;
  return fs::exists(path, error) || error;
}

// 0.4.0 wrote no label, but kept its cluster's keys beside the data. A file that is cut short tells nothing.
Result<bool> has_other_keys(const fs::path& folder, const platform::Credentials& own) {
  for (const auto& [name, ours] :
       {std::pair("certificate.pem", &own.certificate), std::pair("key.pem", &own.private_key)}) {
    if (!may_exist(folder / name)) return false;
    const Result<std::string> text = platform::read_text(folder / name);
    if (!text) return unavailable(text.error().message);
    if (text->find("-----END") != std::string::npos) return !ours->starts_with(*text);
  }
  return false;
}

}  // namespace

std::string peer_url(const platform::ClusterFile::EtcdMember& member) { return "https://" + member.peer; }

EtcdMember::EtcdMember(platform::ClusterFile cluster, std::size_t index, const fs::path& folder,
                       bool ends_with_caller, const Process::Census& census)
    : cluster_(std::move(cluster)),
      index_(index),
      ends_with_caller_(ends_with_caller),
      process_(folder, census),
      drawn_token_(draw_token()) {}

Sighting EtcdMember::sighting() {
  const auto now = std::chrono::steady_clock::now();
  if (now - last_start_ > failures_forgotten_after) failed_starts_ = 0;
  const bool running = process_.running(), falls_back = !running && old_data_is_better();
  const fs::path folder = falls_back ? old_data() : process_.data();
  const DataFolder data = DataFolder::read(folder);
  // The members of `up` outlive it, so an earlier one may have started this blank.
  const bool may_be_blank = running && last_start_ == decltype(last_start_)() && !may_have_voted();
  if (may_be_blank) set_aside_ = old_data_is_better() ? DataFolder::read(old_data()).log : LogEnd();
  const bool unread = !data.readable ||
                      ((may_be_blank || (!running && !falls_back)) && !DataFolder::read(old_data()).readable);
  unread_since_ = unread ? std::optional(unread_since_.value_or(now)) : std::nullopt;
  const bool as_known = !running && !falls_back, failing = as_known && is_failing();
  const bool led = data.log && data.log->has_been_led(), in_quorum = running && in_quorum_;
  const Database database = led && !in_quorum ? database_in(folder, *data.log, running) : Database();
  // A log that may be the only one with an acknowledged write is not given up for a cause that may pass.
  const bool for_good = known_as_ == Known::damaged || !led || database.malformed;
  return {.running = running,
          .damaged = as_known && !unread && (!data.log || (failing && for_good)),
          .log = data.log.value_or(LogEnd()),
          .founding = data.owner.founding,
          .seat = data.owner.seat,
          .token = running || data.log != LogEnd() ? data.token : drawn_token_,
          .learner = as_known && known_as_ == Known::learner,
          .refused = !check_folder(),
          .in_quorum = in_quorum,
          .passes = passes_,
          .suspect = unread ? now - *unread_since_ > patience_with_reading
                            : !running && (failing || database.malformed),
          .resting = as_known && failed_starts_ >= failed_starts_max,
          .unread = unread,
          .greeting = running && !unread && data.owner.seat == 0 && data.log == LogEnd(),
          .set_aside = running ? set_aside_ : std::nullopt,
          .first_jobs = database.first_jobs,
          .seats = running ? seats_ : std::vector<Seat>(),
          .copies_from_afar = copies_from_afar_};
}

Database EtcdMember::database_in(const fs::path& data, LogEnd log, bool running) {
  std::error_code ignored;
  const auto changed = fs::last_write_time(data / "member/snap/db", ignored);
  if (database_ && database_->first == std::pair(changed, running)) return database_->second;
  Database found = Database::read(data, log.index);
  // What was read beside a running member may be torn.
  if (found.first_jobs || (found.malformed && !running))
    database_.emplace(std::pair(changed, running), found);
  return found;
}

// One that is killed, or has no room, says nothing of its data.
bool EtcdMember::is_failing() const {
  return known_as_ == Known::damaged ||
         (failed_starts_ >= failed_starts_max && process_.gave_up() && !is_nearly_full(process_.folder()));
}

// A copy that was cut short must not hide the log that it was to replace.
bool EtcdMember::old_data_is_better() const {
  if (!has_old_data()) return false;
  const DataFolder now = DataFolder::read(process_.data()), old = DataFolder::read(old_data());
  if (!now.readable) return false;
  if (!old.log || !old.log->has_been_led()) return now.log == LogEnd() && old.has_history();
  if (now.has_history() && now.owner.founding != old.owner.founding) return false;
  return known_as_ != Known::nothing || (now.log && *now.log < *old.log);
}

Label EtcdMember::own_label() const {
  const std::string& certificate = cluster_.credentials.certificate;
  return {XXH3_64bits(certificate.data(), certificate.size()), std::uint32_t(index_)};
}

Result<> EtcdMember::check_folder() const {
  TW_TRY(renew_claim(process_.folder()));
  for (const fs::path& data : {process_.data(), old_data()}) {
    const auto label = read_label(data);
    TW_TRY(label);
    bool foreign = *label && (*label)->cluster != own_label().cluster;
    if (!*label && may_exist(data / "member")) {
      const Result<bool> by_keys = has_other_keys(process_.folder(), cluster_.credentials);
      TW_TRY(by_keys);
      foreign = *by_keys;
    }
    if (foreign) return refusal(data, "another cluster");
    if (*label && (*label)->member != index_) {
      const std::size_t member = (*label)->member;
      const std::string node = member < cluster_.etcd.size() ? cluster_.etcd[member].node : "";
      return refusal(data, fmt::format("member {}{}{}, not of member {}", member, node.empty() ? "" : " at ",
                                       node, index_));
    }
  }
  return {};
}

Result<> EtcdMember::check_founding(std::uint64_t founding) const {
  TW_TRY(check_folder());
  for (const fs::path& data : {process_.data(), old_data()}) {
    const DataFolder found = DataFolder::read(data);
    if (found.has_history() && found.owner.founding != 0 && found.owner.founding != founding) {
      return refusal(data, fmt::format("another founding of this cluster ({:x}) than other members do",
                                       found.owner.founding));
    }
  }
  return {};
}

Result<> EtcdMember::check_term(std::uint64_t term) const {
  if (is_failing() || read_label(process_.data()).value_or(std::nullopt)) return {};
  if (DataFolder::read(process_.data()).log.value_or(LogEnd()).term <= term) return {};
  return refusal(process_.data(), "another founding of this cluster than other members do");
}

Result<> EtcdMember::check_jobs(const std::function<Result<std::vector<std::string>>()>& known) const {
  const fs::path data = old_data_is_better() ? old_data() : process_.data();
  if (read_label(data).value_or(std::nullopt)) return {};
  auto own = Database::read(data, std::numeric_limits<std::uint64_t>::max()).first_jobs;
  // Only a log that has its beginning has the first jobs.
  if (own ? own->empty() : may_exist(data / "member/wal/0000000000000000-0000000000000000.wal"))
    own = first_jobs_in_log(data).value_or(std::vector<std::string>());
  if (!own || own->empty()) return {};
  const auto theirs = known();
  TW_TRY(theirs);
  if (std::ranges::find_first_of(*own, *theirs) != own->end()) return {};
  return refusal(data,
                 "jobs that other members know nothing of, perhaps from another founding of this cluster");
}

Result<> EtcdMember::check_readable() const {
  TW_TRY(DataFolder::read(process_.data()).readable);
  return DataFolder::read(old_data()).readable;
}

// Having no pid for it proves nothing.
Result<> EtcdMember::check_stopped() {
  if (process_.running()) return unavailable("an etcd member is still running");
  TW_TRY(listen_url(cluster_.etcd[index_].client));
  TW_TRY(listen_url(cluster_.etcd[index_].peer));
  if (process_.data_is_in_use()) return unavailable("another process is using " + process_.data().string());
  return {};
}

Result<> EtcdMember::prepare_to_copy(std::uint64_t founding, std::uint64_t database_bytes) {
  TW_TRY(check_founding(founding));
  TW_TRY(check_stopped());
  TW_TRY(find_etcd());
  TW_TRY(platform::create_folder(process_.folder()));
  const auto room = [&] { return make_room(reserve(), process_.data(), bytes_to_rejoin(database_bytes)); };
  if (old_data_is_better() || !room()) TW_TRY(keep_only_better_data());
  TW_TRY(room());
  return write_credentials();  // which shows that the disk can be written to
}

Result<> EtcdMember::start_new_cluster(std::uint64_t token) {
  TW_TRY(check_founding(0));
  TW_TRY(check_stopped());
  for (const fs::path& data : {process_.data(), old_data()}) {
    if (DataFolder::read(data).has_history()) return unavailable("etcd cannot start on " + data.string());
  }
  TW_TRY(begin_new_data(token));
  return launch("new", first_seats(cluster_.etcd.size()), token);
}

Result<> EtcdMember::start_on_own_disk() {
  TW_TRY(check_folder());
  TW_TRY(check_stopped());
  if (is_nearly_full(process_.folder())) release_room(reserve(), process_.data());
  if (old_data_is_better()) TW_TRY(keep_only_better_data());
  return launch("existing", first_seats(cluster_.etcd.size()));
}

Result<> EtcdMember::start_blank(const std::vector<Seat>& seats, std::optional<LogEnd> set_aside) {
  TW_TRY(begin_new_data(0));
  TW_TRY(launch("existing", seats));
  set_aside_ = set_aside;
  return {};
}

Result<> EtcdMember::take_copy(LogOwner owner, LogEnd log,
                               const std::function<Result<>(const fs::path&)>& fetch) {
  TW_TRY(begin_new_data(0));
  known_as_ = Known::nothing;
  const fs::path arriving = process_.data() / "arriving";
  Result<> made = fetch(arriving);
  if (made && read_log_owner(arriving).value_or(LogOwner()).founding != owner.founding)
    made = unavailable("the copy of etcd's log is of another founding");
  if (made) made = change_log_owner(arriving, owner);
  if (made && DataFolder::read(arriving).log != log)
    made = unavailable("the copy of etcd's log ends elsewhere");
  if (made) made = move_data(arriving / "member", process_.data() / "member");
  std::error_code ignored;
  fs::remove_all(arriving, ignored);
  TW_TRY(made);
  return note_vote();  // by the log that it now has
}

Result<> EtcdMember::stop() {
  stopped_pid_ = process_.pid();
  failed_starts_ = 0;
  return Process::end({&process_, 1}, SIGKILL);
}

Result<> EtcdMember::note_folder_of(std::size_t member) {
  return write_label(process_.data(), {own_label().cluster, std::uint32_t(member), 0, owner().founding});
}

Result<> EtcdMember::note_vote() {
  failed_starts_ = 0;
  set_aside_.reset();
  const auto found = read_label(process_.data());
  TW_TRY(found);
  Label label = own_label();
  label.founding = owner().founding;
  return *found == label || label.founding == 0 ? Result<>() : write_label(process_.data(), label);
}

bool EtcdMember::may_have_voted() const {
  const auto label = read_label(process_.data());
  return !label || !*label || (*label)->founding != 0;
}

void EtcdMember::note_quorum(bool in_it) {
  in_quorum_ = in_it;
  if (!in_it) return;
  passes_ = 0;
  copies_from_afar_ = false;
  seats_.clear();
}

bool EtcdMember::has_old_data() const { return may_exist(old_data()); }

Result<> EtcdMember::drop_old_data() {
  TW_TRY(check_founding(owner().founding));
  return discard_data(old_data());
}

void EtcdMember::keep_room() {
  reserve_room(reserve(), process_.data(), cluster_.etcd.size() > 3);
  // The results of `up` would take that room.
  if (!cluster_.etcd[index_].node.empty()) make_do_without_reserve(reserve(), process_.data());
  claim_room_for_database(process_.data());
}

// Leaves it in `data`.
Result<> EtcdMember::keep_only_better_data() {
  if (!has_old_data()) return {};
  if (!old_data_is_better()) return discard_data(old_data());
  TW_TRY(discard_data(process_.data()));
  known_as_ = Known::nothing;
  return move_data(old_data(), process_.data());
}

Result<> EtcdMember::begin_new_data(std::uint64_t token) {
  // While there is old data, the copy has not been checked. So the oldest goes along with it.
  if (has_old_data() && !old_data_is_better() && DataFolder::read(old_data()).has_history()) {
    const fs::path older = all_old_data().back(), kept = process_.data() / older.filename();
    std::error_code error;
    const bool is_kept = fs::exists(kept, error);
    if (error) return unavailable("cannot read " + kept.string() + ": " + error.message());
    if (!is_kept) TW_TRY(move_data(may_exist(older) ? older : old_data(), kept));
  }
  TW_TRY(keep_only_better_data());
  const bool worth_keeping = DataFolder::read(process_.data()).has_history();
  TW_TRY(worth_keeping ? move_data(process_.data(), old_data()) : discard_data(process_.data()));
  TW_TRY(platform::create_folder(process_.data()));
  Label label = own_label();
  label.token = token;
  return write_label(process_.data(), label);
}

Result<> EtcdMember::write_credentials() const {
  const std::string own =
      cluster_.credentials.certificate_for(platform::Address::parse(cluster_.etcd[index_].peer)->host);
  for (const auto& [name, text] :
       {std::pair("certificate.pem", &cluster_.credentials.certificate),
        std::pair("peer-certificate.pem", &own), std::pair("key.pem", &cluster_.credentials.private_key)}) {
    TW_TRY(platform::write_private(process_.folder() / name, *text));
  }
  return {};
}

Result<> EtcdMember::launch(const char* state, const std::vector<Seat>& seats, std::uint64_t token) {
  const auto& own = cluster_.etcd[index_];
  const auto program = find_etcd();
  const auto for_clients = listen_url(own.client), for_peers = listen_url(own.peer);
  TW_TRY(program);
  TW_TRY(for_clients);
  TW_TRY(for_peers);
  TW_TRY(platform::create_folder(process_.data()));
  if (::chmod(process_.data().c_str(), 0700) != 0)
    return platform::system_failure("protect", process_.data());
  TW_TRY(write_credentials());
  TW_TRY(unshare_data(process_.data()));

  std::vector<std::string> peers;
  peers.reserve(seats.size());
  for (const Seat& seat : seats)
    peers.push_back(fmt::format("m{}={}", seat.member, peer_url(cluster_.etcd[seat.member])));
  Process::Command command{
      .arguments =
          {*program, "--data-dir", process_.data(),
           // This one counts. It follows a folder that is moved, and spares one that is put in its place.
           "--data-dir=data", fmt::format("--name=m{}", index_), "--listen-client-urls=" + *for_clients,
           "--advertise-client-urls=https://" + own.client, "--listen-peer-urls=" + *for_peers,
           "--initial-advertise-peer-urls=" + peer_url(own),
           fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
           fmt::format("--initial-cluster-state={}", state),
           // etcd makes its cluster's id from this, and talks to no member that has another.
           fmt::format("--initial-cluster-token={:x}", token),
           // A member that was cut off or paused does not unseat the leader when it returns.
           "--pre-vote",
           // It would refuse a learner until the others had been connected for five seconds.
           "--strict-reconfig-check=false",
           // These bound its disk, its memory and its log. Any stranger can cause a warning.
           "--auto-compaction-retention=1m", fmt::format("--snapshot-count={}", entries_between_snapshots),
           "--max-wals=2", "--max-snapshots=2", "--logger=zap", "--log-level=error",
           // Room for the seeds of deleted jobs, which linger until the next compaction. And more
           // than 0.4.0 gave it, so that one which was full can still record a deletion.
           fmt::format("--quota-backend-bytes={}", 9 * GiB)},
      .environment = {"GOMAXPROCS=4"},
      .ends_with_caller = ends_with_caller_,
      .works_in_folder = true};
  std::ranges::copy(security_flags(process_.folder()), std::back_inserter(command.arguments));
  // It may have failed on damage that changed no file's time.
  if (failed_starts_++ > 0) forget_log_ends();
  seats_.clear();
  set_aside_.reset();
  known_as_ = Known::nothing;
  in_quorum_ = false;
  last_start_ = std::chrono::steady_clock::now();
  return process_.start(command);
}

}  // namespace tidewright::deploy
